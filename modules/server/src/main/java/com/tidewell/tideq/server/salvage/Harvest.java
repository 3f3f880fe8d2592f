package com.tidewell.tideq.server.salvage;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.QueueDump;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Writes out the queues of a sandbox that serves. What it cannot read holds nothing else up. */
final class Harvest {
  private static final String FIFO = ".fifo";
  private static final int LONGEST_NAME = 80;
  private static final int MOST_KEYS = 100;
  private static final int MOST_REQUESTS_PER_SECOND = 100_000_000;
  private static final Duration TOPIC_PATIENCE = Duration.ofMinutes(1);
  private static final Duration STALL = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private record Queue(String tenant, String url) {
    String name() {
      return url.substring(url.lastIndexOf('/') + 1);
    }
  }

  private final ClusterFile sandbox;
  private final BlockingClient client;
  private final Salvage.Calls admin;
  private final Path out;
  private final Map<String, Credentials> keys = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();

  /** How many messages each one's file has. A queue that has failed is no longer here. */
  private final Map<Queue, Long> written = new LinkedHashMap<>();

  private long damaged;

  Harvest(ClusterFile sandbox, BlockingClient client, Salvage.Calls admin, Path out) {
    this.sandbox = sandbox;
    this.client = client;
    this.admin = admin;
    this.out = out;
  }

