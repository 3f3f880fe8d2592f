package com.tidewell.tideq.cluster.routing;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The memory that each tenant's calls hold in one router. Calls that come while there is plenty are
 * not counted, and so cost no look-up.
 */
final class Holdings {
  private final Budget budget;
  private final Long2LongOpenHashMap bytesByAccount = new Long2LongOpenHashMap();

  Holdings(Budget budget) {
    this.budget = budget;
  }

  boolean isOverShare(PendingCall call) {
    return counts(call)
        && !budget.isFair(bytesByAccount.get(call.account), call.bytes, call.hasPayload());
  }

  void add(PendingCall call) {
    call.isInHoldings = counts(call);
    if (call.isInHoldings) bytesByAccount.addTo(call.account, call.bytes);
  }

  void remove(PendingCall call) {
    if (call.isInHoldings && bytesByAccount.addTo(call.account, -call.bytes) == call.bytes)
      bytesByAccount.remove(call.account);
  }

  /** Long polls have a budget of their own. */
  private boolean counts(PendingCall call) {
    return !budget.isPlentiful() && call.account != 0 && !call.parks() && call.pinnedBytes > 0;
  }
}
