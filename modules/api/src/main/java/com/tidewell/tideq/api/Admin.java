package com.tidewell.tideq.api;

import java.util.concurrent.CompletableFuture;

/** What operators can ask, from one loop. Futures behave as those of {@link Directory}. */
public interface Admin {
  /** Creates a tenant with its first key, which names the account. The caller makes the secrets. */
  CompletableFuture<AccessKey> createTenant(String name, AccessKey firstKey);

  CompletableFuture<Queue> queue(String tenant, String name);

  /** Asks every node, and reports those that do not answer as down. */
  CompletableFuture<ClusterStatus> status();

  /** This node alone. */
  ClusterStatus.NodeStatus self();

  /** Whether this node has its copy of the catalog, and its replicas have caught up. */
  boolean isReady();
}
