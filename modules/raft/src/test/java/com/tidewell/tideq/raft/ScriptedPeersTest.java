package com.tidewell.tideq.raft;

import static com.tidewell.tideq.raft.Puppets.REAL;
import static com.tidewell.tideq.raft.Puppets.append;
import static com.tidewell.tideq.raft.Replica.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.Vote;
import com.tidewell.tideq.raft.message.Message.VoteRequest;
import com.tidewell.tideq.raft.message.Message.Vouch;
import com.tidewell.tideq.raft.message.Trouble;
import com.tidewell.tideq.raft.recovery.Trust;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Orders of events that are too rare for random faults to find reliably. */
class ScriptedPeersTest {
  @Story
  void voteIsGivenOnlyOnceItIsSyncedAndOnlyOnceATerm(long seed) {
    var puppets = new Puppets(seed);
    puppets.nodes.disk(REAL).stall(100);

    puppets.say(2, new VoteRequest(5, false, 1, 0, 0));
    assertThat(puppets.heard(2, Vote.class)).isEmpty();
    puppets.simulation.runUntil(() -> !puppets.heard(2, Vote.class).isEmpty());
    puppets.powerCutAndRestart();
    puppets.say(3, new VoteRequest(5, false, 2, 0, 0));
    puppets.simulation.runFor(100);

    assertThat(puppets.heard(3, Vote.class)).isEmpty();
  }

  @Story
  void syncOfReplacedEntriesDoesNotAcknowledgeTheirReplacement(long seed) {
    var puppets = new Puppets(seed);
    puppets.nodes.disk(REAL).setLatency(50_000, 50_000);
    puppets.simulation.runFor(2_000);
    puppets.say(2, append(1, 0, 0, 0, 10, 11));
    puppets.simulation.runFor(60);
    puppets.say(3, append(2, 0, 0, 0, 20));
    puppets.say(3, new Heartbeat(2, 1, 0, 0, 0, Long.MAX_VALUE, Trouble.NONE, List.of()));

    puppets.simulation.runUntil(
        () -> puppets.heard(3, Ack.class).stream().anyMatch(ack -> ack.synced == 1));
    puppets.powerCutAndRestart();
    puppets.say(3, append(2, 1, 2, 1));

    assertThat(puppets.ledger.values).containsExactly(20L);
  }

  @Story
  void reportOfFullDisksThatANewerOneHasOvertakenIsIgnored(long seed) {
    var puppets = new Puppets(seed);
    puppets.say(2, new Heartbeat(1, 2, 0, 0, 0, 1 << 20, Trouble.NONE, List.of()));

    puppets.say(2, new Heartbeat(1, 1, 0, 0, 0, 0, Trouble.NONE, List.of()));

    assertThat(puppets.ledger.replica.roomBytes()).isEqualTo(1 << 20);
  }

  @Story
  void followerGathersCommittedEntriesUntilAHeartbeatOrAFullRun(long seed) {
    var puppets = new Puppets(seed);
    puppets.say(2, append(1, 0, 0, 0, 1));
    puppets.say(2, append(1, 1, 1, 1, 2));
    assertThat(puppets.ledger.values).isEmpty();

    // It has overtaken the third entry, which must not wait once it comes.
    puppets.say(2, new Heartbeat(1, 1, 3, 0, 0, Long.MAX_VALUE, Trouble.NONE, List.of()));
    assertThat(puppets.ledger.values).hasSize(2);
    puppets.say(2, append(1, 2, 1, 2, 3));
    assertThat(puppets.ledger.values).hasSize(3);

    int last = 3 + Upcoming.MAX_COMMANDS;
    for (int index = 3; index <= last; index++) puppets.say(2, append(1, index, 1, index, index));
    assertThat(puppets.ledger.values).hasSize(last);
  }

  @Story
  void followerLetsNoHeavyEntriesPileUp(long seed) {
    var puppets = new Puppets(seed);
    puppets.ledger.commandsAreHeavy = true;
    puppets.say(2, append(1, 0, 0, 0, 1));
    assertThat(puppets.ledger.values).isEmpty();

    puppets.say(2, append(1, 1, 1, 1, 2));

    assertThat(puppets.ledger.values).hasSize(1);
  }

