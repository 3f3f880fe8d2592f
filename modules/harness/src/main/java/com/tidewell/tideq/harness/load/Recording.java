package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A new tenant on a running cluster, its queues, the traffic on them, and the history of it all.
 */
public final class Recording implements Closeable {
  private static final int WORKERS = 64;
  private static final int MOST_WIDTH = 3;
  private static final String RECREATED = "recreated";

  private final Report report;
  private final HistoryWriter history;
  private final Wire wire;
  private final Admin admin;
  private final RecordedClient client;
  private final Traffic traffic;
  private final Jobs jobs;
  private final Queues queues;
  private final Chores chores;
  private final Facts facts;
  private final List<TopicTraffic> topics = new ArrayList<>();

  /** Waits for the cluster to serve. */
  public Recording(ClusterFile cluster, Protocol protocol, Path historyFile, Report report)
      throws IOException {
    this.report = report;
    wire = new Wire(cluster, protocol);
    admin = new Admin(wire, cluster.admin());
    admin.awaitService();
    history = new HistoryWriter(historyFile);
    client = new RecordedClient(wire, history, report);
    traffic = new Traffic(wire.nodes(), report);
    jobs = new Jobs(client, wire, traffic);
    queues = new Queues(wire, history, traffic, admin.createTenant());
    chores = new Chores(wire, history, report, queues);
    facts = new Facts(wire, admin, history, report, traffic);
  }

  public Admin admin() {
    return admin;
  }

  public RecordedClient client() {
    return client;
  }

  public Traffic traffic() {
    return traffic;
  }

  public Jobs jobs() {
    return jobs;
  }

  public Queues queues() {
    return queues;
  }

  public Handouts handouts() {
    return new Handouts(wire, admin.createTenant(), report);
  }

  public HistoryWriter history() {
    return history;
  }

  /** Another tenant. */
  public LeaseHoarder newLeaseHoarder() {
    return new LeaseHoarder(wire, traffic, admin.createTenant());
  }

  public Caller caller(Admin.Tenant tenant, Sdk sdk, int node) {
    return new Caller(wire, tenant, sdk, node);
  }

  /** A recorded client whose every call must succeed: see {@link SdkRetries}. */
  public RecordedClient newStockSdk() {
    var sdk = new RecordedClient(wire, history, report);
    sdk.use(new SdkRetries(wire, report));
    return sdk;
  }

  /** From now on, recorded calls meet {@link Impatience}. */
  public Impatience beImpatient() {
    var impatience = new Impatience(wire, traffic, report);
    client.use(impatience);
    return impatience;
  }

  public int anyNode() {
    return wire.anyNode();
  }

  /** Creates queues of every kind, and starts every kind of call on them through every node. */
  public void startMixedTraffic(int sendsPerSecond) {
    List<TestQueue> purged = queues.create("purged-", 2);
    TestQueue deadLetters = queues.create("dead-letters");
    List<TestQueue> sentTo = new ArrayList<>(queues.create("plain-", 4));
    sentTo.addAll(purged);
    sentTo.add(queues.create("ordered.fifo"));
    sentTo.add(queues.createWithDeadLetters("failing", deadLetters, 2));
    startUnrulyTraffic(sendsPerSecond, sentTo);
    traffic.start(5, List.of(deadLetters), jobs::consumeUnruly);
    traffic.start(5, List.of(deadLetters), jobs::observe);
    traffic.start(1, purged, client::purge);
    int width = Math.min(MOST_WIDTH, admin.status().shards().size());
    startMoves(sendsPerSecond / 10.0, "", width);
    startMoves(sendsPerSecond / 10.0, ".fifo", 1);
    startChangingQueues(sendsPerSecond / 10.0, width);
    // Into a new queue, a late resend would be a new message.
    var lasting = queues.all().stream().filter(queue -> !queue.name().equals(RECREATED)).toList();
    new LateRepeats(client, jobs, wire, traffic).start(sendsPerSecond / 5.0, lasting);
    facts.start(queues.declareOther("of changes"));
  }

