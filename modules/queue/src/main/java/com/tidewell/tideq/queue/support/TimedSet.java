package com.tidewell.tideq.queue.support;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A queue's messages that are hidden until some time. None has a timer of its own: a block of
 * neighbours shares the earliest of their deadlines, and the stores say whose time has come.
 */
public abstract class TimedSet {
  /** The deadline of a member that time alone does not remove. */
  public static final long NEVER = Long.MAX_VALUE;

  /** So many need no quota, so that a queue with little due never waits for one with much. */
  private static final int FREE_BLOCKS = 8;

  private static final long NO_BLOCK = -1;
  private static final int SPARE_DEADLINES = 64;

  private final byte blockBits;
  private final SequenceSet members = new SequenceSet();

  /** Blocks. A member that is removed, or given a later deadline, leaves its old one here. */
  private @Nullable DeadlineHeap deadlines;

  /** The deadline while there is just one member, which is most queues' lot and needs no heap. */
  private long loneDeadlineMillis = NEVER;

  /** The entry last added, while it is in the heap. It mostly covers the next member too. */
  private long recentBlock = NO_BLOCK;

  private long recentDeadlineMillis;
  private int tidyAtSize = SPARE_DEADLINES;

  protected TimedSet(int blockBits) {
    this.blockBits = (byte) blockBits;
  }

  /** A member's deadline, as the stores have it now. */
  public abstract long deadlineMillis(long sequence);

  public final long count() {
    return members.size();
  }

  public final long countThrough(long last) {
    return members.countThrough(last);
  }

  public final long next(long from) {
    return members.next(from);
  }

  public final boolean contains(long sequence) {
    return members.contains(sequence);
  }

  public final long heapBytes() {
    return members.heapBytes() + (deadlines == null ? 0 : deadlines.heapBytes());
  }

  /** Nothing is due before this. */
  public final long nextDueMillis() {
    return deadlines == null ? loneDeadlineMillis : deadlines.firstDeadlineMillis();
  }

  /** Also for a member whose deadline has changed. */
  public final void add(long sequence, long deadlineMillis) {
    boolean lone = members.isEmpty();
    if (lone) loneDeadlineMillis = deadlineMillis;
    else heap();
    members.add(sequence);
    if (!lone) schedule(blockOf(sequence), deadlineMillis);
  }

  public final void remove(long sequence) {
    members.remove(sequence);
    shrink();
  }

  public final void removeThrough(long last) {
    members.removeThrough(last);
    shrink();
  }

  /**
   * Removes each member that is due, and reports it. Returns false if it has stopped early, for
   * want of leave to take another block.
   */
  public final boolean removeDue(long nowMillis, BooleanSupplier mayTakeBlock, LongConsumer due) {
    for (int done = 0; nextDueMillis() <= nowMillis; done++) {
      if (done >= FREE_BLOCKS && !mayTakeBlock.getAsBoolean()) return false;
      long block = heap().removeFirst();
      if (recentDeadlineMillis <= nowMillis) recentBlock = NO_BLOCK;
      long nextMillis = NEVER;
      for (long sequence = firstFrom(block);
          blockOf(sequence) == block;
          sequence = members.next(sequence + 1)) {
        long deadlineMillis = deadlineMillis(sequence);
        if (deadlineMillis > nowMillis) {
          nextMillis = Math.min(nextMillis, deadlineMillis);
        } else {
          remove(sequence);
          due.accept(sequence);
        }
      }
      schedule(block, nextMillis);
    }
    return true;
  }

  private void schedule(long block, long deadlineMillis) {
    if (deadlineMillis == NEVER || (block == recentBlock && deadlineMillis >= recentDeadlineMillis))
      return;
    if (heap().size() >= tidyAtSize) tidy();
    heap().add(deadlineMillis, block);
    recentBlock = block;
    recentDeadlineMillis = deadlineMillis;
  }

  private DeadlineHeap heap() {
    if (deadlines == null) {
      deadlines = new DeadlineHeap();
      schedule(blockOf(members.first()), loneDeadlineMillis);
    }
    return deadlines;
  }

  private void shrink() {
    if (members.isEmpty()) {
      deadlines = null;
      loneDeadlineMillis = NEVER;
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
          if (blockOf(firstFrom(block)) == block)
            earliestMillis.mergeLong(block, deadlineMillis, Math::min);
        });
    var kept = new DeadlineHeap();
    for (var entry : earliestMillis.long2LongEntrySet())
      kept.add(entry.getLongValue(), entry.getLongKey());
    deadlines = kept;
    recentBlock = NO_BLOCK;
    tidyAtSize = 2 * kept.size() + SPARE_DEADLINES;
  }

  private long firstFrom(long block) {
    return members.next(block << blockBits);
  }

  private long blockOf(long sequence) {
    return sequence >>> blockBits;
  }
}
