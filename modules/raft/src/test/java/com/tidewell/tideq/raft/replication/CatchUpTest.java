package com.tidewell.tideq.raft.replication;

import static com.tidewell.tideq.raft.Replica.NO_DEADLINE;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.election.Succession.Fitness;
import com.tidewell.tideq.raft.message.Message;
import java.util.List;

/** A follower that is behind, in a group whose writes never let up. */
class CatchUpTest {
  private static final int PADDING_BYTES = 100;

  private int refused;

  /** Two groups with one leader, whose follower has missed 50 entries of each. */
  private record TwoGroups(SimulatedNodes<List<Ledger>> nodes, int one, int other, int follower) {
    static TwoGroups withFollowerCutOff(long seed) {
      // Some node must lead two of four groups.
      var groups = List.of(0, 1, 2, 3);
      var nodes =
          new SimulatedNodes<List<Ledger>>(
              seed,
              3,
              RaftSettings.defaults().withBuffers(1 << 20, PADDING_BYTES, 1 << 20),
              node -> groups.stream().map(group -> new Ledger(node.host(group))).toList());
      var led =
          groups.stream().collect(groupingBy(nodes::leader)).values().stream()
              .filter(each -> each.size() > 1)
              .findFirst()
              .orElseThrow();
      int one = led.get((int) seed % 2);
      int other = led.get(1 - (int) seed % 2);
      var ledgers = nodes.get(nodes.leader(other));
      int follower = nodes.followers(other).getFirst();
      nodes.simulation().runFor(1_000);
      nodes.isolate(follower);
      nodes.simulation().runFor(3_000);
      for (int group : List.of(one, other)) {
        for (int i = 0; i < 50; i++) {
          var command = Ledger.command(i, PADDING_BYTES);
          ledgers.get(group).replica.propose(command, NO_DEADLINE, Outcomes.ofOne(_ -> {}));
          nodes.simulation().runFor(10);
        }
      }
      return new TwoGroups(nodes, one, other, follower);
    }

    int held(int group) {
      return nodes.get(follower).get(group).values.size();
    }
  }

