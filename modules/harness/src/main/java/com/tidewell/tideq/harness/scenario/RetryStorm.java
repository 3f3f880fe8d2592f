package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.history.Event;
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
import java.util.LongSummaryStatistics;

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
      long killedNanos = storm(run, crowds);
      for (StormProcess crowd : crowds) {
        crowd.readHistory(recording.history()::add);
      }
      reportResends(run, crowds, killedNanos);
    } finally {
      crowds.forEach(StormProcess::kill);
    }
    long depth = recording.depth(queue);
    int clients = clientsEach * crowds.size();
    run.report().expect(depth == clients, "%d clients made %d messages".formatted(clients, depth));
  }

  /** Returns the time of the kill. */
  private static long storm(Run run, List<StormProcess> crowds) throws IOException {
    Report report = run.report();
    awaitAll(crowds, StormClients.CONNECTED);
    NodeProcess leader = run.leader();
    Status before = run.recording().admin().status();
    crowds.forEach(StormProcess::proceed);
    crowds.getFirst().await(StormClients.SOME_ANSWERED);
    long killed = report.nowNanos();
    leader.kill();
    crowds.forEach(StormProcess::proceed);
    Status.Shard elected = run.recording().admin().status().shards().getFirst();
    report.say(
        "a status call through the crowd shows leaders after %.1f s", report.secondsSince(killed));
    awaitAll(crowds, StormClients.RESENT);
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
    return killed;
  }

  /** An answer that was on its way at the kill says nothing of the failover, and is left out. */
  private static void reportResends(Run run, List<StormProcess> crowds, long killedNanos)
      throws IOException {
    var afterNanos = new LongSummaryStatistics();
    for (StormProcess crowd : crowds) {
      crowd.readHistory(event -> {
        if (event instanceof Event.Send send
            && send.call().ok()
            && send.call().startNanos() > killedNanos) {
          afterNanos.accept(send.call().endNanos() - killedNanos);
        }
      });
    }
    run.report()
        .say(
            "of the sends begun after the kill, the first was acknowledged after %.2f s and the last after %.2f s",
            afterNanos.getMin() / 1e9, afterNanos.getMax() / 1e9);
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
