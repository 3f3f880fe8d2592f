package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.client.Trust;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that a restore replaces. One that does not look at the sealed store leaves no trace of
 * that there, so they are asked.
 */
record OldSite(Set<URI> endpoints, Trust trust, Credentials admin) {
  /** A node looks for a seal at least every 30 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(500);

  List<URI> serving() {
    try (var client = new Client(1, trust)) {
      return serving(Maps.toMap(endpoints, client::connection));
    }
  }

  /** Gives those that still answer when they should long have seen the seal. */
  List<URI> awaitStop(Runnable whileWaiting) {
    try (var client = new Client(1, trust)) {
      var nodes = Maps.toMap(endpoints, client::connection);
      for (var waited = Stopwatch.createStarted(); ; Uninterruptibles.sleepUninterruptibly(POLL)) {
        var serving = serving(nodes);
        if (serving.isEmpty() || waited.elapsed().compareTo(PATIENCE) > 0) return serving;
        whileWaiting.run();
      }
    }
  }

  /**
   * Only a node of this cluster takes its key, so an address that has gone to another is silent.
   */
  private List<URI> serving(Map<URI, Connection> nodes) {
    var answers = ImmutableMap.copyOf(Maps.transformValues(nodes, node -> node.call(question())));
    return answers.entrySet().stream()
        .filter(
            each -> each.getValue().join() instanceof Outcome.Answered answer && answer.isSuccess())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Call question() {
    return new Call(
        admin, Actions.admin("NodeInfo"), "{}".getBytes(UTF_8), TIMEOUT, Invocation.first());
  }
}
