package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;

/**
 * How long {@link Admission} lets a loop's turns be. Short ones cost a little of its capacity, so
 * they are for a lasting saturation in which tenants can delay each other. The backlog of a hiccup
 * is best worked off at full speed, and in its order.
 */
final class TurnLength {
  /** Far from any timeout of Raft's. */
  private static final long LONG_MICROS = 25_000;

  private static final long LASTING_MILLIS = 1_000;

  /** A longer turn was a pause, and tells nothing of the load. */
  private static final long LONGEST_COUNTED_MILLIS = 100;

  /** A tenant that has had the loop to itself for this long is slowed for nobody. */
  private static final long ALONE_MILLIS = 5_000;

  private final Loop loop;
  private long saturatedMillis;
  private long lastAccount;
  private long sharedUntilMillis = LeaderCache.NEVER;

  TurnLength(Loop loop) {
    this.loop = loop;
  }

  long micros() {
    boolean isShort = saturatedMillis >= LASTING_MILLIS && loop.nowMillis() < sharedUntilMillis;
    return isShort ? loop.fullTurnMicros() : LONG_MICROS;
  }

  void noteCaller(long account) {
    if (account == lastAccount) return;
    if (lastAccount != 0) sharedUntilMillis = loop.nowMillis() + ALONE_MILLIS;
    lastAccount = account;
  }

  /** It ended that long after the last one that was noted. */
  void noteTurn(long millis, boolean isSaturated) {
    long change = isSaturated ? Math.min(millis, LONGEST_COUNTED_MILLIS) : -millis;
    saturatedMillis = Math.clamp(saturatedMillis + change, 0, 2 * LASTING_MILLIS);
  }
}
