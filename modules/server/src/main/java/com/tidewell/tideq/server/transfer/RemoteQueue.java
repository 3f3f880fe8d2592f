package com.tidewell.tideq.server.transfer;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.server.UserException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** A queue at any SQS endpoint. Each call under way has a client of its own. */
public final class RemoteQueue implements AutoCloseable {
  /** What is in a queue. Another service's figures may lag. */
  public record Counts(long visible, long inFlight, long delayed) {
    public static Counts of(JsonNode attributes) {
      String prefix = "ApproximateNumberOfMessages";
      return new Counts(
          attributes.path(prefix).asLong(0),
          attributes.path(prefix + "NotVisible").asLong(0),
          attributes.path(prefix + "Delayed").asLong(0));
    }

    public long total() {
      return visible + inFlight + delayed;
    }
  }

  private final String url;
  private final Credentials key;
  private final Supplier<BlockingClient> dial;
  private final Queue<BlockingClient> idle = new ConcurrentLinkedQueue<>();
  private volatile boolean hasAnswered;

  public RemoteQueue(String url, Credentials key, Supplier<BlockingClient> dial) {
    this.url = url;
    this.key = key;
    this.dial = dial;
  }

  public String url() {
    return url;
  }

  public Counts counts() {
    return Counts.of(attributes());
  }

  /** Tells it from a queue that had its name before. */
  String identity() {
    var all = attributes();
    return all.path("QueueArn").asString(url) + " " + all.path("CreatedTimestamp").asString("");
  }

  JsonNode attributes() {
    return call("GetQueueAttributes", Map.of("AttributeNames", List.of("All"))).path("Attributes");
  }

  JsonNode call(String action, Map<String, ?> members) {
    var request = new HashMap<String, Object>(members);
    request.put("QueueUrl", url);
    var client = Objects.requireNonNullElseGet(idle.poll(), dial);
    try {
      // A mistyped endpoint should not take a minute to fail.
      if (hasAnswered) return client.insist(key, Actions.sqs(action), request);
      var answer = client.call(key, Actions.sqs(action), request);
      hasAnswered = true;
      return answer;
    } catch (CallFailedException e) {
      throw new UserException(url + ": " + e.getMessage(), e);
    } finally {
      idle.add(client);
    }
  }

  @Override
  public void close() {
    idle.forEach(BlockingClient::close);
  }
}