  /** Creates queues whose owners search them, and remove messages by ID while workers receive. */
  public void startRemovals(double sendsPerSecond) {
    for (String suffix : List.of("", ".fifo")) {
      TestQueue rescued = queues.create("rescued" + suffix);
      TestQueue dead = queues.createRedrivenTo("searched-dead" + suffix, rescued);
      TestQueue searched = queues.createWithDeadLetters("searched" + suffix, dead, 2);
      List<TestQueue> both = List.of(searched, dead);
      if (suffix.isEmpty()) {
        traffic.execute(() -> chores.widenInSteps(searched, 2));
      }
      traffic.start(sendsPerSecond, both, jobs::produceUnruly);
      traffic.start(sendsPerSecond / 2, List.of(searched, dead, rescued), jobs::consumeUnruly);
      traffic.start(2, List.of(searched), (queue, node) -> client.receive(queue, node, 2, 0));
      traffic.start(2, both, jobs::observe);
      traffic.start(sendsPerSecond, both, (queue, node) -> client.findAndRemove(queue, node, null));
      traffic.start(
          sendsPerSecond / 2,
          List.of(dead),
          (queue, node) -> client.findAndRemove(queue, node, rescued));
    }
  }

  /** Creates a standard topic and a FIFO one, with their queues, and starts calls on them all. */
  public void startTopicTraffic(int publishesPerSecond) {
    for (String suffix : List.of("", ".fifo")) {
      topics.add(new TopicTraffic(wire, this, report, suffix));
      topics.getLast().start(suffix.isEmpty() ? publishesPerSecond : 10);
    }
  }

  /** Many messages fail once, and become dead letters. Workers and move tasks compete for those. */
  private void startMoves(double sendsPerSecond, String suffix, int width) {
    TestQueue redriven = queues.create("redriven" + suffix);
    TestQueue parked = queues.createRedrivenTo("parked" + suffix, redriven);
    TestQueue poisoned = queues.createWithDeadLetters("poisoned" + suffix, parked, 1);
    TestQueue purged = queues.createWithDeadLetters("poisoned-purged" + suffix, parked, 1);
    List<TestQueue> sources = List.of(poisoned, purged);
    traffic.execute(() -> chores.widenInSteps(poisoned, width));
    traffic.execute(() -> chores.widenInSteps(parked, width));
    startUnrulyTraffic(sendsPerSecond, sources);
    traffic.start(sendsPerSecond, sources, (queue, node) -> client.receive(queue, node, 1, 0));
    traffic.start(0.5, List.of(purged), client::purge);
    // Dead letters reach only the first part of a wide queue.
    traffic.start(2, List.of(parked), jobs::produceUnruly);
    traffic.start(0.5, List.of(parked), jobs::consumeUnruly);
    traffic.start(sendsPerSecond, List.of(redriven), jobs::consumeUnruly);
    traffic.start(5, List.of(parked, redriven), jobs::observe);
    traffic.loop(() -> chores.redrive(parked, redriven));
  }

  /** Queues that are widened, purged in all their parts, or deleted and created again. */
  private void startChangingQueues(double sendsPerSecond, int width) {
    TestQueue wide = queues.create("wide");
    List<TestQueue> purged = List.of(queues.create("wide-purged"), queues.create("purged.fifo"));
    startUnrulyTraffic(sendsPerSecond * 3, List.of(wide, purged.getFirst(), purged.getLast()));
    traffic.start(0.5, purged, client::purge);
    traffic.execute(() -> chores.widenInSteps(wide, width));
    traffic.execute(() -> chores.widenInSteps(purged.getFirst(), width));
    List<TestQueue> recreated = List.of(queues.create(RECREATED));
    traffic.start(sendsPerSecond, recreated, jobs::produceUnruly);
    traffic.start(sendsPerSecond, recreated, jobs::consumeUnruly);
    traffic.start(sendsPerSecond / 2, recreated, client::count);
    // One page only, as a page token dies with its queue.
    traffic.start(2, recreated, (queue, node) -> client.list(queue, node, 1000, 1));
    traffic.loop(() -> {
      chores.widenInSteps(recreated.getFirst(), width);
      chores.recreate(recreated.getFirst());
    });
  }