  Salvage.Outcome run() throws IOException, InterruptedException {
    var tenants = new ArrayList<String>();
    for (String name : tenantNames())
      tenants.add(admin.call("DescribeTenant", Map.of("name", name)).toString());
    Files.write(
        out.resolve("tenants.jsonl"),
        tenants,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
    for (String name : tenantNames()) attempt("Tenant " + name, () -> enter(name));
    adoptOrphans();
    for (String tenant : keys.keySet())
      attempt("The topics of " + tenant, () -> awaitTopics(tenant));
    if (damaged > 0) problems.add("The bodies of %d messages are damaged.".formatted(damaged));
    for (String tenant : keys.keySet()) {
      attempt(
          "The queues of " + tenant,
          () ->
              listed(tenant, Actions.sqs("ListQueues"), Map.of("MaxResults", 1_000), "QueueUrls")
                  .forEach(url -> written.put(new Queue(tenant, url.asString()), 0L)));
    }
    // A move that was under way may end in a queue that has been read already.
    while (writeThoseThatHaveGrown()) {}
    return new Salvage.Outcome(
        written.values().stream().mapToLong(Long::longValue).sum(), List.copyOf(problems));
  }

  private List<String> tenantNames() {
    var names = new ArrayList<String>();
    for (int before = -1; names.size() > before; ) {
      before = names.size();
      admin
          .call("ListTenants", Map.of("after", names.isEmpty() ? "" : names.getLast()))
          .path("tenants")
          .forEach(tenant -> names.add(tenant.path("name").asString()));
    }
    return names;
  }

  /** Lifts whatever would hinder the reading, and makes a key. */
  private void enter(String tenant) {
    var details = admin.call("DescribeTenant", Map.of("name", tenant));
    if (!details.path("state").asString().equals("active")) {
      var _ = admin.call("ResumeTenant", Map.of("name", tenant));
    }
    if (details.path("keys").size() >= MOST_KEYS) {
      var _ = admin.call("RevokeKey", Map.of("accessKey", details.at("/keys/0/accessKey")));
    }
    var quotas = new HashMap<String, Object>(Map.of("name", tenant));
    quotas.put("requestsPerSecond", MOST_REQUESTS_PER_SECOND);
    List.of("connections", "queues").forEach(name -> quotas.put(name, Integer.MAX_VALUE));
    List.of("bytesPerSecond", "storedMb").forEach(name -> quotas.put(name, 0));
    var _ = admin.call("SetQuotas", quotas);
    var key = admin.call("CreateKey", Map.of("tenant", tenant));
    keys.put(
        tenant,
        new Credentials(key.path("accessKey").asString(), key.path("secretKey").asString()));
  }

  private void adoptOrphans() throws IOException, InterruptedException {
    for (int failed = problems.size(); problems.size() == failed; ) {
      var answer = admin.call("ListOrphans", Map.of());
      if (!answer.path("silentShards").isEmpty())
        problems.add("Shards " + answer.path("silentShards") + " did not list their orphans.");
      if (answer.path("orphans").isEmpty()) return;
      for (var orphan : answer.path("orphans"))
        attempt("The orphan " + orphan, () -> adopt(orphan));
    }
  }

  /** Under a name of its own, since another queue may have the one that it had. */
  private void adopt(JsonNode orphan) {
    String id = orphan.path("id").asString();
    String tenant = orphan.path("tenant").asString("");
    if (tenant.isEmpty()) {
      String account = orphan.path("accountId").asString("");
      UserException.require(!account.isEmpty(), "its account is unknown.");
      tenant = ownerOf(account);
    }
    String former = orphan.path("name").asString("").replace(FIFO, "");
    String name =
        Ascii.truncate("orphan-" + id + "-" + former, LONGEST_NAME - FIFO.length(), "")
            + (orphan.path("fifo").asBoolean() ? FIFO : "");
    var _ = admin.call("RestoreOrphan", Map.of("id", id, "name", name, "tenant", tenant));
  }

  private String ownerOf(String account) {
    for (String name : keys.keySet()) {
      var tenant = admin.call("DescribeTenant", Map.of("name", name));
      if (tenant.path("accountId").asString().equals(account)) return name;
    }
    String name = "account-" + account;
    var _ = admin.call("CreateTenant", Map.of("name", name, "accountId", account));
    enter(name);
    return name;
  }

  /** What a topic has yet to hand on cannot be read where it lies. */
  private void awaitTopics(String tenant) throws InterruptedException {
    for (var topic : listed(tenant, Actions.sns("ListTopics"), Map.of(), "Topics")) {
      var sinceProgress = Stopwatch.createStarted();
      long least = Long.MAX_VALUE;
      for (long waiting; (waiting = waitingIn(tenant, topic)) > 0; Thread.sleep(PAUSE)) {
        if (waiting < least) sinceProgress.reset().start();
        least = Math.min(least, waiting);
        if (sinceProgress.elapsed().compareTo(STALL) > 0 && deleteLost())
          sinceProgress.reset().start();
        if (sinceProgress.elapsed().compareTo(TOPIC_PATIENCE) > 0) {
          problems.add("%s does not hand on %d messages.".formatted(topic, waiting));
          break;
        }
      }
    }
  }

  /** A damaged body holds up its topic's sound ones. Only the sandbox loses it. */
  private boolean deleteLost() {
    long before = damaged;
    for (var shard : admin.call("Status", Map.of()).path("shards")) {
      if (shard.findValues("lostBodies").stream().allMatch(lost -> lost.asLong() == 0)) continue;
      var request = Map.of("shard", shard.path("shard").asString());
      damaged += admin.call("DeleteLostMessages", request).path("deleted").asLong();
    }
    return damaged > before;
  }

  private long waitingIn(String tenant, JsonNode topic) {
    return client
        .insist(keyOf(tenant), Actions.sns("GetTopicAttributes"), topic)
        .at("/Attributes/MessagesWaiting")
        .asLong(0);
  }

  private List<JsonNode> listed(
      String tenant, String action, Map<String, ?> members, String member) {
    var items = new ArrayList<JsonNode>();
    var request = new HashMap<String, Object>(members);
    while (true) {
      var page = client.insist(keyOf(tenant), action, request);
      page.path(member).forEach(items::add);
      if (!page.has("NextToken")) return items;
      request.put("NextToken", page.path("NextToken"));
    }
  }

  private boolean writeThoseThatHaveGrown() throws IOException, InterruptedException {
    var before = Map.copyOf(written);
    for (var queue : List.copyOf(written.keySet())) {
      if (!attempt(queue.tenant + "/" + queue.name(), () -> writeIfGrown(queue)))
        written.remove(queue);
    }
    return !before.equals(written);
  }

  /** A denial binds the owner too. Not before the topics are done, which may need the grants. */
  private void liftDenials(Queue queue) {
    var key = keyOf(queue.tenant);
    var question = Map.of("QueueUrl", queue.url, "AttributeNames", List.of("Policy"));
    var answer = client.insist(key, Actions.sqs("GetQueueAttributes"), question);
    if (!answer.at("/Attributes/Policy").asString("").contains("Deny")) return;
    var change = Map.of("QueueUrl", queue.url, "Attributes", Map.of("Policy", ""));
    var _ = client.insist(key, Actions.sqs("SetQueueAttributes"), change);
  }

  private void writeIfGrown(Queue queue) throws IOException {
    liftDenials(queue);
    var request = Map.of("QueueUrl", queue.url, "AttributeNames", List.of("All"));
    var key = keyOf(queue.tenant);
    var attributes = client.insist(key, Actions.sqs("GetQueueAttributes"), request);
    long held = RemoteQueue.Counts.of(attributes.path("Attributes")).total();
    if (held <= written.getOrDefault(queue, 0L)) return;
    var folder = Files.createDirectories(out.resolve("messages").resolve(queue.tenant));
    try (var remote = new RemoteQueue(queue.url, key, () -> new BlockingClient(sandbox))) {
      long count = QueueDump.write(remote, folder.resolve(queue.name() + ".jsonl"));
      long left = remote.counts().total();
      UserException.require(
          count >= Math.min(held, left),
          "only %d of %d messages were read.".formatted(count, left));
      written.put(queue, count);
    }
  }

  private Credentials keyOf(String tenant) {
    return Objects.requireNonNull(keys.get(tenant));
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  @CanIgnoreReturnValue
  private boolean attempt(String subject, Step step) throws IOException, InterruptedException {
    try {
      step.run();
      return true;
    } catch (UserException | CallFailedException e) {
      problems.add(subject + ": " + e.getMessage());
      return false;
    }
  }
}
