package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.rig.DataDirectory;
import com.tidewell.tideq.harness.rig.LocalCluster;
import com.tidewell.tideq.harness.rig.Network;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Mixed traffic under a seeded series of faults. Half of them strike while the cluster is still
 * recovering from the last. Data is damaged on one node at a time, as the fault model requires.
 */
final class RandomFaults {
  /** Longer than a node holds a call, and than the pause after which it drops its calls. */
  private static final int LONG_FAULT_SECONDS = 12;

  /** For two nodes to start, hold their roll call, and take calls if they would. */
  private static final int TIME_TO_ELECT_MILLIS = 15_000;

  private static final int REPLICAS = 3;
  private static final int BULK_BODY = 64 * 1024;

  private interface Step {
    void run() throws IOException;
  }

  private interface Fault {
    void strike(NodeProcess node) throws IOException;
  }

  private final Run run;
  private final RandomGenerator random;
  private final LocalCluster cluster;
  private final Network network;
  private final Recording recording;

  /** The node that is being emptied, or 0. */
  private int draining;

  /** Suspensions and pauses take turns. */
  private int stops;

  private int kills;
  private int returns;

  private RandomFaults(Run run) throws IOException {
    this.run = run;
    random = run.random();
    recording =
        run.start(
            run.spec(run.options().nodes(), run.size(4, 8)).with("maxDiskMb", run.size(384, 4096)));
    cluster = run.cluster();
    network = cluster.network();
  }

  static void run(Run run) throws IOException {
    var faults = new RandomFaults(run);
    faults.recording.startMixedTraffic(run.size(100, 1000));
    faults.recording.startRemovals(run.size(10, 50));
    faults.play();
  }

  static void runOnTopics(Run run) throws IOException {
    var faults = new RandomFaults(run);
    faults.recording.startTopicTraffic(run.size(50, 500));
    faults.play();
  }

  private void play() throws IOException {
    List<Fault> faults =
        List.of(
            node -> lose(node, () -> killOrReboot(node), node::start),
            node -> lose(node, stops++ % 2 == 0 ? node::suspend : node::pause, node::resume),
            node -> lose(node, node::stallDisk, node::mendDisk),
            node -> cutOff(node, () -> network.isolate(node.id())),
            node -> cutOff(node, () -> network.mute(node.id())),
            node -> cutOff(node, () -> network.deafen(node.id())),
            node -> hold(() -> network.separate(node.id(), cluster.after(node).id()), this::mend),
            node -> hold(() -> network.delayInto(node.id(), random.nextInt(50, 800)), this::mend),
            node -> hold(() -> node.slowDisk(random.nextInt(20, 500)), node::mendDisk),
            node -> hold(() -> node.offsetClock(random.nextInt(-600, 600)), network::reset),
            node ->
                hold(
                    () -> List.of(node, cluster.after(node)).forEach(NodeProcess::kill),
                    cluster::startAll),
            _ -> hold(this::killOrRebootAll, cluster::startAll),
            this::damage,
            this::goBackInTime);
    // Bulk turns the log over, so that faults meet compaction and replicas need snapshots.
    recording
        .traffic()
        .start(
            run.size(40, 400),
            recording.queues().create("bulk-", 2),
            (queue, node) -> recording.jobs().cycle(queue, node, 2, BULK_BODY));
    long start = run.report().nowNanos();
    while (run.report().secondsSince(start) < run.options().seconds()) {
      Wait.millis(random.nextInt(2000));
      NodeProcess node = cluster.node(random.nextInt(cluster.nodes().size()) + 1);
      if (cluster.nodes().size() > REPLICAS && random.nextInt(4) == 0) {
        drainOrUndrain();
      }
      faults.get(random.nextInt(faults.size())).strike(node);
      if (random.nextBoolean()) {
        recording.admin().awaitHealth();
      }
    }
  }

  /** Sets replicas moving, so that the next fault meets them on their way. */
  private void drainOrUndrain() {
    if (draining == 0) {
      draining = random.nextInt(cluster.nodes().size()) + 1;
      run.report().say("drain node %d", draining);
      recording.admin().drain(draining);
    } else {
      run.report().say("undrain node %d", draining);
      recording.admin().undrain(draining);
      draining = 0;
    }
  }

  private void hold(Step begin, Step end) throws IOException {
    begin.run();
    Wait.millis(random.nextInt(200, 4000));
    end.run();
  }

  /** Takes a node out, at times for long enough to demand that the others serve. */
  private void lose(NodeProcess node, Step begin, Step end) throws IOException {
    if (random.nextInt(4) > 0) {
      hold(begin, end);
      return;
    }
    recording.admin().awaitHealth();
    begin.run();
    run.othersServe(node, LONG_FAULT_SECONDS);
    end.run();
  }

  private void cutOff(NodeProcess node, Step cut) throws IOException {
    long[] since = new long[1];
    lose(
        node,
        () -> {
          cut.run();
          since[0] = run.report().nowNanos();
        },
        () -> {
          recording.hadNoMajority(recording.queues().all(), node.id(), since[0]);
          mend();
        });
  }

  private void mend() {
    if (random.nextBoolean()) {
      network.reset();
    }
    network.mend();
  }

  private void damage(NodeProcess node) throws IOException {
    recording.admin().awaitHealth();
    node.kill();
    String part = DataDirectory.PARTS.get(random.nextInt(DataDirectory.PARTS.size()));
    switch (random.nextInt(3)) {
      case 0 -> node.data().wipe();
      case 1 -> node.data().flipBits(part, random);
      default -> node.data().truncate(part, random);
    }
    node.start();
    recording.admin().awaitHealth();
  }

  private void goBackInTime(NodeProcess node) throws IOException {
    recording.admin().awaitHealth();
    node.kill();
    node.data().backUp();
    node.start();
    recording.admin().awaitHealth();
    // Every second time, it returns with only a node that has missed as much.
    boolean witnessesAreAway = returns++ % 2 == 0;
    NodeProcess lagging = cluster.after(node);
    if (witnessesAreAway) {
      lagging.kill();
    }
    hold(() -> {}, () -> killOrReboot(node));
    if (witnessesAreAway) {
      cluster.killAll();
    }
    if (random.nextBoolean()) {
      node.data().rollBack();
    } else {
      node.data().restoreCopy();
    }
    node.start();
    if (witnessesAreAway) {
      lagging.start();
      Wait.millis(TIME_TO_ELECT_MILLIS);
      cluster.startAll();
    }
    recording.admin().awaitHealth();
  }

  private void killOrReboot(NodeProcess node) throws IOException {
    if (kills++ % 2 == 0) {
      node.kill();
    } else {
      node.reboot();
    }
  }

  private void killOrRebootAll() throws IOException {
    cluster.killAll();
    for (NodeProcess node : cluster.nodes()) {
      killOrReboot(node);
    }
  }
}
