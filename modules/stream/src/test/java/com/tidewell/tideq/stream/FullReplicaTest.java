package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica has a disk of 2 MB, and the stream holds more than that. */
class FullReplicaTest {
  private static final long ORDERS = 7;
  private static final int MESSAGES = 6_000;

  private SimulatedStream cluster;

  private int overfill(long seed, boolean leader) {
    cluster = new SimulatedStream(seed);
    int small = cluster.follower();
    cluster.nodes.disk(small).setCapacity(2 << 20);
    cluster.nodes.restart(small);
    if (leader) cluster.makeLeader(small);
    for (int name = 1; name <= MESSAGES; name += 20) {
      cluster.appendAll(ORDERS, name, name + 19);
      cluster.simulation.runFor(100);
    }
    return small;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void othersTakeEveryMessageAndItKeepsPartOfItsReserve(long seed, boolean leader) {
    int small = overfill(seed, leader);
    cluster.simulation.runFor(60_000);

    assertThat(cluster.nodes.disk(small).usedBytes()).isLessThan((2 << 20) - 50_000);
    assertThat(cluster.on(cluster.leader()).replica().status().members())
        .allMatch(member -> member.active() == (member.node() != small));
    cluster.assertHoldsIntact(cluster.leader(), ORDERS, MESSAGES);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void itRejoinsOnceTheBacklogFitsThoughItNeverSawTheReleases(long seed) {
    int small = overfill(seed, false);
    cluster.simulation.runFor(30_000);

    cluster.release(ORDERS, 1, MESSAGES - 500);

    cluster.assertHoldsIntact(small, ORDERS, 500);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.nodes.get(small).storage().isFull()).isFalse();
  }
}
