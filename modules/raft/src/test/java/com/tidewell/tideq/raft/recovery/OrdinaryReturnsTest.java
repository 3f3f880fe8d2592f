package com.tidewell.tideq.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Trio;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No rule against old disks may keep a group closed once two disks are shown to be current. */
class OrdinaryReturnsTest {
  private static final long NEVER_MILLIS = 120_000;

  enum Fault {
    ONE_RESTARTS,
    ALL_RESTART,
    FOLLOWER_RESTARTS_BESIDE_A_DEAD_NODE,
    LEADER_RESTARTS_BESIDE_A_DEAD_NODE,
    ONE_RESTARTS_BESIDE_A_SILENT_NODE,
    ONE_WAKES_BESIDE_A_DEAD_NODE,
    LEADER_DIES_WHILE_ONE_IS_DOWN,
    TWO_OF_THREE_RESTART,
    ONE_REBOOTS,
    ALL_REBOOT,
    TWO_OF_THREE_REBOOT_ON_DISKS_THAT_NEVER_GO_BACK,
    TWO_OF_THREE_REBOOT_AND_ARE_VOUCHED_FOR
  }

  @ParameterizedTest
  @EnumSource
  void groupServesSoonAfter(Fault fault) {
    var waits = LongStream.range(0, 10).map(seed -> waitMillis(fault, seed)).summaryStatistics();

    assertThat(waits.getMax())
        .as("%s: %s", fault, waits)
        .isLessThan(RollCall.PATIENCE_MILLIS + 2_000);
  }

  /** Clocks that disagree end a run before its first promise. The crash falls at each step. */
  @Test
  void soItDoesAfterACrashInAStartThatMeetsAnotherTimeOfDay() {
    for (int steps = 0; steps < 30; steps++) {
      var trio = settled(1);
      int node = trio.follower(0);
      int peer = trio.leader();
      trio.nodes.crash(trio.follower(1));
      trio.nodes.crash(node);
      trio.nodes.process(peer).suspend();
      trio.simulation.runFor(3_000);
      trio.nodes.resume(peer);
      trio.nodes.restart(node);
      trio.nodes.disk(node).crashAfter(steps, /* cutPower= */ false);
      trio.simulation.runFor(10_000);
      trio.nodes.disk(node).cancelCrash();
      restartSlowly(trio, node);

      assertThat(millisUntilServed(trio))
          .as("a crash after %d steps", steps)
          .isLessThan(RollCall.PATIENCE_MILLIS + 2_000);
    }
  }

  private static long waitMillis(Fault fault, long seed) {
    var trio = settled(seed);
    inflict(fault, trio);
    return millisUntilServed(trio);
  }

  private static Trio settled(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.simulation.runFor(1_000);
    return trio;
  }

  private static long millisUntilServed(Trio trio) {
    long start = trio.simulation.nowMillis();
    while (trio.simulation.nowMillis() - start < NEVER_MILLIS
        && !(trio.hasLeader() && trio.barrier(trio.leader()))) trio.simulation.runFor(10);
    return trio.simulation.nowMillis() - start;
  }

  private static void inflict(Fault fault, Trio trio) {
    var nodes = trio.nodes;
    int leader = trio.leader();
    int follower = trio.follower(0);
    int third = trio.follower(1);
    switch (fault) {
      case ONE_RESTARTS -> restartSlowly(trio, leader);
      case ALL_RESTART -> restartSlowly(trio, leader, follower, third);
      case FOLLOWER_RESTARTS_BESIDE_A_DEAD_NODE -> {
        nodes.crash(third);
        restartSlowly(trio, follower);
      }
      case LEADER_RESTARTS_BESIDE_A_DEAD_NODE -> {
        nodes.crash(third);
        restartSlowly(trio, leader);
      }
      case ONE_RESTARTS_BESIDE_A_SILENT_NODE -> {
        nodes.isolate(third);
        restartSlowly(trio, leader);
      }
      case ONE_WAKES_BESIDE_A_DEAD_NODE -> {
        nodes.crash(third);
        nodes.process(leader).suspend();
        trio.simulation.runFor(30_000);
        nodes.resume(leader);
      }
      case LEADER_DIES_WHILE_ONE_IS_DOWN -> {
        nodes.crash(follower);
        trio.write(6, 10);
        nodes.crash(leader);
        restartSlowly(trio, follower);
      }
      case TWO_OF_THREE_RESTART -> {
        nodes.crash(third);
        restartSlowly(trio, leader, follower);
      }
      case ONE_REBOOTS -> {
        nodes.powerCut(leader);
        restartSlowly(trio, leader);
        trio.read(leader);
        nodes.crash(trio.leader());
      }
      case ALL_REBOOT -> {
        Trio.FOUNDERS.forEach(nodes::powerCut);
        restartSlowly(trio, leader, follower, third);
      }
      case TWO_OF_THREE_REBOOT_ON_DISKS_THAT_NEVER_GO_BACK -> {
        Trio.FOUNDERS.forEach(node -> nodes.disk(node).setNeverGoesBack(true));
        Trio.FOUNDERS.forEach(nodes::powerCut);
        List.of(leader, follower).forEach(nodes::restart);
      }
      case TWO_OF_THREE_REBOOT_AND_ARE_VOUCHED_FOR -> {
        Trio.FOUNDERS.forEach(nodes::powerCut);
        List.of(leader, follower).forEach(nodes::restart);
        List.of(leader, follower).forEach(nodes::vouch);
      }
    }
  }

  private static void restartSlowly(Trio trio, int... nodes) {
    for (int node : nodes) trio.nodes.crash(node);
    trio.simulation.runFor(3_000);
    for (int node : nodes) trio.nodes.restart(node);
  }
}
