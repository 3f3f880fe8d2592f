package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome.Answered;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Changes queues, grants and keys, one after another. As soon as a change is acknowledged, it asks
 * every node whether it holds.
 */
final class Facts {
  /** Time for the looks to end, as one that overlaps the next change proves nothing. */
  private static final int LOOK_MILLIS = 150;

  private static final String UNKNOWN_KEY = "InvalidClientTokenId";
  private static final Set<String> DENIALS = Set.of("QueueDoesNotExist", UNKNOWN_KEY);

  /** A call that shows the fact to hold if it succeeds and its answer passes the test. */
  private record Probe(
      String fact,
      Credentials key,
      String action,
      Map<String, ?> request,
      Predicate<JsonNode> test) {}

  private record Revocation(Probe probe, long startNanos) {}

  private final List<Revocation> revocations = new CopyOnWriteArrayList<>();
  private final Wire wire;
  private final Admin admin;
  private final HistoryWriter history;
  private final Report report;
  private final Traffic traffic;
  private int historyQueue;
  private int rounds;

  Facts(Wire wire, Admin admin, HistoryWriter history, Report report, Traffic traffic) {
    this.wire = wire;
    this.admin = admin;
    this.history = history;
    this.report = report;
    this.traffic = traffic;
  }

  /** The events go into the history under the number given. */
  void start(int queue) {
    historyQueue = queue;
    Admin.Tenant owner = admin.createTenant();
    Admin.Tenant guest = admin.createTenant();
    traffic.loop(() -> {
      liveAndDie("brief-" + rounds++ + "-", owner, guest);
      issueAndRevoke(guest);
    });
  }

  private void liveAndDie(String name, Admin.Tenant owner, Admin.Tenant guest) {
    Credentials key = owner.key();
    String url = wire.endpoint(wire.anyNode()) + "/" + owner.accountId() + "/" + name;
    Map<String, ?> send = Map.of("QueueUrl", url, "MessageBody", name);
    String exists = name + " exists";
    List<Probe> existence =
        List.of(
            new Probe(exists, key, "SendMessage", send, _ -> true),
            new Probe(exists, key, "GetQueueUrl", Map.of("QueueName", name), _ -> true),
            new Probe(
                exists,
                key,
                "ListQueues",
                Map.of("QueueNamePrefix", name),
                json -> !json.path("QueueUrls").isEmpty()));
    var setting =
        new Probe(
            name + " has its setting",
            key,
            "GetQueueAttributes",
            Map.of("QueueUrl", url, "AttributeNames", List.of("VisibilityTimeout")),
            json -> json.at("/Attributes/VisibilityTimeout").asString("").equals("77"));
    var tag =
        new Probe(
            name + " has its tag",
            key,
            "ListQueueTags",
            Map.of("QueueUrl", url),
            json -> json.path("Tags").has("team"));
    var grant = new Probe(name + " is shared", guest.key(), "SendMessage", send, _ -> true);
    var permission =
        Map.of(
            "QueueUrl",
            url,
            "Label",
            "guest",
            "AWSAccountIds",
            List.of(guest.accountId()),
            "Actions",
            List.of("SendMessage"));

    change(key, "CreateQueue", Map.of("QueueName", name), true, existence);
    change(
        key,
        "SetQueueAttributes",
        Map.of("QueueUrl", url, "Attributes", Map.of("VisibilityTimeout", "77")),
        true,
        List.of(setting));
    change(
        key, "TagQueue", Map.of("QueueUrl", url, "Tags", Map.of("team", "a")), true, List.of(tag));
    change(key, "AddPermission", permission, true, List.of(grant));
    change(
        key, "RemovePermission", Map.of("QueueUrl", url, "Label", "guest"), false, List.of(grant));
    // Late looks must not take the queue's absence for that of its setting.
    for (Probe probe : List.of(setting, tag)) {
      history.add(
          new Event.Change(since(report.nowNanos(), 0, Outcome.UNKNOWN), probe.fact(), false));
    }
    change(key, "DeleteQueue", Map.of("QueueUrl", url), false, existence);
  }

  /** Repeats the call until it is answered. A repeat may be refused, as the change is made. */
  private void change(
      Credentials key, String action, Object request, boolean holds, List<Probe> probes) {
    String fact = probes.getFirst().fact();
    long firstStart = report.nowNanos();
    boolean[] repeated = new boolean[1];
    Wait.until(
        action,
        () -> {
          int node = wire.anyNode();
          var outcome = wire.call(node, key, Actions.sqs(action), request, null);
          boolean done =
              repeated[0] ? !outcome.isRetryable() : Wire.resultOf(action, outcome).isPresent();
          history.add(
              new Event.Change(
                  since(firstStart, node, done ? Outcome.OK : Outcome.UNKNOWN), fact, holds));
          repeated[0] = true;
          return done;
        });
    probes.forEach(this::lookOnEveryNode);
    Wait.millis(LOOK_MILLIS);
  }

  private void issueAndRevoke(Admin.Tenant tenant) {
    long start = report.nowNanos();
    Credentials key = admin.createKey(tenant);
    var probe =
        new Probe("key " + key.accessKey() + " works", key, "ListQueues", Map.of(), _ -> true);
    history.add(new Event.Change(since(start, 0, Outcome.OK), probe.fact(), true));
    lookOnEveryNode(probe);
    Wait.millis(LOOK_MILLIS);
    revocations.add(new Revocation(probe, report.nowNanos()));
    history.add(
        new Event.Change(since(report.nowNanos(), 0, Outcome.UNKNOWN), probe.fact(), false));
    admin.revoke(key);
  }

  /** A revocation binds only the nodes that are in touch, so it is judged once all are healthy. */
  void lookAtRevokedKeys() {
    for (Revocation revocation : revocations) {
      Probe probe = revocation.probe();
      history.add(
          new Event.Change(since(revocation.startNanos(), 0, Outcome.OK), probe.fact(), false));
      wire.nodes().forEach(node -> look(probe, node));
    }
  }

  private void lookOnEveryNode(Probe probe) {
    wire.nodes().forEach(node -> traffic.execute(() -> look(probe, node)));
  }

  private void look(Probe probe, int node) {
    long start = report.nowNanos();
    var outcome = wire.call(node, probe.key(), Actions.sqs(probe.action()), probe.request(), null);
    if (outcome instanceof Answered answer && (!answer.isRetryable() || answer.status() == 500)) {
      if (!answer.isSuccess() && !DENIALS.contains(answer.errorCode())) {
        throw new CallFailedException(probe.action(), outcome);
      }
      boolean holds = answer.isSuccess() && probe.test().test(answer.json());
      history.add(new Event.Look(since(start, node, Outcome.OK), probe.fact(), holds));
    }
  }

  private Call since(long startNanos, int node, Outcome outcome) {
    return new Call(historyQueue, node, startNanos, report.nowNanos(), outcome);
  }
}
