package com.tidewell.tideq.stream;

import java.util.HashMap;
import java.util.Map;

/**
 * The replicas that have left a long request for bodies unanswered, and have said nothing since.
 * Such a one is asked once a second, so that thousands of batches do not each wait for it in vain.
 */
final class Silences {
  private static final long LONG_REQUEST_MILLIS = 4_000;
  private static final long ASK_EVERY_MILLIS = 1_000;

  private final Map<Integer, Long> nextAskMillis = new HashMap<>();

  void expired(int node, long timeoutMillis) {
    if (timeoutMillis >= LONG_REQUEST_MILLIS) nextAskMillis.putIfAbsent(node, Long.MIN_VALUE);
  }

  void heard(int node) {
    nextAskMillis.remove(node);
  }

  /** If so, the caller must ask it. */
  boolean isWorthAsking(int node, long nowMillis) {
    if (nowMillis < nextAskMillis.getOrDefault(node, Long.MIN_VALUE)) return false;
    nextAskMillis.replace(node, nowMillis + ASK_EVERY_MILLIS);
    return true;
  }
}
