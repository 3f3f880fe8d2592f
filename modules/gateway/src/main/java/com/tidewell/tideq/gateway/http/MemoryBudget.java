package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Shares;
import com.tidewell.tideq.wide.WidePolls;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that a node's unanswered calls hold. Safe for any thread. */
public final class MemoryBudget implements WidePolls.Allowance {
  private static final int SMALL_BYTES = 5 << 10;
  private static final int MOST_SLICE_BYTES = 256 << 10;

  /** About the size of the largest message, when all its bytes are escaped. */
  private static final int LEAST_CAP_BYTES = 6 << 20;

  private final long maxBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  /** What long polls hold, and calls that wait for room for their answers. */
  private final Shares parked;

  private final Uploads uploads;

  public MemoryBudget(long maxBytes) {
    uploads = new Uploads(maxBytes / 4);
    this.maxBytes = maxBytes;
    parked = new Shares(maxBytes / 2);
  }

  /** How much a loop takes ahead of its needs. */
  long sliceBytes() {
    return Math.min(maxBytes / 512, MOST_SLICE_BYTES);
  }

  /** The most that each of a loop's pools, of slots and of arrays, keeps beside the budget. */
  long spareBytes() {
    return maxBytes / 64;
  }

  /** What a request of this weight is charged, so that a small node can take each by itself. */
  int chargeFor(int bytes) {
    return (int) Math.min(bytes, Math.max(maxBytes - maxBytes / 4, LEAST_CAP_BYTES));
  }

  /** The last eighth is kept for small calls, so that receives and deletes outlast sends. */
  boolean tryHold(long bytes) {
    long limit = bytes <= SMALL_BYTES ? maxBytes : maxBytes - maxBytes / 8;
    if (heldBytes.addAndGet(bytes) <= limit) return true;
    release(bytes);
    return false;
  }

  /** Until then calls park uncounted, so parked calls never hold over three quarters. */
  boolean isScarce() {
    return heldBytes.get() > maxBytes / 4;
  }

  /** From then on stalled requests are held to their share. */
  boolean isHalfSpent() {
    return heldBytes.get() > maxBytes / 2;
  }

  /** Slow ones leave an eighth to prompt ones. The rest is for those that are small, or whole. */
  boolean isFullForUploads(boolean isPrompt) {
    return heldBytes.get() > maxBytes / 16 * (isPrompt ? 13 : 11) && uploads.areOverShare();
  }

  Uploads uploads() {
    return uploads;
  }

  @Override
  public synchronized boolean tryPark(long account, long bytes) {
    if (!parked.admits(account, bytes)) return false;
    parked.add(account, bytes);
    return true;
  }

  @Override
  public synchronized void unpark(long account, long bytes) {
    parked.add(account, -bytes);
  }

  void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }
}
