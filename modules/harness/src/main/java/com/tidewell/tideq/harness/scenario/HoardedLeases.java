package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.LeaseHoarder;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.OptionalLong;

/** One tenant grows what the engine holds for it, on nodes of 256 MB, beside another's traffic. */
final class HoardedLeases {
  /** With no budget, these would take most of the heap. */
  private static final int MOST_LEASES = 250_000;

  private HoardedLeases() {}

  static void run(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 2).with("memoryMb", 256).with("threads", 1));
    // Any refusal of the neighbour's calls fails the run.
    recording.startUnrulyTraffic(20, recording.queues().create("neighbour-", 2));
    LeaseHoarder hoarder = recording.newLeaseHoarder();
    hoarder.holdUpGroup(run.size(5_000, 1_000_000));
    // The deleted messages' records are retired by then.
    Wait.seconds(run.size(0, 400));
    hoardBesideNeighbour(run, hoarder);
    run.crashAll();
    hoardBesideNeighbour(run, hoarder);
    hoarder.purgeHoards();
    Wait.until("a purge to make room for leases", () -> hoarder.hoard(1_000).isEmpty());
  }

  private static void hoardBesideNeighbour(Run run, LeaseHoarder hoarder) {
    OptionalLong leases = hoarder.hoard(MOST_LEASES);
    run.report().expect(leases.isPresent(), "the hoarder was never refused");
    run.report().say("the hoarder took %d leases", leases.orElse(MOST_LEASES));
    long since = run.report().nowNanos();
    Wait.seconds(run.size(2, 20));
    run.recording().wasHealthy(run.recording().queues().all(), 0, since);
  }
}
