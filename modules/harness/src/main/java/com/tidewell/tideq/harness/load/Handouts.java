package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Remembers every ID, sequence number and receipt that a cluster has handed out, also those that a
 * restore has made it forget. The history cannot follow these calls, as a restore breaks its
 * promises.
 */
public final class Handouts {
  private record Held(String url, String receipt) {}

  private final Wire wire;
  private final Report report;
  private final Admin.Tenant tenant;
  private final Map<String, String> bodyById = new HashMap<>();
  private final Set<String> receipts = new HashSet<>();

  /** Those handed out since the backup. */
  private final List<Held> forgotten = new ArrayList<>();

  private final String url;
  private final Held held;
  private BigInteger lastSequenceNumber = BigInteger.ZERO;

  /** Leaves one message in flight and one waiting, for a backup to hold. */
  Handouts(Wire wire, Admin.Tenant tenant, Report report) {
    this.wire = wire;
    this.tenant = tenant;
    this.report = report;
    url = create("stored.fifo");
    send(url);
    held = receive(url);
    send(url);
  }

  /** Uses the cluster as it has come back from the backup. */
  public void use() {
    var fresh = create("later.fifo");
    send(url);
    send(fresh);
    var received = List.of(receive(url), receive(url), receive(fresh));
    for (var old : forgotten) report.expect(!deletes(old), "a forgotten receipt deleted a message");
    report.expect(deletes(held), "a receipt that the backup holds was refused");
    forgotten.addAll(received);
  }

  private String create(String name) {
    return call("CreateQueue", Map.of("QueueName", name, "Attributes", Map.of("FifoQueue", "true")))
        .path("QueueUrl")
        .asString();
  }

  private void send(String queue) {
    String body = "order-" + bodyById.size() + "-" + receipts.size();
    var sent =
        call(
            "SendMessage",
            Map.of(
                "QueueUrl", queue,
                "MessageBody", body,
                "MessageGroupId", body,
                "MessageDeduplicationId", body));
    report.expect(
        bodyById.put(sent.path("MessageId").asString(), body) == null,
        "a message ID was given out twice");
    if (!queue.equals(url)) return;
    var number = new BigInteger(sent.path("SequenceNumber").asString());
    report.expect(number.compareTo(lastSequenceNumber) > 0, "a sequence number did not rise");
    lastSequenceNumber = number;
  }

  private Held receive(String queue) {
    var request = Map.of("QueueUrl", queue, "VisibilityTimeout", 3_600);
    JsonNode message =
        Wait.toGet("a message", () -> call("ReceiveMessage", request).path("Messages").optional(0));
    report.expect(
        message.path("Body").asString().equals(bodyById.get(message.path("MessageId").asString())),
        "a message came with another ID than it was sent with");
    String receipt = message.path("ReceiptHandle").asString();
    report.expect(receipts.add(receipt), "a receipt was given out twice");
    return new Held(queue, receipt);
  }

  private boolean deletes(Held message) {
    var request = Map.of("QueueUrl", message.url, "ReceiptHandle", message.receipt);
    Outcome outcome =
        Wait.toGet(
            "a verdict",
            () ->
                Optional.of(
                        wire.call(
                            wire.anyNode(),
                            tenant.key(),
                            Actions.sqs("DeleteMessage"),
                            request,
                            null))
                    .filter(each -> !each.isRetryable()));
    return outcome instanceof Outcome.Answered answer && answer.isSuccess();
  }

  private JsonNode call(String action, Object request) {
    return wire.insist(tenant.key(), action, request, Set.of());
  }
}
