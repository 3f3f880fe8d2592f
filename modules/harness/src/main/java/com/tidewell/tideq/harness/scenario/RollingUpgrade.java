package com.tidewell.tideq.harness.scenario;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.harness.load.Admin;
import com.tidewell.tideq.harness.load.Held;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Outgoing;
import com.tidewell.tideq.harness.load.RecordedClient;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.Build;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A cluster of the last release is upgraded a node at a time under mixed traffic. One node is
 * killed on the way. All go back and forward again, while each release rebuilds an emptied disk,
 * and the upgrade is finalized.
 */
final class RollingUpgrade {
  private static final int LEASE_SECONDS = 3600;

  /** Within the five minutes for which a send or delete can be repeated, even by a slow call. */
  private static final int REPEAT_SECONDS = 270;

  private static final int LAST_REPEAT_SECONDS = 299;

  /** What one stage has handed out, for the later ones to honour. */
  private record Keepsake(TestQueue queue, List<Outgoing> sent, List<Held> held, long sentNanos) {}

  private final Run run;
  private final Recording recording;
  private final Admin admin;
  private final RecordedClient sdk;
  private final List<Keepsake> keepsakes = new ArrayList<>();
  private final Map<Held, Long> deletedNanos = new HashMap<>();

  private RollingUpgrade(Run run) throws IOException {
    this.run = run;
    recording = run.start(run.spec(3, 4).of(Build.previous()));
    admin = recording.admin();
    sdk = recording.newStockSdk();
  }

  static void run(Run run) throws IOException {
    new RollingUpgrade(run).play();
  }

  private void play() throws IOException {
    recording.startMixedTraffic(run.size(100, 1000));
    startStockWorkers();
    NodeProcess first = run.cluster().node(1);
    NodeProcess second = run.cluster().node(2);
    NodeProcess third = run.cluster().node(3);
    serve();

    restart(first, Build.current());
    var lastRepeats =
        deletedNanos.entrySet().stream()
            .map(each -> repeatLast(each.getKey(), each.getValue()))
            .toList();
    expectRefusal(first, "[2, 3] still run the last release");
    restart(second, Build.current());
    run.crash(first);
    serve();

    restart(third, Build.current());
    stop(second);
    expectRefusal(first, "[2] do not answer");
    second.data().wipe();
    start(second, Build.previous());
    restart(first, Build.previous());
    restart(third, Build.previous());

    stop(first);
    first.data().wipe();
    start(first, Build.current());
    restart(second, Build.current());
    restart(third, Build.current());

    run.report().say("finalize");
    run.report().expect(admin.finalizeUpgrade(third.id()).isEmpty(), "finalizing was refused");
    run.crash(third);
    serve();
    stop(first);
    String refusal = first.refusalOf(Build.previous());
    run.report().expect(refusal.contains("run a newer Tideq"), "the last release said: " + refusal);
    start(first, Build.current());

    for (Status.Node node : admin.status().nodes())
      run.report()
          .expect(
              requireNonNull(node.version()).equals(node.buildVersion()), "not finalized: " + node);
    keepsakes.forEach(kept -> kept.held.forEach(this::delete));
    lastRepeats.forEach(Wait::toEnd);
  }

  private void startStockWorkers() {
    var worked = new ArrayList<>(recording.queues().create("stock-", 6));
    worked.add(recording.queues().create("stock.fifo"));
    recording
        .traffic()
        .start(
            run.size(100, 1000),
            worked,
            (queue, node) -> {
              sdk.send(queue, node, recording.jobs().newMessages(1, 4096));
              sdk.delete(
                  recording.anyNode(), sdk.receive(queue, recording.anyNode(), 1, LEASE_SECONDS));
            });
  }

  private void restart(NodeProcess node, Build build) throws IOException {
    stop(node);
    start(node, build);
  }

  private void stop(NodeProcess node) {
    admin.awaitCanStop(node.id());
    node.stop();
  }

  private void start(NodeProcess node, Build build) throws IOException {
    node.install(build);
    node.start();
    admin.awaitHealth();
    serve();
  }

  /** Replicas of both releases must have made the same of every entry. */
  private void serve() {
    Wait.seconds(run.size(2, 15));
    keepsakes.forEach(this::honour);
    String name = "kept-" + keepsakes.size();
    handOut(recording.queues().create(name));
    handOut(recording.queues().create(name + ".fifo"));
    var differing = admin.differingGroups();
    run.report().expect(differing.isEmpty(), "replicas differ: " + differing);
  }

  private void handOut(TestQueue queue) {
    var sent = recording.jobs().newMessages(Jobs.BATCH, Jobs.SMALL_BODY);
    long sentNanos = run.report().nowNanos();
    sdk.send(queue, recording.anyNode(), sent);
    var held = sdk.receive(queue, recording.anyNode(), Jobs.BATCH, LEASE_SECONDS);
    run.report().expect(held.size() > 1, held.size() + " came from " + queue.name());
    keepsakes.add(new Keepsake(queue, sent, held, sentNanos));
  }

  /** The checker demands the first IDs of the resends, and no second copy. */
  private void honour(Keepsake kept) {
    if (run.report().secondsSince(kept.sentNanos) < REPEAT_SECONDS)
      sdk.send(kept.queue, recording.anyNode(), kept.sent);
    sdk.changeVisibility(recording.anyNode(), kept.held.getLast(), LEASE_SECONDS);
    delete(kept.held.getFirst());
  }

  private void delete(Held message) {
    long first = deletedNanos.computeIfAbsent(message, _ -> run.report().nowNanos());
    if (run.report().secondsSince(first) < REPEAT_SECONDS)
      sdk.delete(recording.anyNode(), List.of(message));
  }

  /** At full size it comes as the promise ends. The checker allows a refusal only after that. */
  private Thread repeatLast(Held message, long firstNanos) {
    return Thread.startVirtualThread(() -> {
      while (run.report().secondsSince(firstNanos) < run.size(10, LAST_REPEAT_SECONDS))
        Wait.millis(50);
      Wait.until(
          "a delete's last repeat",
          () -> recording.client().delete(recording.anyNode(), List.of(message)).isEmpty());
    });
  }

  private void expectRefusal(NodeProcess through, String words) {
    String refusal = admin.finalizeUpgrade(through.id()).orElse("nothing");
    run.report().expect(refusal.contains(words), "finalizing too early said " + refusal);
  }
}
