package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.Location;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CleanupTest {
  private static final long ORDERS = 7;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivorsOutliveRepeatedPowerCutsDuringCompaction(long seed) {
    var cluster = new SimulatedStream(seed);
    cluster.appendAll(ORDERS, 1, 10_000);
    long pinnedBefore = cluster.pinnedSegments(1);
    cluster.thinOut(ORDERS, 1, 10_000, 10);

    var random = cluster.simulation.random();
    for (int cut = 0; cut < 8; cut++) {
      var faults = cluster.faults(1 + cut % 3);
      long copies = faults.copies + random.nextInt(1, 100);
      cluster.simulation.runUntil(() -> faults.copies >= copies);
      cluster.simulation.runFor(random.nextInt(5));
      cluster.nodes.ids().forEach(cluster.nodes::powerCut);
      cluster.nodes.ids().forEach(cluster.nodes::restart);
    }
    cluster.simulation.runFor(60_000);

    for (int node : cluster.nodes.ids()) {
      cluster.assertHoldsIntact(node, ORDERS, 1_000);
      assertThat(cluster.on(node).repairedBodies()).isZero();
      assertThat(cluster.pinnedSegments(node)).isLessThan(pinnedBefore / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 400, 600, 800})
  void deviceThatFillsAmidARoundOfCopiesKeepsTheRoomForReleases(long copies) {
    var cluster = new SimulatedStream(1);
    for (long first = 1; first < 80; first += 2) {
      for (long subject = 1; subject <= 20; subject++) cluster.appendAll(subject, first, first + 1);
    }
    cluster.simulation.checkAlways(() -> {
      for (int node : cluster.nodes.ids()) {
        if (cluster.faults(node).copiesByEvacuation > copies)
          cluster.nodes.disk(node).withholdRoom();
      }
    });
    cluster.simulation.runFor(30_000);

    for (int node : cluster.nodes.ids()) {
      assertThat(cluster.faults(node).copiesByEvacuation).isGreaterThan(copies);
      assertThat(cluster.nodes.storage(node).stats().stalledMillis()).isLessThan(1_000);
    }
    for (long subject = 2; subject <= 20; subject++) cluster.release(subject, 1, 80);
    for (int node : cluster.nodes.ids()) cluster.assertHoldsIntact(node, 1, 80);
  }

  @Test
  void nodeThatIsShortOfRoomGoesOnCopyingBodiesThatShrink() {
    var cluster = new SimulatedStream(1);
    int small = cluster.follower();
    cluster.nodes.disk(small).setCapacity(3 << 20);
    cluster.nodes.restart(small);
    cluster.catchUp(small);
    cluster.faults(small).backedUpAfterCopies = 0;
    for (long name = 1; !cluster.nodes.storage(small).stats().shortOfRoom(); name += 100) {
      var tiny =
          SimulatedStream.messages(name, name + 99).stream()
              .map(each -> new Stream.Keyed(each.key(), new Stream.Draft(0, Bytes.utf8("ping"))))
              .toList();
      cluster.append(cluster.leader(), ORDERS, tiny);
      cluster.simulation.runFor(10);
    }
    long before = cluster.nodes.storage(small).stats().liveBytes();

    cluster.faults(small).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runFor(120_000);

    assertThat(cluster.nodes.storage(small).stats().liveBytes()).isLessThan(before / 2);
  }

  @Test
  void fortyStuckMessagesPinOnlyTheirOwnBytesThroughAFlappingNetwork() {
    var cluster = new SimulatedStream(4);
    for (long round = 0; round < 40; round++) {
      if (round % 5 == 0) cluster.nodes.isolate(cluster.leader());
      cluster.appendAll(ORDERS, 500 * round + 1, 500 * round + 500);
      cluster.release(ORDERS, 500 * round + 2, 500 * round + 500);
      cluster.nodes.heal();
      cluster.simulation.runFor(1_000);
    }
    cluster.simulation.runFor(60_000);

    for (int node : cluster.nodes.ids()) {
      cluster.assertHoldsIntact(node, ORDERS, 40);
      assertThat(cluster.pinnedSegments(node)).isLessThan(6);
    }
  }

  @Test
  void evacuationGroupsSurvivorsBySubjectAndRepairsThoseThatAreDamaged() {
    var cluster = new SimulatedStream(5);
    for (long name = 1; name <= 3_000; name += 10) {
      for (long subject = 1; subject <= 3; subject++) cluster.appendAll(subject, name, name + 9);
    }
    int damaged = cluster.follower();
    int sound = cluster.leader();
    cluster.catchUp(damaged);
    cluster.nodes.get(damaged).storage().damageAll();
    long pinnedBefore = cluster.pinnedSegments(damaged);
    var arrivals = cluster.locations(sound);

    for (long subject = 1; subject <= 3; subject++) cluster.thinOut(subject, 1, 3_000, 10);
    cluster.simulation.runFor(60_000);

    assertThat(cluster.pinnedSegments(damaged)).isLessThan(pinnedBefore / 2);
    for (long subject = 1; subject <= 3; subject++)
      cluster.assertHoldsIntact(damaged, subject, 300);
    // In the order of their arrival, no two survivors of one subject would be neighbours.
    var locations = cluster.locations(sound);
    long segmentBytes = cluster.nodes.get(sound).storage().segmentBytes();
    BiPredicate<Location, Location> shareASegment =
        (a, b) -> a.address() / segmentBytes == b.address() / segmentBytes;
    int movedTogether = 0;
    for (int i = 1; i < locations.size(); i++) {
      var before = locations.get(i - 1);
      var location = locations.get(i);
      var arrival = arrivals.get(10 * i + 9);
      if (!location.equals(arrival)
          && shareASegment.test(arrivals.get(10 * i - 1), arrival)
          && shareASegment.test(before, location)) {
        assertThat(location.address()).isEqualTo(before.address() + before.length());
        movedTogether++;
      }
    }
    assertThat(movedTogether).isGreaterThan(locations.size() / 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void bodiesThatAreReleasedWhileTheyAreBeingCopiedLeaveNothingBehind(long seed) {
    var cluster = new SimulatedStream(seed);
    cluster.appendAll(ORDERS, 1, 2_000);
    int slow = cluster.follower();
    cluster.nodes.disk(slow).setLatency(20_000, 60_000);

    cluster.simulation.runUntil(() -> cluster.faults(slow).copiesByEvacuation > 100);
    cluster.release(ORDERS, 1, 2_000);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.locations(slow)).isEmpty();
    assertThat(cluster.nodes.storage(slow).stats().cold().files()).isZero();
  }

  @Test
  void releasingEverythingLeavesNoLocalRows() {
    var cluster = new SimulatedStream(6);
    cluster.appendAll(ORDERS, 1, 3_000);
    assertThat(cluster.localRows(1, RowKind.MANIFEST)).isNotEmpty();
    cluster.thinOut(ORDERS, 1, 3_000, 20);
    cluster.simulation.runFor(30_000);

    cluster.release(ORDERS, 1, 3_000);

    for (int node : cluster.nodes.ids()) {
      cluster.catchUp(node);
      assertThat(cluster.locations(node)).isEmpty();
      assertThat(cluster.localRows(node, RowKind.MANIFEST)).isEmpty();
    }
  }

  @Test
  void aRestartReadsNoBodyOfABacklogThatOutgrowsTheCache() {
    var cluster = new SimulatedStream(7);
    for (long subject = 1; subject <= 100; subject++) cluster.appendAll(subject, 1, 100);
    cluster.catchUp(1);
    assertThat(cluster.locations(1)).hasSize(10_000);
    long reads = cluster.faults(1).reads;

    cluster.nodes.restart(1);
    cluster.catchUp(1);

    assertThat(cluster.faults(1).reads).isEqualTo(reads);
    for (long subject = 1; subject <= 100; subject++) cluster.assertHoldsIntact(1, subject, 100);
  }
}
