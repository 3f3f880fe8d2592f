package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.Activity;

/** Whether anyone in the cluster would gain if a flooder were slowed. */
final class Bystanders {
  private static final long LOOK_MILLIS = 400;

  private final Activity activity;
  private long nextLookMillis = Long.MIN_VALUE;
  private long foundMillis = Long.MIN_VALUE;

  Bystanders(Activity activity) {
    this.activity = activity;
  }

  /** A call has been to a shard and back. Long polls do not count, as idle workers make them. */
  void served(Share share, long nowMillis) {
    if (nowMillis < share.nextNoteMillis) return;
    share.nextNoteMillis = nowMillis + Activity.RECENT_MILLIS / 4;
    activity.noteServed(share.account);
  }

  /**
   * As far as is known. Asking starts a search, so a later answer may be better. During a recovery
   * nobody gains: it ends soonest at full speed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // No answer is as good as a no.
  boolean exist(Share suspect, long nowMillis) {
    if (activity.isRecovering()) return false;
    if (nowMillis >= nextLookMillis) {
      nextLookMillis = nowMillis + LOOK_MILLIS;
      activity
          .servedOthersThan(suspect.account)
          .thenAccept(found -> {
            if (found) foundMillis = nowMillis;
          });
    }
    return foundMillis >= nowMillis - Activity.RECENT_MILLIS;
  }
}
