package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Activity;

/**
 * The last two tenants that this node served, of which one differs from any. Safe for any thread.
 */
final class RecentTenants {
  private long latest;
  private long latestMillis = Long.MIN_VALUE;
  private long otherMillis = Long.MIN_VALUE;

  synchronized void note(long account, long nowMillis) {
    if (account != latest) otherMillis = latestMillis;
    latest = account;
    latestMillis = nowMillis;
  }

  synchronized boolean includeOthersThan(long account, long nowMillis) {
    return (account == latest ? otherMillis : latestMillis) >= nowMillis - Activity.RECENT_MILLIS;
  }
}
