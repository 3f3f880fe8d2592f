package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.view.QueueView;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;

/**
 * A task's way through a part's visible messages. It goes round until a whole round finds nothing
 * to pick, since a message may come back behind it. What it passes takes no memory, and a new
 * leader reads it again.
 */
final class TaskWalk {
  private static final int STEPS = 8192;

  /** After so many empty rounds it reads again what it has passed over. That takes the bodies. */
  private static final int ROUNDS_PER_LOOK_BACK = 20;

  /** Why a pick was empty. */
  enum Lack {
    MORE_TO_READ,
    /** Some of the task's messages are visible, and cannot be picked yet. */
    SOME_WAIT,
    /** Likewise, since an earlier one of their FIFO group is hidden. */
    GROUP_WAITS,
    NONE_LEFT
  }

  private final TaskScope scope;
  private final long through;

  /** Silent shards, whose messages up to {@link #passedThrough} stay visible for now. */
  private final Set<Integer> avoided = new HashSet<>();

  private long passedThrough;
  private int emptyRounds;
  private long readThrough;
  private Lack ofRound = Lack.NONE_LEFT;
  private Lack lack = Lack.MORE_TO_READ;

  TaskWalk(TaskScope scope, long through) {
    this.scope = scope;
    this.through = through;
  }

  boolean owns(long sequence) {
    return sequence <= through && scope.test(sequence);
  }

  /** It starts over once the task no longer waits for some shard that it has avoided. */
  void pick(QueueView view, Set<Integer> awaitedShards, int max, LongList picked) {
    if (!awaitedShards.containsAll(avoided)) {
      avoided.clear();
      startOver();
    }
    avoided.addAll(awaitedShards);
    if (view.isFifo() && !avoided.isEmpty()) {
      pickInLine(view, max, picked);
      return;
    }
    if (view.isFifo()) view.pickGroupsThrough(through, scope, max, picked);
    if (picked.isEmpty()) readOn(view, max, picked);
  }

  void startOver() {
    passedThrough = 0;
    readThrough = 0;
  }

  /**
   * A move that waits closes its group, which may have messages for other shards. Each queue still
   * gets its own in order, since this stops wherever one might be left behind.
   */
  private void pickInLine(QueueView view, int max, LongList picked) {
    lack = view.hasVisibleThrough(through) ? Lack.SOME_WAIT : Lack.NONE_LEFT;
    long last = Math.min(through, view.lastSequence());
    if (view.inFlightCount() > view.redrivenCount() || view.delayedThrough(last) > 0) return;
    for (long next = view.nextVisible(passedThrough + 1);
        next <= last && picked.size() < max && scope.test(next) && view.isFree(next);
        next = view.nextVisible(next + 1)) picked.add(next);
  }

  /** Whether the task waited for that shard at the last pick. */
  boolean avoids(int shard) {
    return avoided.contains(shard);
  }

  boolean mayHavePassedSome(QueueView view) {
    return !avoided.isEmpty() && view.hasVisibleThrough(through);
  }

  boolean awaitsAMove(QueueView view) {
    return scope.isAnyMoving(view, through);
  }

  /** It says yes if there are too many in flight to read. */
  boolean mayOwnOneInFlight(QueueView view) {
    long last = Math.min(through, view.lastSequence());
    long next = view.nextInFlight(0);
    for (int steps = 0; next <= last && steps < STEPS && !scope.test(next); steps++)
      next = view.nextInFlight(next + 1);
    return next <= last;
  }

  Lack lack() {
    return lack;
  }

  void passOver(long sequence) {
    passedThrough = sequence;
  }

  /** More hidden ones may stand before it than its group remembers. */
  private static void pickAheadOf(long own, QueueView view, int max, LongList picked) {
    if (view.mayFindMore()) return;
    long group = groupOf(view, own);
    view.pickGroupsThrough(own, sequence -> groupOf(view, sequence) == group, max, picked);
  }

  private static long groupOf(QueueView view, long sequence) {
    var entry = view.context.stores.entry(view.subject(), sequence);
    return entry == null ? 0 : Tag.group(entry.tag());
  }

  private void readOn(QueueView view, int max, LongList picked) {
    long last = Math.min(through, view.lastSequence());
    long next = view.nextVisible(Math.max(readThrough, passedThrough) + 1);
    for (int steps = 0; next <= last && steps < STEPS && picked.size() < max; steps++) {
      if (scope.test(next)) {
        if (!view.isFifo() && view.isFree(next)) picked.add(next);
        else if (ofRound == Lack.NONE_LEFT)
          ofRound = view.isFree(next) ? Lack.GROUP_WAITS : Lack.SOME_WAIT;
        // Only the order of groups picks there, so one is enough.
        if (view.isFifo()) {
          pickAheadOf(next, view, max, picked);
          last = next;
        }
      }
      next = view.nextVisible(next + 1);
    }
    lack = Lack.MORE_TO_READ;
    if (!picked.isEmpty()) {
      readThrough = picked.getLong(0) - 1;
      ofRound = Lack.MORE_TO_READ;
    } else if (next <= last) {
      readThrough = next - 1;
    } else {
      boolean goesRound = ofRound == Lack.MORE_TO_READ;
      lack = ofRound;
      ofRound = Lack.NONE_LEFT;
      readThrough = 0;
      if (goesRound) readOn(view, max, picked);
      else if (++emptyRounds % ROUNDS_PER_LOOK_BACK == 0) passedThrough = 0;
    }
  }
}
