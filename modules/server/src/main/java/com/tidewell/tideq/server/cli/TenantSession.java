package com.tidewell.tideq.server.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.forward.HttpLine;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Calls on queues, under a tenant's key from the environment or else from the cluster file. */
final class TenantSession implements AutoCloseable {

  private final Credentials key;
  private final List<URI> endpoints;
  private final Trust trust;
  private final BlockingClient client;

  TenantSession(Tideq tideq) {
    this(tideq, key(tideq));
  }

  TenantSession(Tideq tideq, Credentials key) {
    this.key = key;
    var named = endpointFromEnvironment(tideq);
    endpoints = named.map(List::of).orElseGet(() -> tideq.cluster().endpoints());
    trust = named.isPresent() ? trustFromEnvironment() : tideq.cluster().trust();
    client = new BlockingClient(endpoints, trust, Call.DEFAULT_TIMEOUT);
  }

  /** The queue, for many threads at once. */
  RemoteQueue remote(String queue, Duration timeout) {
    return new RemoteQueue(
        String.valueOf(on(queue).get("QueueUrl")),
        key,
        () -> new BlockingClient(endpoints, trust, timeout));
  }

  /** The queue, for calls that must not wait for a node that hangs. */
  HttpLine line(String queue) {
    return new HttpLine(String.valueOf(on(queue).get("QueueUrl")), key, endpoints, trust);
  }

  /**
   * Empty under {@code --cluster}. The environment's key holds even then: the file's may be of
   * another tenant, who has queues of the same names.
   */
  static Optional<URI> endpointFromEnvironment(Tideq tideq) {
    String endpoint = System.getenv("TIDEQ_ENDPOINT");
    if (endpoint == null || tideq.hasClusterOption()) return Optional.empty();
    UserException.require(
        endpoint.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?"),
        "TIDEQ_ENDPOINT must look like https://queues.example.com:9324");
    return Optional.of(Endpoints.parse(endpoint));
  }

  static Optional<Path> authorityFromEnvironment() {
    return Optional.ofNullable(System.getenv("TIDEQ_CA_FILE")).map(Path::of);
  }

  private static Trust trustFromEnvironment() {
    var file = authorityFromEnvironment().orElse(null);
    try {
      return new Trust(file == null ? null : Files.readString(file));
    } catch (IOException e) {
      throw new UserException("TIDEQ_CA_FILE names " + file + ", which cannot be read.", e);
    }
  }

  /** Members that are null are left out of the request. */
  @CanIgnoreReturnValue
  JsonNode call(String action, Map<String, ? extends @Nullable Object> request) {
    return send(Actions.sqs(action), request);
  }

  /** For a call that is safe to repeat. See {@link BlockingClient#insist}. */
  @CanIgnoreReturnValue
  JsonNode insist(String action, Map<String, ? extends @Nullable Object> request) {
    return client.insist(key, Actions.sqs(action), present(request));
  }

  /** As {@link #call}, for an action on topics. */
  @CanIgnoreReturnValue
  JsonNode callSns(String action, Map<String, ? extends @Nullable Object> request) {
    return send(Actions.sns(action), request);
  }

  /** Follows a listing of topics or subscriptions, for as far as the stream is read. */
  Stream<JsonNode> listSns(String action, Map<String, String> request, String member) {
    var next = new HashMap<>(request);
    return Stream.iterate(
            callSns(action, request),
            page -> !page.isMissingNode(),
            page -> {
              if (!page.has("NextToken")) return page.path("NextToken");
              next.put("NextToken", page.path("NextToken").asString());
              return callSns(action, next);
            })
        .flatMap(page -> page.path(member).valueStream());
  }

  Stream<String> topicArns() {
    return listSns("ListTopics", Map.of(), "Topics")
        .map(topic -> topic.path("TopicArn").asString());
  }

  /** Takes an ARN, or the name of one of the tenant's topics. */
  String topicArn(String topic) {
    if (topic.startsWith("arn:")) return topic;
    return topicArns()
        .filter(arn -> arn.endsWith(":" + topic))
        .findFirst()
        .orElseThrow(() ->
            new UserException(
                "there is no topic '"
                    + topic
                    + "'. See 'tideq topic list', or make it with 'tideq topic create'."));
  }

  private JsonNode send(String target, Map<String, ? extends @Nullable Object> request) {
    return client.call(key, target, present(request));
  }

  private static Map<String, Object> present(Map<String, ? extends @Nullable Object> request) {
    var present = new HashMap<String, Object>();
    request.forEach((name, value) -> {
      if (value != null) present.put(name, value);
    });
    return present;
  }

  /** A request that names the queue, to add more members to. */
  Map<String, @Nullable Object> on(String queue) {
    var request = new HashMap<String, @Nullable Object>();
    request.put("QueueUrl", queue.contains("://") ? queue : url(queue));
    return request;
  }

  JsonNode attributes(String queue) {
    var request = on(queue);
    request.put("AttributeNames", List.of("All"));
    return call("GetQueueAttributes", request).path("Attributes");
  }

  String arn(String queue) {
    return attributes(queue).path("QueueArn").asString();
  }

  /** Follows a listing's pages until it has {@code limit} items or there are no more. */
  List<JsonNode> list(
      String action, Map<String, @Nullable Object> request, String member, int limit) {
    UserException.require(limit > 0, "--limit must be at least 1");
    var items = new ArrayList<JsonNode>();
    do {
      request.put("MaxResults", Math.min(limit - items.size(), 1000));
      var page = call(action, request);
      page.path(member).forEach(items::add);
      request.put("NextToken", page.has("NextToken") ? page.path("NextToken").asString() : null);
    } while (request.get("NextToken") != null && items.size() < limit);
    return items;
  }

  @Override
  public void close() {
    client.close();
  }

  private String url(String name) {
    try {
      return call("GetQueueUrl", Map.of("QueueName", name)).path("QueueUrl").asString();
    } catch (CallFailedException e) {
      // A bare name stands for the caller's own queue, and the call itself may be allowed.
      if (e.errorCode().startsWith("AccessDenied")) return name;
      if (!e.errorCode().equals("QueueDoesNotExist")) throw e;
      throw new UserException(
          "there is no queue '"
              + name
              + "'. See 'tideq queue list', or make it with 'tideq queue create'.",
          e);
    }
  }

  static Credentials key(Tideq tideq) {
    String accessKey = System.getenv("TIDEQ_ACCESS_KEY");
    String secretKey = System.getenv("TIDEQ_SECRET_KEY");
    if (accessKey != null && secretKey != null) return new Credentials(accessKey, secretKey);
    UserException.require(
        accessKey == null && secretKey == null,
        "set both TIDEQ_ACCESS_KEY and TIDEQ_SECRET_KEY, or neither.");
    return tideq
        .clusterInFile()
        .tenant()
        .orElseThrow(() ->
            new UserException(
                "queues need a tenant's key. Set TIDEQ_ACCESS_KEY and TIDEQ_SECRET_KEY;"
                    + " 'tideq tenant create NAME' and 'tideq key create NAME' print them."));
  }
}
