package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Carries encoded calls to shards, from one loop, with nothing allocated. {@link Queues} is the
 * same path for callers that can afford records and futures.
 */
public interface Calls {
  /** A call that has no outcome yet. Once it has, this may stand for another call. */
  @FunctionalInterface
  interface Ticket {
    /** The context is not called from now on. It ends a receive that is waiting. */
    void cancel();
  }

  /**
   * Finds the shard's leader, and holds and repeats the call through a failover. After 10 seconds,
   * not counting a receive's wait, it is refused as UNAVAILABLE. The call is encoded before this
   * returns. If that throws, nothing has been done.
   */
  Ticket call(int shard, long subject, long version, Encodable call, CallContext context);

  /** Whether this loop's calls have had to wait their turns for some time. */
  default boolean isSaturated() {
    return false;
  }

  /**
   * Whether the tenant's sends wait so long for their turns that a further one would be refused.
   */
  default boolean hasTooManySends(long account) {
    return false;
  }

  /** Whether the part's shard has no known leader, or leaves this loop's calls waiting. */
  default boolean isSilent(Part part) {
    return false;
  }

  /** As {@link #isSilent}, but not of a shard that has merely never been asked. */
  default boolean hasStalled(Part part) {
    return isSilent(part);
  }

  /** Whether it has {@linkplain #hasStalled stalled} for longer than a failover takes. */
  default boolean isDown(Part part) {
    return hasStalled(part);
  }

  /**
   * The client endpoint of the node that this loop's calls to the shard go to, if it is another.
   */
  @Nullable String forwardsTo(int shard);

  /** The ID of that node, or 0 if there is none. */
  default int forwardsToNode(int shard) {
    return 0;
  }
}
