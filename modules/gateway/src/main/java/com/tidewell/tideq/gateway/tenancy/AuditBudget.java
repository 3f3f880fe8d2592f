package com.tidewell.tideq.gateway.tenancy;

/** What one tenant's keys of one kind may add to a node's audit log. Safe for any thread. */
final class AuditBudget {
  private static final long BYTES_A_MILLI = 16;

  /** Enough to purge or delete some 80,000 queues in one go. */
  private static final long BURST_BYTES = 64_000_000;

  private long spentBytes;
  private long asOfMillis = Long.MIN_VALUE;

  /**
   * Returns false, and charges nothing, if it is spent. The last call may overdraw it, so that
   * small calls cannot keep a large one out.
   */
  synchronized boolean trySpend(long bytes, long nowMillis) {
    if (nowMillis > asOfMillis) {
      if (spentBytes > 0)
        spentBytes = Math.max(spentBytes - (nowMillis - asOfMillis) * BYTES_A_MILLI, 0);
      asOfMillis = nowMillis;
    }
    if (spentBytes >= BURST_BYTES) return false;
    spentBytes += bytes;
    return true;
  }
}
