package com.tidewell.tideq.cluster.routing;

/** How a {@link Route} stands with its shard. */
enum RouteState {
  /** It knows no leader that it can call. */
  SEEKING,

  /** Nor has the shard answered for so long that it counts as stalled. */
  DOWN,

  /** The shard has just come back, so a line is its backlog and no sign of overload. */
  CATCHING_UP,

  SERVING;

  static final long CATCH_UP_MILLIS = 3_000;

  static RouteState of(boolean hasLeader, boolean hasStalled, long millisSinceResumed) {
    if (!hasLeader) return hasStalled ? DOWN : SEEKING;
    return millisSinceResumed > CATCH_UP_MILLIS ? SERVING : CATCHING_UP;
  }
}