  @Story
  void followerGainsOnWritesThatOutrunOneAppendATripToTheDisk(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 256, 1 << 20), 0);
    int follower = trio.follower(0);
    trio.nodes.disk(trio.leader()).setLatency(10_000, 20_000);
    missWrites(trio, follower, 5);

    offer(trio, 5, 3_000);

    assertThat(lag(trio, follower)).isLessThan(50);
    assertThat(refused).isZero();
  }

  @Story
  void lateLeaderIsSparedAtFirstAndThenFeedsTheFollowerAllTheSame(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1 << 10, 1 << 20), 0);
    int follower = trio.follower(0);
    stealTime(trio, trio.leader());
    missWrites(trio, follower, 5);
    long missed = lag(trio, follower);

    offer(trio, 5, (int) Replication.RESPITE_MILLIS);
    assertThat(lag(trio, follower)).isGreaterThan(missed);

    offer(trio, 5, 40_000);
    assertThat(lag(trio, follower)).isLessThan(100);
  }

  @Story
  void lateLeaderIsNotSparedAFollowerThatWasNeverAway(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1 << 10, 1 << 20), 0);
    int follower = trio.follower(0);
    trio.read(follower);
    stealTime(trio, trio.leader());
    trio.nodes.network().congest(trio.leader(), follower);
    offer(trio, 5, 3_000);
    assertThat(lag(trio, follower)).isGreaterThan(1_000);
    trio.nodes.heal();

    offer(trio, 5, 10_000);

    assertThat(lag(trio, follower)).isLessThan(100);
  }

  private static void stealTime(Trio trio, int node) {
    var process = trio.nodes.process(node);
    var loop = process.newLoop();
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            loop.onNextBeat(17, this);
            process.spend(14_000);
          }
        });
  }

  @Story
  void followerGainsOnWritesThatSaturateEveryLink(long seed) {
    var trio = overThinLinks(seed);
    int follower = trio.follower(0);
    missWrites(trio, follower, 10);
    long usual = offer(trio, 10, 4_000);

    for (int period = 0; period < 6; period++) {
      assertThat(offer(trio, 10, 4_000)).isGreaterThan(usual * 7 / 10);
    }

    assertThat(lag(trio, follower)).isLessThan(100);
    assertThat(offer(trio, 10, 4_000)).isGreaterThan(usual * 95 / 100);
  }

  @Story
  void muchSlowerFollowerHoldsNothingBack(long seed) {
    var trio = overThinLinks(seed);
    int follower = trio.follower(0);
    trio.nodes.network().delay(trio.leader(), follower, 250);

    offer(trio, 2, 20_000);

    assertThat(lag(trio, follower)).isGreaterThan(1_000);
    assertThat(refused).isZero();
  }

  @Story
  void sickFollowerThatNearlyKeepsPaceHoldsNothingBack(long seed) {
    var trio = overThinLinks(seed);
    long usual = offer(trio, 10, 4_000);
    trio.nodes.disk(trio.follower(0)).setLatency(8_000, 9_000);

    offer(trio, 10, 20_000);

    assertThat(lag(trio, trio.follower(0))).isGreaterThan(500);
    assertThat(offer(trio, 10, 4_000)).isGreaterThan(usual * 95 / 100);
  }

  @Story
  void followerThatNearlyKeepsPaceHoldsNothingBackThatTheOthersHaveRoomFor(long seed) {
    var trio = overThinLinks(seed);
    trio.nodes.network().delay(trio.leader(), trio.follower(0), 88);

    offer(trio, 2, 30_000);

    assertThat(refused).isZero();
    assertThat(lag(trio, trio.follower(0))).isGreaterThan(200);
  }

  @Story
  void distantFollowerThatKeepsPaceHoldsNothingBack(long seed) {
    var trio = new Trio(seed);
    trio.nodes.network().delay(trio.leader(), trio.follower(0), 300);

    offer(trio, 2, 20_000);

    assertThat(refused).isZero();
  }

  @Story
  void followerThatGainsUnaidedHoldsNoBurstBack(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1_000, 1 << 20), 0);
    int follower = trio.follower(0);
    missWrites(trio, follower, 8);
    trio.nodes.network().delay(trio.leader(), follower, 100);
    offer(trio, 2, 7_000);

    offer(trio, 50, 100);

    assertThat(lag(trio, follower)).isGreaterThan(1_000);
    assertThat(refused).isZero();
  }

  @Story
  void followerThatDiesWhileCatchingUpHoldsNothingBack(long seed) {
    var trio = overThinLinks(seed);
    int follower = trio.follower(0);
    missWrites(trio, follower, 10);
    long usual = offer(trio, 10, 4_000);
    offer(trio, 10, 4_000);

    trio.nodes.crash(follower);
    offer(trio, 10, 1_000);

    assertThat(offer(trio, 10, 4_000)).isGreaterThan(usual * 95 / 100);
  }

  @Story
  void catchUpWaitsForSpareTimeWhileAMajorityIsLevel(long seed) {
    var trio = new Trio(seed);
    int follower = trio.follower(0);
    trio.nodes.process(trio.leader()).setSpareTime(false);
    missWrites(trio, follower, 1);

    offer(trio, 1, 2_000);

    assertThat(refused).isZero();
    assertThat(lag(trio, follower)).isGreaterThan(400);
    trio.nodes.process(trio.leader()).setSpareTime(true);
    assertThat(trio.read(follower)).hasSize(500);
  }

  @Story
  void leaderWhoseLoopIsLateGivesSlowlyButToTheEnd(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1_000, 1 << 20), 0);
    int follower = trio.follower(0);
    int leader = trio.leader();
    missWrites(trio, follower, 5);

    runInFits(trio, leader, 200);
    assertThat(trio.values(follower)).hasSizeLessThan(1_200);

    runInFits(trio, leader, 1_500);
    assertThat(trio.values(follower)).hasSize(1_500);
  }

  private static void runInFits(Trio trio, int node, int fits) {
    for (int i = 0; i < fits; i++) {
      trio.nodes.process(node).pause();
      trio.simulation.runFor(22);
      trio.nodes.process(node).resume();
      trio.simulation.runFor(1);
    }
  }

  @Story
  void wipedNodeWouldRatherLeadNothingUntilItsLastSnapshotHasCome(long seed) {
    var nodes =
        new SimulatedNodes<List<Ledger>>(
            seed,
            3,
            RaftSettings.defaults().withBuffers(1 << 20, 1, 1 << 20),
            node -> List.of(new Ledger(node.host(0)), new Ledger(node.host(1))));
    var small = nodes.get(nodes.leader(0)).getFirst().replica;
    var large = nodes.get(nodes.leader(1)).getLast().replica;
    int wiped =
        nodes.followers(0).stream().filter(nodes.followers(1)::contains).findFirst().orElseThrow();
    for (int i = 0; i < 3_000; i++) {
      large.propose(Ledger.command(i, 0), NO_DEADLINE, Outcomes.ofOne(_ -> {}));
      nodes.simulation().runFor(1);
    }
    nodes.simulation().runFor(1_000);

    nodes.wipe(wiped);
    nodes.simulation().runUntil(() -> small.succession().fitness(wiped) == Fitness.BEHIND);
    nodes.network().delay(large.leader(), wiped, 50);
    nodes.restart(wiped);
    nodes.simulation().runUntil(() -> small.succession().fitness(wiped) != Fitness.BEHIND);
    nodes.simulation().runFor(500);

    assertThat(nodes.get(wiped).getLast().values).isEmpty();
    assertThat(small.succession().fitness(wiped)).isEqualTo(Fitness.RELUCTANT);
    nodes.heal();
    nodes.simulation().runUntil(() -> small.succession().fitness(wiped) == Fitness.FIT);
    assertThat(nodes.get(wiped).getLast().values).hasSize(3_000);
  }

  @Story
  void catchUpKeepsLittleOnItsWay(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1_000, 1 << 20), 0);
    int follower = trio.follower(0);
    missWrites(trio, follower, 1);
    trio.nodes.network().delay(follower, trio.leader(), 100);

    trio.simulation.runUntil(() -> lag(trio, follower) < 250);

    long unacknowledged = lag(trio, follower) - (300 - trio.values(follower).size());
    assertThat(unacknowledged * PADDING_BYTES).isLessThan(2 * 1_000);
    assertThat(lag(trio, follower)).isGreaterThan(200);
    assertThat(trio.read(follower)).hasSize(300);
  }

  @Story
  void groupWhoseEntriesGetNoAnswerLeavesTheWindowToTheOthers(long seed) {
    var two = TwoGroups.withFollowerCutOff(seed);

    two.nodes.heal();
    two.nodes.network().starve(two.follower, Ports.raft(two.one));
    two.nodes.simulation().runFor(4_000);

    assertThat(two.held(two.one)).isZero();
    assertThat(two.held(two.other)).isEqualTo(50);
    two.nodes.heal();
    two.nodes.simulation().runFor(4_000);
    assertThat(two.held(two.one)).isEqualTo(50);
  }

  @Story
  void groupThatTheFollowerIsToLeadCatchesUpFirst(long seed) {
    var two = TwoGroups.withFollowerCutOff(seed);
    int leader = two.nodes.leader(two.one);
    two.nodes.get(leader).get(two.one).replica.succession().expect(two.follower, 0);

    two.nodes.heal();
    two.nodes.network().delay(two.follower, leader, 20);
    two.nodes.simulation().runUntil(() -> two.held(two.one) == 50);

    assertThat(two.held(two.other)).isLessThan(5);
    two.nodes.simulation().runFor(4_000);
    assertThat(two.held(two.other)).isEqualTo(50);
  }

  @Story
  void distantFollowerGainsThoughTheWindowIsFarTooSmall(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(1 << 20, 1_000, 1 << 20), 0);
    int follower = trio.follower(0);
    missWrites(trio, follower, 5);
    trio.nodes.network().delay(trio.leader(), follower, 100);

    offer(trio, 5, 10_000);

    assertThat(lag(trio, follower)).isLessThan(100);
    assertThat(refused).isZero();
  }

  @Story
  void entriesThatAMajorityNeedsWaitForNoSpareTime(long seed) {
    loseSecondFollowerDuringCatchUp(new Trio(seed));
  }

  @Story
  void snapshotThatAMajorityNeedsWaitsForNoSpareTime(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withWindow(16, 1 << 20), 0);

    loseSecondFollowerDuringCatchUp(trio);

    assertThat(trio.sent(Message.Chunk.class)).isNotEmpty();
  }

  private void loseSecondFollowerDuringCatchUp(Trio trio) {
    int first = trio.follower(0);
    int second = trio.follower(1);
    trio.nodes.process(trio.leader()).setSpareTime(false);
    missWrites(trio, first, 1);
    offer(trio, 1, 1_000);

    trio.nodes.crash(second);
    trio.write(1, 1);

    assertThat(trio.read(first)).hasSize(401);
  }

  /** Each follower can take about 300 entries a second. */
  private static Trio overThinLinks(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withBuffers(4_000, 256, 2_000), 0);
    int leader = trio.leader();
    for (int node : trio.nodes.followers(Trio.GROUP)) trio.nodes.network().delay(leader, node, 40);
    return trio;
  }

  private void missWrites(Trio trio, int follower, int perStep) {
    trio.read(follower);
    trio.nodes.crash(follower);
    offer(trio, perStep, 3_000);
    trio.nodes.restart(follower);
  }

  /** Proposes so many commands every 10 ms, and returns how many were applied meanwhile. */
  private long offer(Trio trio, int perStep, int millis) {
    var leader = trio.replica(trio.leader());
    long before = leader.appliedIndex();
    for (int i = 0; i < millis / 10 * perStep; i++) {
      leader.propose(
          Ledger.command(i, PADDING_BYTES),
          NO_DEADLINE,
          Outcomes.ofOne(outcome -> refused += outcome instanceof Proposal.Failed ? 1 : 0));
      if ((i + 1) % perStep == 0) trio.simulation.runFor(10);
    }
    return leader.appliedIndex() - before;
  }

  private static long lag(Trio trio, int follower) {
    return trio.replica(trio.leader()).status().members().get(follower - 1).lagEntries();
  }
}
