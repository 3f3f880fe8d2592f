package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Invocation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Builds the calls of the main job from templates. An instance belongs to one thread. */
final class Requests {
  /** Short, so that a poll sent to a node that then hangs is soon given up. */
  static final int POLL_SECONDS = 2;

  static final int STANDING_POLL_SECONDS = 20;
  static final int MOST_RECEIVED = 10;

  private static final int ROOM_FOR_MEMBERS = 1024;

  private static final String ALL_ATTRIBUTES =
      "\"MessageAttributeNames\":[\"All\"],\"MessageSystemAttributeNames\":[\"All\"],";

  private final Bodies bodies;
  private final int batch;
  private final int visibilitySeconds;
  private final String sendTarget;
  private final String receiveTarget = Actions.sqs("ReceiveMessage");
  private final String deleteTarget = Actions.sqs("DeleteMessage");
  private final String batchDeleteTarget = Actions.sqs("DeleteMessageBatch");
  private final String attributes;
  private final ByteBuffer buffer;
  private final int fifoGroups;
  private final int delaySeconds;
  private final @Nullable QueryProtocol query;
  private final int pollSeconds;
  private Duration timeout;
  private Duration pollTimeout;

  Requests(Options options, Bodies bodies) {
    this.bodies = bodies;
    batch = options.batch;
    fifoGroups = options.fifoGroups;
    delaySeconds = options.delaySeconds;
    query = options.query ? new QueryProtocol(bodies) : null;
    visibilitySeconds = options.visibilitySeconds;
    pollSeconds = options.standingPolls > 0 ? STANDING_POLL_SECONDS : POLL_SECONDS;
    setTimeout(options.timeout);
    sendTarget = Actions.sqs(batch == 1 ? "SendMessage" : "SendMessageBatch");
    attributes = attributes(options.attributes);
    buffer =
        ByteBuffer.allocate(
            batch * (bodies.maxEscapedBytes() + attributes.length()) + ROOM_FOR_MEMBERS);
  }

  final void setTimeout(Duration limit) {
    timeout = limit;
    pollTimeout = limit.plusSeconds(pollSeconds);
  }

  /** Sends a batch's worth of messages with consecutive IDs. */
  Call send(BenchQueue queue, long firstId, long dueMicros) {
    if (query != null) {
      byte[] form = query.send(queue, new Bodies.Label(firstId, dueMicros));
      return call(queue, Actions.QUERY, form, timeout);
    }
    buffer.clear();
    put(opening(queue));
    if (fifoGroups > 0) {
      // The time keeps a later run's messages from passing for resends of this one's.
      put("\"MessageDeduplicationId\":\"" + firstId + "-" + dueMicros + "\",");
      put("\"MessageGroupId\":\"" + firstId % fifoGroups + "\",");
    } else if (delaySeconds > 0) {
      put("\"DelaySeconds\":" + delaySeconds + ",");
    }
    for (int i = 0; i < batch; i++) {
      put(entryOpening(i, batch > 1) + attributes + "\"MessageBody\":\"");
      bodies.write(buffer, new Bodies.Label(firstId + i, dueMicros));
      put(entryClosing(i, batch, batch > 1));
    }
    return call(queue, sendTarget, Arrays.copyOf(buffer.array(), buffer.position()), timeout);
  }

  /** Makes a message visible again at once, as a worker does that has failed. */
  Call release(BenchQueue queue, Delivery delivery) {
    var members = Map.of("ReceiptHandle", delivery.receipt(), "VisibilityTimeout", 0);
    return queue
        .call("ChangeMessageVisibility", members)
        .withTimeout(timeout)
        .withInvocation(Invocation.first());
  }

  Call receive(BenchQueue queue, int messages, int waitSeconds) {
    if (query != null) {
      byte[] form = QueryProtocol.receive(queue, visibilitySeconds, waitSeconds);
      return call(queue, Actions.QUERY, form, pollTimeout);
    }
    String json =
        opening(queue)
            + (attributes.isEmpty() ? "" : ALL_ATTRIBUTES)
            + "\"MaxNumberOfMessages\":"
            + messages
            + ",\"VisibilityTimeout\":"
            + visibilitySeconds
            + ",\"WaitTimeSeconds\":"
            + waitSeconds
            + "}";
    return call(queue, receiveTarget, json.getBytes(ISO_8859_1), pollTimeout);
  }

  /** In a batch, each entry's ID is its place in {@code deliveries}. */
  Call delete(BenchQueue queue, List<Delivery> deliveries) {
    if (query != null) {
      return call(
          queue, Actions.QUERY, QueryProtocol.delete(queue, deliveries.getFirst()), timeout);
    }
    boolean batched = batch > 1 || deliveries.size() > 1;
    String json = opening(queue);
    for (int i = 0; i < deliveries.size(); i++) {
      json +=
          entryOpening(i, batched)
              + "\"ReceiptHandle\":\""
              + deliveries.get(i).receipt()
              + entryClosing(i, deliveries.size(), batched);
    }
    return call(
        queue, batched ? batchDeleteTarget : deleteTarget, json.getBytes(ISO_8859_1), timeout);
  }

  private static String opening(BenchQueue queue) {
    return "{\"QueueUrl\":\"" + queue.url() + "\",";
  }

  /** The member that gives a message its attributes, with its comma. Every third is a number. */
  private static String attributes(int count) {
    if (count == 0) return "";
    var members = new TreeMap<String, Map<String, String>>();
    for (int i = 0; i < count; i++) {
      members.put(
          "attribute-" + i,
          i % 3 == 2
              ? Map.of("DataType", "Number", "StringValue", Long.toString(Seeds.mix(0, i)))
              : Map.of(
                  "DataType", "String", "StringValue", new UUID(Seeds.mix(0, i), i).toString()));
    }
    return "\"MessageAttributes\":" + Json.MAPPER.writeValueAsString(members) + ",";
  }

  private static String entryOpening(int index, boolean batched) {
    return !batched ? "" : (index == 0 ? "\"Entries\":[" : ",") + "{\"Id\":\"" + index + "\",";
  }

  private static String entryClosing(int index, int entries, boolean batched) {
    return batched && index == entries - 1 ? "\"}]}" : "\"}";
  }

  private void put(String text) {
    buffer.put(text.getBytes(ISO_8859_1));
  }

  private static Call call(BenchQueue queue, String target, byte[] json, Duration timeout) {
    return new Call(queue.tenant(), target, json, timeout, Invocation.first());
  }
}
