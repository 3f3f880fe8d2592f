package com.tidewell.tideq.harness.scenario;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.check.Isolation;
import com.tidewell.tideq.harness.load.Outgoing;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.rig.Build;
import com.tidewell.tideq.harness.rig.ClusterSpec;
import com.tidewell.tideq.harness.rig.LocalCluster;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a script works with: one cluster, and one recording of the calls made to it. */
final class Run implements Closeable {
  static final int FAILOVER_SECONDS = Isolation.FAILOVER_SECONDS;

  private final Options options;
  private final Report report;
  private final RandomGenerator random;
  private @Nullable LocalCluster cluster;
  private @Nullable Recording recording;

  Run(Options options, Report report) {
    this.options = options;
    this.report = report;
    random = new SplittableRandom(options.seed());
  }

  Options options() {
    return options;
  }

  Report report() {
    return report;
  }

  /** For the script's own thread only. */
  RandomGenerator random() {
    return random;
  }

  LocalCluster cluster() {
    return requireNonNull(cluster);
  }

  Recording recording() {
    return requireNonNull(recording);
  }

  int size(int small, int full) {
    return options.small() ? small : full;
  }

  ClusterSpec spec(int nodes, int shards) {
    return new ClusterSpec(
        nodes, shards, Map.of("memoryMb", size(512, 4096), "threads", size(2, 4)), Build.current());
  }

  /** Three nodes and one shard, so that all queues are neighbours and there is one leader. */
  Recording startOneShard() throws IOException {
    return start(spec(3, 1));
  }

  Recording start(ClusterSpec spec) throws IOException {
    cluster = new LocalCluster(spec, options.dir(), report);
    cluster.startAll();
    recording =
        new Recording(
            ClusterFile.read(cluster.clusterFile()),
            options.protocol(),
            options.historyFile(),
            report);
    recording.admin().awaitHealth();
    report.say("the cluster is healthy");
    return recording;
  }

  /** The node that leads the first shard's stream. */
  NodeProcess leader() {
    return cluster().node(recording().admin().status().shards().getFirst().stream().leader());
  }

  /** Kills the node, and starts it again once the others have had time to replace it. */
  void crash(NodeProcess node) throws IOException {
    node.kill();
    Wait.seconds(2);
    node.start();
    recording().admin().awaitHealth();
  }

  void crashAll() throws IOException {
    cluster().killAll();
    cluster().startAll();
    recording().admin().awaitHealth();
  }

  /** Waits out a fault on one node. After a failover's time, every other node must serve. */
  void othersServe(NodeProcess faulty, int seconds) {
    Wait.seconds(FAILOVER_SECONDS);
    long since = report.nowNanos();
    Wait.seconds(seconds - FAILOVER_SECONDS);
    for (NodeProcess node : cluster().nodes()) {
      if (node.id() != faulty.id()) {
        recording().wasHealthy(recording().queues().all(), node.id(), since);
      }
    }
  }

  List<Long> terms() {
    return recording().admin().status().groups().stream().map(Status.Group::term).toList();
  }

  /** A goal of speed or size. Small runs only report it, as they may share a slow machine. */
  void goal(boolean met, String goal) {
    report.say("goal %s: %s", met ? "met" : "missed", goal);
    report.expect(met || options.small(), "missed the goal: " + goal);
  }

  void healAndDrain() throws IOException {
    cluster().network().mend();
    cluster().nodes().forEach(NodeProcess::mendDisk);
    cluster().startAll();
    recording().admin().awaitHealth();
    recording().drain();
  }

  void checkNoBodyIsOnDisk() throws IOException {
    long plain = 0;
    for (NodeProcess node : cluster().nodes()) {
      plain += node.data().filesWith(Outgoing.MARK, Outgoing.TRACE).size();
    }
    report.say("%d files hold a plain body", plain);
    report.expect(plain == 0, "a body is on a disk in plain text");
  }

  @Override
  public void close() throws IOException {
    try {
      if (cluster != null) {
        cluster.close();
      }
    } finally {
      if (recording != null) {
        recording.close();
      }
    }
  }
}
