package com.tidewell.tideq.queue.move;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Inbox;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the two sides of a move keep for each other, and when they let go of it. */
class SettlingTest {
  private static final long UNTIL_FORGOTTEN_MILLIS = 500_000;
  private static final int AWAY = 3;

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue source = shards.queueOn(0, STANDARD);
  private final TestQueue dead = shards.queueOn(1, STANDARD);

  /** Each body is one byte. */
  private void deadLetter(int count) {
    source.deadLetterTo(dead.part, 1);
    source.send(Collections.nCopies(count, "x"));
    source.receiveAll(10);
    shards.simulation.runFor(10_100);
    while (!source.tally().equals(Tally.EMPTY)) source.receive(10, 30);
  }

  private long heldBytes() {
    return shards.local(shards.leader(0), 0).stream().heldBytes(source.part.subject());
  }

  private List<Inbox.Row> rows() {
    return shards.local(shards.leader(1), 1).stream()
        .inbox()
        .rowsAfter(Inbox.Channel.FIRST, 0, 9999);
  }

  @Test
  void nothingIsLeftOfMovesBetweenSoundShards() {
    deadLetter(2_500);

    shards.simulation.runFor(5_000);
    assertThat(source.heldBytes()).isZero();
    assertThat(rows()).hasSize(2_500);

    shards.failOver(1);
    shards.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    assertThat(rows()).isEmpty();
    assertThat(source.recordKeys()).isEmpty();
  }

  @Test
  void bothSidesKeepTheirPartWhileAReplicaIsAway() {
    shards.nodes.powerCut(AWAY);
    deadLetter(300);

    shards.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    assertThat(heldBytes()).isEqualTo(300);
    assertThat(rows()).hasSize(300);
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);

    shards.nodes.restart(AWAY);
    shards.simulation.runFor(15_000);
    assertThat(source.heldBytes()).isZero();
    shards.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    assertThat(rows()).isEmpty();
  }

  @Test
  void shardIsNotLevelWhileItsMovesWaitOrAReplicaIsAway() {
    var notLevel = new Reply.Refused(Refusal.OVERLOADED);
    assertThat(source.reply(new Call.CheckLevel())).isEqualTo(new Reply.Done());

    source.deadLetterTo(new Part(1, 999), 1);
    source.send(List.of("x"));
    source.receive(10, 0);
    source.receive(10, 0);
    shards.simulation.runFor(11_000);
    assertThat(source.reply(new Call.CheckLevel())).isEqualTo(notLevel);

    shards.nodes.powerCut(AWAY);
    dead.send(List.of("y"));
    assertThat(dead.reply(new Call.CheckLevel())).isEqualTo(notLevel);
  }

  @Test
  void bodyGoesOnceItsTargetHasDeletedTheMessageThoughAReplicaIsAway() {
    shards.nodes.powerCut(AWAY);
    deadLetter(300);

    dead.deleteAll(dead.receive(10, 30));
    shards.simulation.runFor(15_000);
    assertThat(heldBytes()).isEqualTo(290);

    dead.purge();
    shards.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    assertThat(heldBytes()).isZero();
    assertThat(rows()).as("the replica that is away has the messages as live").hasSize(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherBodiesAreReleasedAroundMoreKeptOnesThanOneRoundCovers(boolean isDeleted) {
    shards.nodes.powerCut(AWAY);
    deadLetter(6_000);
    source.send(numbered("later", 6_000));
    source.deleteAll(source.receive(10, 30));

    if (isDeleted) source.call(new Call.Drop());
    else source.purge();
    shards.simulation.runFor(5_000);
    assertThat(heldBytes()).isEqualTo(6_000);

    dead.deleteAll(dead.receive(10, 30));
    shards.simulation.runFor(30_000);
    assertThat(heldBytes()).isEqualTo(5_990);
  }

  @Test
  void noteOfAnArrivalStaysUntilEveryReplicaHasIt() {
    int away = shards.leader(1) % 3 + 1;
    shards.nodes.powerCut(away);
    source.deadLetterTo(dead.part, 1);
    source.send("poison");
    for (int i = 0; i < 2; i++) source.receive(1, 0);

    shards.simulation.runFor(400_000);
    assertThat(firstArrivalNote()).isNotEqualTo(StateStore.NO_KEY);

    shards.nodes.restart(away);
    shards.simulation.runFor(90_000);
    assertThat(firstArrivalNote()).isEqualTo(StateStore.NO_KEY);
  }

  private long firstArrivalNote() {
    return shards.local(shards.leader(1), 1).state().keyAfter(Spaces.MOVES_TAKEN, 0);
  }
}
