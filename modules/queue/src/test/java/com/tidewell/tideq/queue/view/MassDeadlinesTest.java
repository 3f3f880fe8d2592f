package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Very many delays or leases end together. That takes many turns, and a count waits for them. */
class MassDeadlinesTest {
  private static final int MESSAGES = 100_000;
  private static final int HIDDEN_SECONDS = 20;

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(STANDARD);
  private final TestQueue neighbour = shards.queue(STANDARD);

  @Test
  void delaysThatEndTogetherHoldUpNoNeighbour() {
    callInWaves(
        MESSAGES / 200,
        2,
        () ->
            new Call.Send(
                IntStream.range(0, 200)
                    .mapToObj(_ -> queue.outgoing("m", HIDDEN_SECONDS, 0))
                    .toList()));

    assertNeighbourIsAnsweredFirst();
  }

  @Test
  void leasesThatEndTogetherHoldUpNoNeighbour() {
    queue.send(TestQueue.numbered("job", MESSAGES));
    callInWaves(MESSAGES / 10, 250, () -> queue.receiveCall(10, HIDDEN_SECONDS, 0));

    assertNeighbourIsAnsweredFirst();
  }

  private void callInWaves(int calls, int perWave, Supplier<Call<?>> call) {
    var replies = new ArrayList<Reply>();
    while (replies.size() < calls) {
      int wanted = replies.size() + perWave;
      for (int i = 0; i < perWave; i++) queue.start(call.get(), replies::add);
      shards.simulation.runUntil(() -> replies.size() == wanted);
    }
    assertThat(replies.stream().filter(Reply.Refused.class::isInstance).findAny()).isEmpty();
  }

  private void assertNeighbourIsAnsweredFirst() {
    var before = queue.tally();
    assertThat(before.inFlight() + before.delayed()).isEqualTo(MESSAGES);
    shards.simulation.runFor(HIDDEN_SECONDS * 1000L + 10);
    var visible = new ArrayList<Long>();
    int leader = shards.leader(0);

    shards
        .local(leader, 0)
        .loop()
        .execute(() -> {
          for (var each : List.of(queue, neighbour))
            shards.attempt(
                leader,
                each.part,
                each.version,
                new Call.Count(),
                reply -> visible.add(((Reply.Counts) reply).visible()));
        });
    shards.simulation.runUntil(() -> visible.size() == 2);

    assertThat(visible).containsExactly(0L, (long) MESSAGES);
  }
}
