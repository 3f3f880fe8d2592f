package com.tidewell.tideq.server.forward;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Single attempts at calls on one queue. None waits for another. Any thread may use it. */
public interface Line {
  String url();

  /** The node that last answered with success. The next numbers stand for the others, in turn. */
  int bestNode();

  /** The future never fails. A retry gets a new connection, which a balancer may lead elsewhere. */
  CompletableFuture<Outcome> attempt(
      int node, boolean isRetry, String action, Map<String, ?> members, Invocation invocation);
}
