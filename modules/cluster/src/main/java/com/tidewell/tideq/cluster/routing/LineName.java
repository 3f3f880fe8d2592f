package com.tidewell.tideq.cluster.routing;

/** What the calls in a {@link Line} wait for, in the order in which a call meets them. */
public enum LineName {
  /** At its router, while no leader of its shard is known. */
  LEADER,
  /** At its router, and again at its leader, while the loop there is saturated. */
  TURN,
  /** At its router, while its shard has all that it can keep, or the link is full. */
  CREDIT,
  /** At its shard's leader, while the engine cannot take it. */
  ROOM
}
