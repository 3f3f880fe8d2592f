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
  /** From the leader: a client has retried a receive. Its call's key and its number follow. */
  RETRIED;

  static final ToShard[] ALL = values();
}
