package com.tidewell.tideq.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Puppets;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Nodes 2 and 3 run for a while without their disks, and then get them back. */
class ReturningDiskTest {
  private static final int SHARED = 0;

  /** The groups in which only one of the two has a seat are rebuilt meanwhile. */
  private static final List<List<Integer>> FOUNDERS =
      List.of(List.of(1, 2, 3), List.of(1, 2, 4), List.of(1, 3, 4));

  @Story
  void groupThatWasClosedMeanwhileOpensAgain(long seed) {
    var nodes = start(seed, 4);
    var disks = Map.of(2, takeDisk(nodes, 2), 3, takeDisk(nodes, 3));
    runWithoutDisks(nodes, 2, 3);
    assertThat(nodes.currentLeader(SHARED)).isZero();
    assertThat(nodes.replica(2, 1).status().suspect()).isFalse();
    assertThat(nodes.replica(3, 2).status().suspect()).isFalse();
    nodes.restart(1);

    giveBack(nodes, disks);

    assertThat(nodes.currentLeader(SHARED)).isNotZero();
    for (int node : FOUNDERS.get(SHARED))
      assertThat(nodes.get(node).get(SHARED).values).containsExactly(7L);
  }

  @Test
  @KnownBug(
      "Shards that an earlier release closed for missing volumes stay closed after the upgrade")
  void groupThatWasClosedUnderFormatTwoOpensAgain() {
    var nodes = start(1, 4);
    var disks = Map.of(2, takeDisk(nodes, 2), 3, takeDisk(nodes, 3));
    runWithoutDisks(nodes, 2, 3);

    restartWithSightingsOfFormatTwo(nodes, 1, 4);
    giveBack(nodes, disks);

    assertThat(nodes.currentLeader(SHARED)).isNotZero();
  }

  /** Without notes of rebuilds, no disk that is left shows that the group has been at work. */
  @Story
  void groupInWhichBothWereRebuiltUnderFormatTwoStaysClosed(long seed) {
    var nodes = start(seed, 4);
    var second = takeDisk(nodes, 2);
    runWithoutDisks(nodes, 2);
    var third = takeDisk(nodes, 3);
    runWithoutDisks(nodes, 3);
    nodes.crash(1);
    write(nodes, 8);

    restartWithSightingsOfFormatTwo(nodes, 1, 4);
    giveBack(nodes, Map.of(2, second, 3, third));

    assertThat(nodes.currentLeader(SHARED)).isZero();
  }

  @Story
  void groupInWhichBothWereRebuiltStaysClosed(long seed) {
    var nodes = start(seed, 4);
    var second = takeDisk(nodes, 2);
    runWithoutDisks(nodes, 2);
    var third = takeDisk(nodes, 3);
    runWithoutDisks(nodes, 3);
    nodes.crash(1);
    write(nodes, 8);
    nodes.restart(1);

    giveBack(nodes, Map.of(2, second, 3, third));
    List.of(2, 3).forEach(nodes::restart);
    nodes.simulation().runFor(10_000);

    assertThat(nodes.currentLeader(SHARED)).isZero();
  }

  @Story
  void followerThatNeverMetTheEmptyRunKnowsOfItFromItsLeader(long seed) {
    var trio = new Trio(seed);
    var nodes = trio.nodes;
    trio.write(1, 5);
    int leader = trio.leader();
    int rebuilt = trio.follower(0);
    int behind = trio.follower(1);
    trio.simulation.runFor(2_000);
    var disk = takeDisk(nodes, rebuilt);
    nodes.network().cut(rebuilt, behind);
    nodes.network().cut(behind, rebuilt);
    runWithoutDisks(nodes, rebuilt);
    nodes.crash(behind);
    trio.write(6, 10);
    nodes.crash(leader);

    nodes.rollBack(rebuilt, disk);
    nodes.heal();
    nodes.restart(behind);
    nodes.restart(rebuilt);
    trio.simulation.runFor(10_000);

    assertThat(trio.hasLeader()).isFalse();
    nodes.restart(leader);
    trio.simulation.runFor(10_000);
    assertThat(trio.read(behind)).isEqualTo(Trio.numbers(1, 10));
  }

  /** No simulated process can go back in time, so the peer is told of a later stamp instead. */
  @Story
  void runThatWasRestoredWithItsMemoryIsSuspectOnce(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int restored = trio.follower(0);
    var own = trio.nodes.greeter(restored);
    var greeting =
        greetingOfOneThatSaw(trio.nodes, trio.leader(), restored, own.stamp() + 1_000_000);

    own.greeted(trio.leader(), greeting, () -> {});

    trio.simulation.runUntil(() -> trio.replica(restored).status().suspect());
    trio.simulation.runUntil(() -> !trio.replica(restored).status().suspect());
    trio.simulation.checkAlways(
        () -> assertThat(trio.replica(restored).status().suspect()).isFalse());
    own.greeted(trio.leader(), greeting, () -> {});
    trio.simulation.runFor(2_000);
  }

