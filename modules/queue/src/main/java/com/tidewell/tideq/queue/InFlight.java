package com.tidewell.tideq.queue;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A queue's messages that are under a running lease, or on their way to another queue. Neighbouring
 * messages share a deadline, the earliest of theirs, and their records say which leases it ends.
 */
final class InFlight {
  private static final int SPARE_DEADLINES = 64;

  /** A block's records lie in one page of the state store. */
  private static final int BLOCK_BITS = 5;

  private static final long NO_BLOCK = -1;

  private final Stores stores;
  private final long subject;
  private final SequenceSet members = new SequenceSet();

  /** Blocks. A delete or a renewal leaves its old deadline here. */
  private @Nullable DeadlineHeap deadlines;

  /** The deadline while there is just one member, which is most queues' lot and needs no heap. */
  private long loneDeadlineMillis = Long.MAX_VALUE;

  /** The entry last added, while it is in the heap. It mostly covers the next lease too. */
  private long recentBlock = NO_BLOCK;

  private long recentDeadlineMillis;
  private int tidyAtSize = SPARE_DEADLINES;

  InFlight(Stores stores, long subject) {
    this.stores = stores;
    this.subject = subject;
  }

  long count() {
    return members.size();
  }

  long heapBytes() {
    return members.heapBytes() + (deadlines == null ? 0 : deadlines.heapBytes());
  }

  long countThrough(long last) {
    return members.countThrough(last);
  }

  long first() {
    return members.first();
  }

  boolean contains(long sequence) {
    return members.contains(sequence);
  }

  /** No lease lapses before this. */
  long nextLapseMillis() {
    return deadlines == null ? loneDeadlineMillis : deadlines.firstDeadlineMillis();
  }

  void addMoving(long sequence) {
    if (!members.isEmpty()) heap();
    members.add(sequence);
  }

  void addLeased(long sequence, long untilMillis) {
    boolean lone = members.isEmpty();
    if (lone) loneDeadlineMillis = untilMillis;
    else heap();
    members.add(sequence);
    if (!lone) schedule(sequence >>> BLOCK_BITS, untilMillis);
  }

  void remove(long sequence) {
    members.remove(sequence);
    shrink();
  }

  void removeThrough(long last) {
    members.removeThrough(last);
    shrink();
  }

  /** Removes each message whose lease is over, and reports it. */
  void lapse(long nowMillis, TaggedConsumer lapsed) {
    while (nextLapseMillis() <= nowMillis) {
      long block = heap().removeFirst();
      if (recentDeadlineMillis <= nowMillis) recentBlock = NO_BLOCK;
      long nextMillis = Long.MAX_VALUE;
      for (long sequence = members.next(block << BLOCK_BITS);
          sequence >>> BLOCK_BITS == block;
          sequence = members.next(sequence + 1)) {
        var lease = stores.lease(subject, sequence);
        if (lease == null) continue;
        if (lease.untilMillis() > nowMillis) {
          nextMillis = Math.min(nextMillis, lease.untilMillis());
        } else {
          remove(sequence);
          lapsed.accept(sequence, lease.history().tag());
        }
      }
      if (nextMillis != Long.MAX_VALUE) schedule(block, nextMillis);
    }
  }

  private void schedule(long block, long deadlineMillis) {
    if (block == recentBlock && deadlineMillis >= recentDeadlineMillis) return;
    if (heap().size() >= tidyAtSize) tidy();
    heap().add(deadlineMillis, block);
    recentBlock = block;
    recentDeadlineMillis = deadlineMillis;
  }

  private DeadlineHeap heap() {
    if (deadlines == null) {
      deadlines = new DeadlineHeap();
      if (loneDeadlineMillis != Long.MAX_VALUE)
        schedule(members.first() >>> BLOCK_BITS, loneDeadlineMillis);
    }
    return deadlines;
  }

  private void shrink() {
    if (members.isEmpty()) {
      deadlines = null;
      loneDeadlineMillis = Long.MAX_VALUE;
      recentBlock = NO_BLOCK;
      tidyAtSize = SPARE_DEADLINES;
    } else if (deadlines != null && deadlines.size() > 2 * members.size() + SPARE_DEADLINES) {
      tidy();
    }
  }

  /** Keeps only the earliest deadline of each block that has a member. */
  private void tidy() {
    var earliestMillis = new Long2LongOpenHashMap();
    heap()
        .forEach((deadlineMillis, block) -> {
          if (members.next(block << BLOCK_BITS) >>> BLOCK_BITS == block)
            earliestMillis.mergeLong(block, deadlineMillis, Math::min);
        });
    var kept = new DeadlineHeap();
    for (var entry : earliestMillis.long2LongEntrySet())
      kept.add(entry.getLongValue(), entry.getLongKey());
    deadlines = kept;
    recentBlock = NO_BLOCK;
    tidyAtSize = 2 * kept.size() + SPARE_DEADLINES;
  }

  /** Takes a message and its {@link Tag}. */
  @FunctionalInterface
  interface TaggedConsumer {
    void accept(long sequence, long tag);
  }
}
