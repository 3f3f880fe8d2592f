package com.tidewell.tideq.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Carries calls to shards, from one loop. Futures complete on that loop, and fail with {@link
 * RefusedException}.
 */
public interface Queues {
  /**
   * Finds the shard's leader, and holds and repeats the call through a failover. After 10 seconds,
   * not counting a receive's wait, it fails as UNAVAILABLE. When it fails as STALE_ROUTE, the
   * {@link Directory} already gives a newer route or none. Cancelling the future ends a waiting
   * receive.
   */
  <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call);

  /**
   * For a client's call. Its age comes off the time in which it may take effect, so an attempt that
   * had to wait here cannot outlast another attempt's dedup key.
   *
   * @param arrivedMillis the earliest that it can have reached this node, by the cluster clock
   * @param pinnedBytes the memory that the caller holds until it has the answer. Calls that would
   *     pin too much of it for shards that do not answer fail early, as NO_ROOM_TO_WAIT.
   */
  default <R extends Reply> CompletableFuture<R> call(
      Queue queue, Part part, Call<R> call, long arrivedMillis, long pinnedBytes) {
    return call(queue, part, call);
  }

  /**
   * The same, for calls that a tenant's key has signed. A shard that knows the key to be of no use
   * refuses them, and ends their waits, as NO_SUCH_KEY or TENANT_SUSPENDED. They wait in that
   * tenant's turn, and others in that of their queue's owner.
   */
  default Queues signedBy(String keyId, long account) {
    return this;
  }

  /**
   * False only if that part surely has nothing from the queue's former widths under a send's key
   * with this high half, or under a receive's attempt, so that a look-up there would be in vain.
   * Parts are counted from 0.
   */
  default boolean mayRemember(Queue queue, int part, long key) {
    return true;
  }

  /**
   * The client endpoint of the node that this loop's calls to the part go to, if that is another.
   */
  default Optional<String> forwardsTo(Part part) {
    return Optional.empty();
  }
}
