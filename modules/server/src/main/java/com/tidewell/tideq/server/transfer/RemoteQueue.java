package com.tidewell.tideq.server.transfer;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.server.UserException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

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

  static final int PAGE_SIZE = 1_000;

  private static final Map<String, ?> ALL = Map.of("AttributeNames", List.of("All"));

  private final String url;
  private final Credentials key;
  private final Supplier<BlockingClient> dial;
  private final Queue<BlockingClient> idle = new ConcurrentLinkedQueue<>();

  /** Asked for once, so that a mistyped endpoint does not take a minute to fail. */
  private final Supplier<JsonNode> settings = Suppliers.memoize(this::readSettings);

  public RemoteQueue(String url, Credentials key, Supplier<BlockingClient> dial) {
    this.url = url;
    this.key = key;
    this.dial = dial;
  }

  public String url() {
    return url;
  }

  public Counts counts() {
    var _ = settings.get();
    return Counts.of(call("GetQueueAttributes", ALL).path("Attributes"));
  }

  /** Tells it from a queue that had its name before, through whichever node or region. */
  public String identity() {
    return arn() + " " + created();
  }

  /**
   * Tells it from its copy in a site that was restored elsewhere, with which it shares no mark.
   * Empty for another service, or a node of 0.4.0.
   */
  List<String> site() {
    if (!isTideq()) return List.of();
    try {
      var answer = call("GetQueueAttributes", Map.of("AttributeNames", List.of("Site")));
      return Splitter.on(' ')
          .omitEmptyStrings()
          .splitToList(answer.at("/Attributes/Site").asString(""));
    } catch (UserException e) {
      if (e.getCause() instanceof CallFailedException failure
          && failure.errorCode().equals("InvalidAttributeName")) return List.of();
      throw e;
    }
  }

  String created() {
    return setting("CreatedTimestamp", "");
  }

  /** The same for all callers, though Tideq puts their partition and region in an ARN. */
  public String arn() {
    String arn = setting("QueueArn", url);
    return isTideq() ? arn.replaceFirst("^arn:[^:]*:sqs:[^:]*", "arn:aws:sqs:us-east-1") : arn;
  }

  boolean isFifo() {
    return setting("FifoQueue", "").equals("true");
  }

  boolean isTideq() {
    return settings.get().has("Width");
  }

  /** As it was when first asked for. */
  public String setting(String name, String otherwise) {
    return settings.get().path(name).asString(otherwise);
  }

  /** Another queue of the same account and endpoint. */
  RemoteQueue sibling(String name) {
    return new RemoteQueue(url.replaceFirst("[^/]+/?$", "") + name, key, dial);
  }

  private JsonNode readSettings() {
    try {
      return attempt("GetQueueAttributes", ALL).path("Attributes");
    } catch (CallFailedException e) {
      throw explained(e);
    }
  }

  /** For a call that is safe to repeat. */
  public JsonNode call(String action, Map<String, ?> members) {
    try {
      return insist(action, members, BlockingClient.PATIENCE, () -> {});
    } catch (CallFailedException e) {
      throw explained(e);
    }
  }

  /** See {@link BlockingClient#insist}. */
  JsonNode insist(String action, Map<String, ?> members, Duration patience, Runnable onDoubt) {
    return withClient(
        client -> client.insist(key, Actions.sqs(action), on(members), patience, onDoubt));
  }

  /** See {@link BlockingClient#call}. */
  JsonNode attempt(String action, Map<String, ?> members) {
    return withClient(client -> client.call(key, Actions.sqs(action), on(members)));
  }

  UserException explained(CallFailedException failure) {
    // The usual words ask after the cluster, and this may be the other side.
    if (failure.outcome() instanceof Outcome.NeverSent(String reason)
        && !failure.mayHaveTakenEffect())
      return new UserException(url + " could not be reached (" + reason + ").", failure);
    return new UserException(url + ": " + failure.getMessage(), failure);
  }

  private Map<String, Object> on(Map<String, ?> members) {
    var request = new HashMap<String, Object>(members);
    request.put("QueueUrl", url);
    return request;
  }

  private JsonNode withClient(Function<BlockingClient, JsonNode> use) {
    var client = Objects.requireNonNullElseGet(idle.poll(), dial);
    try {
      return use.apply(client);
    } finally {
      idle.add(client);
    }
  }

  /** Tideq's ListMessages, for as far as the stream is read. */
  Stream<JsonNode> list() {
    return pages().flatMap(JsonNode::valueStream);
  }

  /** The same, as arrays of up to {@link #PAGE_SIZE}. Each is of one part of the queue. */
  Stream<JsonNode> pages() {
    return Stream.iterate(
            call("ListMessages", Map.of("MaxResults", PAGE_SIZE)),
            page -> !page.isMissingNode(),
            page ->
                page.has("NextToken")
                    ? call(
                        "ListMessages",
                        Map.of("MaxResults", PAGE_SIZE, "NextToken", page.path("NextToken")))
                    : page.path("NextToken"))
        .map(page -> page.path("Messages"));
  }

  /** Tideq's GetMessage. A missing node if the message is gone. */
  JsonNode peek(String messageId) {
    return call("GetMessage", Map.of("MessageId", messageId)).path("Message");
  }

  /** False too if it refuses the question. */
  boolean holds(String messageId) {
    return peekUnlessRefused(messageId).has("Body");
  }

  /** A missing node too for a key that may not read, or an ID that is not of the queue's making. */
  JsonNode peekUnlessRefused(String messageId) {
    try {
      return peek(messageId);
    } catch (UserException e) {
      if (e.getCause() instanceof CallFailedException failure && !failure.outcome().isRetryable())
        return MissingNode.getInstance();
      throw e;
    }
  }

  @Override
  public void close() {
    idle.forEach(BlockingClient::close);
  }
}