  /** Starts every kind of call but purges, through every node. */
  public void startUnrulyTraffic(double sendsPerSecond, List<TestQueue> on) {
    traffic.start(sendsPerSecond, on, jobs::produceUnruly);
    traffic.start(sendsPerSecond * 1.5, on, jobs::consumeUnruly);
    traffic.start(sendsPerSecond * 0.5, on, jobs::observe);
  }

  /** Sends so many messages in batches, a batch to each queue in turn. */
  public void fill(List<TestQueue> into, long messages, int bodyChars) {
    traffic.repeat(
        Math.ceilDiv(messages, Jobs.BATCH),
        WORKERS,
        batch -> {
          int count = (int) Math.min(Jobs.BATCH, messages - batch * Jobs.BATCH);
          TestQueue queue = into.get((int) (batch % into.size()));
          jobs.sendSurely(queue, anyNode(), jobs.newMessages(count, bodyChars));
        });
  }

  /** States that since then the node (0 for all) has had no majority for these queues. */
  public void hadNoMajority(List<TestQueue> which, int node, long sinceNanos) {
    long now = report.nowNanos();
    which.forEach(queue -> history.add(new Event.NoMajority(queue.id(), node, sinceNanos, now)));
  }

  /** States that since then the node (0 for all) has had no excuse for not serving these queues. */
  public void wasHealthy(List<TestQueue> which, int node, long sinceNanos) {
    long now = report.nowNanos();
    which.forEach(queue -> history.add(new Event.Healthy(queue.id(), node, sinceNanos, now)));
  }

  /** Once the faults are over: waits for service, stops the traffic, and empties every queue. */
  public void drain() {
    admin.awaitService();
    traffic.stop();
    topics.forEach(TopicTraffic::awaitDeliveries);
    report.say("the cluster serves; draining");
    long since = report.nowNanos();
    List<TestQueue> all = queues.all();
    // Sources first, because draining them can still move messages.
    for (List<TestQueue> left = all; !left.isEmpty(); ) {
      var targets = left.stream().map(q -> q.declared().movesTo()).collect(Collectors.toSet());
      var now = left.stream().filter(q -> !targets.contains(q.id())).toList();
      traffic.repeat(now.size(), WORKERS, i -> drain(now.get((int) i), now.size()));
      left = left.stream().filter(q -> targets.contains(q.id())).toList();
    }
    facts.lookAtRevokedKeys();
    wasHealthy(all, 0, since);
  }

  private void drain(TestQueue queue, int amongQueues) {
    long left = depth(queue);
    client.list(queue, anyNode(), 1000, Integer.MAX_VALUE);
    for (long progressNanos = report.nowNanos(); left > 0; ) {
      int workers = Math.clamp(left / 100, 1, Math.max(4, WORKERS / amongQueues));
      traffic.repeat(workers, workers, _ -> consumeAll(queue));
      long before = left;
      left = depth(queue);
      if (left < before) {
        progressNanos = report.nowNanos();
      } else if (report.nowNanos() - progressNanos > Wait.PATIENCE.toNanos()) {
        report.fail("queue %s counts %d messages that never come".formatted(queue.name(), left));
        break;
      }
      Wait.millis(left == 0 ? 0 : 200);
    }
    wire.nodes().forEach(node -> client.count(queue, node));
    history.add(new Event.Drained(queue.id()));
  }

  private void consumeAll(TestQueue queue) {
    List<Held> held;
    do {
      held = jobs.consume(queue, anyNode(), Jobs.BATCH);
    } while (!held.isEmpty());
  }

  public long depth(TestQueue queue) {
    return Wait.toGet("a count", () -> client.count(queue, anyNode())).total();
  }

  @Override
  public void close() throws IOException {
    traffic.abandon();
    report.say("calls that did not succeed: %s", wire.failures());
    report.say("calls that the limit on open files held back: %d", wire.waited());
    wire.close();
    history.close();
  }
}
