package com.tidewell.tideq.queue.fair;

import static com.tidewell.tideq.queue.fair.Lane.NONE;

import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.stream.Labels;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongPredicate;

/**
 * The order of a fair queue. Quiet groups go oldest first, and have every other turn. A group that
 * comes up twice in quick succession is noisy: it gets a lane of its own until it has nothing
 * visible, and those lanes share the other turns.
 *
 * <p>Invariant: every free message is at or past the cursor of a lane that takes its group, or is
 * kept by number. So each is reached, however many newer ones arrive.
 */
public final class FairOrder {
  /** The queue's view. */
  public interface Backlog {
    /** The lowest that is not below {@code from}. It may be one that has not been sent yet. */
    long nextVisible(long from);

    /** Whether it is visible, and nothing keeps it from being picked. */
    boolean isFree(long sequence);
  }

  /** A lane that has found nothing by then goes on in its next turn. */
  private static final int STEPS_PER_TURN = 16;

  /** Lanes that find nothing may waste so many steps of a pick, each some 0.1 ms at worst. */
  private static final int WASTED_STEPS_PER_PICK = 64;

  private static final int OBJECT_BYTES = 640;
  private static final int LANE_BYTES = 128;
  private static final int NUMBER_BYTES = 32;

  private final Backlog backlog;
  private final Labels labels;
  private final ViewCaps caps;
  private final long subject;

  /** In the order of their next turns. */
  private final Long2ObjectLinkedOpenHashMap<Lane> noisy = new Long2ObjectLinkedOpenHashMap<>(2);

  private final LongLinkedOpenHashSet recent = new LongLinkedOpenHashSet(2);

  /** The quiet groups' messages that have never been passed. It does not go back. */
  private final Lane fresh;

  /** Their others: those that have come back, and those that an earlier leader may have left. */
  private final Lane passed;

  /** Picked, and given up unclaimed. They have had their turn, and so go first. */
  private final LongArrayFIFOQueue unused = new LongArrayFIFOQueue(2);

  private int keptByLanes;
  private int turn;
  private int wastedSteps;

  /** No message from {@code firstUntouched} on has been received. */
  public FairOrder(
      Backlog backlog, Labels labels, ViewCaps caps, long subject, long firstUntouched) {
    this.backlog = backlog;
    this.labels = labels;
    this.caps = caps;
    this.subject = subject;
    LongPredicate isQuiet = group -> !noisy.containsKey(group);
    fresh = new Lane(NONE, isQuiet, firstUntouched);
    passed = new Lane(NONE, isQuiet, 1);
  }

  /**
   * Adds free messages up to {@code last}, until the list has {@code max}. The caller reserves or
   * gives back each. To keep its turn short it may stop while others are free.
   */
  public void pick(int max, long last, LongList picked) {
    while (picked.size() < max && !unused.isEmpty()) {
      long sequence = unused.dequeueLong();
      if (mayPick(sequence, picked)) picked.add(sequence);
    }
    wastedSteps = 0;
    while (picked.size() < max && wastedSteps < WASTED_STEPS_PER_PICK) {
      if (++turn % 2 == 0) serveNoisy(last, picked);
      else serveQuiet(last, picked);
    }
  }

  /** A message that was picked or reserved has not been claimed after all. */
  public void giveBack(long sequence) {
    if (unused.size() < caps.unusedPicks()) unused.enqueue(sequence);
    else becameVisible(sequence);
  }

  /** Its lease or delay has ended. */
  public void becameVisible(long sequence) {
    var lane = noisy.isEmpty() ? null : noisy.get(labels.of(subject, sequence));
    if (lane == null && sequence >= fresh.cursor) return;
    if ((lane == null ? passed : lane).putBack(sequence)) keptByLanes++;
  }

  public long heapBytes() {
    return OBJECT_BYTES
        + (long) noisy.size() * LANE_BYTES
        + (long) (recent.size() + unused.size() + keptByLanes) * NUMBER_BYTES;
  }

  private void serveNoisy(long last, LongList picked) {
    if (noisy.isEmpty()) return;
    var lane = noisy.getAndMoveToLast(noisy.firstLongKey());
    if (!serve(lane, last, picked) && lane.cursor > last) noisy.remove(lane.group);
  }

  private void serveQuiet(long last, LongList picked) {
    boolean served =
        (turn & 2) == 0
            ? servePassed(last, picked) || serve(fresh, last, picked)
            : serve(fresh, last, picked) || servePassed(last, picked);
    if (served) noteQuiet(labels.of(subject, picked.getLong(picked.size() - 1)));
  }

  private boolean servePassed(long last, LongList picked) {
    boolean served = serve(passed, Math.min(last, fresh.cursor - 1), picked);
    if (passed.cursor >= fresh.cursor) passed.cursor = NONE;
    return served;
  }

  private void noteQuiet(long group) {
    if (recent.addAndMoveToLast(group)) {
      if (recent.size() > caps.noisyGroups()) recent.removeFirstLong();
    } else if (noisy.size() < caps.noisyGroups() && !noisy.containsKey(group)) {
      long from = Math.min(fresh.cursor, passed.cursor);
      noisy.put(group, new Lane(group, other -> other == group, from));
    }
  }

  /** Returns whether it has added a message. */
  private boolean serve(Lane lane, long last, LongList picked) {
    for (long back = lane.takeReturned(); back != NONE; back = lane.takeReturned()) {
      keptByLanes--;
      if (back <= last && mayPick(back, picked)) return picked.add(back);
    }
    int steps = 0;
    while (++steps < STEPS_PER_TURN && lane.cursor <= last) {
      long visible = backlog.nextVisible(lane.cursor);
      long reached = visible > last ? last + 1 : labels.passOver(subject, visible, lane.takes);
      lane.cursor = Math.min(reached, last) + 1;
      if (reached <= last
          && mayPick(reached, picked)
          && lane.takes.test(labels.of(subject, reached))) return picked.add(reached);
    }
    wastedSteps += steps;
    return false;
  }

  private boolean mayPick(long sequence, LongList picked) {
    return backlog.isFree(sequence) && !picked.contains(sequence);
  }
}
