package com.tidewell.tideq.raft;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import java.util.function.Consumer;

class MembershipTest {
  private static final int SPARE = 4;

  @Story
  void spareReplacesAVoterThatNeverReturns(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.write(1, 50);
    int dead = trio.follower(0);
    trio.nodes.crash(dead);

    untilDone(trio, done -> trio.replica(trio.leader()).addLearner(SPARE, done));
    untilDone(trio, done -> trio.replica(trio.leader()).promote(SPARE, done));
    untilDone(trio, done -> trio.replica(trio.leader()).remove(dead, done));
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
    untilDone(trio, done -> trio.replica(leader).addLearner(SPARE, done));
    assertThat(trio.simulation.<Boolean>await(done -> trio.replica(leader).promote(SPARE, done)))
        .isFalse();
    trio.nodes.restart(SPARE);
    trio.read(SPARE);

    Trio.FOUNDERS.stream().filter(node -> node != leader).forEach(trio.nodes::crash);

    assertThat(trio.propose(leader, 1)).isEqualTo(new Failed<>(Failure.UNKNOWN));
  }

  @Story
  void leaderIsRemovedByItsSuccessorAndDisturbsNobodyAfterwards(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();

    untilDone(trio, done -> trio.replica(trio.leader()).remove(old, done));
    long term = trio.replica(trio.leader()).status().term();
    trio.simulation.runFor(10_000);

    assertThat(trio.voters()).hasSize(2).doesNotContain(old);
    assertThat(trio.replica(trio.leader()).status().term()).isEqualTo(term);
  }

  @Story
  void removalThatWouldLeaveNoWorkingMajorityIsRefused(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int healthy = trio.follower(0);
    trio.nodes.crash(trio.follower(1));
    trio.simulation.runFor(1_000);

    assertThat(trio.simulation.<Boolean>await(done -> trio.replica(leader).remove(healthy, done)))
        .isFalse();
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
    untilDone(trio, done -> trio.replica(trio.leader()).addLearner(SPARE, done));
    trio.simulation.runFor(1_000);
    trio.replica(trio.leader()).replace(old, SPARE, _ -> {});
    assertThat(trio.voters()).hasSize(4);
    return old;
  }

  private static void untilDone(Trio trio, Consumer<Consumer<Boolean>> change) {
    for (int tries = 0; !trio.simulation.await(change); tries++) {
      assertThat(tries).isLessThan(50);
      trio.simulation.runFor(100);
    }
  }
}
