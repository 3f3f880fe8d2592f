package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.harness.load.Admin;
import com.tidewell.tideq.harness.load.Caller;
import com.tidewell.tideq.harness.load.Sdk;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Retention and quotas, which a history cannot follow, through crashes. */
final class Limits {
  /** The shortest that SQS allows. */
  private static final int RETENTION_SECONDS = 60;

  /** The checker's allowance for timers. */
  private static final double SLACK_SECONDS = 0.02 + RETENTION_SECONDS * 0.01;

  private static final String QUEUE = "jobs";

  private final Run run;
  private final Admin.Tenant tenant;

  private Limits(Run run) throws IOException {
    this.run = run;
    tenant = run.startOneShard().admin().createTenant();
  }

  /** A message lasts for all of its retention, and then goes for good. */
  static void retention(Run run) throws IOException {
    new Limits(run).outliveRetention();
  }

  /** A tenant at its quota has new sends refused and resends answered, also by the next leader. */
  static void spentQuota(Run run) throws IOException {
    new Limits(run).spendQuota();
  }

  private void outliveRetention() throws IOException {
    anyCaller().call("CreateQueue", Map.of("QueueName", QUEUE));
    retainFor(RETENTION_SECONDS);
    long sentNanos = run.report().nowNanos();
    JsonNode id = send("order", "order").path("MessageId");
    NodeProcess jumpy = run.leader();
    // It also starts with its clock that far ahead of the file system's.
    jumpy.offsetClock(600);
    Wait.seconds(3);
    run.crash(jumpy);
    run.crashAll();
    while (isStored(id)) {
      if (run.report().secondsSince(sentNanos)
          > RETENTION_SECONDS + 2 * Wait.PATIENCE.toSeconds()) {
        throw Wait.gaveUp("a message to expire");
      }
      Wait.millis(100);
    }
    double lasted = run.report().secondsSince(sentNanos);
    run.report().say("the message lasted %.1f s", lasted);
    run.report().expect(lasted > RETENTION_SECONDS - SLACK_SECONDS, "a message expired early");

    run.leader().kill();
    retainFor(100 * RETENTION_SECONDS);
    run.crashAll();
    run.report().expect(!isStored(id) && depth() == 0, "an expired message came back");
  }

  private void spendQuota() throws IOException {
    anyCaller().call("CreateQueue", Map.of("QueueName", QUEUE));
    run.recording().admin().limitStoredMb(tenant, 1);
    List<JsonNode> ids = new ArrayList<>();
    List<String> bodies = new ArrayList<>();
    Wait.until(
        "the quota to be reached",
        () -> {
          bodies.add(noise());
          JsonNode answer = send("key-" + ids.size(), bodies.getLast());
          answer.optional("MessageId").ifPresent(ids::add);
          return !answer.has("MessageId");
        });
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < ids.size(); i++) {
        JsonNode again = send("key-" + i, bodies.get(i));
        run.report().expect(again.path("MessageId").equals(ids.get(i)), "a resend got " + again);
      }
      run.report().expect(depth() == ids.size(), "a refused send was stored, or another lost");
      run.crash(run.leader());
    }
    anyCaller().call("PurgeQueue", Map.of("QueueUrl", url()));
    Wait.until("room under the quota", () -> send("after", "after").has("MessageId"));
  }

  private String noise() {
    byte[] bytes = new byte[100_000];
    run.random().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private JsonNode send(String dedupId, String body) {
    var request = Map.of("QueueUrl", url(), "MessageBody", body, "MessageDeduplicationId", dedupId);
    return anyCaller().insist("SendMessage", request, Invocation.first(), Set.of("OverLimit"));
  }

  private void retainFor(int seconds) {
    var attributes = Map.of("MessageRetentionPeriod", Integer.toString(seconds));
    anyCaller().call("SetQueueAttributes", Map.of("QueueUrl", url(), "Attributes", attributes));
  }

  private boolean isStored(JsonNode id) {
    return anyCaller()
        .call("GetMessage", Map.of("QueueUrl", url(), "MessageId", id))
        .has("Message");
  }

  private int depth() {
    String name = "ApproximateNumberOfMessages";
    return anyCaller()
        .call("GetQueueAttributes", Map.of("QueueUrl", url(), "AttributeNames", List.of(name)))
        .at("/Attributes/" + name)
        .asInt();
  }

  private String url() {
    return run.recording().caller(tenant, Sdk.UNIQUE_ID, 1).urlOf(QUEUE);
  }

  private Caller anyCaller() {
    var running = run.cluster().nodes().stream().filter(NodeProcess::isRunning).toList();
    int node = running.get(run.random().nextInt(running.size())).id();
    return run.recording().caller(tenant, Sdk.UNIQUE_ID, node);
  }
}
