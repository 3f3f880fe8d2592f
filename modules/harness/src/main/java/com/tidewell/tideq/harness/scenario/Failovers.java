package com.tidewell.tideq.harness.scenario;

import com.google.common.collect.Lists;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Nodes that die or are cut off, and the sends that are retried because of it. */
final class Failovers {
  private Failovers() {}

  /** Kills each node in turn, and then all at once. */
  static void rollingKills(Run run) throws IOException {
    run.start(run.spec(3, 4)).startMixedTraffic(run.size(100, 1000));
    for (NodeProcess node : run.cluster().nodes()) {
      Wait.seconds(run.size(1, 10));
      run.crash(node);
    }
    run.crashAll();
    Wait.seconds(run.size(1, 10));
  }

  /** Of five nodes, kills two of the catalog's. Shards that had both stop, and the others serve. */
  static void lostMajority(Run run) throws IOException {
    Recording recording = run.start(run.spec(5, 10));
    List<TestQueue> queues = recording.queues().create("jobs-", 20);
    Status status = recording.admin().status();
    List<Integer> victims = status.catalog().members().subList(0, 2);
    Map<Boolean, List<TestQueue>> doomed =
        queues.stream()
            .collect(
                Collectors.partitioningBy(queue ->
                    status.shards().get(recording.admin().shardOf(queue)).stream()
                        .members()
                        .containsAll(victims)));
    List<TestQueue> stopped = doomed.getOrDefault(true, List.of());
    List<TestQueue> serving = doomed.getOrDefault(false, List.of());
    run.report().expect(!stopped.isEmpty() && !serving.isEmpty(), "placement left nothing to test");
    recording.startUnrulyTraffic(run.size(100, 1000), queues);
    Wait.seconds(2);
    victims.forEach(id -> run.cluster().node(id).kill());
    long killed = run.report().nowNanos();
    Wait.seconds(Run.FAILOVER_SECONDS);
    long recovered = run.report().nowNanos();
    Wait.seconds(run.size(7, 60));
    recording.hadNoMajority(stopped, 0, killed);
    for (NodeProcess node : run.cluster().nodes()) {
      if (!victims.contains(node.id())) {
        recording.wasHealthy(serving, node.id(), recovered);
      }
    }
  }

  /** Dedup IDs must outlive deletes, a purge, a restart, and the replicas that first saw them. */
  static void dedupAfterPurge(Run run) throws IOException {
    Recording recording = run.startOneShard();
    TestQueue queue = recording.queues().create("jobs");
    var batches =
        Lists.partition(
            recording.jobs().newMessages(run.size(2000, 10_000), Jobs.SMALL_BODY), Jobs.BATCH);
    Runnable sendAll =
        () -> {
          recording
              .traffic()
              .repeat(
                  batches.size(),
                  16,
                  i ->
                      recording
                          .jobs()
                          .sendSurely(queue, recording.anyNode(), batches.get((int) i)));
          run.report().say("sent them all; the queue holds %d", recording.depth(queue));
        };
    sendAll.run();
    recording
        .traffic()
        .repeat(
            batches.size() / 2,
            16,
            _ -> recording.jobs().consume(queue, recording.anyNode(), Jobs.BATCH));
    recording.client().purge(queue, recording.anyNode());
    run.crashAll();
    sendAll.run();
    // With every replica rebuilt in turn, the leader is sure to be a rebuilt one.
    for (NodeProcess node : run.cluster().nodes()) {
      node.kill();
      node.data().wipe();
      node.start();
      recording.admin().awaitHealth();
    }
    sendAll.run();
  }

  /** Sends time out at a leader that is cut off, and are retried with their IDs, some twice. */
  static void isolatedLeader(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues = recording.queues().create("jobs-", 2);
    recording.startUnrulyTraffic(run.size(100, 1000), queues);
    for (int round = 0; round < run.size(1, 5); round++) {
      Wait.seconds(2);
      NodeProcess leader = run.leader();
      run.cluster().network().isolate(leader.id());
      long since = run.report().nowNanos();
      run.othersServe(leader, 12);
      recording.hadNoMajority(queues, leader.id(), since);
      run.cluster().network().mend();
      recording.admin().awaitHealth();
    }
  }
}
