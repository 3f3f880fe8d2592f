package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Held;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.load.Traffic;
import com.tidewell.tideq.harness.rig.Network;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;

/** Reads through nodes that are behind. */
final class StaleReads {
  private static final int LAG_MILLIS = 300;

  private StaleReads() {}

  /** 20,000 deletes a second, with each node 300 ms behind in turn, and then all of them. */
  static void laggingFollowers(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 3));
    List<TestQueue> queues = recording.queues().create("jobs-", run.size(6, 120));
    int deletesPerSecond = run.size(1000, 20_000);
    // A tenth more is offered, since some receives come back short.
    int batchesPerSecond = deletesPerSecond * 11 / 10 / Jobs.BATCH;
    Traffic.Job cycleAndRead =
        (queue, node) -> {
          List<Held> deleted = recording.jobs().cycle(queue, node, Jobs.BATCH, Jobs.SMALL_BODY);
          deleted.stream()
              .limit(1)
              .forEach(gone -> recording.client().read(recording.anyNode(), gone));
        };
    recording.traffic().start(batchesPerSecond, batchesPerSecond * 6, queues, cycleAndRead);
    recording.traffic().start(run.size(100, 500), queues, recording.jobs()::observe);
    Network network = run.cluster().network();
    Wait.seconds(run.size(1, 15));
    long since = run.report().nowNanos();
    for (NodeProcess node : run.cluster().nodes()) {
      network.delayInto(node.id(), LAG_MILLIS);
      measureDeletes(run, deletesPerSecond);
      network.mend();
    }
    run.cluster().nodes().forEach(node -> network.delayInto(node.id(), LAG_MILLIS));
    measureDeletes(run, deletesPerSecond);
    recording.wasHealthy(queues, 0, since);
  }

  private static void measureDeletes(Run run, int goal) {
    Wait.seconds(run.size(1, 8));
    int seconds = run.size(3, 30);
    long before = run.recording().client().deleted();
    Wait.seconds(seconds);
    long rate = (run.recording().client().deleted() - before) / seconds;
    run.goal(rate >= goal, "%d deletes a second (did %d)".formatted(goal, rate));
  }

  /** A follower misses deletes and a purge, and is asked from the moment that its port opens. */
  static void restartedFollower(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues = recording.queues().create("jobs-", 2);
    int messages = run.size(400, 20_000);
    recording.fill(queues, messages, Jobs.SMALL_BODY);
    NodeProcess follower = run.cluster().after(run.leader());
    follower.kill();
    int other = run.cluster().after(follower).id();
    recording.client().purge(queues.getLast(), other);
    List<Held> deleted = recording.jobs().consume(queues.getFirst(), other, Jobs.BATCH);
    recording
        .traffic()
        .repeat(
            messages / 40, 16, _ -> recording.jobs().consume(queues.getFirst(), other, Jobs.BATCH));
    run.cluster().network().delayInto(follower.id(), LAG_MILLIS);
    int node = follower.id();
    recording.traffic().start(100, queues, (queue, _) -> recording.jobs().observe(queue, node));
    recording
        .traffic()
        .start(10, queues, (queue, _) -> recording.client().receive(queue, node, 1, 1));
    recording
        .traffic()
        .start(10, queues, (_, _) -> deleted.forEach(gone -> recording.client().read(node, gone)));
    follower.start();
    recording.admin().awaitHealth();
    Wait.seconds(2);
  }

  /** A leader sleeps with reads pending, and wakes to late messages from the time of its rule. */
  static void pausedLeader(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues = recording.queues().create("jobs-", 2);
    recording.startUnrulyTraffic(run.size(100, 1000), queues);
    // The first is too short for the node to drop its held calls, and the second long enough.
    for (int seconds : run.options().small() ? List.of(4, 11) : List.of(3, 4, 6, 9, 11, 20)) {
      NodeProcess leader = run.leader();
      run.cluster().network().delayInto(leader.id(), LAG_MILLIS);
      Wait.seconds(1);
      leader.pause();
      Wait.seconds(seconds - 1L);
      var lastReads =
          recording
              .traffic()
              .start(200, queues, (queue, _) -> recording.jobs().observe(queue, leader.id()));
      Wait.seconds(1);
      leader.resume();
      Wait.seconds(1);
      lastReads.stop();
      run.cluster().network().mend();
      recording.admin().awaitHealth();
    }
  }
}
