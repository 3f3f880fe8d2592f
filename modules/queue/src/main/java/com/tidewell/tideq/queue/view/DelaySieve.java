package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the messages that stand behind a FIFO queue's first delayed one, and are visible or in
 * flight. One is <i>held</i> while a delayed message of its group may stand before it. Otherwise it
 * is <i>cleared</i>, for good, and the {@link GroupOrder} takes it when a pick needs it.
 *
 * <p>Invariant: no message is cleared while an earlier one of its group is delayed or held.
 *
 * <p>It works in rounds, a stretch at a time, and nothing starts a round over. Between stretches it
 * keeps only sets of numbers, and nothing for a group. A stretch runs to its end by itself, so its
 * table of groups never waits for a receive.
 */
final class DelaySieve {
  private static final long PAUSE_MILLIS = 1;

  private final QueueView view;
  private final Stores stores;
  private final SequenceSet held = new SequenceSet();
  private final SequenceSet cleared = new SequenceSet();

  /** The delayed messages that were found to hold others. */
  private final SequenceSet holders = new SequenceSet();

  /** The {@link GroupOrder} has searched so far by itself. */
  private long passedThrough;

  /** No message after this one has been looked at. */
  private long seenThrough;

  /** Whether the next round must look at the held messages again. */
  private boolean mayHoldTooMany;

  /** The newest message that is held only because its own delay has ended since it was seen. */
  private long lastEnded;

  private long roundReached;
  private long roundThrough;
  private long roundBeganMillis = Long.MIN_VALUE;
  private long sortedAsOfMillis = Long.MIN_VALUE;
  private @Nullable Stretch stretch;

  DelaySieve(QueueView view, long searchedThrough) {
    this.view = view;
    stores = view.context.stores;
    passThrough(searchedThrough);
  }

  /** The oldest cleared message, or {@link SequenceSet#NONE}. */
  long firstCleared() {
    return cleared.first();
  }

  /** Whether it may yet clear a message up to that one, with no further change to the queue. */
  boolean hasWork(long through) {
    long from = stretch == null ? roundReached + 1 : stretch.first;
    return nextToSort(isStale() ? 0 : from) <= through;
  }

  /** What could be cleared before this time of the loop's has been. */
  long sortedAsOfMillis() {
    return sortedAsOfMillis;
  }

  boolean isBusy() {
    return stretch != null;
  }

  /** Whether the {@link GroupOrder} has passed all that it knows. */
  boolean isPassed() {
    return Math.max(seenThrough, roundThrough) <= passedThrough;
  }

  /**
   * Sorts the next stretch, if it {@link #hasWork} and is not busy. Returns how many of the steps
   * are left. If they are too few, it takes none and is busy for some turns.
   */
  int sortSome(int steps) {
    if (nextToSort(roundReached + 1) > roundThrough) beginRound();
    var next = new Stretch();
    if (2 * (next.limit - passedThrough) < Math.min(steps, view.context.caps.sieveSteps()))
      return next.proceed(steps);
    stretch = next;
    next.goOnSoon();
    return steps;
  }

  /** The message has left the delayed ones, in whatever way. */
  void delayEnded(long sequence) {
    mayHoldTooMany |= holders.contains(sequence);
    holders.remove(sequence);
    if (sequence <= passedThrough || sequence > seenThrough) return;
    held.add(sequence);
    lastEnded = Math.max(lastEnded, sequence);
  }

  void remove(long sequence) {
    held.remove(sequence);
    cleared.remove(sequence);
  }

  void passThrough(long last) {
    if (last <= passedThrough) return;
    passedThrough = last;
    seenThrough = Math.max(seenThrough, last);
    mayHoldTooMany |= holders.first() <= last;
    holders.removeThrough(last);
    held.removeThrough(last);
    cleared.removeThrough(last);
  }

  void close() {
    if (stretch != null) stretch.end();
  }

  long heapBytes() {
    return held.heapBytes() + cleared.heapBytes() + holders.heapBytes();
  }

  private boolean isStale() {
    return mayHoldTooMany || lastEnded > passedThrough;
  }

  private long nextToSort(long from) {
    long unseen = Math.max(from, seenThrough + 1);
    return Math.min(held.next(from), Math.min(view.nextVisible(unseen), view.nextInFlight(unseen)));
  }

  private void beginRound() {
    sortedAsOfMillis = roundBeganMillis;
    if (!view.isBehindTime()) roundBeganMillis = stores.loop().nowMillis();
    roundThrough = view.lastSequence();
    if (isStale()) roundReached = 0;
    mayHoldTooMany = false;
    lastEnded = 0;
  }

  /** It collects its messages' groups, and then reads the tags before them once for all. */
  private final class Stretch {
    private final long first = roundReached + 1;

    /** It is about as long as what lies before it, so that reading that again is worth while. */
    private final long limit;

    /** Those of its groups in which no delayed or held message has been read yet. */
    private final LongOpenHashSet open = new LongOpenHashSet();

    private long readThrough;
    private boolean isCollected;
    private boolean hasTable;
    private int stepsLeft;
    private Loop.Timer timer = () -> {};

    Stretch() {
      long next = nextToSort(first);
      long length = Math.max(next - passedThrough, view.context.caps.waitingGroups());
      // A short rest would cost a whole pass of its own.
      limit = roundThrough - next < 2 * length ? roundThrough : next + length;
    }

    /** Returns how many of the steps are left. If any is, it is through. */
    int proceed(int steps) {
      stepsLeft = steps;
      while (!isCollected && stepsLeft > 0) collectOne();
      if (stepsLeft > 0)
        stores.stream()
            .scan(
                view.subject(),
                Math.max(readThrough, passedThrough),
                (sequence, _, tag, _) -> read(sequence, Tag.group(tag)));
      return stepsLeft;
    }

    void goOnSoon() {
      timer = stores.loop().schedule(PAUSE_MILLIS, this::goOn);
    }

    void end() {
      timer.cancel();
      if (hasTable) view.context.memory.sieveTables.giveBack();
      stretch = null;
    }

    private void goOn() {
      hasTable = hasTable || view.context.memory.sieveTables.tryTake();
      if (hasTable && proceed(view.context.caps.sieveSteps()) > 0) end();
      else goOnSoon();
      view.recharge();
    }

    private void collectOne() {
      var context = view.context;
      int most = Math.min(context.caps.soughtGroups(), context.memory.sieveTables.mostGroups());
      long next = nextToSort(roundReached + 1);
      isCollected = next > limit || open.size() >= most;
      if (isCollected) return;
      var entry = stores.entry(view.subject(), next);
      if (entry == null) {
        held.remove(next);
      } else {
        held.add(next);
        open.add(Tag.group(entry.tag()));
      }
      roundReached = next;
      seenThrough = Math.max(seenThrough, next);
      stepsLeft--;
    }

    /** Returns whether to read on. */
    private boolean read(long sequence, long group) {
      if (sequence > roundReached || open.isEmpty()) return false;
      if (open.contains(group)) sort(sequence, group);
      readThrough = sequence;
      return --stepsLeft > 0;
    }

    private void sort(long sequence, long group) {
      if (view.isDelayed(sequence)) {
        open.remove(group);
        holders.add(sequence);
      } else if (held.contains(sequence) && sequence < first) {
        open.remove(group);
        // No holder may be left whose end would have the group looked at again.
        mayHoldTooMany |= sequence <= lastEnded;
      } else if (held.contains(sequence)) {
        held.remove(sequence);
        cleared.add(sequence);
      }
    }
  }
}
