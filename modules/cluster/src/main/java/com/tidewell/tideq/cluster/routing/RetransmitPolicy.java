package com.tidewell.tideq.cluster.routing;

/**
 * Tells one window's lost attempts from late ones. Repeating every overdue call would multiply the
 * load on a shard that is only slow.
 */
final class RetransmitPolicy {
  /** Calls that reach a slow shard closer together than this may be answered in any order. */
  private static final long REORDER_MILLIS = 500;

  private static final long TRIAL_GAP_MILLIS = 500;

  /** When the latest of the attempts that have been answered was sent. */
  private long answeredSentMillis = LeaderCache.NEVER;

  /** Before this, no call is repeated merely because nothing comes back. */
  private long trialMillis = LeaderCache.NEVER;

  void answered(PendingCall call, boolean latestAttempt, long nowMillis) {
    if (latestAttempt) answeredSentMillis = Math.max(answeredSentMillis, call.sentMillis);
    if (!call.parks()) trialMillis = nowMillis + TRIAL_GAP_MILLIS;
  }

  /**
   * Picks an overdue call if a later one's answer has overtaken it, or as the one trial in a
   * silence. That trial's answer then overtakes the rest.
   */
  boolean picksToRepeat(PendingCall call, long nowMillis) {
    if (answeredSentMillis > call.answerableMillis + REORDER_MILLIS) return true;
    if (nowMillis < trialMillis) return false;
    trialMillis = nowMillis + TRIAL_GAP_MILLIS;
    return true;
  }
}
