package com.tidewell.tideq.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that a node's unanswered calls hold. Safe for any thread. */
public final class MemoryBudget {
  private static final int SMALL_BYTES = 4 << 10;

  private final long maxBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  public MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The last eighth is kept for small calls, so that receives and deletes outlast sends. */
  boolean tryHold(long bytes) {
    long limit = bytes <= SMALL_BYTES ? maxBytes : maxBytes - maxBytes / 8;
    if (heldBytes.addAndGet(bytes) <= limit) return true;
    release(bytes);
    return false;
  }

  void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }
}