  /** Node 5 shares no group, so it greets only when the test says. */
  @Story
  void runThatWasRestoredWithItsMemoryIsSuspectThoughItHasWrittenSince(long seed) {
    var nodes = start(seed, 5);
    int restored = nodes.followers(SHARED).getFirst();
    var own = nodes.greeter(restored);
    var greeting = greetingOfOneThatSaw(nodes, 5, restored, own.stamp() + 1);
    sleepAndWrite(nodes, restored);
    assertThat(nodes.replica(restored, SHARED).status().suspect()).isFalse();

    own.greeted(5, greeting, () -> {});

    nodes.simulation().runUntil(() -> nodes.replica(restored, SHARED).status().suspect());
  }

  @Story
  void suspensionsAndRestartsMakeNoSuspect(long seed) {
    var nodes = start(seed, 4);
    nodes
        .simulation()
        .checkAlways(() -> {
          for (int node : FOUNDERS.get(SHARED))
            assertThat(nodes.replica(node, SHARED).status().suspect()).isFalse();
        });

    for (int node : List.of(1, 2, 3, 1, 1, 1, 1, 1)) sleepAndWrite(nodes, node);
    FOUNDERS.get(SHARED).forEach(nodes::restart);

    nodes.simulation().runFor(2_000);
    write(nodes, 9);
  }

  @Story
  void restoredMachineElectsNobodyBeforeAFarWitnessIsHeard(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int witness = trio.leader();
    int restored = trio.follower(0);
    int behind = trio.follower(1);
    trio.nodes.isolate(behind);
    trio.nodes.isolate(restored);
    trio.nodes.process(restored).suspend();
    trio.simulation.runFor(60_000);
    var own = trio.nodes.greeter(restored);
    greetingOfOneThatSaw(trio.nodes, witness, restored, own.stamp() + 1_000_000);

    trio.nodes.heal();
    trio.nodes.isolate(witness);
    trio.nodes.resume(restored);
    for (int i = 0; i < 40; i++) {
      if (i < 8) trio.nodes.network().breakLink(restored, witness);
      trio.simulation.runFor(100);
      assertThat(trio.hasLeader()).isFalse();
    }

    trio.nodes.heal();
    trio.simulation.runUntil(() -> trio.isSuspect(restored));
    assertThat(trio.read(restored)).isEqualTo(Trio.numbers(1, 5));
  }

  @Story
  void leaderThatMayHaveBeenRestoredCommitsNothingBeforeAFarWitnessIsHeard(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int restored = trio.leader();
    int witness = trio.follower(0);
    int behind = trio.follower(1);
    trio.nodes.isolate(witness);
    trio.nodes.isolate(restored);
    trio.nodes.process(restored).suspend();
    trio.simulation.runFor(60_000);

    trio.nodes.heal();
    trio.nodes.isolate(witness);
    trio.nodes.resume(restored);
    trio.replica(restored).propose(Ledger.command(6, 0), Replica.NO_DEADLINE, null);
    trio.simulation.runFor(4_000);

    assertThat(trio.values(restored)).doesNotContain(6L);
    assertThat(trio.values(behind)).doesNotContain(6L);
  }

  /** In its old term, the absent voter could not tell its new entries from forgotten ones. */
  @Story
  void leaderThatMayHaveBeenRestoredBeginsANewTermUnlessEveryVoterAnswers(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int sleeper = trio.leader();
    long term = trio.replica(sleeper).status().term();
    trio.nodes.crash(trio.follower(0));
    // A leader that has lately stood still waits longer for its followers than a roll call takes.
    trio.nodes.pause(sleeper);
    trio.simulation.runFor(2_000);
    trio.nodes.resume(sleeper);
    trio.write(6, 6);
    assertThat(trio.replica(sleeper).status().term()).isEqualTo(term);
    trio.nodes.isolate(sleeper);
    trio.nodes.process(sleeper).suspend();
    trio.simulation.runFor(3_000);
    trio.nodes.heal();
    trio.nodes.resume(sleeper);
    trio.simulation.runFor(RollCall.PATIENCE_MILLIS + 2_000);

    trio.write(7, 7);

    assertThat(trio.replica(trio.leader()).status().term()).isGreaterThan(term);
  }

  /** The forgotten run wrote 8 where the restored one has written 7. */
  @Story
  void restoredLeaderGivesUpWhatItWroteInPlaceOfForgottenEntries(long seed) {
    var puppets = new Puppets(seed);
    puppets.electReal();
    puppets.acknowledge(2, Trust.TRUSTED, 1);
    var replica = puppets.ledger.replica;
    long term = replica.status().term();
    var own = puppets.nodes.greeter(Puppets.REAL);
    puppets.nodes.isolate(Puppets.REAL);
    puppets.nodes.process(Puppets.REAL).suspend();
    puppets.simulation.runFor(5_000);
    puppets.nodes.heal();
    puppets.nodes.resume(Puppets.REAL);
    replica.propose(Ledger.command(7, 0), Replica.NO_DEADLINE, null);
    long timeMillis = replica.timeMillis();
    greetingOfOneThatSaw(puppets.nodes, 2, Puppets.REAL, own.stamp() + 1_000_000);
    own.greeted(2, puppets.nodes.greeter(2).greeting(Puppets.REAL), () -> {});
    puppets.simulation.runFor(20);
    assertThat(replica.status().lastIndex()).isEqualTo(2);

    puppets.say(2, Puppets.append(term + 1, 2, term, 2));
    var forgotten = Puppets.append(term + 1, 1, term, 2);
    forgotten.entries.addAll(Puppets.appendAt(timeMillis, term, 1, term, 1, 8).entries);
    puppets.say(2, forgotten);
    puppets.say(2, new Message.Commit(term + 1, 2));

    assertThat(puppets.heard(2, Message.Reject.class).getLast().hintIndex()).isOne();
    assertThat(puppets.ledger.values).containsExactly(8L);
  }

