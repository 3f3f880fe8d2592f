package com.tidewell.tideq.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state store's leader hears of a message only while a call waits at its barrier. */
class LaggingStreamTest {
  private final SimulatedShards shards = new SimulatedShards(2);
  private final TestQueue queue = shards.queue(new Rules(false, 1, 100, null));

  @Test
  void messageThatHasExpiredIsNotDelivered() {
    shards.steer(SimulatedShards.streamGroup(0), 1);
    shards.steer(SimulatedShards.stateGroup(0), 2);
    shards.nodes.network().delay(1, 2, 2_500);
    queue.start(new Call.Send(List.of(queue.outgoing("expired", 0, 0))), _ -> {});
    shards.simulation.runFor(100);
    shards.nodes.network().delay(1, 2, 0);
    shards.simulation.runFor(2_200);

    assertThat(queue.receive(1, 30)).isEmpty();
  }
}
