package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.receipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each replica's view must come right whichever of its two stores was ahead, and whenever it was
 * loaded. The two leaders are kept apart and their links delayed in turn, under mixed traffic.
 */
class ViewTest {
  private static final int STATE = SimulatedShards.stateGroup(0);
  private static final int STREAM = SimulatedShards.streamGroup(0);
  private static final int LONG_SECONDS = 900;

  private SimulatedShards shards;
  private RandomGenerator random;
  private boolean working;
  private boolean withSleepers;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tideq.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaAgreesWithAFullScanOfTheStores(long seed) {
    shards = new SimulatedShards(seed);
    checkUnderMixedTraffic();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsThatTakeManyTurnsToLoadAgreeToo(long seed) {
    shards = new SimulatedShards(seed, new SimulatedShards.Sizes(200_000, 1, _ -> 1 << 30));
    checkUnderMixedTraffic();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsWithLongDelaysAndFairGroupsAgreeToo(long seed) {
    int loadSteps = seed % 2 == 0 ? 1 : 8192;
    shards = new SimulatedShards(seed, new SimulatedShards.Sizes(200_000, loadSteps, _ -> 1 << 30));
    withSleepers = true;
    checkUnderMixedTraffic();
  }

  private void checkUnderMixedTraffic() {
    random = shards.simulation.random();
    var queues =
        List.of(queue(false, false), queue(false, true), queue(true, false), queue(true, true));

    working = true;
    for (var queue : queues) {
      for (int worker = 0; worker < 4; worker++) work(queue);
    }
    for (int round = 0; round < 10; round++) disturb();
    working = false;
    shards.nodes.heal();
    shards.simulation.runFor(30_000);

    for (int node : shards.nodes.ids()) {
      shards.steer(STATE, node);
      for (var queue : queues) assertAgreesWithStores(queue, node);
    }
    shards.simulation.runFor(LONG_SECONDS * 1000L);
    shards.steer(STATE, 1 + random.nextInt(3));
    for (var queue : queues) {
      queue.configure(queue.rules.fifo() ? FIFO : STANDARD);
      assertThat(queue.list()).hasSameSizeAs(queue.drain());
    }
    shards.simulation.runFor(400_000);
    for (var queue : queues) {
      assertThat(queue.heldBytes()).isZero();
      assertThat(queue.recordKeys()).isEmpty();
    }
    assertThat(shards.chargedBytes()).isZero();
  }

  @Test
  void receiveIsNotEmptyForASendThatItsStreamHasYetToHearOf() {
    shards = new SimulatedShards(1);
    var queue = shards.queue(STANDARD);
    shards.steer(STATE, 1);
    shards.steer(STREAM, 2);
    shards.nodes.network().cut(2, 3);
    queue.send("acknowledged");
    shards.steer(STATE, 3);
    shards.simulation.afterMillis(500, shards.nodes::heal);

    assertThat(TestQueue.bodies(queue.receive(1, 30))).containsExactly("acknowledged");
  }

  @Test
  void deletedMessageIsNotLeftAmongTheDelayedByAStreamThatWasBehind() {
    shards = new SimulatedShards(1);
    var queue = shards.queue(SimulatedShards.STANDARD);
    shards.steer(STATE, 1);
    shards.steer(STREAM, 2);
    shards.nodes.network().cut(2, 3);
    queue.sendDelayed("late", 1);
    shards.simulation.runFor(1_100);
    var message = queue.receiveOne(0);
    shards.steer(STATE, 3);
    shards.simulation.runFor(1_500);
    shards.nodes.heal();
    shards.simulation.runUntil(() ->
        shards.nodes.replica(3, STREAM).appliedIndex()
            == shards.nodes.replica(2, STREAM).appliedIndex());

    queue.delete(message);

    assertThat(queue.tally()).isEqualTo(TestQueue.Tally.EMPTY);
  }

  @Test
  void viewLoadedWhileItsStreamIsMinutesBehindLeavesRetiredMessagesOut() {
    shards = new SimulatedShards(1);
    var queue = shards.queue(STANDARD);
    shards.steer(STATE, 1);
    shards.steer(STREAM, 2);
    queue.send("stuck", "deleted", "deleted", "held");
    var messages = queue.receiveAll(3600);
    shards.nodes.network().cut(2, 3);
    queue.deleteAll(messages.subList(1, 3));
    shards.simulation.runFor(400_000);
    assertThat(queue.recordKeys()).containsExactly(1L, 4L);
    shards.nodes.restart(3);
    shards.simulation.runFor(10_000);
    shards.nodes.heal();
    shards.steer(STATE, 3);

    assertThat(queue.tally()).isEqualTo(new Tally(0, 2, 0));
  }

  @Test
  void leaderThatWasPausedPastALeaseDoesNotEndItEarlyWhenItLeadsAgain() {
    shards = new SimulatedShards(1);
    var queue = shards.queue(STANDARD);
    queue.send("job");
    queue.receiveOne(60);
    int old = shards.leader(0);
    shards.nodes.ids().stream().filter(node -> node != old).forEach(shards.nodes::powerCut);
    shards.nodes.pause(old);
    shards.simulation.runFor(120_000);
    shards.attempt(old, queue.part, queue.version, queue.receiveCall(1, 30, 0), _ -> {});
    shards.nodes.isolate(old);
    shards.nodes.resume(old);
    shards.nodes.ids().stream().filter(node -> node != old).forEach(shards.nodes::restart);
    shards.simulation.runFor(10_000);
    shards.nodes.heal();
    shards.steer(STATE, old);

    assertThat(queue.tally()).isEqualTo(new Tally(0, 1, 0));
  }

  @Test
  void nothingIsCountedWhileTheStateReliesOnMoreOfTheStreamThanIsHere() {
    shards = new SimulatedShards(1);
    var queue = shards.queue(STANDARD);
    var leader = shards.local(shards.leader(0), 0);
    long nextStreamIndex = leader.stream().replica().appliedIndex() + 1;
    shards.simulation.<WriteOutcome>await(done ->
        leader
            .state()
            .raiseFloor(Spaces.messages(404), 0, 1, nextStreamIndex, WriteListener.of(done)));
    var replies = new ArrayList<Reply>();
    queue.start(new Call.Count(), replies::add);
    shards.simulation.runFor(1000);
    assertThat(replies).isEmpty();

    queue.send("job");
    shards.simulation.runUntil(() -> !replies.isEmpty());
    assertThat(((Reply.Counts) replies.getFirst()).visible()).isEqualTo(1);
  }

  private TestQueue queue(boolean fifo, boolean hasDeadLetters) {
    var deadLetter =
        hasDeadLetters
            ? new Rules.DeadLetter(shards.queueOn(1, fifo ? FIFO : STANDARD).part, 1)
            : null;
    return shards.queue(new Rules(fifo, 345_600, 2_000_000, deadLetter));
  }

  private void disturb() {
    var nodes = shards.nodes;
    nodes.heal();
    int stateLeader = 1 + random.nextInt(3);
    int streamLeader = stateLeader % 3 + 1;
    int follower = streamLeader % 3 + 1;
    shards.steer(STATE, stateLeader);
    shards.steer(STREAM, streamLeader);
    int late = random.nextBoolean() ? stateLeader : streamLeader;
    if (random.nextBoolean()) nodes.network().cut(late, follower);
    else nodes.network().delay(late, follower, 300);
    shards.simulation.runFor(random.nextInt(500, 3000));
    if (random.nextInt(3) == 0) nodes.restart(random.nextBoolean() ? follower : stateLeader);
    shards.simulation.runFor(random.nextInt(1000));
  }

  private void work(TestQueue queue) {
    if (!working) return;
    Consumer<Reply> next =
        _ -> shards.simulation.afterMillis(random.nextInt(60), () -> work(queue));
    int choice = random.nextInt(1000);
    if (choice == 0) {
      queue.start(new Call.Purge(queue.freshKey()), next);
    } else if (choice < 450) {
      queue.start(
          new Call.Send(
              IntStream.range(0, random.nextInt(1, 6)).mapToObj(_ -> message(queue)).toList()),
          next);
    } else {
      int seconds = random.nextInt(100) == 0 ? LONG_SECONDS : 1;
      queue.start(
          queue.receiveCall(random.nextInt(1, 11), seconds, random.nextInt(100)),
          reply -> {
            var messages = reply instanceof Reply.Messages(var some, _) ? some : List.<Message>of();
            queue.start(use(messages.stream().map(TestQueue::receipt).toList()), next);
          });
    }
  }

  private Call.Outgoing message(TestQueue queue) {
    if (queue.rules.fifo())
      return queue.outgoing("m", random.nextInt(40) == 0 ? 1 : 0, random.nextInt(1, 8));
    if (withSleepers && random.nextBoolean()) {
      int seconds = random.nextInt(20) == 0 ? LONG_SECONDS : random.nextInt(1, 4);
      long tag = SentTag.of(random.nextInt(4), 0) | SleepTag.asleepFor(seconds);
      return new Call.Outgoing(queue.freshKey(), tag, Bytes.utf8("m"));
    }
    return queue.outgoing(
        "m", random.nextInt(50) == 0 ? LONG_SECONDS : Math.max(0, random.nextInt(-5, 3)), 0);
  }

  private Call<?> use(List<Receipt> receipts) {
    var most = receipts.stream().filter(_ -> random.nextInt(10) > 0).toList();
    if (random.nextInt(6) > 0) return new Call.Delete(most);
    return new Call.ChangeVisibility(
        most.stream().map(receipt -> new Call.Change(receipt, random.nextInt(3))).toList());
  }

  private void assertAgreesWithStores(TestQueue queue, int node) {
    var local = shards.local(node, 0);
    var stores = new Stores(local.loop(), local.stream(), local.state());
    long subject = queue.part.subject();
    var expected = new TreeMap<Long, Message.State>();
    long floor = local.state().floor(Spaces.messages(subject)).key();
    local.stream()
        .scan(
            subject,
            floor,
            (sequence, timeMillis, tag, _) -> {
              var record = new MessageRecord();
              if (!stores.read(subject, sequence, record)) {
                boolean delayed =
                    SleepTag.isAsleep(tag)
                        || timeMillis + Tag.delaySeconds(tag) * 1000L > stores.streamMillis();
                expected.put(sequence, delayed ? Message.State.DELAYED : Message.State.VISIBLE);
              } else if (record.isLeased()) {
                boolean hidden = record.untilMillis() > stores.stateMillis();
                expected.put(sequence, hidden ? Message.State.IN_FLIGHT : Message.State.VISIBLE);
              }
              return true;
            });

    var listed = new TreeMap<Long, Message.State>();
    queue.list().forEach(message -> listed.put(message.sequence(), message.state()));
    assertThat(listed).isEqualTo(expected);
    assertThat(queue.tally())
        .isEqualTo(
            new Tally(
                Collections.frequency(expected.values(), Message.State.VISIBLE),
                Collections.frequency(expected.values(), Message.State.IN_FLIGHT),
                Collections.frequency(expected.values(), Message.State.DELAYED)));
  }
}
