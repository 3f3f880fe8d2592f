package com.tidewell.tideq.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogTimeTest {
  @Story
  void newLeaderOfAnIdleGroupGoesOnFromTheOldOnesTime(long seed) {
    var trio = new Trio(seed);
    int old = trio.leader();
    trio.simulation.runFor(20_000);
    long before = trio.replica(old).timeMillis();

    trio.nodes.crash(old);

    assertThat(before).isBetween(20_000L, 20_100L);
    assertThat(trio.replica(trio.leader()).timeMillis()).isBetween(before - 200, before + 100);
  }

  @Story
  void pauseOfTheWholeClusterDoesNotUseUpTime(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 1);

    Trio.FOUNDERS.forEach(trio.nodes::pause);
    trio.simulation.runFor(3_600_000);
    Trio.FOUNDERS.forEach(trio.nodes::resume);
    trio.write(2, 2);

    assertThat(trio.replica(trio.leader()).appliedTimeMillis()).isLessThan(1_000);
  }

  @Story
  void fullRestartKeepsMostOfTheIdleTimeAndAddsNoneOfTheOutage(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    trio.simulation.runFor(200_000);
    long before = trio.replica(leader).timeMillis();

    Trio.FOUNDERS.forEach(trio.nodes::powerCut);
    trio.simulation.runFor(3_600_000);
    Trio.FOUNDERS.forEach(trio.nodes::restart);

    assertThat(trio.replica(trio.leader()).timeMillis()).isBetween(before - 61_000, before + 100);
  }

  @Story
  void fullRestartAddsLittleToALeaseOfAnyAge(long seed) {
    var trio = new Trio(seed);
    for (long ageMillis : List.of(20_000L, 90_000L, 500_000L)) {
      Trio.FOUNDERS.forEach(node -> trio.nodes.get(node).runsLeases = true);
      trio.write(1, 1);
      trio.simulation.runFor(ageMillis);
      long before = trio.replica(trio.leader()).timeMillis();

      Trio.FOUNDERS.forEach(trio.nodes::powerCut);
      trio.simulation.runFor(8_000);
      Trio.FOUNDERS.forEach(trio.nodes::restart);

      assertThat(before - trio.replica(trio.leader()).timeMillis())
          .isBetween(-100L, Math.max(2_000, ageMillis / 32));
    }
  }

  @Test
  void groupThatRunsLeasesComesToWriteOnceAMinute() {
    var trio = new Trio(1);
    Trio.FOUNDERS.forEach(node -> trio.nodes.get(node).runsLeases = true);
    trio.write(1, 1);
    trio.simulation.runFor(33 * 60_000);
    long before = trio.nodes.storage(1).stats().syncs();

    trio.simulation.runFor(120_000);

    // Each note is one sync, and the checkpoint that follows it another.
    assertThat(trio.nodes.storage(1).stats().syncs() - before).isLessThanOrEqualTo(5);
  }

  @Story
  void replicaThatRestartsAndLeadsGoesOnFromTheTimeThatARunningVoterKnows(long seed) {
    var trio = new Trio(seed);
    trio.simulation.runFor(50_000);
    long before = trio.replica(trio.leader()).timeMillis();

    // The first founder stands at once, before the survivor tries again.
    List.of(1, 2).forEach(trio.nodes::crash);
    trio.simulation.runFor(2_000);
    trio.nodes.restart(1);

    assertThat(trio.replica(trio.leader()).timeMillis()).isBetween(before - 200, before + 1_200);
  }

  @Story
  void anEntryJustBeforeTheMinuteDoesNotMakeARestartLoseMore(long seed) {
    var trio = new Trio(seed);
    trio.simulation.runFor(35_000);
    trio.write(1, 1);
    trio.simulation.runFor(83_000);
    long before = trio.replica(trio.leader()).timeMillis();

    Trio.FOUNDERS.forEach(trio.nodes::restart);

    assertThat(trio.replica(trio.leader()).timeMillis()).isBetween(before - 61_000, before + 100);
  }

  @Story
  void timeDoesNotLeapToTheClockOfALeaderThatWasCutOff(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 1);
    int old = trio.leader();
    trio.nodes.isolate(old);
    trio.write(2, 2);
    long stampedMillis = trio.replica(trio.leader()).appliedTimeMillis();
    long stampedAtMillis = trio.simulation.nowMillis();
    trio.nodes.heal();
    trio.read(old);

    Trio.FOUNDERS.forEach(trio.nodes::restart);
    trio.write(3, 3);

    long passedMillis = trio.simulation.nowMillis() - stampedAtMillis;
    assertThat(trio.replica(trio.leader()).timeMillis() - stampedMillis)
        .isLessThan(passedMillis + 5);
  }

  @Story
  void commandThatArrivesAfterItsDeadlineIsNeverApplied(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int follower = trio.follower(0);
    trio.read(follower);
    trio.nodes.network().delay(follower, leader, 400);
    long deadline = trio.replica(follower).timeMillis() + 200;

    List<Proposal<Integer>> outcomes =
        trio.simulation.await(done ->
            Ledger.submit(trio.replica(follower), List.of(Ledger.command(1, 0)), deadline, done));

    assertThat(outcomes).containsExactly(new Failed<>(Failure.EXPIRED));
    assertThat(trio.read(leader)).isEmpty();
  }
}
