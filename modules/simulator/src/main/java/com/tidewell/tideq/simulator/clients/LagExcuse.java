package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.simulator.faults.MinorityFaults;

/** For how long a shard may serve receives while its leader's stream lacks one message. */
final class LagExcuse {
  /** The bound on the stall of a node that leads the state with its stream behind. */
  private static final long CALM_MILLIS = 600;

  private static final long NEVER = Long.MAX_VALUE;

  private long calmEndsMillis = NEVER;
  private long needlessMillis;

  /** Adds a time in which the leader lacked the message, though the stream had a majority. */
  void laggedNeedlessly(long millis) {
    needlessMillis += millis;
  }

  /** A storm has the bound of faults on top of each other. */
  boolean covers(boolean isBehind, boolean isStormy, long nowMillis) {
    calmEndsMillis =
        isBehind && !isStormy ? Math.min(calmEndsMillis, nowMillis + CALM_MILLIS) : NEVER;
    return isBehind && nowMillis < calmEndsMillis && needlessMillis <= MinorityFaults.ANY_MILLIS;
  }
}
