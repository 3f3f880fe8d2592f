package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.TestQueue.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A FIFO message's delay ends after receives have gone past it, and it is the oldest again. */
class EndedDelayOrderTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(SimulatedShards.FIFO);

  @ParameterizedTest
  @ValueSource(ints = {5, 500})
  void itComesFirstThoughALongerDelayStandsBeforeIt(int groups) {
    endADelayBehindALongerOne(500, groups);

    assertThat(bodies(queue.receive(10, 30))).startsWith("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 5_000})
  void itDoesNotWaitUntilADeepBacklogIsUsedUp(int groups) {
    endADelayBehindALongerOne(5_000, groups);

    var got = new ArrayList<String>();
    for (int i = 0; i < 4; i++) {
      var batch = queue.receive(10, 30);
      got.addAll(bodies(batch));
      queue.deleteAll(batch);
      shards.simulation.runFor(10);
    }

    assertThat(got).contains("old");
  }

  @Test
  @KnownBug("A delayed FIFO message can come after newer messages of other groups")
  void itComesFirstInADeepBacklogToo() {
    endADelayBehindALongerOne(5_000, 5_000);

    assertThat(bodies(queue.receive(10, 30))).startsWith("old");
  }

  @Test
  void itComesBeforeTheBacklogOfAGroupThatWasBlocked() {
    queue.sendAll(List.of(queue.outgoing("old", 20, 1)));
    queue.sendToGroup(2, TestQueue.numbered("new", 500));
    var head = queue.receiveOne(600);
    assertThat(queue.receive(10, 30)).isEmpty();
    queue.delete(head);

    shards.simulation.runFor(23_000);

    assertThat(bodies(queue.receive(10, 30))).startsWith("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 40_000})
  void itComesFirstBehindTheBacklogOfABlockedGroup(int depth) {
    endADelayBehindAnOlderGroup(depth);
    assertThat(bodies(queue.receive(10, 30))).containsOnly("hot");

    assertThat(bodies(queue.receive(10, 30))).startsWith("old");
  }

  @Test
  void itComesFirstWhileTheClaimOfAnOlderGroupIsUnderWay() {
    endADelayBehindAnOlderGroup(2_000);
    var got = new ArrayList<String>();

    for (int i = 0; i < 2; i++)
      queue.start(
          queue.receiveCall(1, 30, 0),
          reply -> got.addAll(bodies(((Reply.Messages) reply).messages())));
    shards.simulation.runFor(2_000);

    assertThat(got).containsExactlyInAnyOrder("hot", "old");
  }

  private void endADelayBehindAnOlderGroup(int depth) {
    queue.sendAll(IntStream.range(0, depth).mapToObj(_ -> queue.outgoing("hot", 20, 1)).toList());
    queue.sendAll(List.of(queue.outgoing("old", 20, 2)));
    queue.sendAll(IntStream.range(0, 100).mapToObj(n -> queue.outgoing("new", 0, 3 + n)).toList());
    assertThat(queue.receiveAll(10)).hasSize(100);
    shards.simulation.runFor(23_000);
  }

  private void endADelayBehindALongerOne(int backlog, int groups) {
    queue.sendAll(List.of(queue.outgoing("far", 900, 1), queue.outgoing("old", 20, 2)));
    queue.sendAll(
        IntStream.range(0, backlog)
            .mapToObj(n -> queue.outgoing("new", 0, 3 + n % groups))
            .toList());
    queue.delete(queue.receiveOne(30));
    shards.simulation.runFor(23_000);
  }
}
