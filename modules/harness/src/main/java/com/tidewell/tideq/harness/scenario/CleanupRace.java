package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.load.Jobs;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * On one stream, 50 million messages are finished and swept, and one queue is purged again and
 * again, among 2,000 neighbours whose records keep changing.
 */
final class CleanupRace {
  /**
   * A finished record is kept for five minutes, so the sweeper is busy for that long afterwards.
   */
  private static final int SWEEP_SECONDS = 330;

  private final Run run;
  private final Recording recording;
  private final TestQueue purged;
  private final List<TestQueue> neighbours = new ArrayList<>();

  private CleanupRace(Run run) throws IOException {
    this.run = run;
    recording = run.start(run.spec(3, 1).with("memoryMb", run.size(512, 8192)));
    purged = recording.queues().create("a");
  }

  static void run(Run run) throws IOException {
    new CleanupRace(run).play();
  }

  private void play() {
    // Names that a careless match would confuse with the purged one.
    neighbours.add(recording.queues().create(recording.admin().createTenant(), "a"));
    neighbours.addAll(recording.queues().create("a-", run.size(100, 1000)));
    neighbours.addAll(recording.queues().create("a", run.size(100, 1000)));
    recording.fill(neighbours, (long) neighbours.size() * Jobs.BATCH, Jobs.SMALL_BODY);
    recording.startUnrulyTraffic(run.size(50, 500), neighbours);
    var probe = new SendProbe(recording, run.size(50, 200), neighbours);
    long since = run.report().nowNanos();
    Wait.seconds(run.size(1, 30));
    double calm = probe.p99MillisDuring(() -> Wait.seconds(run.size(2, 60)));
    timePurges();
    recording.startUnrulyTraffic(run.size(50, 500), List.of(purged));
    recording.traffic().start(5, List.of(purged), recording.client()::purge);
    double churning = probe.p99MillisDuring(this::finishMessages);
    double sweeping = probe.p99MillisDuring(() -> Wait.seconds(run.size(3, SWEEP_SECONDS)));
    recording.wasHealthy(neighbours, 0, since);
    run.report()
        .say("the neighbours' send p99 was %.1f ms under the full load of finishing", churning);
    run.goal(
        sweeping <= 1.5 * calm,
        "cleanup raises the neighbours' send p99 by at most half (%.1f ms, then %.1f)"
            .formatted(calm, sweeping));
  }

  private void timePurges() {
    for (int depth : List.of(10, 1000, run.size(20_000, 1_000_000))) {
      recording.fill(List.of(purged), depth, Jobs.SMALL_BODY);
      Call purge = recording.client().purge(purged, recording.anyNode());
      run.report()
          .say(
              "a purge of %d messages took %.1f ms",
              depth, (purge.endNanos() - purge.startNanos()) / 1e6);
    }
  }

  /** Spreads them over many queues, so that the checker can take them a part at a time. */
  private void finishMessages() {
    List<TestQueue> queues = recording.queues().create("finished-", run.size(10, 251));
    recording.traffic().start(run.size(20, 100), queues, recording.jobs()::observe);
    long batches = run.size(50_000, 50_000_000) / Jobs.BATCH;
    recording
        .traffic()
        .repeat(
            batches,
            run.size(16, 128),
            batch -> {
              TestQueue queue = queues.get((int) (batch % queues.size()));
              recording.jobs().cycle(queue, recording.anyNode(), Jobs.BATCH, Jobs.SMALL_BODY);
              if ((batch + 1) % (batches / 10) == 0) {
                run.report().say("%d messages finished", (batch + 1) * Jobs.BATCH);
              }
            });
  }
}
