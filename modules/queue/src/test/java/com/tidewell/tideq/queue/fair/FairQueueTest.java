package com.tidewell.tideq.queue.fair;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final long NOISY = 1;
  private static final long QUIET = -1;

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(STANDARD);

  @Test
  void aQuietGroupPassesABacklogAlsoAfterAFailoverOrRestart() {
    queue.sendToGroup(NOISY, numbered("noisy", 70_000));

    for (Runnable fault :
        List.<Runnable>of(() -> {}, () -> shards.failOver(0), shards::restartAll)) {
      queue.sendToGroup(QUIET, List.of("quiet"));
      fault.run();

      assertThat(work(5)).contains("quiet");
      assertThat(shards.chargedBytes()).isLessThan(4_096);
    }
  }

  @Test
  void aQuietGroupPassesABacklogThatWasMovedHere() {
    var dead = shards.queueOn(1, STANDARD);
    dead.sendToGroup(NOISY, numbered("noisy", 5_000));
    dead.sendToGroup(QUIET, List.of("quiet"));

    dead.call(new Call.StartTask(7, queue.part, 0));
    shards.simulation.runFor(20_000);

    assertThat(work(5)).contains("quiet");
  }

  @Test
  void aGroupThatWasHalfServedKeepsItsShareUnderANewLeader() {
    queue.sendToGroup(NOISY, numbered("noisy", 3_000));
    queue.sendToGroup(2, numbered("second", 500));
    queue.sendToGroup(QUIET, List.of("quiet"));
    assertThat(work(20)).contains("quiet");

    shards.failOver(0);

    assertThat(work(100)).filteredOn(body -> body.startsWith("second")).hasSizeBetween(45, 55);
  }

  @Test
  void aQuietGroupPassesAHundredNoisyOnes() {
    send(10_000, i -> 1 + i % 100);
    work(500);

    queue.sendToGroup(QUIET, List.of("quiet"));

    assertThat(work(2)).contains("quiet");
  }

  @Test
  void messagesWithoutAGroupCountAsOne() {
    queue.send(numbered("before", 2_000));
    queue.sendToGroup(NOISY, List.of("first"));
    queue.send(numbered("after", 2_000));
    queue.sendToGroup(QUIET, List.of("second"));

    assertThat(work(8)).contains("first", "second");
  }

  @Test
  void aQuietMessageComesBackOnTimeFromADelayOrLease() {
    queue.sendToGroup(NOISY, numbered("noisy", 3_000));
    queue.sendAll(List.of(queue.outgoing("quiet", 2, QUIET)));
    for (int i = 0; i < 100; i++) assertThat(bodies(queue.receive(10, 2))).doesNotContain("quiet");

    for (int round = 0; round < 3; round++) {
      shards.simulation.runFor(2_100);
      assertThat(bodies(queue.receive(4, 2))).contains("quiet");
    }
  }

  @Test
  void aNoisyGroupIsNotStarvedByQuietOnes() {
    queue.sendToGroup(NOISY, numbered("noisy", 500));
    send(2_000, i -> 2 + i);

    assertThat(work(100)).filteredOn(body -> body.startsWith("noisy")).hasSizeBetween(45, 55);
  }

  @Test
  void withNoNoisyGroupTheOldestGoesFirst() {
    send(2_000, i -> 1 + i);

    assertThat(queue.drain()).isEqualTo(numbered("m", 2_000));
  }

  @Test
  void everyMessageComesOnceAndLeavesNothingBehind() {
    var random = shards.simulation.random();
    send(8_000, _ -> (long) Math.exp(random.nextDouble() * 8));
    for (int i = 0; i < 200; i++) queue.receive(10, random.nextInt(3));
    shards.simulation.runFor(3_000);

    assertThat(queue.drain().stream().sorted())
        .isEqualTo(numbered("m", 8_000).stream().sorted().toList());
    shards.simulation.runFor(10_000);
    assertThat(queue.heldBytes()).isZero();
    assertThat(shards.chargedBytes()).isZero();
  }

  @Test
  void aFormerLeaderGivesUpItsOrderOfGroups() {
    queue.sendToGroup(NOISY, numbered("noisy", 100));
    work(5);
    assertThat(shards.chargedBytes()).isPositive();
    shards.simulation.runFor(10_000);

    int next = shards.leader(0) % 3 + 1;
    shards.steer(SimulatedShards.streamGroup(0), next);
    shards.steer(SimulatedShards.stateGroup(0), next);
    queue.purge();
    shards.simulation.runFor(10_000);

    assertThat(shards.chargedBytes()).isZero();
  }

  private void send(int count, IntToLongFunction groupOf) {
    queue.sendAll(
        IntStream.range(0, count)
            .mapToObj(i -> queue.outgoing("m" + i, 0, groupOf.applyAsLong(i)))
            .toList());
  }

  /** One worker, which never has more than one message in flight. */
  @CanIgnoreReturnValue
  private List<String> work(int count) {
    var done = new ArrayList<String>();
    while (done.size() < count) {
      var message = queue.receiveOne(60);
      queue.delete(message);
      done.add(message.payload().asUtf8());
    }
    return done;
  }
}
