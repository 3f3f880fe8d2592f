package com.tidewell.tideq.server.forward;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import tools.jackson.databind.json.JsonMapper;

/** Gives each attempt under way a connection of its own. */
public final class HttpLine implements Line, AutoCloseable {
  /** A node answers within 10 s, plus the wait of a poll. */
  private static final Duration TIMEOUT = Duration.ofSeconds(12 + Receiver.POLL_SECONDS);

  private record Node(URI endpoint, Deque<Connection> idle) {}

  private final String url;
  private final Credentials key;
  private final Client client;
  private final List<Node> nodes = new ArrayList<>();
  private volatile int bestNode;

  public HttpLine(String url, Credentials key, List<URI> endpoints, Trust trust) {
    this.url = url;
    this.key = key;
    client = new Client(Math.min(4, Runtime.getRuntime().availableProcessors()), trust);
    for (var endpoint : endpoints) nodes.add(new Node(endpoint, new ConcurrentLinkedDeque<>()));
    // Neighbours in the list tend to share a zone, and so to be down together.
    Collections.shuffle(nodes.subList(1, nodes.size()));
  }

  @Override
  public String url() {
    return url;
  }

  @Override
  public int bestNode() {
    return bestNode;
  }

  @Override
  public CompletableFuture<Outcome> attempt(
      int node, boolean isRetry, String action, Map<String, ?> members, Invocation invocation) {
    int index = Math.floorMod(node, nodes.size());
    var chosen = nodes.get(index);
    var connection = connect(chosen, isRetry);
    var request = new HashMap<String, Object>(members);
    request.put("QueueUrl", url);
    byte[] json = JsonMapper.shared().writeValueAsBytes(request);
    return connection
        .call(new Call(key, Actions.sqs(action), json, TIMEOUT, invocation))
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Answered answer && answer.isSuccess()) {
            bestNode = index;
            chosen.idle.push(connection);
          } else {
            connection.close();
          }
          return outcome;
        });
  }

  private Connection connect(Node node, boolean anew) {
    var idle = node.idle.poll();
    if (idle != null && !anew) return idle;
    if (idle != null) idle.close();
    return client.connection(node.endpoint);
  }

  @Override
  public void close() {
    client.close();
  }
}
