package com.tidewell.tideq.raft.election;

import static com.tidewell.tideq.raft.Replica.NO_DEADLINE;
import static com.tidewell.tideq.raft.Trio.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Proposal.Applied;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.ArrayList;

class ElectionTest {
  @Story
  void killedLeaderIsReplacedWithoutWaitingForATimeout(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    long killedAt = trio.simulation.nowMillis();

    trio.nodes.crash(trio.leader());
    trio.write(6, 6);

    assertThat(trio.simulation.nowMillis() - killedAt).isLessThan(100);
  }

  @Story
  void silentLeaderIsReplacedSoonAfterTheTimeout(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int old = trio.leader();

    trio.nodes.isolate(old);
    trio.simulation.runFor(850);

    assertThat(Trio.FOUNDERS).anyMatch(node -> node != old && trio.replica(node).isLeader());
  }

  @Story
  void followerThatWasCutOffDoesNotDeposeTheLeader(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    long term = trio.replica(leader).status().term();

    trio.nodes.isolate(trio.follower(0));
    trio.simulation.runFor(10_000);
    trio.nodes.heal();
    trio.simulation.runFor(3_000);

    assertThat(trio.leader()).isEqualTo(leader);
    assertThat(trio.replica(leader).status().term()).isEqualTo(term);
  }

  @Story
  void leaderThatCanSendButNotHearIsReplaced(long seed) {
    var trio = new Trio(seed);
    int deaf = trio.leader();

    for (int node : trio.nodes.followers(GROUP)) trio.nodes.network().cut(node, deaf);
    trio.simulation.runFor(4_000);

    assertThat(trio.leader()).isNotEqualTo(deaf);
    trio.write(1, 5);
  }

  @Story
  void transferLosesNoProposal(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();
    int successor = trio.follower(1);
    trio.read(successor);
    var outcomes = new ArrayList<Proposal<Integer>>();
    trio.replica(old).propose(Ledger.command(1, 0), NO_DEADLINE, Outcomes.ofOne(outcomes::add));

    trio.replica(old).transferLeadership(successor);
    trio.simulation.runFor(50);

    assertThat(trio.replica(successor).isLeader()).isTrue();
    assertThat(outcomes).containsExactly(new Applied<>(0));
  }

  @Story
  void leaderWhoseDiskStallsCommitsThroughItsFollowersAndHandsOver(long seed) {
    var trio = new Trio(seed);
    int stalled = trio.leader();

    trio.nodes.disk(stalled).stall(60_000);
    trio.write(1, 5);
    trio.simulation.runFor(3_000);

    assertThat(trio.leader()).isNotEqualTo(stalled);
    trio.write(6, 10);
  }

  @Story
  void electionEndsOnDisksSlowerThanItsTimeout(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();
    for (int node : Trio.FOUNDERS) trio.nodes.disk(node).setLatency(500_000, 600_000);

    trio.nodes.crash(old);

    assertThat(trio.leader()).isNotEqualTo(old);
  }
}
