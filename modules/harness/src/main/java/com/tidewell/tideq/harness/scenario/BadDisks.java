package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Held;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.RecordedClient;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.DataDirectory;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Disks that lose data, or have no room for it. */
final class BadDisks {
  private static final int LARGE_BODY = 64 * 1024;

  private BadDisks() {}

  /** With the disks of any two nodes stalled, no write may be acknowledged. */
  static void stalledDisks(Run run) throws IOException {
    Recording recording = run.startOneShard();
    RecordedClient client = recording.client();
    TestQueue queue = recording.queues().create("jobs");
    for (NodeProcess spared : run.cluster().nodes()) {
      recording.fill(List.of(queue), Jobs.BATCH, Jobs.SMALL_BODY);
      List<Held> held = client.receive(queue, spared.id(), 1, Jobs.VISIBILITY_SECONDS);
      run.cluster().nodes().stream()
          .filter(node -> node.id() != spared.id())
          .forEach(NodeProcess::stallDisk);
      var stalled = new AtomicBoolean(true);
      Map<String, BooleanSupplier> writes =
          Map.of(
              "send",
                  () ->
                      client.send(
                          queue, spared.id(), recording.jobs().newMessages(1, Jobs.SMALL_BODY)),
              "receive", () -> !client.receive(queue, spared.id(), 1, 1).isEmpty(),
              "delete", () -> client.delete(spared.id(), held).size() < held.size());
      writes.forEach((name, write) ->
          recording
              .traffic()
              .execute(() -> {
                if (write.getAsBoolean() && stalled.get()) {
                  run.report()
                      .fail("a " + name + " was acknowledged with two disks of three stalled");
                }
              }));
      Wait.seconds(run.size(3, 12));
      stalled.set(false);
      run.cluster().nodes().forEach(NodeProcess::mendDisk);
      recording.traffic().stop();
      recording.admin().awaitHealth();
    }
  }

  /** Damages each kind of file in turn, and kills the leader as the damaged node comes back. */
  static void damagedFiles(Run run) throws IOException {
    Recording recording = run.startOneShard();
    recording.fill(recording.queues().create("cold-", 2), run.size(2000, 200_000), 4096);
    recording.startUnrulyTraffic(run.size(50, 500), recording.queues().create("jobs-", 2));
    for (String part : DataDirectory.PARTS) {
      for (boolean flip : new boolean[] {true, false}) {
        NodeProcess leader = run.leader();
        NodeProcess victim = run.cluster().after(leader);
        victim.kill();
        if (flip) {
          victim.data().flipBits(part, run.random());
        } else {
          victim.data().truncate(part, run.random());
        }
        victim.start();
        run.crash(leader);
      }
    }
  }

  /** Only A and B hold some sends. B is wiped and A stops, so B and C must not form a majority. */
  static void wipedVoter(Run run) throws IOException {
    Recording recording = run.startOneShard();
    List<TestQueue> queues = recording.queues().create("jobs-", 2);
    NodeProcess a = run.leader();
    NodeProcess b = run.cluster().after(a);
    NodeProcess c = run.cluster().after(b);
    run.cluster().network().isolate(c.id());
    recording
        .traffic()
        .repeat(
            100,
            8,
            _ ->
                recording
                    .jobs()
                    .sendSurely(
                        queues.getFirst(), a.id(), recording.jobs().newMessages(Jobs.BATCH, 4096)));
    b.kill();
    b.data().wipe();
    a.kill();
    long since = run.report().nowNanos();
    run.cluster().network().reset();
    run.cluster().network().mend();
    b.start();
    recording.startUnrulyTraffic(20, queues);
    Wait.seconds(run.size(10, 60));
    recording.hadNoMajority(queues, 0, since);
  }

  /** Fills the disks with interleaved queues. All but sends go on, and sends resume unaided. */
  static void fullDisk(Run run) throws IOException {
    int diskMb = run.size(256, 2048);
    Recording recording = run.start(run.spec(3, 1).with("maxDiskMb", diskMb));
    List<TestQueue> queues = recording.queues().create("jobs-", 4);
    long acceptedMb = fillUntilRefused(recording, queues, 2L * diskMb);
    run.report().say("sends are refused after %d MB", acceptedMb);
    for (NodeProcess node : run.cluster().nodes()) {
      long usedMb = node.data().sizeMb();
      run.report()
          .expect(
              usedMb <= diskMb, "node %d uses %d MB of %d".formatted(node.id(), usedMb, diskMb));
    }
    long since = run.report().nowNanos();
    recording
        .traffic()
        .repeat(
            20,
            4,
            _ -> recording.jobs().consume(queues.getFirst(), recording.anyNode(), Jobs.BATCH));
    queues.stream().skip(1).forEach(queue -> recording.client().purge(queue, recording.anyNode()));
    recording.wasHealthy(queues, 0, since);
    recording.fill(List.of(queues.getLast()), (acceptedMb << 20) / LARGE_BODY / 4, LARGE_BODY);
    run.report()
        .say(
            "a quarter as much was accepted again, within %.1f s",
            run.report().secondsSince(since));
  }

  private static long fillUntilRefused(Recording recording, List<TestQueue> queues, long mostMb) {
    long messages = 0;
    for (int refusals = 0; refusals < 10 && (messages * LARGE_BODY) >> 20 < mostMb; ) {
      TestQueue queue = queues.get((int) (messages / 2 % queues.size()));
      if (recording
          .client()
          .send(queue, recording.anyNode(), recording.jobs().newMessages(2, LARGE_BODY))) {
        messages += 2;
        refusals = 0;
      } else {
        refusals++;
        Wait.millis(200);
      }
    }
    return (messages * LARGE_BODY) >> 20;
  }
}