  /**
   * The limit: this is also all that the two see if the sleeper ran on with the leader, and was
   * restored. To wait for the leader would close the group for good.
   */
  @Story
  void sleeperAndALaggingPeerServeThoughTheirLeaderNeverReturns(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int leader = trio.leader();
    int sleeper = trio.follower(0);
    trio.nodes.isolate(trio.follower(1));
    trio.nodes.process(sleeper).suspend();
    trio.simulation.runFor(60_000);
    trio.nodes.crash(leader);

    trio.nodes.heal();
    trio.nodes.resume(sleeper);
    trio.simulation.runFor(RollCall.PATIENCE_MILLIS);

    assertThat(trio.hasLeader()).isTrue();
    assertThat(trio.read(sleeper)).isEqualTo(Trio.numbers(1, 5));
  }

  private static void sleepAndWrite(SimulatedNodes<Map<Integer, Ledger>> nodes, int sleeper) {
    // A restored machine finds none of the frames that were sent to it meanwhile.
    nodes.isolate(sleeper);
    nodes.process(sleeper).suspend();
    nodes.simulation().runFor(5_000);
    nodes.heal();
    nodes.resume(sleeper);
    nodes.simulation().runFor(2_000);
    write(nodes, 8);
    nodes.simulation().runFor(2_000);
  }

  @CanIgnoreReturnValue
  private static Bytes greetingOfOneThatSaw(
      SimulatedNodes<?> nodes, int peer, int node, long stamp) {
    var witness = nodes.greeter(peer);
    var heard = nodes.greeter(node).greeting(peer);
    witness.meet(node, witness.greeting(node), heard).stamped(stamp);
    return witness.greeting(node);
  }

  private static SimulatedNodes<Map<Integer, Ledger>> start(long seed, int count) {
    var nodes =
        new SimulatedNodes<Map<Integer, Ledger>>(
            seed,
            count,
            node -> {
              var ledgers = new TreeMap<Integer, Ledger>();
              for (int group = 0; group < FOUNDERS.size(); group++) {
                var founders = FOUNDERS.get(group);
                if (founders.contains(node.id()))
                  ledgers.put(group, new Ledger(node.host(group, founders)));
              }
              return ledgers;
            });
    write(nodes, 7);
    nodes.simulation().runFor(2_000);
    return nodes;
  }

  private static void write(SimulatedNodes<Map<Integer, Ledger>> nodes, long value) {
    var leader = nodes.get(nodes.leader(SHARED)).get(SHARED).replica;
    Proposal<Integer> outcome =
        nodes
            .simulation()
            .await(done ->
                leader.propose(
                    Ledger.command(value, 0), Replica.NO_DEADLINE, Outcomes.ofOne(done)));
    assertThat(outcome).isInstanceOf(Proposal.Applied.class);
  }

  private static SimulatedNodes.Image takeDisk(SimulatedNodes<?> nodes, int node) {
    nodes.crash(node);
    return nodes.image(node);
  }

  private static void runWithoutDisks(SimulatedNodes<?> nodes, int... bare) {
    nodes.simulation().runFor(500);
    for (int node : bare) nodes.wipe(node);
    for (int node : bare) nodes.restart(node);
    nodes.simulation().runFor(10_000);
  }

  /** That format has no notes of rebuilds. The empty runs end first, or they would be met anew. */
  private static void restartWithSightingsOfFormatTwo(SimulatedNodes<?> nodes, int... witnesses) {
    nodes.ids().forEach(nodes::crash);
    for (int witness : witnesses) {
      var process = new SimProcess(nodes.simulation());
      var storage = NodeStorage.open(nodes.disk(witness).mount(process), StorageSettings.tiny());
      var loop = process.newLoop();
      var notebook = new Notebook(storage, loop);
      var sightings = new Sightings(notebook, loop);
      for (int peer : List.of(2, 3)) notebook.write(peer, out -> out.list(sightings.of(peer)));
      var isSynced = new AtomicBoolean();
      notebook.whenSynced(() -> isSynced.set(true));
      nodes.simulation().runUntil(isSynced::get);
      process.kill();
      nodes.restart(witness);
    }
  }

  private static void giveBack(SimulatedNodes<?> nodes, Map<Integer, SimulatedNodes.Image> disks) {
    new TreeMap<>(disks).forEach(nodes::rollBack);
    List.of(2, 3).forEach(nodes::restart);
    nodes.simulation().runFor(10_000);
  }
}
