package com.tidewell.tideq.harness.scenario;

import com.google.common.collect.Lists;
import com.tidewell.tideq.harness.load.Held;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.RecordedClient;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.load.Traffic;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Deep queues, and the cleanup that follows them. */
final class Backlogs {
  private static final int BODY = 4096;
  private static final int LARGE_BODY = 64 * 1024;

  private Backlogs() {}

  /** Purges visible, delayed and hidden messages over many segments, sends more, and restarts. */
  static void deepPurge(Run run) throws IOException {
    Recording recording = run.startOneShard();
    TestQueue queue = recording.queues().create("jobs");
    recording
        .traffic()
        .repeat(
            run.size(300, 4000),
            16,
            _ -> {
              var batch = recording.jobs().newMessages(Jobs.BATCH, LARGE_BODY);
              var mixed = Lists.transform(batch, m -> m.key() % 3 == 0 ? m.delayed(8) : m);
              recording.jobs().sendSurely(queue, recording.anyNode(), mixed);
              recording.client().receive(queue, recording.anyNode(), 3, 8);
            });
    recording.client().purge(queue, recording.anyNode());
    recording.fill(List.of(queue), 500, BODY);
    recording.traffic().start(20, List.of(queue), recording.jobs()::observe);
    run.crashAll();
    Wait.seconds(9); // for the purged messages' timers to ring
  }

  /**
   * Messages that are set for tomorrow lie between those that workers take, through two restarts.
   */
  static void longDelays(Run run) throws IOException {
    Recording recording = run.startOneShard();
    var queues = List.of(recording.queues().create("jobs"), recording.queues().create("mails"));
    recording.traffic().start(100, queues, recording.jobs()::consumeUnruly);
    recording.traffic().start(20, queues, recording.jobs()::observe);
    for (TestQueue queue : queues) {
      recording
          .traffic()
          .repeat(
              run.size(500, 5000),
              16,
              _ -> {
                var batch = recording.jobs().newMessages(Jobs.BATCH, Jobs.SMALL_BODY);
                var mixed = Lists.transform(batch, m -> m.key() % 3 == 0 ? m.delayed(86_400) : m);
                recording.jobs().sendSurely(queue, recording.anyNode(), mixed);
              });
      run.crashAll();
      Wait.seconds(8);
    }
    for (TestQueue queue : queues) recording.client().purge(queue, recording.anyNode());
  }

  /** Lists a deep queue across a failover, while its records change and others are swept. */
  static void listingChurn(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> listed = List.of(recording.queues().create("listed"));
    recording.fill(listed, run.size(5000, 100_000), Jobs.SMALL_BODY);
    RecordedClient client = recording.client();
    Traffic traffic = recording.traffic();
    traffic.start(
        run.size(50, 500),
        listed,
        (queue, node) -> {
          for (Held message : client.receive(queue, node, Jobs.BATCH, 3)) {
            client.changeVisibility(
                recording.anyNode(), message, ThreadLocalRandom.current().nextInt(6));
          }
        });
    traffic.start(
        run.size(20, 500),
        recording.queues().create("swept-", 2),
        (queue, node) -> recording.jobs().cycle(queue, node, Jobs.BATCH, BODY));
    traffic.start(20, listed, client::count);
    traffic.start(
        4,
        listed,
        (queue, node) -> client.list(queue, node, run.size(100, 1000), Integer.MAX_VALUE));
    for (int round = 0; round < run.size(1, 5); round++) {
      Wait.seconds(run.size(3, 10));
      run.crash(run.leader());
    }
    Wait.seconds(2);
  }

  /**
   * Frees nine tenths of each segment, then kills all nodes as they compact and as they recover.
   */
  static void killsDuringCleanup(Run run) throws IOException {
    int messages = run.size(3000, 40_000);
    Recording recording = run.start(run.spec(3, 1).with("maxDiskMb", run.size(512, 6144)));
    List<TestQueue> queues = recording.queues().create("jobs-", 10);
    recording.fill(queues, messages, LARGE_BODY);
    recording
        .traffic()
        .repeat(
            messages / Jobs.BATCH * 9 / 10,
            16,
            i ->
                recording
                    .jobs()
                    .consume(queues.get((int) (i % 9)), recording.anyNode(), Jobs.BATCH));
    recording.startUnrulyTraffic(run.size(20, 200), recording.queues().create("live-", 1));
    for (int round = 0; round < run.size(2, 15); round++) {
      Wait.millis(run.random().nextInt(run.size(3000, 6000)));
      run.report().say("the fullest node uses %d MB", mostDiskMb(run));
      run.cluster().killAll();
      run.cluster().startAll();
      Wait.millis(run.random().nextInt(500, 2500));
      run.crashAll();
    }
  }

