package com.tidewell.tideq.raft.replication;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The peers that may claim no room on this node. All groups share one log, so a peer that is too
 * slow for one of them must not hold that log through another.
 */
public final class SlowPeers {
  private static final long NOTE_MILLIS = 1_000;

  private final Map<Integer, Long> untilMillis = new ConcurrentHashMap<>();

  /** Repeat it at each tick. */
  void note(int peer, long nowMillis) {
    untilMillis.put(peer, nowMillis + NOTE_MILLIS);
  }

  boolean contains(int peer, long nowMillis) {
    return nowMillis < untilMillis.getOrDefault(peer, Long.MIN_VALUE);
  }
}
