package com.tidewell.tideq.raft.replication;

import static com.tidewell.tideq.raft.Replica.NO_DEADLINE;
import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Proposal.Applied;
import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import java.util.ArrayList;
import java.util.List;

class ReplicationTest {
  @Story
  void writesReachEveryReplicaInOrder(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 200);

    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(numbers(1, 200));
  }

  @Story
  void acknowledgedWritesSurviveAPowerCutOfAllNodes(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 100);
    trio.simulation.runFor(1_500);
    trio.write(101, 150);

    Trio.FOUNDERS.forEach(trio.nodes::powerCut);
    Trio.FOUNDERS.forEach(trio.nodes::restart);

    for (int node : Trio.FOUNDERS) {
      assertThat(trio.read(node)).isEqualTo(numbers(1, 150));
      assertThat(trio.isSuspect(node)).isFalse();
    }
  }

  @Story
  void proposalsOfOneTurnCostOneAppendAndOneAckAFollower(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    trio.simulation.runFor(500);
    trio.sent.clear();
    trio.simulation.runUntil(() -> !trio.sent(Message.Heartbeat.class).isEmpty());
    // Its round is answered at once, which leaves the group silent until the leader's next tick.
    trio.simulation.runFor(5);
    trio.replica(leader).barrier(_ -> {});
    trio.simulation.runFor(10);
    trio.sent.clear();

    for (int i = 0; i < 20; i++)
      trio.replica(leader).propose(Ledger.command(i, 0), NO_DEADLINE, null);
    trio.simulation.runFor(50);

    assertThat(trio.values(leader)).hasSize(20);
    assertThat(trio.sent(Append.class)).hasSize(2);
    assertThat(trio.sent).hasSize(4);
  }

  @Story
  void followerSubmitsThroughTheLeaderButCannotPropose(long seed) {
    var trio = new Trio(seed);
    int follower = trio.follower(0);
    trio.read(follower);
    var commands = List.of(Ledger.command(7, 0), Ledger.command(8, 0));

    List<Proposal<Integer>> outcomes =
        trio.simulation.await(
            done -> Ledger.submit(trio.replica(follower), commands, NO_DEADLINE, done));

    assertThat(outcomes).containsExactly(new Applied<>(0), new Applied<>(1));
    assertThat(trio.propose(follower, 9)).isEqualTo(new Failed<>(Failure.NOT_LEADER));
  }

  @Story
  void submissionThatTheNetworkDuplicatesIsAppliedOnce(long seed) {
    var trio = new Trio(seed);
    int follower = trio.follower(0);
    trio.read(follower);
    trio.nodes.network().setWeather(new Weather(100, 400, 0, 1, 0, 0));

    Ledger.submit(trio.replica(follower), List.of(Ledger.command(7, 0)), NO_DEADLINE, _ -> {});
    trio.simulation.runFor(500);

    assertThat(trio.read(follower)).containsExactly(7L);
  }

  @Story
  void entryOfAnIsolatedLeaderIsReplaced(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();
    trio.nodes.isolate(old);

    assertThat(trio.propose(old, 99)).isEqualTo(new Failed<>(Failure.UNKNOWN));
    trio.write(1, 5);
    trio.nodes.heal();

    assertThat(trio.read(old)).isEqualTo(numbers(1, 5));
  }

  @Story
  void restartedFollowerCatchesUpFromTheLogOnDisk(long seed) {
    var trio = new Trio(seed);
    int follower = trio.follower(0);
    trio.read(follower);
    trio.nodes.crash(follower);
    trio.write(1, 600);
    trio.simulation.runFor(5_000);

    trio.nodes.restart(follower);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 600));
    assertThat(trio.nodes.get(follower).snapshots).isZero();
    assertThat(trio.nodes.storage(trio.leader()).stats().coldReads()).isPositive();
  }

  @Story
  void leaderThatDiesBehindItsFollowersCatchesUpFromTheLog(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();
    trio.nodes.disk(old).stall(1_000);
    trio.write(1, 20);
    trio.simulation.runFor(500);

    trio.nodes.powerCut(old);
    trio.nodes.restart(old);

    assertThat(trio.read(old)).isEqualTo(numbers(1, 20));
    assertThat(trio.nodes.get(old).snapshots).isZero();
  }

  @Story
  void closedReplicaAnswersItsCallersAndKeepsItsData(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 20);
    int node = trio.leader();
    var outcomes = new ArrayList<Proposal<Integer>>();
    trio.replica(node).propose(Ledger.command(21, 0), NO_DEADLINE, Outcomes.ofOne(outcomes::add));

    trio.replica(node).close();
    trio.simulation.runFor(5_000);
    trio.nodes.restart(node);

    assertThat(outcomes).containsExactly(new Failed<>(Failure.UNKNOWN));
    assertThat(trio.values(node)).isEqualTo(numbers(1, 20));
  }

  @Story
  void leaderRefusesWhatItCouldNotHoldUncommitted(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1_000, 1_000, 1_000), 0);
    int leader = trio.leader();
    var outcomes = new ArrayList<Proposal<Integer>>();

    for (int i = 0; i < 20; i++)
      trio.replica(leader)
          .propose(Ledger.command(i, 100), NO_DEADLINE, Outcomes.ofOne(outcomes::add));
    trio.simulation.runUntil(() -> outcomes.size() == 20);

    assertThat(outcomes).contains(new Failed<>(Failure.BUSY));
    assertThat(outcomes).filteredOn(Applied.class::isInstance).hasSameSizeAs(trio.read(leader));
  }

  @Story
  void leaderBorrowsRoomUpToTheNodesBudgetAndGivesItBack(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withSharedBuffers(32 << 10, 16), 0);
    int leader = trio.leader();

    for (int burst = 0; burst < 3; burst++) {
      var outcomes = new ArrayList<Proposal<Integer>>();
      for (int i = 0; i < 40; i++)
        trio.replica(leader)
            .propose(Ledger.command(i, 800), NO_DEADLINE, Outcomes.ofOne(outcomes::add));
      trio.simulation.runUntil(() -> outcomes.size() == 40);

      // Each takes 1 KiB. One is the group's own, and half of the budget is for lending.
      assertThat(outcomes).filteredOn(Applied.class::isInstance).hasSize(1 + 16);
    }
  }

  @Story
  void everyReplicaLearnsWhetherAMajorityHasRoom(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);

    trio.nodes.disk(trio.follower(0)).leaveFree(200_000);
    trio.simulation.runFor(1_000);
    assertThat(Trio.FOUNDERS).allMatch(node -> trio.replica(node).roomBytes() > 0);

    trio.nodes.disk(trio.follower(1)).leaveFree(200_000);
    trio.simulation.runFor(1_000);
    assertThat(Trio.FOUNDERS).allMatch(node -> trio.replica(node).roomBytes() == 0);
  }

  @Story
  void fullLeaderHandsOverAndIsNotGivenTheLeadAgain(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int full = trio.leader();

    trio.nodes.disk(full).leaveFree(200_000);
    trio.simulation.runFor(1_000);
    assertThat(trio.leader()).isNotEqualTo(full);

    trio.replica(trio.leader()).transferLeadership(full);
    for (int millis = 0; millis < 1_000; millis++) {
      trio.simulation.runFor(1);
      assertThat(trio.replica(full).isLeader()).isFalse();
    }
  }

  @Story
  void majorityKeepsItsRoomWhileTheLeadPassesThroughAFullNode(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int full = trio.follower(0);
    long before = trio.nodes.storage(full).roomBytes();
    trio.nodes.disk(full).leaveFree(200_000);
    trio.simulation.runUntil(() -> trio.nodes.storage(full).roomBytes() < before / 2);

    // The leader has not heard of it yet.
    trio.replica(trio.leader()).transferLeadership(full);
    trio.simulation.runUntil(() -> trio.replica(full).isLeader());

    long endMillis = trio.simulation.nowMillis() + 1_000;
    trio.simulation.runUntil(() -> {
      assertThat(Trio.FOUNDERS).allMatch(node -> trio.replica(node).roomBytes() > 0);
      return trio.simulation.nowMillis() >= endMillis;
    });
    assertThat(trio.leader()).isNotEqualTo(full);
  }

  @Story
  void idleGroupWritesOnlyItsTimeOnceAMinute(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.simulation.runFor(10_000);
    long before = trio.nodes.storage(1).stats().syncs();

    trio.simulation.runFor(120_000);

    // Each note is one sync, and the checkpoint that follows it another.
    assertThat(trio.nodes.storage(1).stats().syncs() - before).isLessThanOrEqualTo(5);
  }
}
