package com.tidewell.tideq.queue.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.SimulatedShards;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A wide queue's retried receive asks each part whether it holds the lost attempt's messages. */
class FindClaimTest {
  private final SimulatedShards shards = new SimulatedShards(1);

  @Test
  void aDeposedLeaderDoesNotDenyAClaimThatItsSuccessorHasMade() {
    var queue = shards.queue(SimulatedShards.STANDARD);
    queue.send("job");
    shards.simulation.runFor(1_000);
    int deposed = shards.leader(0);
    shards.nodes.process(deposed).pause();
    for (int other : shards.nodes.ids())
      if (other != deposed) shards.nodes.network().cut(other, deposed);
    shards.simulation.runFor(5_000);
    var claims = new ArrayList<Reply>();
    for (int other : shards.nodes.ids()) {
      if (other != deposed)
        shards.attempt(
            other, queue.part, queue.version, new Call.Receive(1, 600, 0, 7, false), claims::add);
    }
    shards.simulation.runUntil(() -> claims.stream().anyMatch(Reply.Messages.class::isInstance));

    var replies = new ArrayList<Reply>();
    shards.attempt(deposed, queue.part, queue.version, new Call.FindClaim(7, 1), replies::add);
    shards.nodes.process(deposed).resume();
    shards.simulation.runUntil(() -> !replies.isEmpty());

    assertThat(replies.getFirst()).isInstanceOf(Reply.Retry.class);
  }
}
