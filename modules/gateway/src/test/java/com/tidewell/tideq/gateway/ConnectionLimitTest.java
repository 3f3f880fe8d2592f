package com.tidewell.tideq.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.gateway.TestNode.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitTest {
  private static final int MAX = 64;
  private static final int LARGE_MAX = 512;
  private static final String JOBS = "{'QueueUrl':'jobs'}";

  private final TestNode node =
      new TestNode(new GatewaySettings(TestNode.SECRET, null, 64 << 20, MAX));

  @BeforeEach
  void createQueues() {
    for (var key : List.of(FakeCatalog.TENANT, FakeCatalog.STRANGER))
      node.exchange(node.request(key, "AmazonSQS.CreateQueue", "{'QueueName':'jobs'}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "POST / HT", "GET /health/live HTTP/1.1\r\nHost: x\r\n\r\n"})
  void connectionsWithoutASignedCallGiveWayBeforeOlderOnesWithOne(String sent) {
    var workers = many(MAX / 2, () -> receive(FakeCatalog.TENANT));

    var crowd = many(10 * MAX, () -> node.connect().write(sent));

    assertThat(countOpen(workers)).isEqualTo(MAX / 2);
    assertThat(countOpen(crowd)).isEqualTo(MAX / 2);
    assertThat(node.call("ReceiveMessage", JOBS).status()).isEqualTo(200);
  }

  @Test
  void aLoopThatGetsItsFirstClientsInAFloodTakesTheirRoomFromTheFlood() {
    var crowd = many(MAX, node::connect);
    var late = node.anotherLoop();

    var workers = many(MAX / 4, () -> late.connect().write(late.request("ListQueues", "{}")));
    var laterCrowd = many(10 * MAX, late::connect);

    assertThat(countOpen(workers)).isEqualTo(MAX / 4);
    assertThat(countOpen(crowd) + countOpen(laterCrowd)).isEqualTo(MAX - MAX / 4);
  }

  @Test
  void manyThatMoveAtOnceOustNoSignedConnectionWhileTheOtherLoopIsBusy() {
    var crowd = many(MAX, node::connect);
    var late = node.anotherLoop();
    var waiting = new ArrayList<Runnable>();
    node.loop.executor = waiting::add;

    var workers = many(MAX / 4, () -> late.connect().write(late.request("ListQueues", "{}")));
    var moved = many(MAX / 8, late::connect);
    waiting.forEach(Runnable::run);

    assertThat(countOpen(workers)).isEqualTo(MAX / 4);
    assertThat(countOpen(crowd) + countOpen(moved)).isEqualTo(MAX - MAX / 4);
  }

  @Test
  void aNewClientIsNotOustedByTheNextWhileOldOnesAreIdle() {
    many(MAX, () -> receive(FakeCatalog.TENANT));

    assertThat(countOpen(many(3, node::connect))).isEqualTo(3);
  }

  @Test
  void connectionsInUseStayWhileOthersHaveLongBeenIdle() {
    var inUse = many(4, () -> receive(FakeCatalog.TENANT));
    many(MAX - 4, () -> receive(FakeCatalog.TENANT));
    node.loop.runFor(2_000);
    inUse.forEach(socket -> socket.write(node.request("ListQueues", "{}")));

    many(4, () -> receive(FakeCatalog.TENANT));

    assertThat(countOpen(inUse)).isEqualTo(4);
  }

  @Test
  void theLongCallsOfTheTenantWithMostConnectionsGiveWay() {
    node.shards.holding = true;
    var few = many(4, () -> receive(FakeCatalog.STRANGER));
    var most = many(MAX - 4, () -> receive(FakeCatalog.TENANT));
    assertThat(node.connect().channel().isOpen()).as("while all calls are new").isFalse();
    node.loop.runFor(1_000);

    var later = many(4, () -> receive(FakeCatalog.STRANGER));

    assertThat(countOpen(few) + countOpen(later)).isEqualTo(8);
    assertThat(countOpen(most)).isEqualTo(MAX - 8);
  }

  @Test
  void aConnectionInUseGivesWayWithItsNextAnswer() {
    var large = largeNode();
    var inUse = many(LARGE_MAX, () -> listOn(large));

    var newcomers = many(4, () -> listOn(large));

    assertThat(countOpen(newcomers)).isEqualTo(4);
    assertThat(countOpen(inUse)).isEqualTo(LARGE_MAX);
    for (var socket : inUse) {
      var answer = requireNonNull(socket.write(large.request("ListQueues", "{}")).read());
      assertThat(answer.status()).isEqualTo(200);
      assertThat(socket.channel().isOpen())
          .isNotEqualTo(answer.head().contains("onnection: close"));
    }
    assertThat(countOpen(inUse)).isEqualTo(LARGE_MAX - 4);
  }

  @Test
  void onlyAFewMayBeLeavingAndThoseThatMakeNoCallAreClosed() {
    var large = largeNode();

    var all = many(2 * LARGE_MAX, () -> listOn(large));
    assertThat(countOpen(all)).isBetween(LARGE_MAX + 1L, LARGE_MAX + LARGE_MAX / 64L);

    large.loop.runFor(2_000);
    assertThat(countOpen(all)).isEqualTo(LARGE_MAX);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500})
  void aConnectionThatIsLeavingIsNotCutInItsCallWhileOthersAreIdle(int callMillis) {
    var large = largeNode();
    large.call("CreateQueue", "{'QueueName':'jobs'}");
    var inUse = many(LARGE_MAX + 4, () -> listOn(large));
    var calling = inUse.stream().filter(socket -> socket.channel().isOpen()).limit(32).toList();
    large.shards.holding = true;
    calling.forEach(socket -> socket.write(large.request("ReceiveMessage", JOBS)));
    large.loop.runFor(callMillis);
    inUse.stream()
        .filter(socket -> socket.channel().isOpen() && !calling.contains(socket))
        .forEach(socket -> socket.write(large.request("ListQueues", "{}")));

    many(LARGE_MAX / 8, () -> large.connect().write(large.request("ListQueues", "{}")));

    assertThat(countOpen(calling)).isEqualTo(calling.size());
  }

  private static TestNode largeNode() {
    return new TestNode(new GatewaySettings(TestNode.SECRET, null, 64 << 20, LARGE_MAX));
  }

  private static Socket listOn(TestNode node) {
    var socket = node.connect().write(node.request("ListQueues", "{}"));
    assertThat(socket.read()).isNotNull();
    return socket;
  }

  private Socket receive(AccessKey key) {
    return node.connect().write(node.request(key, "AmazonSQS.ReceiveMessage", JOBS));
  }

  @CanIgnoreReturnValue
  private static List<Socket> many(int count, Supplier<Socket> connect) {
    return Stream.generate(connect).limit(count).toList();
  }

  private static long countOpen(List<Socket> sockets) {
    return sockets.stream().filter(socket -> socket.channel().isOpen()).count();
  }
}
