package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.FairShare;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

/**
 * The memory for the dedup windows of all streams on a node, so that one busy stream may use what
 * the others leave. No allocation is refused, since a replica must apply what is committed: {@code
 * Crowding} stops new keys before they reach the log. Any loop may use it.
 */
public final class DedupBudget {
  /** The index takes 6 to 10. */
  private static final int KEY_BYTES = 8;

  /** {@link KeyFilter}s may take one part in so many. */
  private static final int FILTERS_DIVISOR = 8;

  /** How full a node's memory for keys is. */
  public record Level(long usedBytes, long limitBytes) {
    /** Whether even an owner of every key could add more. */
    boolean isLow() {
      return admitsSend(usedBytes);
    }

    boolean admitsSend(long heldBytes) {
      return FairShare.admits(heldBytes, usedBytes, limitBytes);
    }

    /** Purges outlast sends, since they are how an operator gets rid of a flood. */
    boolean admitsMark(long heldBytes) {
      return FairShare.admits(heldBytes, usedBytes, limitBytes + marginOf(limitBytes));
    }
  }

  private final long limitBytes;
  private final LongUnaryOperator ownerOfSubject;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong filterBytes = new AtomicLong();
  private final DedupHolders appends = new DedupHolders(DedupWindow.RECENT);
  private final DedupHolders marks = new DedupHolders(DedupWindow.RECENT);
  private final DedupHolders records = new DedupHolders(DedupWindow.MARK_RECORDS);

  /** Each subject is its own owner. */
  public DedupBudget(long limitBytes) {
    this(limitBytes, LongUnaryOperator.identity());
  }

  /** The subjects of one owner are refused together. */
  public DedupBudget(long limitBytes, LongUnaryOperator ownerOfSubject) {
    this.limitBytes = limitBytes;
    this.ownerOfSubject = ownerOfSubject;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** As {@link Level#isLow}, with nothing allocated. */
  public boolean isLow() {
    long used = usedBytes();
    return FairShare.admits(used, used, limitBytes);
  }

  public Level level() {
    return new Level(usedBytes(), limitBytes);
  }

  public void countAppends(long subject, int keys, long nowMillis) {
    appends.add(ownerOfSubject.applyAsLong(subject), (long) keys * KEY_BYTES, nowMillis);
  }

  public void countMark(long subject, long nowMillis) {
    marks.add(ownerOfSubject.applyAsLong(subject), KEY_BYTES, nowMillis);
  }

  public void countRecord(long subject, long nowMillis) {
    records.add(ownerOfSubject.applyAsLong(subject), KEY_BYTES, nowMillis);
  }

  /** The level may be another replica's, which holds the same keys. */
  public boolean admitsSend(long subject, Level level, long nowMillis) {
    if (level.isLow()) return true;
    long owner = ownerOfSubject.applyAsLong(subject);
    return level.admitsSend(appends.bytesOf(owner, nowMillis) + markBytesOf(owner, nowMillis));
  }

  /** Only its marks count, so that an owner whose sends are refused can still purge. */
  public boolean admitsMark(long subject, Level level, long nowMillis) {
    return level.admitsMark(markBytesOf(ownerOfSubject.applyAsLong(subject), nowMillis));
  }

  private long markBytesOf(long owner, long nowMillis) {
    return marks.bytesOf(owner, nowMillis) + records.bytesOf(owner, nowMillis);
  }

  /** A filter only saves time, so it gets no memory whose lack would refuse a send now. */
  boolean lendToFilter(long bytes) {
    long used = usedBytes() + bytes;
    if (filterBytes.get() + bytes > limitBytes / FILTERS_DIVISOR
        || !FairShare.admits(used, used, limitBytes)) return false;
    filterBytes.addAndGet(bytes);
    usedBytes.addAndGet(bytes);
    return true;
  }

  void takeBackFromFilter(long bytes) {
    filterBytes.addAndGet(-bytes);
    usedBytes.addAndGet(-bytes);
  }

  public Share newShare() {
    return new Share();
  }

  private static long marginOf(long limitBytes) {
    return limitBytes / 16;
  }

  /** What one stream holds. It belongs to that stream's loop. */
  public final class Share {
    private long bytes;

    public long bytes() {
      return bytes;
    }

    DedupBudget budget() {
      return DedupBudget.this;
    }

    Memory allocate(long size, boolean onHeap) {
      bytes += size;
      usedBytes.addAndGet(size);
      return Memory.allocate(size, onHeap);
    }

    void free(Memory memory) {
      long size = memory.segment().byteSize();
      memory.free();
      usedBytes.addAndGet(-size);
      bytes -= size;
    }

    /** Whether this much more would still leave a margin. */
    public boolean canSpare(long size) {
      return usedBytes() + size < limitBytes - marginOf(limitBytes);
    }
  }
}
