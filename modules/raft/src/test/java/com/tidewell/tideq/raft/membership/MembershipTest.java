package com.tidewell.tideq.raft.membership;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.List;

class MembershipTest {
  private static final int SPARE = 4;

  @Story
  void spareReplacesAVoterThatNeverReturns(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.write(1, 50);
    int dead = trio.follower(0);
    trio.nodes.crash(dead);

    trio.reach(replacing(dead));
    trio.nodes.crash(trio.leader());
    trio.write(51, 60);

    assertThat(trio.voters()).hasSize(3).contains(SPARE).doesNotContain(dead);
    assertThat(trio.read(SPARE)).isEqualTo(numbers(1, 60));
  }

  @Story
  void learnerNeitherCountsNorIsPromotedBeforeItHasCaughtUp(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int leader = trio.leader();
    trio.nodes.crash(SPARE);
    for (int i = 0; i < 10; i++) assertThat(trio.stepToward(replacing(trio.follower(0)))).isFalse();
    assertThat(trio.voters()).isEqualTo(Trio.FOUNDERS);
    trio.nodes.restart(SPARE);
    trio.read(SPARE);

    Trio.FOUNDERS.stream().filter(node -> node != leader).forEach(trio.nodes::crash);

    assertThat(trio.propose(leader, 1)).isEqualTo(new Failed<>(Failure.UNKNOWN));
  }

  @Story
  void leaderIsRemovedByItsSuccessorAndDisturbsNobodyAfterwards(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();

    trio.reach(new MembershipGoal(foundersWithout(old), List.of()));
    long term = trio.replica(trio.leader()).status().term();
    trio.simulation.runFor(10_000);

    assertThat(trio.voters()).hasSize(2).doesNotContain(old);
    assertThat(trio.replica(trio.leader()).status().term()).isEqualTo(term);
  }

  @Story
  void removalThatWouldLeaveNoWorkingMajorityIsRefused(long seed) {
    var trio = new Trio(seed);
    int healthy = trio.follower(0);
    trio.nodes.crash(trio.follower(1));
    trio.simulation.runFor(1_000);

    assertThat(trio.stepToward(new MembershipGoal(foundersWithout(healthy), List.of()))).isFalse();
    assertThat(trio.voters()).isEqualTo(Trio.FOUNDERS);
  }

  @Story
  void soleVoterIsReplacedByItsLearner(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.write(1, 10);
    trio.reach(new MembershipGoal(List.of(1), List.of()));

    trio.reach(new MembershipGoal(List.of(SPARE), List.of()));

    Trio.FOUNDERS.forEach(trio.nodes::crash);
    assertThat(trio.read(SPARE)).isEqualTo(numbers(1, 10));
  }

  @Story
  void replacementSurvivesTheLossOfBothItsNodesAtOnce(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int old = beginReplacement(trio);

    trio.nodes.crash(old);
    trio.nodes.crash(SPARE);

    trio.write(1, 10);
    trio.simulation.runFor(1_000);
    assertThat(trio.voters()).hasSize(3).contains(SPARE).doesNotContain(old);
  }

  @Story
  void replacementDoesNotCommitWithoutAMajorityOfTheOldVoters(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int leader = trio.leader();
    beginReplacement(trio);

    Trio.FOUNDERS.stream().filter(node -> node != leader).forEach(trio.nodes::crash);

    assertThat(trio.propose(leader, 1)).isEqualTo(new Failed<>(Failure.UNKNOWN));
  }

  @Story
  void replacementDoesNotCommitWithoutAMajorityOfTheNewVoters(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int leader = trio.leader();
    int old = beginReplacement(trio);

    trio.voters().stream().filter(node -> node != leader && node != old).forEach(trio.nodes::crash);

    assertThat(trio.propose(leader, 1)).isEqualTo(new Failed<>(Failure.UNKNOWN));
  }

  @Story
  void replacementIsCompletedThoughOnlyTheOutgoingVoterCanLead(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int leader = trio.leader();
    int bystander = trio.follower(1);
    int old = beginReplacement(trio);
    trio.nodes.network().cut(leader, bystander);
    trio.nodes.network().cut(leader, SPARE);
    trio.simulation.runFor(50);

    trio.nodes.crash(leader);
    trio.simulation.runFor(10_000);

    assertThat(trio.voters()).containsExactlyInAnyOrder(leader, bystander, SPARE);
    assertThat(trio.leader()).isNotEqualTo(old);
  }

  /** Returns the voter that is to go, with the joint membership in the leader's log alone. */
  private static int beginReplacement(Trio trio) {
    int old = trio.follower(0);
    trio.reach(new MembershipGoal(Trio.FOUNDERS, List.of(SPARE)));
    trio.simulation.runFor(1_000);
    trio.replica(trio.leader()).reconfigure(replacing(old), _ -> {});
    assertThat(trio.voters()).hasSize(4);
    return old;
  }

  private static MembershipGoal replacing(int old) {
    return new MembershipGoal(
        Trio.FOUNDERS.stream().map(node -> node == old ? SPARE : node).toList(), List.of());
  }

  private static List<Integer> foundersWithout(int gone) {
    return Trio.FOUNDERS.stream().filter(node -> node != gone).toList();
  }
}
