package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.load.StormClients;
import com.tidewell.tideq.harness.load.StormProcess;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader dies with the sends of 100,000 clients in flight, and they all resend at once. Each
 * client has its own connection, so they are spread over several processes and nodes.
 */
final class RetryStorm {
  private RetryStorm() {}

  static void run(Run run) throws IOException {
    Recording recording = run.start(run.spec(run.size(3, 9), 1));
    TestQueue queue = recording.queues().create("orders");
    int clientsEach = run.size(1000, 10_000);
    List<StormProcess> crowds = new ArrayList<>();
    try {
      for (int i = 0; i < run.size(2, 10); i++) {
        var plan =
            new StormClients.Plan(
                run.cluster().clusterFile().toString(),
                run.options().dir().resolve("storm" + i).toString(),
                run.report().originNanos(),
                StormClients.Target.of(queue),
                recording.jobs().reserveKeys(clientsEach),
                clientsEach);
        crowds.add(new StormProcess(plan));
      }
      storm(run, crowds);
      for (StormProcess crowd : crowds) {
        crowd.copyHistoryTo(recording.history());
      }
    } finally {
      crowds.forEach(StormProcess::kill);
    }
    long depth = recording.depth(queue);
    int clients = clientsEach * crowds.size();
    run.report().expect(depth == clients, "%d clients made %d messages".formatted(clients, depth));
  }

  private static void storm(Run run, List<StormProcess> crowds) throws IOException {
    Report report = run.report();
    awaitAll(crowds, StormClients.CONNECTED);
    NodeProcess leader = run.leader();
    Status.Shard before = run.recording().admin().status().shards().getFirst();
    crowds.forEach(StormProcess::proceed);
    crowds.getFirst().await(StormClients.SOME_ANSWERED);
    leader.kill();
    long killed = report.nowNanos();
    crowds.forEach(StormProcess::proceed);
    Status.Shard elected = run.recording().admin().status().shards().getFirst();
    report.say("new leaders after %.1f s", report.secondsSince(killed));
    awaitAll(crowds, StormClients.RESENT);
    report.say("every resend was acknowledged after %.1f s", report.secondsSince(killed));
    Status.Shard after = run.recording().admin().status().shards().getFirst();
    // Bringing the shard's two leaders onto one node takes one hand-over.
    run.goal(
        terms(after) <= terms(elected) + 1,
        "no further election (the two groups' terms add up to %d, %d once led again, %d at the end)"
            .formatted(terms(before), terms(elected), terms(after)));
  }

  private static long terms(Status.Shard shard) {
    return shard.stream().term() + shard.state().term();
  }

  private static void awaitAll(List<StormProcess> crowds, String stage) throws IOException {
    for (StormProcess crowd : crowds) {
      crowd.await(stage);
    }
  }
}
