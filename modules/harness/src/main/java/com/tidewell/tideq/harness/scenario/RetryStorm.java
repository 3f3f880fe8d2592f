package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.load.Storm;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.nio.file.Path;

/** The leader dies with the sends of 100,000 clients in flight, and they all resend at once. */
final class RetryStorm {
  private RetryStorm() {}

  static void run(Run run) throws IOException {
    Recording recording = run.start(run.spec(run.size(3, 9), 1));
    TestQueue queue = recording.queues().create("orders");
    var crowd = new Storm.Crowd(run.size(2, 10), run.size(1000, 10_000), /* redials= */ false);
    Path clusterFile = run.cluster().clusterFile();
    try (var storm =
        new Storm(crowd, recording, queue, clusterFile, run.options().dir(), run.report())) {
      killLeaderAmid(storm, run);
      storm.check();
    }
  }

  private static void killLeaderAmid(Storm storm, Run run) throws IOException {
    Report report = run.report();
    NodeProcess leader = run.leader();
    Status before = run.recording().admin().status();
    storm.breakWith(leader::kill);
    Status.Shard elected = run.recording().admin().status().shards().getFirst();
    report.say(
        "a status call through the crowd shows leaders after %.1f s", storm.secondsSinceFault());
    var afterNanos = storm.awaitResends();
    Status last = run.recording().admin().status();
    Status.Shard after = last.shards().getFirst();
    report.say(
        "elections: %d in the stream, %d in the state, %d in the catalog",
        after.stream().term() - before.shards().getFirst().stream().term(),
        after.state().term() - before.shards().getFirst().state().term(),
        last.catalog().term() - before.catalog().term());
    // Bringing the shard's two leaders onto one node takes one hand-over.
    run.goal(
        terms(after) <= terms(elected) + 1,
        "no further election (the two groups' terms add up to %d, %d once led again, %d at the end)"
            .formatted(terms(before.shards().getFirst()), terms(elected), terms(after)));
    report.say(
        "of the sends begun after the kill, the first was acknowledged after %.2f s and the last after %.2f s",
        afterNanos.getMin() / 1e9, afterNanos.getMax() / 1e9);
  }

  private static long terms(Status.Shard shard) {
    return shard.stream().term() + shard.state().term();
  }
}