  @Story
  void newRoundIsAnsweredAtOnceAndRepeatsOnlyOnceATick(long seed) {
    var puppets = new Puppets(seed);
    puppets.say(2, new Heartbeat(1, 1, 0, 0, 0, Long.MAX_VALUE, Trouble.NONE, List.of()));
    assertThat(puppets.heard(2, Ack.class)).hasSize(1);

    for (int repeat = 0; repeat < 10; repeat++)
      puppets.say(2, new Heartbeat(1, 1, 0, 0, 0, Long.MAX_VALUE, Trouble.NONE, List.of()));
    puppets.simulation.runFor(300);

    assertThat(puppets.heard(2, Ack.class)).hasSizeBetween(2, 3);
  }

  @Story
  void idleLeaderRepeatsItsRoundAndNoAnswerToThatPassesABarrier(long seed) {
    var puppets = new Puppets(seed);
    puppets.electReal();
    puppets.acknowledge(2, Trust.TRUSTED, 1);
    var idle = puppets.heard(2, Heartbeat.class).getLast();
    puppets.simulation.runFor(300);
    assertThat(puppets.heard(2, Heartbeat.class).getLast().round()).isEqualTo(idle.round());
    var passed = new ArrayList<Boolean>();

    puppets.ledger.replica.barrier(passed::add);
    puppets.say(2, Puppets.ack(idle, 2, Trust.TRUSTED, 1));
    assertThat(passed).isEmpty();
    puppets.acknowledge(2, Trust.TRUSTED, 1);

    assertThat(passed).containsExactly(true);
  }

  @Story
  void replicaWhoseAppliedEntriesTheOthersForgotStopsAndAgreesToNothing(long seed) {
    var puppets = new Puppets(seed);
    puppets.say(2, append(1, 0, 0, 0, 10, 11, 12));
    puppets.say(2, new Heartbeat(1, 1, 3, 3, 0, Long.MAX_VALUE, Trouble.NONE, List.of()));

    puppets.say(3, append(2, 1, 1, 0, 20));
    puppets.say(3, append(2, 1, 1, 0));

    assertThat(puppets.ledger.replica.hasDiverged()).isTrue();
    assertThat(puppets.ledger.values).containsExactly(10L, 11L, 12L);
    assertThat(puppets.heard(3, Ack.class)).isEmpty();
  }

  /** Figure 8 of the Raft paper. */
  @Story
  void entryOfAnEarlierTermCommitsOnlyWithOneOfTheLeadersOwn(long seed) {
    var puppets = new Puppets(seed);
    puppets.say(3, append(1, 0, 0, 0, 10));
    puppets.electReal();
    var reads = new ArrayList<Integer>();
    puppets.ledger.replica.barrier(_ -> reads.add(puppets.ledger.values.size()));

    for (int round = 0; round < 3; round++) puppets.acknowledge(2, Trust.TRUSTED, 1);
    assertThat(puppets.ledger.values).isEmpty();
    puppets.acknowledge(2, Trust.TRUSTED, 2);

    assertThat(puppets.ledger.values).containsExactly(10L);
    assertThat(reads).containsExactly(1);
  }

  @Story
  void suspectIsVouchedForOnlyWhenItHoldsTheWholeLog(long seed) {
    var puppets = new Puppets(seed);
    puppets.electReal();
    puppets.ledger.replica.propose(Ledger.command(10, 0), NO_DEADLINE, null);

    for (long held = 1; held <= 2; held++) {
      assertThat(puppets.heard(3, Vouch.class)).isEmpty();
      for (int tick = 0; tick < 5; tick++) {
        puppets.acknowledge(2, Trust.TRUSTED, 1);
        puppets.acknowledge(3, Trust.LOST, held);
        puppets.simulation.runFor(100);
      }
    }

    assertThat(puppets.heard(3, Vouch.class)).isNotEmpty();
  }

  @Story
  void membershipChangesWaitForTheTermsFirstCommitAndForEachOther(long seed) {
    var puppets = new Puppets(seed);
    puppets.electReal();
    var replica = puppets.ledger.replica;
    IntConsumer addLearner =
        node -> replica.reconfigure(new MembershipGoal(List.of(1, 2, 3), List.of(node)), _ -> {});
    puppets.acknowledge(2, Trust.TRUSTED, 0);

    addLearner.accept(4);
    assertThat(replica.status().members()).hasSize(3);
    puppets.acknowledge(2, Trust.TRUSTED, 1);
    addLearner.accept(5);
    addLearner.accept(6);
    puppets.acknowledge(2, Trust.TRUSTED, 2);

    assertThat(replica.status().members())
        .extracting(ReplicaStatus.Member::node)
        .containsExactly(1, 2, 3, 5);
  }
}
