package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongDelayTest {
  private static final int SECONDS = 1_000;
  private static final long MILLIS = SECONDS * 1000L;
  private static final int FORTNIGHT_SECONDS = 14 * 24 * 3600;
  private static final Rules KEEPS_A_MINUTE = new Rules(false, 60, 2_000_000, null);

  private SimulatedShards shards = new SimulatedShards(1);
  private TestQueue queue = shards.queue(STANDARD);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20})
  void aMessageIsOnTimeHoweverManyFailoversItSleepsThrough(int failovers) {
    long dueMillis = shards.simulation.nowMillis() + MILLIS;
    queue.sendDelayed("job", SECONDS);
    for (int i = 0; i < failovers; i++) {
      shards.simulation.runFor(10_000);
      int leader = shards.nodes.leader(SimulatedShards.streamGroup(0));
      shards.nodes.powerCut(leader);
      shards.simulation.runFor(5_000);
      shards.nodes.restart(leader);
    }

    assertThat(millisLate(dueMillis)).isBetween(0L, 1_000L);
  }

  @Test
  void anOutageCountsIfOneReplicaStaysUp() {
    long dueMillis = shards.simulation.nowMillis() + MILLIS;
    queue.sendDelayed("job", SECONDS);
    for (int survivor : shards.nodes.ids()) {
      shards.simulation.runFor(10_000);
      var others = shards.nodes.ids().stream().filter(node -> node != survivor).toList();
      others.forEach(shards.nodes::powerCut);
      shards.simulation.runFor(100_000);
      others.forEach(shards.nodes::restart);
    }

    assertThat(millisLate(dueMillis)).isBetween(0L, 1_000L);
  }

  @Test
  void aRestartOfAllAddsLittleMoreThanItsOutage() {
    long dueMillis = shards.simulation.nowMillis() + MILLIS;
    queue.sendDelayed("job", SECONDS);
    shards.simulation.runFor(MILLIS - 50_000);
    long downMillis = shards.simulation.nowMillis();
    shards.restartAll();
    assertThat(queue.tally()).isEqualTo(new Tally(0, 0, 1));
    long outageMillis = shards.simulation.nowMillis() - downMillis;

    assertThat(millisLate(dueMillis)).isBetween(0L, outageMillis + 1_000);
  }

  @Test
  void itIsCountedListedAndPurgedWhileItWaits() {
    queue.sendDelayed("job", FORTNIGHT_SECONDS);
    shards.simulation.runFor(10_000);

    var listed = queue.list().getFirst();
    assertThat(listed.state()).isEqualTo(Message.State.DELAYED);
    assertThat(listed.hiddenMillis() / 1000)
        .isBetween(FORTNIGHT_SECONDS - 11L, FORTNIGHT_SECONDS - 10L);
    assertThat(bodies(queue.call(new Call.Get(listed.serial())).messages())).containsExactly("job");
    assertThat(queue.call(new Call.Count()).oldestAgeMillis()).isZero();

    queue.purge();
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
    shards.simulation.runFor(5_000);
    assertThat(queue.heldBytes() + shards.chargedBytes()).isZero();
  }

  @Test
  void theAgeIsNotThatOfALaterMessageWhichIsGone() {
    queue.sendDelayed("young", SECONDS);
    queue.send("old");
    var old = queue.receiveOne(2 * SECONDS);
    shards.simulation.runFor(MILLIS + 5_000);
    assertThat(queue.call(new Call.Count()).oldestAgeMillis()).isGreaterThan(MILLIS);

    queue.delete(old);

    assertThat(queue.call(new Call.Count()).oldestAgeMillis()).isBetween(3_000L, 7_000L);
  }

  @Test
  void theAgeMissesNoMessageBehindManyThatAreGoneButKept() {
    var dead = shards.queueOn(1, STANDARD);
    queue.deadLetterTo(dead.part, 1);
    shards.nodes.powerCut(3);
    for (int i = 0; i < 300; i++) {
      queue.sendDelayed("young", SECONDS);
      queue.send("poison");
      queue.receiveOne(0);
    }
    assertThat(queue.receive(1, 0)).isEmpty();
    queue.send("stuck");

    shards.simulation.runFor(MILLIS + 5_000);

    assertThat(queue.call(new Call.Count()).oldestAgeMillis()).isGreaterThan(MILLIS);
  }

  @Test
  void retentionBeginsWhenItIsDue() {
    queue.configure(KEEPS_A_MINUTE);
    queue.sendDelayed("later", 2 * SECONDS);
    queue.sendDelayed("sooner", SECONDS);

    shards.simulation.runFor(MILLIS + 59_000);
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 1));
    shards.simulation.runFor(4_000);
    assertThat(queue.tally()).isEqualTo(new Tally(0, 0, 1));
    shards.simulation.runFor(MILLIS - 4_000);
    assertThat(queue.drain()).containsExactly("later");
  }

  @Test
  void messagesBehindItExpireOnTimeAndForGood() {
    queue.configure(KEEPS_A_MINUTE);
    queue.send(numbered("before", 100));
    queue.sendDelayed("j", SECONDS);
    queue.send(numbered("behind", 3_000));
    queue.sendDelayed("short", 100);
    for (int i = 0; i < 20; i++) queue.receive(10, 600);
    var held = queue.receiveOne(600);

    shards.simulation.runFor(61_000);
    assertThat(queue.tally()).isEqualTo(new Tally(0, 0, 1));
    assertThat(queue.delete(held)).isEqualTo(Reply.Verdict.STALE_RECEIPT);

    queue.configure(STANDARD);
    shards.restartAll();
    shards.simulation.runFor(MILLIS);
    assertThat(queue.heldBytes()).isEqualTo(1);
    assertThat(queue.drain()).containsExactly("j");
  }

  @Test
  @KnownBug("A queue with a long delay answers only sends while very many of its messages expire")
  void aMassExpiryBehindItHoldsUpNoReceive() {
    long plainMillis = millisToReceiveAfterAMassExpiry(0);

    assertThat(millisToReceiveAfterAMassExpiry(SECONDS)).isLessThan(plainMillis + 100);
  }

  @Test
  void manyTakeNoMemoryAndNoStepsToLoad() {
    shards = new SimulatedShards(1, new SimulatedShards.Sizes(1_000, 1, _ -> 1 << 30));
    queue = shards.queue(STANDARD);
    queue.sendAll(
        IntStream.range(0, 40_000)
            .mapToObj(i -> queue.outgoing("m", i % 2 == 0 ? SECONDS + i : 0, 0))
            .toList());
    assertThat(queue.drain()).hasSize(20_000);
    shards.simulation.runFor(10_000);
    long downMillis = shards.simulation.nowMillis();
    shards.restartAll();

    assertThat(queue.tally()).isEqualTo(new Tally(0, 0, 20_000));
    // A step of loading takes a simulated millisecond.
    assertThat(shards.simulation.nowMillis() - downMillis).isLessThan(10_000);
    assertThat(shards.chargedBytes()).isLessThanOrEqualTo(512);
  }

  @Test
  void manyWakeOverManyCommands() {
    queue.sendAll(
        IntStream.range(0, 50_000).mapToObj(_ -> queue.outgoing("m", SECONDS, 0)).toList());
    shards.simulation.runFor(MILLIS - 30_000);
    shards.nodes.ids().forEach(shards.nodes::isolate);
    shards.simulation.runFor(40_000);
    var woken = new ArrayList<Integer>();
    shards.local(1, 0).stream()
        .listen(
            new Stream.Listener() {
              @Override
              public void woke(long subject, LongList sequences) {
                woken.add(sequences.size());
              }

              @Override
              public void appended(long subject, long sequence, long millis, long tag, int bytes) {}

              @Override
              public void reloaded() {}
            });

    shards.nodes.heal();
    shards.simulation.runFor(5_000);

    assertThat(queue.tally()).isEqualTo(new Tally(50_000, 0, 0));
    assertThat(woken).isNotEmpty().allMatch(count -> count < 10_000);
  }

  @Test
  void itCanBecomeADeadLetter() {
    var dead = shards.queueOn(1, STANDARD);
    queue.deadLetterTo(dead.part, 1);
    queue.sendDelayed("job", SECONDS);
    shards.simulation.runFor(MILLIS + 1_000);
    queue.receiveOne(0);

    assertThat(queue.receive(1, 0)).isEmpty();
    shards.simulation.runFor(1_000);
    assertThat(dead.receiveOne(30).receiveCount()).isEqualTo(2);
  }

  private long millisToReceiveAfterAMassExpiry(int delaySeconds) {
    queue = shards.queue(STANDARD);
    queue.sendDelayed("first", delaySeconds);
    queue.send(numbered("", 100_000));
    shards.simulation.runFor(62_000);
    queue.send("fresh");
    queue.configure(KEEPS_A_MINUTE);
    long beganMillis = shards.simulation.nowMillis();
    assertThat(bodies(queue.receive(10, 30))).containsExactly("fresh");
    return shards.simulation.nowMillis() - beganMillis;
  }

  private long millisLate(long dueMillis) {
    while (queue.call(queue.receiveCall(1, 30, 20_000)).messages().isEmpty()) {
      assertThat(shards.simulation.nowMillis()).isLessThan(dueMillis + MILLIS);
    }
    return shards.simulation.nowMillis() - dueMillis;
  }
}
