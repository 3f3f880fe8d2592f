package com.tidewell.tideq.cluster.routing;

/** The first byte of what is sent to a replica of a shard. */
enum ToShard {
  /** An {@link Ask}. */
  ASK,

  /** Ends a receive that is waiting. The call's ID follows. */
  CANCEL,

  /**
   * Asks who leads, and to be told if this replica soon comes to lead. A {@link Caller} follows.
   */
  PROBE,
  // Release 0.2 passes its retried receives on in these three. They are ignored.
  RETRIED,
  FOLLOWERS_RETRIES,
  LEADERS_RETRIES,
  /** From a relay: it has lost its link with a node whose calls it passed on. That node follows. */
  CALLER_LOST;

  static final ToShard[] ALL = values();
}
