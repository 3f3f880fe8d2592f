package com.tidewell.tideq.gateway.retry;

import com.tidewell.tideq.api.retry.DedupKey;

/** A reusable place for what a {@link DedupKey} holds. {@link DedupKeys} fills it. */
public final class SendKey {
  private long high;
  private long low;
  private long attempt;

  public long high() {
    return high;
  }

  public long low() {
    return low;
  }

  public long attempt() {
    return attempt;
  }

  public DedupKey toRecord() {
    return new DedupKey(high, low, attempt);
  }

  /** Makes it another key, which may pick another part. */
  public void advance() {
    low += 0x9E3779B97F4A7C15L;
  }

  void set(long newHigh, long newLow, long newAttempt) {
    high = newHigh;
    low = newLow;
    attempt = newAttempt;
  }
}
