package com.tidewell.tideq.queue.move;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge gives a move up while one of its steps is held up. No call here has a deadline. */
class DoorstepTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue source = shards.queueOn(0, STANDARD);
  private final TestQueue dead = shards.queueOn(1, STANDARD);

  @BeforeEach
  void link() {
    source.deadLetterTo(dead.part, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetThatHasShownNoMessageNeverDoes(boolean isConfirmed) {
    purgeAMoveThatIsHeldUp(isConfirmed);

    assertThat(dead.list()).isEmpty();

    letItGoOn();
    assertThat(dead.drain()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingOutlastsAPurgeOfBothQueues(boolean isConfirmed) {
    purgeAMoveThatIsHeldUp(isConfirmed);

    dead.purge();

    letItGoOn();
    assertThat(dead.drain()).isEmpty();
  }

  @Test
  void readerWaitsAMomentForABatchAndDoesNotTurnItAway() {
    shards.holdsUpReplyTo = Call.ConfirmMoves.class::isInstance;
    beginAMove();
    shards.simulation.runUntil(() -> !shards.heldUp.isEmpty());
    shards.simulation.afterMillis(200, () -> shards.heldUp.forEach(Runnable::run));

    assertThat(dead.list()).hasSize(1);
  }

  @Test
  void deposedLeaderCannotAppendWhatItsSuccessorHasDenied() {
    int state = SimulatedShards.stateGroup(1);
    shards.steer(SimulatedShards.streamGroup(1), 2);
    shards.steer(state, 1);
    purgeAMoveThatIsHeldUp(/* isConfirmed= */ true);
    // Its append is on its way to the stream's leader.
    shards.nodes.network().delayBulkFrom(1, 5_000);
    shards.heldUp.forEach(Runnable::run);
    shards.simulation.runFor(10);
    shards.steer(state, 3);

    assertThat(dead.list()).isEmpty();

    shards.simulation.runFor(10_000);
    assertThat(dead.drain()).isEmpty();
  }

  private void purgeAMoveThatIsHeldUp(boolean isConfirmed) {
    shards.holdsUp = Call.Move.class::isInstance;
    shards.holdsUpReplyTo = Call.ConfirmMoves.class::isInstance;
    beginAMove();
    shards.simulation.runFor(2_900);
    if (isConfirmed) shards.heldUp.removeFirst().run();
    source.purge();
    assertThat(shards.heldUp).hasSize(1);
    shards.holdsUpReplyTo = _ -> false;
  }

  private void beginAMove() {
    source.send("job");
    source.receive(1, 0);
    source.start(source.receiveCall(1, 0, 0), _ -> {});
  }

  private void letItGoOn() {
    shards.heldUp.forEach(Runnable::run);
    shards.simulation.runFor(5_000);
  }
}
