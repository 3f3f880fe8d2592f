package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Two queues that are each other's dead-letter queue. */
class CycleListingTest {
  @Test
  @KnownBug("A dead-letter cycle can list a message twice while the answer to its move is lost")
  void messageThatComesRoundBeforeItsMoveHasEndedIsListedOnce() {
    var shards = new SimulatedShards(1);
    var first = shards.queueOn(0, STANDARD);
    var second = shards.queueOn(1, STANDARD);
    first.deadLetterTo(second.part, 1);
    second.deadLetterTo(first.part, 1);
    first.send("round");
    shards.courierLosesReplies = true;

    for (int i = 0; i < 2; i++) first.receive(1, 0);
    for (int i = 0; i < 2; i++) second.receive(1, 0);

    assertThat(first.list()).hasSizeLessThan(2);
  }
}
