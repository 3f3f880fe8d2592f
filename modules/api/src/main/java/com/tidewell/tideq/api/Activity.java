package com.tidewell.tideq.api;

import java.util.concurrent.CompletableFuture;

/**
 * Which tenants have been calling, from one loop. A flood through any node slows all tenants, also
 * those who call only some other node.
 */
public interface Activity {
  /** How long a call counts for. */
  long RECENT_MILLIS = 2_000;

  /**
   * Whether this node has lately started, or met an outage of its own or of another node. Queues
   * are then more likely the outage's doing than a tenant's.
   */
  boolean isRecovering();

  /** Takes a lock, so note each tenant only a few times in {@link #RECENT_MILLIS}. */
  void noteServed(long account);

  /** Asks this node and then a few others, so in a large cluster it may wrongly say no. */
  CompletableFuture<Boolean> servedOthersThan(long account);
}
