package com.tidewell.tideq.queue.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply.Removal.Outcome;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal by ID is repeated after the stream has forgotten the epoch of its serial number. */
class RepeatedRemovalTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(SimulatedShards.STANDARD);

  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void itSucceedsWhileItsRecordLasts(int earlier) {
    shards.restartAll();
    queue.send(TestQueue.numbered("earlier", earlier));
    queue.send("old");
    shards.restartAll();
    queue.send("newer");
    shards.simulation.runFor(340_000);
    for (int i = 0; i < earlier; i++) queue.delete(queue.receiveOne(30));
    var read = queue.call(new Call.Get(queue.list().getFirst().serial())).messages().getFirst();
    var removal = Call.Remove.deleting(read);
    assertThat(queue.call(removal).outcome()).isEqualTo(Outcome.DONE);
    shards.simulation.runFor(10_000);
    shards.restartAll();
    queue.send("newest");

    assertThat(queue.call(removal).outcome()).isEqualTo(Outcome.DONE);
    assertThat(queue.call(Call.Remove.redriving(read, null)).outcome())
        .isEqualTo(Outcome.FORGOTTEN);
    assertThat(queue.drain()).containsExactly("newer", "newest");
  }
}
