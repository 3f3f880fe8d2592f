package com.tidewell.tideq.server.forward;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** What does the tenant's jobs. Any thread may use it. */
interface Handler {
  /** The longest that it is given for one event. */
  long timeoutSeconds();

  /** The future never fails. */
  CompletableFuture<Verdict> handle(String queueArn, List<JsonNode> batch);
}
