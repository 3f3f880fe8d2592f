package com.tidewell.tideq.harness.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A tenant that holds up a FIFO group and hoards leases. Its calls are not part of the history. */
public final class LeaseHoarder {
  private static final int WORKERS = 16;
  private static final int TWELVE_HOURS = 43_200;
  private static final String OVER_LIMIT = "OverLimit";
  private static final String STUCK_GROUP = "stuck";

  private final Wire wire;
  private final Traffic traffic;
  private final Admin.Tenant tenant;
  private final AtomicLong lastKey = new AtomicLong();
  private final String heldUp;
  private final List<String> hoards;

  LeaseHoarder(Wire wire, Traffic traffic, Admin.Tenant tenant) {
    this.wire = wire;
    this.traffic = traffic;
    this.tenant = tenant;
    heldUp = create("held-up.fifo");
    hoards = List.of(create("a.fifo"), create("b.fifo"), create("c"));
  }

  /** Leaves that many messages waiting in one group, each between two that have been deleted. */
  public void holdUpGroup(long messages) {
    send(heldUp, _ -> STUCK_GROUP);
    receive(heldUp);
    traffic.repeat(
        messages / (Jobs.BATCH / 2),
        WORKERS,
        _ -> {
          send(heldUp, key -> key % 2 == 0 ? STUCK_GROUP : "group-" + key);
          delete(heldUp, receive(heldUp).path("Messages"));
        });
  }

  /** Takes leases until it is refused, and returns how many; or nothing if it never was. */
  public OptionalLong hoard(long mostLeases) {
    var leases = new LongAdder();
    var refused = new AtomicBoolean();
    traffic.repeat(
        mostLeases / Jobs.BATCH,
        WORKERS,
        batch -> {
          if (refused.get()) return;
          String queue = hoards.get((int) (batch % hoards.size()));
          send(queue, key -> queue.endsWith(".fifo") ? "group-" + key : null);
          JsonNode answer = receive(queue);
          leases.add(answer.path("Messages").size());
          if (answer.path("__type").asString().endsWith(OVER_LIMIT)) refused.set(true);
        });
    return refused.get() ? OptionalLong.of(leases.sum()) : OptionalLong.empty();
  }

  public void purgeHoards() {
    hoards.forEach(queue -> call("PurgeQueue", Map.of("QueueUrl", queue)));
  }

  private String create(String name) {
    var attributes = name.endsWith(".fifo") ? Map.of("FifoQueue", "true") : Map.of();
    return call("CreateQueue", Map.of("QueueName", name, "Attributes", attributes))
        .path("QueueUrl")
        .asString();
  }

  private void send(String queue, LongFunction<@Nullable String> groupOfKey) {
    long first = lastKey.getAndAdd(Jobs.BATCH);
    var entries =
        LongStream.range(first, first + Jobs.BATCH)
            .mapToObj(key -> entry(key, groupOfKey.apply(key)))
            .toList();
    call("SendMessageBatch", Map.of("QueueUrl", queue, "Entries", entries));
  }

  private static Map<String, String> entry(long key, @Nullable String group) {
    String id = Long.toString(key);
    var entry = new HashMap<>(Map.of("Id", id, "MessageBody", "m", "MessageDeduplicationId", id));
    if (group != null) entry.put("MessageGroupId", group);
    return entry;
  }

  private JsonNode receive(String queue) {
    var request =
        Map.of(
            "QueueUrl",
            queue,
            "MaxNumberOfMessages",
            Jobs.BATCH,
            "VisibilityTimeout",
            TWELVE_HOURS);
    return wire.insist(tenant.key(), "ReceiveMessage", request, Set.of(OVER_LIMIT));
  }

  private void delete(String queue, JsonNode messages) {
    var entries =
        messages
            .valueStream()
            .map(message ->
                Map.of(
                    "Id", message.path("MessageId").asString(),
                    "ReceiptHandle", message.path("ReceiptHandle").asString()))
            .toList();
    if (!entries.isEmpty())
      call("DeleteMessageBatch", Map.of("QueueUrl", queue, "Entries", entries));
  }

  private JsonNode call(String action, Object request) {
    return wire.insist(tenant.key(), action, request, Set.of());
  }
}
