package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Held;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.RecordedClient;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Races for the ownership of a message. */
final class Leases {
  private static final int RIVALS = 200;

  private Leases() {}

  /** Releases 200 receivers at once on one message, again and again, with the leader killed. */
  static void contendedReceive(Run run) throws IOException {
    Recording recording = run.startOneShard();
    TestQueue queue = recording.queues().create("lock");
    RecordedClient client = recording.client();
    recording.fill(List.of(queue), 1, Jobs.SMALL_BODY);
    var winners = new ConcurrentLinkedQueue<Held>();
    for (int round = 1; round <= run.size(12, 200); round++) {
      List<Held> earlier = List.copyOf(winners);
      NodeProcess leader = run.leader();
      if (round % 6 == 0) {
        recording.traffic().execute(leader::kill);
      }
      recording
          .traffic()
          .repeat(
              RIVALS,
              RIVALS,
              _ -> winners.addAll(client.receive(queue, recording.anyNode(), 1, 1)));
      if (winners.size() > earlier.size()) {
        client.delete(recording.anyNode(), earlier.reversed().stream().limit(Jobs.BATCH).toList());
      }
      Wait.millis(run.random().nextInt(500, 1100));
      recording.traffic().stop();
      leader.start();
      recording.admin().awaitHealth();
    }
    run.report().expect(winners.size() > 1, "the message was hardly ever received");
  }

  /**
   * Deletes and extensions race one-second timeouts on slow disks, and long ones span a failover.
   */
  static void expiryRace(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues = List.of(recording.queues().create("racing"));
    run.cluster().nodes().forEach(node -> node.slowDisk(15));
    int rate = run.size(50, 500);
    Jobs jobs = recording.jobs();
    recording.traffic().start(rate, queues, jobs::produceUnruly);
    recording
        .traffic()
        .start(
            rate * 6,
            queues,
            (queue, node) -> {
              for (Held message : recording.client().receive(queue, node, Jobs.BATCH, 1)) {
                recording.traffic().execute(() -> jobs.raceExpiry(message, 1));
              }
            });
    Wait.seconds(run.size(6, 60));
    holdMessages(run, 15);
    run.crash(run.leader());
  }

  /** Moves wall clocks past every lease and the dedup window, forwards and back. */
  static void clockJumps(Run run) throws IOException {
    run.start(run.spec(3, 3)).startMixedTraffic(run.size(100, 1000));
    holdMessages(run, 15);
    long since = run.report().nowNanos();
    for (int seconds : List.of(600, -600, 0)) {
      for (NodeProcess node : run.cluster().nodes()) {
        node.offsetClock(seconds);
        Wait.seconds(run.size(1, 5));
      }
    }
    run.recording().wasHealthy(run.recording().queues().all(), 0, since);
    run.cluster().after(run.leader()).offsetClock(600);
    run.crash(run.leader());
  }

  /** Hides some messages, and has workers poll for them, to catch any that come back early. */
  private static void holdMessages(Run run, int seconds) {
    Recording recording = run.recording();
    TestQueue held = recording.queues().create("held");
    recording.fill(List.of(held), Jobs.BATCH, Jobs.SMALL_BODY);
    recording.client().receive(held, recording.anyNode(), Jobs.BATCH, seconds);
    recording
        .traffic()
        .start(20, List.of(held), (queue, node) -> recording.jobs().consume(queue, node, 1));
  }
}
