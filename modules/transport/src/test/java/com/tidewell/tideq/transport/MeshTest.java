package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class MeshTest {
  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    var large = new byte[Peers.MAX_MESSAGE_BYTES];
    new SplittableRandom(1).nextBytes(large);
    one.assertReaches(two);

    one.send(2, Bytes.wrap(large));
    one.send(2, Bytes.EMPTY);

    var next = two.received.take();
    while (next.equals(Bytes.utf8("from 1"))) next = two.received.take();
    assertThat(next).isEqualTo(Bytes.wrap(large));
    assertThat(two.received.take()).isEqualTo(Bytes.EMPTY);
    assertThat(two.lastStamp).isEqualTo(TestNetwork.STAMP);
  }

  @Test
  void noMessageIsHeardBeforeTheGreetingHasBeenDealtWith() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    two.holdsGreetings = true;

    one.send(2, Bytes.utf8("vote for me"));
    var proceed = two.heldGreetings.take();

    assertThat(two.received.poll(200, TimeUnit.MILLISECONDS)).isNull();
    proceed.run();
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("vote for me"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStaleLinkCarriesNothingUntilItsEndsHaveGreetedAgain(boolean atSender) throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.send(2, Bytes.utf8("first"));
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("first"));
    two.holdsGreetings = true;
    two.lastStamp = 0;

    (atSender ? one : two).news.incrementAndGet();
    Runnable proceed;
    do {
      one.send(2, Bytes.utf8("second"));
    } while ((proceed = two.heldGreetings.poll(100, TimeUnit.MILLISECONDS)) == null);

    assertThat(two.received).isEmpty();
    assertThat(two.lastStamp).isEqualTo(atSender ? 0 : TestNetwork.STAMP);
    proceed.run();
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("second"));
    assertThat(one.lost).isEmpty();
    assertThat(two.lost).isEmpty();
  }

  @Test
  void anAnswerComesBackOnTheSameConnection() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    two.send(1, Bytes.utf8("question"));
    assertThat(one.received.take()).isEqualTo(Bytes.utf8("question"));

    network.addresses.clear();
    one.send(2, Bytes.utf8("answer"));

    assertThat(two.received.take()).isEqualTo(Bytes.utf8("answer"));
    assertThat(two.greetedBy).containsExactly(1);
  }

  @Test
  void twoNodesThatDialEachOtherAtOnceLoseNothingAndRaiseNoAlarm() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.holdsGreetings = true;
    two.holdsGreetings = true;
    one.send(2, Bytes.utf8("from 1"));
    two.send(1, Bytes.utf8("from 2"));
    var held = List.of(one.heldGreetings.take(), two.heldGreetings.take());
    one.holdsGreetings = false;
    two.holdsGreetings = false;

    held.forEach(Runnable::run);

    assertThat(two.received.take()).isEqualTo(Bytes.utf8("from 1"));
    assertThat(one.received.take()).isEqualTo(Bytes.utf8("from 2"));
    for (int round = 0; round < 20; round++) {
      one.send(2, Bytes.utf8("ping"));
      assertThat(two.received.take()).isEqualTo(Bytes.utf8("ping"));
      two.send(1, Bytes.utf8("pong"));
      assertThat(one.received.take()).isEqualTo(Bytes.utf8("pong"));
    }
    assertThat(one.lost).isEmpty();
    assertThat(two.lost).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void twoLoopsKeepTheirLinksToAPeerWithOnlyOne(int id) throws Exception {
    var large = network.start(id);
    var small = network.startWithOneLoop(2);

    for (int round = 0; round < 20; round++) {
      large.sendFromLane(round % 2, 2, Bytes.utf8("ping"));
      assertThat(small.received.poll(5, TimeUnit.SECONDS)).as("ping %d", round).isNotNull();
      small.send(id, Bytes.utf8("pong"));
      assertThat(large.received.poll(5, TimeUnit.SECONDS)).as("pong %d", round).isNotNull();
    }

    assertThat(small.greetedBy).containsExactly(id, id);
  }

  @Test
  void callsToManyPeersAreSpreadOverTheLoopsLinksAndKeepTheirOrder() throws Exception {
    var one = network.start(1);
    var peers = new ArrayList<TestNetwork.Node>();
    for (int id = 2; id <= 7; id++) {
      peers.add(network.start(id));
      one.send(id, Bytes.utf8("first"));
      assertThat(peers.getLast().received.take()).isEqualTo(Bytes.utf8("first"));
    }

    for (int call = 0; call < 50; call++) {
      for (int id = 2; id <= 7; id++) one.send(id, Bytes.utf8("call " + call));
    }

    for (var peer : peers) {
      for (int call = 0; call < 50; call++)
        assertThat(peer.received.take()).isEqualTo(Bytes.utf8("call " + call));
    }
    // Node 3 has now been dialled by the other loop too, whose link is the pool's for it.
    assertThat(peers.get(0).greetedBy).hasSize(1);
    assertThat(peers.get(1).greetedBy).hasSize(2);
  }

  @Test
  void anOverworkedLoopSendsThroughAnIdleOne() throws Exception {
    var two = network.start(2);
    long startNanos = System.nanoTime();
    var restsFromNanos = new AtomicLong(Long.MAX_VALUE);
    network.lastLoopsCpuNanos =
        () -> Math.min(System.nanoTime() - startNanos, restsFromNanos.get());
    var one = network.start(1);

    while (two.greetedBy.size() < 2) one.assertReaches(two);
    restsFromNanos.set(System.nanoTime() - startNanos);
    one.assertReaches(two);

    assertThat(two.greetedBy).containsExactly(1, 1);
    assertThat(one.lost).isEmpty();
  }

  @Test
  void aPeerThatStopsIsReported() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.assertReaches(two);

    one.loops.forEach(NettyLoop::close);

    assertThat(two.lost.take()).isEqualTo(1);
  }

  @Test
  void anIdleLinkClosesWithoutAlarmAndOpensAgainWhenNeeded() throws Exception {
    network.idleMillis = 40;
    var one = network.start(1);
    var two = network.start(2);

    one.assertReopensWithoutAlarm(two);
  }

  @Test
  void aLinkInUseStaysOpen() throws Exception {
    network.idleMillis = 2_000;
    var one = network.start(1);
    var two = network.start(2);

    for (int beat = 0; beat < 30; beat++) {
      one.assertReaches(two);
      Thread.sleep(100);
    }

    assertThat(two.greetedBy).containsExactly(1);
  }
}
