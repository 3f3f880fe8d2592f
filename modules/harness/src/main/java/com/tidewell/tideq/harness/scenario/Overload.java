package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.load.Traffic;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;

/** Measures capacity in a closed loop, then offers three times as much in an open one. */
final class Overload {
  private static final int BODY = 4096;

  private Overload() {}

  static void run(Run run) throws IOException {
    // One thread a node, so that the harness can outrun the cluster.
    Recording recording = run.start(run.spec(3, 3).with("threads", 1));
    List<TestQueue> queues = recording.queues().create("jobs-", 12);
    int seconds = run.size(3, 30);
    // With too few workers a closed loop measures latency, so take the best of several sizes.
    double capacity = 0;
    for (int workers : List.of(128, 256, run.size(512, 1024))) {
      capacity = Math.max(capacity, closedLoop(run, queues, workers, seconds));
    }
    List<Long> terms = run.terms();
    Traffic.Flow flood =
        recording
            .traffic()
            .start(
                3 * capacity,
                run.size(1500, 12_000),
                queues,
                (queue, node) -> {
                  if (recording.client().send(queue, node, recording.jobs().newMessages(1, BODY))) {
                    recording.jobs().consume(queue, node, 1);
                  }
                });
    double goodput = deletesPerSecond(run, () -> Wait.seconds(seconds));
    // The flow skips a job when all its connections are taken, so this can be below its rate.
    run.report().say("started %d jobs a second", flood.started() / seconds);
    recording.traffic().stop();
    run.goal(
        goodput >= 0.8 * capacity,
        "goodput stays above 80%% of capacity (%.0f of %.0f a second)"
            .formatted(goodput, capacity));
    List<Long> termsAfter = run.terms();
    run.goal(
        terms.equals(termsAfter), "no election (terms %s, then %s)".formatted(terms, termsAfter));
  }

  private static double closedLoop(Run run, List<TestQueue> queues, int workers, int seconds) {
    Recording recording = run.recording();

    long start = run.report().nowNanos();
    return deletesPerSecond(
        run,
        () ->
            recording
                .traffic()
                .repeat(
                    workers,
                    workers,
                    worker -> {
                      TestQueue queue = queues.get((int) (worker % queues.size()));
                      while (run.report().secondsSince(start) < seconds) {
                        recording.jobs().cycle(queue, recording.anyNode(), 1, BODY);
                      }
                    }));
  }

  private static double deletesPerSecond(Run run, Runnable during) {
    long start = run.report().nowNanos();
    long before = run.recording().client().deleted();
    during.run();
    return (run.recording().client().deleted() - before) / run.report().secondsSince(start);
  }
}