  /** Holds 40 messages while the network flaps and several times the disk's size passes through. */
  static void stuckMessages(Run run) throws IOException {
    int diskMb = run.size(256, 1024);
    Recording recording = run.start(run.spec(3, 1).with("maxDiskMb", diskMb));
    TestQueue stuck = recording.queues().create("stuck");
    TestQueue busy = recording.queues().create("busy");
    int rounds = 4;
    long batchesPerRound = (run.size(150, 5000) * (1L << 20)) / LARGE_BODY / Jobs.BATCH;
    List<Held> held = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      recording.fill(List.of(stuck), 40 / rounds, BODY);
      held.addAll(recording.client().receive(stuck, recording.anyNode(), 40 / rounds, 3600));
      recording
          .traffic()
          .repeat(
              batchesPerRound,
              4,
              _ -> recording.jobs().cycle(busy, recording.anyNode(), Jobs.BATCH, LARGE_BODY));
      long usedMb = mostDiskMb(run);
      run.report().say("the fullest node uses %d MB", usedMb);
      run.report().expect(usedMb <= diskMb, "a node uses more than its " + diskMb + " MB");
      run.cluster().network().isolate(run.leader().id());
      Wait.seconds(2);
      run.cluster().network().mend();
      recording.admin().awaitHealth();
    }
    held.forEach(message -> recording.client().changeVisibility(recording.anyNode(), message, 1));
  }

  /** Deletes out of order behind one message that stays. Sends and restarts must not slow down. */
  static void deleteHoles(Run run) throws IOException {
    Recording recording = run.startOneShard();
    TestQueue queue = recording.queues().create("jobs");
    recording.fill(List.of(queue), 1, BODY);
    List<Held> oldest = recording.client().receive(queue, recording.anyNode(), 1, 3600);
    var probe = new SendProbe(recording, 100, List.of(queue));
    recording
        .traffic()
        .start(
            run.size(1000, 20_000) / (double) Jobs.BATCH,
            List.of(queue),
            (_, node) -> {
              recording
                  .jobs()
                  .sendSurely(
                      queue, node, recording.jobs().newMessages(Jobs.BATCH, Jobs.SMALL_BODY));
              List<Held> batch =
                  recording.client().receive(queue, node, Jobs.BATCH, Jobs.VISIBILITY_SECONDS);
              Wait.millis(ThreadLocalRandom.current().nextInt(500));
              recording.jobs().deleteSurely(node, batch.reversed());
            });
    Runnable sample = () -> Wait.seconds(run.size(2, 30));
    sample.run();
    double p99Before = probe.p99MillisDuring(sample);
    double restartBefore = secondsToRestart(run);
    Wait.seconds(run.size(2, 300));
    double p99After = probe.p99MillisDuring(sample);
    double restartAfter = secondsToRestart(run);
    run.goal(
        p99After <= 2 * p99Before,
        "send p99 at most doubles (%.1f ms, then %.1f)".formatted(p99Before, p99After));
    run.goal(
        restartAfter <= 2 * restartBefore,
        "restart time at most doubles (%.1f s, then %.1f)".formatted(restartBefore, restartAfter));
    recording.jobs().deleteSurely(recording.anyNode(), oldest);
  }

  /** Sends with unique dedup IDs and never receives, on nodes of 256 MB, which then restart. */
  static void smallHeap(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 2).with("memoryMb", 256).with("threads", 1));
    List<TestQueue> queues = recording.queues().create("unread-", 20);
    var sends =
        recording
            .traffic()
            .start(
                run.size(300, 500),
                queues,
                (queue, node) ->
                    recording
                        .jobs()
                        .sendSurely(
                            queue,
                            node,
                            recording.jobs().newMessages(Jobs.BATCH, Jobs.SMALL_BODY)));
    Wait.seconds(run.size(4, 360));
    long afterOneWindowMb = run.cluster().node(1).residentMb();
    Wait.seconds(run.size(4, 360));
    long afterTwoMb = run.cluster().node(1).residentMb();
    run.goal(
        afterTwoMb <= afterOneWindowMb * 1.1,
        "memory levels off (%d MB, then %d)".formatted(afterOneWindowMb, afterTwoMb));
    sends.stop();
    run.crashAll();
  }

  private static double secondsToRestart(Run run) throws IOException {
    NodeProcess follower = run.cluster().after(run.leader());
    follower.kill();
    long start = run.report().nowNanos();
    follower.start();
    run.recording().admin().awaitHealth();
    return run.report().secondsSince(start);
  }

  private static long mostDiskMb(Run run) {
    return run.cluster().nodes().stream().mapToLong(node -> node.data().sizeMb()).max().orElse(0);
  }
}
