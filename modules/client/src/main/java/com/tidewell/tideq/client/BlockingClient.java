package com.tidewell.tideq.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Calls for command-line tools: plain objects in, a JSON tree out. It passes over nodes that cannot
 * be dialled, and never repeats a request that was sent. One thread at a time may use it.
 */
public final class BlockingClient implements AutoCloseable {
  private final Client client;
  private final List<Connection> connections;
  private final Duration timeout;
  private int current;

  public BlockingClient(ClusterFile cluster) {
    this(cluster.endpoints(), cluster.trust(), Call.DEFAULT_TIMEOUT);
  }

  public BlockingClient(List<URI> endpoints) {
    this(endpoints, Call.DEFAULT_TIMEOUT);
  }

  public BlockingClient(List<URI> endpoints, Duration timeout) {
    this(endpoints, new Trust(null), timeout);
  }

  public BlockingClient(List<URI> endpoints, Trust trust, Duration timeout) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("no endpoint to call");
    }
    this.client = new Client(1, trust);
    this.connections = endpoints.stream().map(client::connection).toList();
    this.timeout = timeout;
  }

  /**
   * Sends {@code request}, a map, record or tree, as JSON.
   *
   * @throws CallFailedException unless the answer is a success
   */
  public JsonNode call(Credentials credentials, String target, Object request) {
    var call = new Call(credentials, target, Json.MAPPER.writeValueAsBytes(request), timeout, null);
    var outcome = connections.get(current).call(call).join();
    for (int tried = 1;
        outcome instanceof Outcome.NeverSent && tried < connections.size();
        tried++) {
      current = (current + 1) % connections.size();
      outcome = connections.get(current).call(call).join();
    }
    if (outcome instanceof Outcome.Answered answer && answer.isSuccess()) {
      return answer.json();
    }
    throw new CallFailedException(target, outcome);
  }

  @Override
  public void close() {
    client.close();
  }
}
