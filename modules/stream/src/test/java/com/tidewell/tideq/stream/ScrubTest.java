package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.SCRUB_PASS_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScrubTest {
  private static final long ORDERS = 7;

  /** The scrub begins within two of its pauses. */
  private static final long START_MILLIS = 20_000;

  private final SimulatedStream cluster = new SimulatedStream(4);

  @Test
  void aDeepBacklogIsReadWithinThePassTimeAndNotInOneBurst() {
    // Over 300 batches, which at the pace of a small backlog would take five times as long.
    cluster.appendAll(ORDERS, 1, 10_000);
    var faults = cluster.faults(cluster.follower());
    long before = faults.reads;

    cluster.simulation.runFor(SCRUB_PASS_MILLIS / 4);
    assertThat(faults.reads - before).isBetween(1_000L, 5_000L);

    cluster.simulation.runFor(SCRUB_PASS_MILLIS * 3 / 4 + START_MILLIS);
    assertThat(faults.reads - before).isEqualTo(10_000);
  }

  @Test
  void aCheckReadsAllThatWasThereThoughPagesCloseUnderIt() {
    for (long subject = 1; subject <= 20; subject++) cluster.appendAll(subject, 1, 100);
    int node = cluster.follower();
    cluster.catchUp(node);
    cluster.simulation.runFor(10);
    cluster.nodes.disk(node).setLatency(20_000, 20_000);
    var copies = cluster.on(node).copies();
    assertThat(copies.check(1)).isNull();
    cluster.simulation.runFor(500);

    for (long subject = 1; subject <= 20; subject++) cluster.appendAll(subject, 101, 140);
    cluster.catchUp(node);
    assertThat(copies.check(1)).as("still reading").isNull();
    cluster.simulation.runUntil(() -> copies.check(1) != null);

    // A tail that closes after it was read is read again.
    assertThat(copies.check(1).bodies()).isBetween(2_000L, 2_000L + 20 * PageId.SLOTS);
    assertThat(copies.check(1).badBodies()).isZero();
  }
}
