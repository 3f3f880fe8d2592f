package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subject belongs to the queue that claimed it first. */
class OwnershipTest {
  private static final Owner PAYROLL = new Owner(11, 1, "payroll");
  private static final Owner STRANGER = new Owner(22, 2, "stranger");
  private static final Reply TAKEN = new Reply.Refused(Refusal.SUBJECT_TAKEN);

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue payroll = claimedBy(PAYROLL);

  private TestQueue claimedBy(Owner owner) {
    var queue = shards.queue(STANDARD);
    queue.call(new Call.Configure(owner, STANDARD, false));
    return queue;
  }

  @Test
  void anotherQueueCanNeitherConfigureNorDropIt() {
    payroll.send("secret");
    var stranger = new TestQueue(shards, payroll.part);
    stranger.version = payroll.version + 100;

    assertThat(stranger.reply(new Call.Configure(STRANGER, STANDARD, true))).isEqualTo(TAKEN);
    assertThat(stranger.reply(new Call.Drop(STRANGER))).isEqualTo(TAKEN);

    payroll.send("newer");
    assertThat(payroll.drain()).containsExactly("secret", "newer");
  }

  @Test
  void ofTwoClaimsAtOnceOneWins() {
    var fresh = new TestQueue(shards, new Part(0, shards.freshNumber()));
    fresh.version = 1;
    var replies = new ArrayList<Reply>();

    for (var owner : List.of(PAYROLL, STRANGER))
      fresh.start(new Call.Configure(owner, STANDARD, false), replies::add);

    shards.simulation.runUntil(() -> replies.size() == 2);
    assertThat(replies).containsExactlyInAnyOrder(new Reply.Done(), TAKEN);
  }

  @Test
  void droppedSubjectIsNobodysAgain() {
    var unused = new TestQueue(shards, new Part(0, shards.freshNumber()));
    for (var queue : List.of(payroll, unused)) {
      queue.call(new Call.Drop(PAYROLL));
      queue.call(new Call.Drop(PAYROLL));

      for (var owner : List.of(PAYROLL, STRANGER))
        assertThat(queue.reply(new Call.Configure(owner, STANDARD, false))).isEqualTo(TAKEN);
    }
  }

  @Test
  void deadLetterDoesNotLeaveItsAccount() {
    var stranger = claimedBy(STRANGER);
    payroll.deadLetterTo(stranger.part, 1);
    payroll.send("poison");
    payroll.receiveOne(0);

    payroll.receive(1, 0);
    shards.simulation.runFor(2_000);

    assertThat(stranger.drain()).isEmpty();
    assertThat(payroll.drain()).containsExactly("poison");
  }
}
