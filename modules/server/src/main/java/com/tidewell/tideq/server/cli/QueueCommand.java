package com.tidewell.tideq.server.cli;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.monitor.MetricsToken;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "queue", description = "Create, list, change, purge and delete queues.")
final class QueueCommand extends Subcommand {
  private static final String VISIBLE = "ApproximateNumberOfMessages";
  private static final String IN_FLIGHT = "ApproximateNumberOfMessagesNotVisible";
  private static final String DELAYED = "ApproximateNumberOfMessagesDelayed";
  private static final String AGE = "ApproximateAgeOfOldestMessage";
  private static final String RETENTION = "MessageRetentionPeriod";
  private static final String DEDUP_OUTLIVES_PURGE =
      "Dedup IDs outlive a purge: a message that is sent again within 5 minutes of its first send, with its ID or by content, is acknowledged and dropped.";

  @Command(
      description = "Create a queue, and print its URL. A name that ends in .fifo makes it FIFO.")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin QueueOptions options,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      var attributes = options.attributes(session, () -> "");
      if (name.endsWith(".fifo")) attributes.put("FifoQueue", "true");
      var request = Map.of("QueueName", name, "Attributes", attributes);
      output.print(session.call("CreateQueue", request), made -> made.path("QueueUrl").asString());
    }
  }

  @Command(
      name = "metrics-token",
      description =
          "Print the bearer token with which Prometheus reads this key's queues at /metrics/queues.")
  void metricsToken(@Mixin Output output) {
    var key = TenantSession.key(tideq());
    String token = MetricsToken.ofTenant(key.accessKey(), key.secretKey());
    output.print(JsonMapper.shared().createObjectNode().put("token", token), _ -> token);
  }

  @Command(description = "List queues, with their depth and their oldest message's age.")
  void list(
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Only names that start with this.")
          @Nullable String prefix,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "100",
              description = "At most this many (${DEFAULT-VALUE}).")
          int limit,
      @Mixin Output output) {
    var answer = JsonMapper.shared().createObjectNode();
    var queues = answer.putArray("Queues");
    var request = new HashMap<String, @Nullable Object>();
    request.put("QueueNamePrefix", prefix);
    var uncounted = new ArrayList<String>();
    try (var session = new TenantSession(tideq())) {
      for (var listed : session.list("ListQueues", request, "QueueUrls", limit)) {
        String url = listed.asString();
        String name = url.substring(url.lastIndexOf('/') + 1);
        var row = answer.objectNode().put("Name", name).put("QueueUrl", url);
        try {
          queues.add(row.set("Attributes", session.attributes(url)));
        } catch (CallFailedException e) {
          switch (e.errorCode()) {
            case "QueueDoesNotExist" -> {} // It was deleted between the listing and its count.
            case "ServiceUnavailable" -> {
              queues.add(row);
              uncounted.add(name);
            }
            default -> throw e;
          }
        }
      }
    }
    output.print(answer, QueueCommand::table);
    if (request.get("NextToken") != null)
      output.note("There are more. Use --prefix, or raise --limit.");
    UserException.require(
        uncounted.isEmpty(),
        "no count came for %s. 'tideq status' shows which shards are down."
            .formatted(String.join(", ", uncounted)));
  }

  @Command(description = "Show a queue's counts and settings.")
  void show(@Parameters(paramLabel = "QUEUE") String queue, @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      output.print(session.attributes(queue), QueueCommand::attributeTable);
    }
  }

  @Command(description = "Change some of a queue's settings, and show them all.")
  void set(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Mixin QueueOptions options,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      // Read only if needed, since a policy may deny all but its own change.
      var before = Suppliers.memoize(() -> session.attributes(queue));
      var attributes =
          options.attributes(session, () -> before.get().path("RedrivePolicy").asString(""));
      UserException.require(
          !attributes.isEmpty(), "name a setting to change. See 'tideq queue set --help'.");
      Integer retentionSeconds = Ints.tryParse(attributes.getOrDefault(RETENTION, ""));
      if (retentionSeconds != null)
        confirmShortening(before.get(), retentionSeconds, queue, confirmation);
      var request = session.on(queue);
      request.put("Attributes", attributes);
      session.call("SetQueueAttributes", request);
      try {
        output.print(session.attributes(queue), QueueCommand::attributeTable);
      } catch (CallFailedException e) {
        output.print(JsonMapper.shared().valueToTree(attributes), QueueCommand::attributeTable);
        output.note("The change is made. The other settings are not shown: " + e.getMessage());
      }
    }
  }

  @Command(description = {"Destroy all of a queue's messages.", DEDUP_OUTLIVES_PURGE})
  void purge(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      confirmation.require(() -> "destroys " + contents(session, queue), queue);
      output.print(session.call("PurgeQueue", session.on(queue)), _ -> "Purged " + queue + ".");
      output.note(DEDUP_OUTLIVES_PURGE);
    }
  }

  @Command(description = "Destroy a queue, with its messages.")
  void delete(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      confirmation.require(() -> "destroys " + contents(session, queue) + ", and the queue", queue);
      output.print(session.call("DeleteQueue", session.on(queue)), _ -> "Deleted " + queue + ".");
    }
  }

  @Command(description = "Name the shards that hold any tenant's queue. It needs the admin key.")
  void info(@Parameters(paramLabel = "TENANT/NAME") String queue, @Mixin Output output) {
    int slash = queue.indexOf('/');
    UserException.require(slash > 0, "name the queue as TENANT/NAME, such as acme/invoices");
    var request = Map.of("tenant", queue.substring(0, slash), "name", queue.substring(slash + 1));
    output.print(
        tideq().admin("QueueInfo", request),
        info -> new Table("Shards", Table.joined(info.path("shards"))));
  }

  private static void confirmShortening(
      JsonNode current, int seconds, String queue, Confirmation confirmation) {
    if (seconds >= current.path(RETENTION).asLong() || held(current) == 0) return;
    confirmation.require(
        "destroys each message in %s that is older than %s, now and later. It holds %s%s"
            .formatted(
                queue,
                Terminal.age(seconds),
                Terminal.counted(held(current), "message"),
                current.has(AGE) ? ", and the oldest is " + age(current) + " old" : ""),
        queue);
  }

  private static String contents(TenantSession session, String queue) {
    return Terminal.counted(held(session.attributes(queue)), "message") + " in " + queue;
  }

  private static long held(JsonNode attributes) {
    return Stream.of(VISIBLE, IN_FLIGHT, DELAYED)
        .mapToLong(name -> attributes.path(name).asLong())
        .sum();
  }

  private static Table attributeTable(JsonNode attributes) {
    var table = new Table("ATTRIBUTE", "VALUE");
    attributes.forEachEntry((name, value) ->
        table.row(
            name,
            name.endsWith("Timestamp") ? Instant.ofEpochSecond(value.asLong()) : value.asString()));
    return table;
  }

  static Table table(JsonNode answer) {
    var table = new Table("NAME", "VISIBLE", "IN FLIGHT", "DELAYED", "OLDEST");
    for (var queue : answer.path("Queues")) {
      var counts = queue.path("Attributes");
      table.row(
          queue.path("Name").asString(),
          counts.path(VISIBLE).asString("?"),
          counts.path(IN_FLIGHT).asString("?"),
          counts.path(DELAYED).asString("?"),
          held(counts) == 0 ? "-" : age(counts));
    }
    return table;
  }

  private static String age(JsonNode attributes) {
    return attributes.has(AGE) ? Terminal.age(attributes.path(AGE).asLong()) : "-";
  }
}
