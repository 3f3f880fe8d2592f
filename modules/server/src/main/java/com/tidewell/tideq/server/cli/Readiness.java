package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.server.NodeChildren;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Waits for nodes that this command has started. */
final class Readiness {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private Readiness() {}

  static void await(List<URI> endpoints, Trust trust, NodeChildren children)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_LIMIT.toNanos();
    try (var http = httpClient(trust)) {
      for (var endpoint : endpoints) {
        while (!isReady(http, endpoint)) {
          children.requireAlive();
          UserException.require(
              System.nanoTime() < deadlineNanos,
              endpoint + " is not ready; see the node.log beside each node.yaml");
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }

  /** For a node's pages, which need no signature. */
  static HttpClient httpClient(Trust trust) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(trust.sslContext())
        .build();
  }

  private static boolean isReady(HttpClient http, URI endpoint) throws InterruptedException {
    var request =
        HttpRequest.newBuilder(endpoint.resolve("/health/ready"))
            .timeout(Duration.ofSeconds(2))
            .build();
    try {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
