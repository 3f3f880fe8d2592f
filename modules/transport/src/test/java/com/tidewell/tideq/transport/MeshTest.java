package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    assertThat(one.parted.poll(10, TimeUnit.SECONDS)).isEqualTo(2);
    assertThat(two.parted.poll(10, TimeUnit.SECONDS)).isEqualTo(1);
    assertThat(one.lost).isEmpty();
    assertThat(two.lost).isEmpty();
  }

  @Test
  void aLinkThatIsPartedAsSoonAsItOpensIsDialledAgainByTheNextMessage() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    for (int i = 0; i < 20; i++) {
      one.send(2, Bytes.utf8("kept"));
      assertThat(two.received.poll(10, TimeUnit.SECONDS)).isEqualTo(Bytes.utf8("kept"));

      one.news.incrementAndGet();
      one.send(2, Bytes.utf8("dropped"));
      assertThat(one.parted.poll(10, TimeUnit.SECONDS)).isEqualTo(2);
    }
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
  @CsvSource({"1, 1", "1, 2", "3, 1", "3, 2"})
  void twoThreadsShareOneLinkToAPeerThatUsesOnlyOne(int id, int peersLoops) throws Exception {
    var large = network.start(id, 2, 2);
    var small = network.start(2, peersLoops, 1);

    for (int round = 0; round < 20; round++) {
      large.sendFromLane(round % 2, 2, Bytes.utf8("ping"));
      assertThat(small.received.poll(5, TimeUnit.SECONDS)).as("ping %d", round).isNotNull();
      small.send(id, Bytes.utf8("pong"));
      assertThat(large.received.poll(5, TimeUnit.SECONDS)).as("pong %d", round).isNotNull();
    }

    assertThat(small.greetedBy).containsExactly(id);
  }

  @Test
  void callsToManyPeersAreSpreadOverTheThreadsLinksAndKeepTheirOrder() throws Exception {
    var one = network.start(1, 2, 2);
    var peers = new ArrayList<TestNetwork.Node>();
    for (int id = 2; id <= 7; id++) {
      peers.add(network.start(id, 2, 2));
      peers.getLast().send(1, Bytes.utf8("first"));
      assertThat(one.received.take()).isEqualTo(Bytes.utf8("first"));
    }
    for (int id = 2; id <= 7; id++) awaitLink(one, id, true, (1 + id) % 2);

    for (int call = 0; call < 50; call++) {
      for (int id = 2; id <= 7; id++) one.send(id, Bytes.utf8("call " + call));
    }

    for (var peer : peers) {
      for (int call = 0; call < 50; call++)
        assertThat(peer.received.take()).isEqualTo(Bytes.utf8("call " + call));
    }
    assertThat(peers.get(0).greetedBy).hasSize(2);
    assertThat(peers.get(1).greetedBy).as("node 3's calls share the first link").hasSize(1);
  }

  @Test
  void callsThatABusyThreadHoldsBackLeaveThoughNothingFollowsThem() throws Exception {
    var one = network.startWithOneLoop(1);
    var peers = new ArrayList<TestNetwork.Node>();
    for (int id = 2; id <= 9; id++) peers.add(network.startWithOneLoop(id));
    var busy = new AtomicBoolean(true);
    TestLoops.keepBusy(one.loops.getFirst(), busy::get);
    TestLoops.await(() -> one.group.thread(0).linger().holdNanos(peers.size()) > 0);
    busy.set(false);

    for (int round = 0; round < 5; round++) {
      var call = Bytes.utf8("call " + round);
      one.loops
          .getFirst()
          .execute(() -> {
            for (int id = 2; id <= 9; id++)
              one.mesh.peers(0).send(id, TestNetwork.PORT, out -> out.raw(call));
          });

      for (var peer : peers) assertThat(peer.received.take()).isEqualTo(call);
    }
  }

  @Test
  void aThreadThatWasBusyLingersNoMoreOnceItIsIdle() throws Exception {
    var one = network.startWithOneLoop(1);
    var linger = one.group.thread(0).linger();
    var busy = new AtomicBoolean(true);
    TestLoops.keepBusy(one.loops.getFirst(), busy::get);
    TestLoops.await(() -> linger.restNanos(0, true) > 0);

    busy.set(false);

    while (linger.restNanos(0, true) > 0) {
      Thread.sleep(100);
      one.assertReaches(one);
    }
    assertThat(linger.holdNanos(100)).isZero();
  }

  @Test
  void anOverworkedThreadSendsThroughAnIdleOneUntilItHasRested() throws Exception {
    var one = network.start(1, 2, 2);
    var two = network.start(2, 2, 2);
    two.assertReaches(one);
    awaitLink(one, 2, false, 1);
    var busy = new AtomicBoolean(true);

    TestLoops.keepBusy(one.loops.getLast(), busy::get);
    awaitLink(one, 2, false, 0);
    one.assertReaches(two);
    busy.set(false);
    while (one.group.isOverworked(1)) one.assertReaches(two);

    awaitLink(one, 2, false, 1);
    assertThat(two.greetedBy).as("one link for each thread").containsExactly(1, 1);
    assertThat(one.lost).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noMessageIsLostOrRepeatedWhileBothNodesChangeTheirThreads(int to) throws Exception {
    var nodes = List.of(network.start(1, 4, 1), network.start(2, 4, 1));
    var target = nodes.get(to - 1);
    var random = new SplittableRandom(1);

    for (int round = 0; round < 100; round++) {
      var sent = new HashSet<Bytes>();
      for (int i = 0; i < 40; i++) {
        var message = Bytes.utf8(round + "/" + i);
        sent.add(message);
        nodes.getFirst().sendFromLane(i % 4, to, message);
        if (i % 10 == 0) nodes.get(random.nextInt(2)).group.spreadOver(random.nextInt(1, 5), 0);
      }
      // It tells the sender how many threads the other uses.
      nodes.getLast().send(1, Bytes.EMPTY);
      while (!sent.isEmpty()) {
        var message = target.received.take();
        if (message.length() > 0) assertThat(sent.remove(message)).isTrue();
      }
    }

    nodes.forEach(node -> assertThat(node.lost).isEmpty());
  }

  /** Waits until what the node's last thread sends takes the link of that thread. */
  private static void awaitLink(TestNetwork.Node from, int to, boolean isCall, int thread) {
    TestLoops.await(() -> {
      var link = from.mesh.peer(to).linkFor(LinkKind.BULK, 1, isCall);
      return link.isOpen() && link.thread().index() == thread;
    });
  }

  @Test
  void aNodeWithNoVersionMeetsTheLastReleaseOnlyOnceThatIsFinalized() {
    new Hello.Protocols(11, 11).requireFitFor(ClusterVersion.NONE);
    Hello.Protocols.from(ClusterVersion.NONE).requireFitFor(ClusterVersion.NONE);

    assertThatThrownBy(() -> new Hello.Protocols(10, 11).requireFitFor(ClusterVersion.NONE))
        .hasMessageContaining("tideq migrate");
  }

  @Test
  void anEmptyDiskOfTheLastReleaseIsGreetedUntilTheUpgradeIsFinalized() {
    new Hello.Protocols(10, 11).requireFitFor(ClusterVersion.V9);

    assertThatThrownBy(() -> new Hello.Protocols(10, 11).requireFitFor(ClusterVersion.V10))
        .hasMessageEndingWith("upgrade the peer");
  }

  @Test
  void aNodeOfTheCurrentVersionRefusesTheLastReleaseAndSaysWhich() {
    var lastRelease = new Hello.Protocols(11, 11);

    Hello.Protocols.from(ClusterVersion.V9).requireOverlap(lastRelease);
    assertThatThrownBy(
            () -> Hello.Protocols.from(ClusterVersion.CURRENT).requireOverlap(lastRelease))
        .hasMessageEndingWith("upgrade the peer");
  }

  @Test
  void aPeerThatStopsIsReported() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.assertReaches(two);

    one.group.close();

    assertThat(two.lost.take()).isEqualTo(1);
  }

  @Test
  void aDeadPeerIsDialledEverMoreRarelyAndReachedOnceItIsBack() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    two.assertReaches(one);
    one.group.close();

    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    while (System.nanoTime() - endNanos < 0) {
      two.send(1, Bytes.EMPTY);
      Thread.sleep(5);
    }

    assertThat(two.lost).hasSizeLessThan(30);
    two.assertReaches(network.start(1));
  }

  @Test
  void aQuestionToAPeerThatHasLongBeenDeadStillFailsAtOnce() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    two.assertReaches(one);
    one.group.close();
    assertThat(two.lost.take()).isEqualTo(1);

    for (int question = 0; question < 8; question++) {
      Thread.sleep(4 * RedialPace.LEAST_MILLIS);
      two.lost.clear();
      two.sendUrgent(1, Ports.CONTROL, Bytes.EMPTY);
      assertThat(two.lost.poll(10, TimeUnit.SECONDS)).isEqualTo(1);
    }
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

  @Test
  void aNodeWhoseDiallingIsNeverAnsweredUsesThePeersConnection() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.callBack(2);
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      network.addresses.put(2, (InetSocketAddress) silent.getLocalSocketAddress());
      one.send(2, Bytes.utf8("lost"));

      try (var _ = silent.accept()) {
        two.assertReaches(one);
        one.assertReaches(two);
      }
    }
  }

  @Test
  void aProbeDoesNotPassWhereACallCannot() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.callBack(2);
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      network.addresses.put(2, (InetSocketAddress) silent.getLocalSocketAddress());
      two.sendUrgent(1, TestNetwork.OTHER_PORT, Bytes.utf8("heartbeat"));
      one.received.take();

      one.sendUrgent(2, TestNetwork.PORT, Bytes.utf8("probe"));
      one.sendUrgent(2, TestNetwork.OTHER_PORT, Bytes.utf8("heartbeat"));

      assertThat(two.received.take()).isEqualTo(Bytes.utf8("heartbeat"));
    }
  }

  @Test
  void answersTakeAnyOpenLinkWhileTheirOwnCannotBeDialled() throws Exception {
    var one = network.start(1, 3, 3);
    var two = network.start(2, 3, 3);
    one.callBack(2);
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      network.addresses.put(2, (InetSocketAddress) silent.getLocalSocketAddress());
      two.sendUrgent(1, TestNetwork.OTHER_PORT, Bytes.EMPTY);
      one.received.take();
      one.sendUrgent(2, TestNetwork.OTHER_PORT, Bytes.EMPTY);
      two.received.take();
      two.sendFromLane(1, 1, Bytes.utf8("call"));
      one.received.take();

      one.assertReaches(two);
    }
  }
}
