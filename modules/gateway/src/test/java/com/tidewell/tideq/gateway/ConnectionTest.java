package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.NodeMemory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
  private static final String HEALTH = "GET /health/ready HTTP/1.1\r\nHost: x\r\n\r\n";
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'hello'}";

  private final TestNode node = new TestNode(1 << 20);

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void readinessNeedsNoSignatureAndFollowsTheNode() {
    assertThat(node.exchange(HEALTH).status()).isEqualTo(200);
    node.catalog.ready = false;
    assertThat(node.exchange(HEALTH).status()).isEqualTo(503);
  }

  @Test
  void aRequestThatArrivesAByteAtATimeIsServed() {
    var socket = node.connect();
    node.request("SendMessage", SEND).chars().forEach(c -> socket.write(Character.toString(c)));
    assertThat(socket.read().text("/MD5OfMessageBody"))
        .isEqualTo("5d41402abc4b2a76b9719d911017c592");
  }

  @Test
  void pipelinedRequestsWaitForTheOneBefore() {
    node.shards.holding = true;
    var socket = node.connect().write(node.request("SendMessage", SEND) + HEALTH + HEALTH);
    assertThat(socket.read()).isNull();
    assertThat(socket.channel().config().isAutoRead()).isFalse();

    node.shards.held.getFirst().complete(new Reply.Sent(List.of(1L)));

    assertThat(socket.read().body()).contains("MessageId");
    assertThat(socket.read().body()).isEqualTo("ready\n");
    assertThat(socket.read().body()).isEqualTo("ready\n");
    assertThat(socket.channel().config().isAutoRead()).isTrue();
  }

  @Test
  void aLoopGivesUpAClientThatBelongsElsewhereWithoutClosingIt() {
    node.shards.holding = true;
    var send = node.request("SendMessage", SEND);
    var sockets = List.of(node.connect().write(send), node.connect().write(send));
    node.loop.keptClients = _ -> !node.movedAway.isEmpty();

    node.shards.held.forEach(held -> held.complete(new Reply.Sent(List.of(1L))));

    assertThat(sockets).allSatisfy(socket -> assertThat(socket.read().status()).isEqualTo(200));
    var moved = sockets.getFirst();
    assertThat(node.movedAway).containsExactly(moved.channel());
    assertThat(moved.channel().config().isAutoRead()).isFalse();
    node.serve(moved.channel());
    assertThat(moved.channel().config().isAutoRead()).isTrue();
    assertThat(moved.write(HEALTH).read().body()).isEqualTo("ready\n");
  }

  @Test
  void aSilentClientThatBelongsElsewhereMovesToo() {
    var socket = node.connect();
    node.loop.keptClients = _ -> false;

    node.loop.runFor(2_000);

    assertThat(node.movedAway).containsExactly(socket.channel());
    assertThat(socket.channel().isOpen()).isTrue();
  }

  @Test
  void aClientThatHasMoreToAskStaysOnItsLoop() {
    node.shards.holding = true;
    var send = node.request("SendMessage", SEND);
    var socket = node.connect().write(send + send);
    node.loop.keptClients = _ -> false;

    node.shards.held.getFirst().complete(new Reply.Sent(List.of(1L)));

    assertThat(socket.read().status()).isEqualTo(200);
    assertThat(node.shards.held).hasSize(2);
    assertThat(node.movedAway).isEmpty();
  }

  @Test
  void aChunkedBodyIsPutTogether() {
    var head =
        TestNode.head("/")
            .putHeader("X-Amz-Target", "AmazonSQS.SendMessage")
            .putHeader("Transfer-Encoding", "chunked");
    String request =
        node.sign(FakeCatalog.TENANT, head, Bytes.utf8(SEND.replace('\'', '"')).toArray());
    int start = request.indexOf("\r\n\r\n") + 4;
    String rest = request.substring(start + 10);
    var socket =
        node.connect()
            .write(
                request.substring(0, start)
                    + "A\r\n"
                    + request.substring(start, start + 10)
                    + "\r");
    socket.write("\n%x\r\n%s\r\n0\r\n\r\n".formatted(rest.length(), rest) + HEALTH);

    assertThat(socket.read().status()).isEqualTo(200);
    assertThat(socket.read().body()).isEqualTo("ready\n");
  }

  @Test
  void aLongHeadIsServedAndAnEndlessOneRefused() {
    assertThat(node.call("SendMessage", SEND, "X-Note", "x".repeat(20_000)).status())
        .isEqualTo(200);
    assertThat(node.exchange("GET /" + "x".repeat(40_000)).status()).isEqualTo(400);
  }

  @Test
  void closingAConnectionCancelsItsWaitingReceive() {
    node.shards.holding = true;
    node.connect()
        .write(node.request("ReceiveMessage", "{'QueueUrl':'jobs','WaitTimeSeconds':20}"))
        .close();
    assertThat(node.shards.held.getFirst()).isCancelled();
  }

  @Test
  void overloadIsRefusedRetryablyUntilCallsFinish() {
    String large = node.request("SendMessage", SEND.replace("hello", "x".repeat(300_000)));
    node.shards.holding = true;
    var first = node.connect().write(large);
    var second = node.connect().write(large);

    var refusal = second.read();
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.head()).contains("Retry-After: 1", "x-amz-retry-after: 1000");
    assertThat(refusal.body()).contains("memory for unanswered calls");
    assertThat(node.shards.held).hasSize(1);

    node.shards.holding = false;
    node.shards.held.getFirst().complete(new Reply.Sent(List.of(1L)));
    assertThat(first.read().status()).isEqualTo(200);
    assertThat(second.write(large).read().status()).isEqualTo(200);
  }

  @Test
  void theRouterIsToldWhatACallPinsHoweverWellItsBodyCompresses() {
    node.call("SendMessage", SEND.replace("hello", "x".repeat(100_000)));

    assertThat(node.shards.pinnedBytes).isBetween(200_000L, 210_000L);
  }

  @Test
  void theCatalogIsToldWhatACallToAnUnknownQueueOrWithAnUnknownKeyPins() {
    String large = "{'QueueUrl':'absent','MessageBody':'" + "x".repeat(100_000) + "'}";

    node.call("SendMessage", large);
    for (String keyId : List.of("UNKNOWNKEY", Gateway.adminKey(Bytes.utf8("another")).id()))
      node.exchange(node.request(new AccessKey(keyId, "x", 0), "AmazonSQS.SendMessage", large));

    assertThat(node.catalog.pinnedBytes).isBetween(200_000L, 210_000L);
    assertThat(node.tenants.pinnedBytes).isBetween(200_000L, 210_000L);
    assertThat(node.tenants.adminKeys().pinnedBytes).isBetween(200_000L, 210_000L);
  }

  @Test
  void requestsThatAreCutOffGiveTheirMemoryBack() {
    String large = node.request("SendMessage", SEND.replace("hello", "x".repeat(300_000)));
    for (int i = 0; i < 10; i++) node.connect().write(large.substring(0, 200_000)).close();
    assertThat(node.exchange(large).status()).isEqualTo(200);
  }

  @Test
  void anOversizedRequestIsRefusedBeforeItsBodyAndTheConnectionGoesOn() {
    var socket = node.connect().write("POST / HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n");
    assertThat(socket.read().status()).isEqualTo(413);
    assertThat(socket.write("x".repeat(8_000_000)).write(HEALTH).read().status()).isEqualTo(200);
  }

  @Test
  void aClientThatAsksForLeaveToSendItsBodyGetsIt() {
    String request = node.request("SendMessage", SEND, "Expect", "100-continue");
    int bodyStart = request.indexOf("\r\n\r\n") + 4;
    var socket = node.connect().write(request.substring(0, bodyStart));
    assertThat(socket.read().status()).isEqualTo(100);
    assertThat(socket.write(request.substring(bodyStart)).read().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not http\r\n\r\n",
        "POST / HTTP/1.1\nHost: x\n\n",
        "POST / HTTP/1.1\r\nHost : x\r\n\r\n",
        "POST / HTTP/1.1\r\nHost: x\r\n folded\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        "POST / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: -4\r\n\r\n",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void malformedHttpIsRefusedAndTheConnectionClosed(String request) {
    var socket = node.connect().write(request);
    assertThat(socket.read().status()).isEqualTo(400);
    assertThat(socket.channel().isOpen()).isFalse();
  }

  @Test
  void aHeadThatTricklesInIsRefusedAfterTenSecondsWhileAnIdleConnectionStays() {
    var idle = node.connect();
    var slow = node.connect().write("POST / HTTP/1.1\r\n");
    for (int i = 0; i < 11; i++) {
      slow.write("a: b\r\n");
      node.loop.runFor(1_000);
    }
    assertThat(slow.read().status()).isEqualTo(408);
    assertThat(slow.channel().isOpen()).isFalse();
    assertThat(idle.write(HEALTH).read().status()).isEqualTo(200);
  }

  @Test
  void requestsThatWaitedThroughAPauseAreNeverRun() {
    String send = node.request("SendMessage", SEND);
    var open = node.connect();
    var halfRead = node.connect().write(send.substring(0, send.length() - 1));
    node.loop.pauseFor(11_000);

    halfRead.write("}");
    open.write(send);
    var acceptedByTheKernel = node.connect().write(send);

    assertThat(node.shards.calls).isEmpty();
    assertThat(List.of(open, halfRead, acceptedByTheKernel))
        .noneMatch(socket -> socket.channel().isOpen());
    node.loop.runFor(1_000);
    assertThat(node.exchange(send).status()).isEqualTo(200);
  }

  @Test
  void requestThatAKernelRepeatsAfterASleepAmongRestartedPeersIsNeverRun() {
    var clock = node.loop.clusterClock();
    clock.hear(clock.reading());
    var open = node.connect();
    node.loop.runFor(3_000);
    var restarted = new ClusterClock(() -> 0, () -> node.loop.wallMillis() + 32_000);

    clock.hear(restarted.reading());
    node.loop.runFor(5_000);
    open.write(node.request("SendMessage", SEND));

    assertThat(node.shards.calls).isEmpty();
    assertThat(open.channel().isOpen()).isFalse();
    assertThat(node.exchange(node.request("SendMessage", SEND)).status()).isEqualTo(200);
  }

  /** A health check without TLS must leave no connection behind. */
  @Test
  void aRefusalEndsAConnectionThatWasNotToBeKept() {
    node.shards.holding = true;
    String large = node.request("SendMessage", SEND.replace("hello", "x".repeat(300_000)));
    node.connect().write(large);

    var refused = node.connect().write(large.replaceFirst("HTTP/1.1", "HTTP/1.0"));

    assertThat(refused.read().status()).isEqualTo(503);
    assertThat(refused.channel().isOpen()).isFalse();
  }

  @Test
  void halfReadHeadsCountAgainstTheBudgetUntilTheirConnectionsClose() {
    var sockets =
        Stream.generate(() -> node.connect().write("GET /" + "x".repeat(30_000)))
            .limit(40)
            .toList();

    assertThat(sockets.getFirst().read()).isNull();
    assertThat(sockets.getLast().read().status()).isEqualTo(503);
    sockets.forEach(TestNode.Socket::close);
    assertThat(node.call("SendMessage", SEND.replace("hello", "x".repeat(400_000))).status())
        .isEqualTo(200);
  }

  @Test
  void idleConnectionsMakeRoomForNewOnesAndBusyOnesStay() {
    node.shards.holding = true;
    var busy = node.connect().write(node.request("SendMessage", SEND));

    var idle = Stream.generate(node::connect).limit(2_000).toList();

    assertThat(idle).filteredOn(socket -> socket.channel().isOpen()).hasSizeBetween(500, 1_000);
    assertThat(busy.channel().isOpen()).isTrue();
    assertThat(idle.getLast().write(HEALTH).read().status()).isEqualTo(200);
  }

  @Test
  void onlyAVerificationMayTakeOverAMinute() {
    node.shards.holding = true;
    var send = node.connect().write(node.request("SendMessage", SEND));
    var verify =
        node.connect()
            .write(
                node.request(
                    Gateway.adminKey(TestNode.SECRET), "TideqAdmin.VerifyShard", "{'shard':'0'}"));

    node.loop.runFor(600_000);
    node.catalog.verification.complete(List.of());

    assertThat(send.channel().isOpen()).isFalse();
    assertThat(verify.read().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsThatStopHalfwayGiveWayToOthers(boolean behindAProxy) {
    for (int length = 256 << 10; length >= 4 << 10; length /= 2) {
      for (int i = 0; i < 8; i++) {
        var socket = node.connect();
        if (behindAProxy) socket.write(node.request("SendMessage", SEND)).read();
        socket.write(
            "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: "
                + length
                + "\r\n\r\n"
                + " ".repeat(length / 2 + 1));
        node.loop.runFor(100);
      }
    }
    String send = node.request("SendMessage", SEND.replace("hello", "x".repeat(50_000)));

    var inPieces = node.connect().write(send.substring(0, 40_000));
    node.loop.runFor(1);

    assertThat(inPieces.write(send.substring(40_000)).read().status()).isEqualTo(200);
    assertThat(node.exchange(send).status()).isEqualTo(200);
  }

  @Test
  void uploadsThatKeepComingAreNotCutOffForNewerOnes() {
    String send = node.request("SendMessage", SEND.replace("hello", "x".repeat(110_000)));
    var sockets = Stream.generate(node::connect).limit(3).toList();

    for (int at = 0; at < send.length(); at += 10_000) {
      String piece = send.substring(at, Math.min(at + 10_000, send.length()));
      sockets.forEach(socket -> socket.write(piece));
      node.loop.runFor(300);
    }

    assertThat(sockets).extracting(socket -> socket.read().status()).containsOnly(200);
  }

  @Test
  void slowUploadsLeaveRoomForOneThatComesPromptlyInPieces() {
    String slow = node.request("SendMessage", SEND.replace("hello", "x".repeat(20_000)));
    String prompt = node.request("SendMessage", SEND.replace("hello", "x".repeat(40_000)));
    var sockets = Stream.generate(() -> node.connect().write(slow.substring(0, 6_000))).limit(24);
    var producers = sockets.toList();
    for (int at = 6_000; at < 18_000; at += 3_000) {
      node.loop.runFor(300);
      for (var producer : producers) producer.write(slow.substring(at, at + 3_000));
    }

    var quiet = node.connect().write(prompt.substring(0, 30_000));
    node.loop.runFor(1);

    assertThat(quiet.write(prompt.substring(30_000)).read().status()).isEqualTo(200);
  }

  @Test
  void slowUploadsThatAreSmallLeaveRoomToo() {
    String slow = node.request("SendMessage", SEND.replace("hello", "x".repeat(8_000)));
    var sockets = Stream.generate(() -> node.connect().write(slow.substring(0, 1_000))).limit(100);
    var producers = sockets.toList();
    for (int at = 1_000; at < 8_000; at += 1_000) {
      node.loop.runFor(300);
      for (var producer : producers) producer.write(slow.substring(at, at + 1_000));
    }

    assertThat(node.call("SendMessage", SEND.replace("hello", "x".repeat(40_000))).status())
        .isEqualTo(200);
  }

  @Test
  void smallRequestsThatHaveOnlyJustStoppedLeaveRoomToo() {
    String half = "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 6000\r\n\r\n" + " ".repeat(3_001);
    for (int i = 0; i < 100; i++) node.connect().write(half);

    assertThat(node.call("SendMessage", SEND.replace("hello", "x".repeat(15_000))).status())
        .isEqualTo(200);
  }

  @Test
  void theSmallestNodeTakesTheLargestMessageHoweverItIsEscaped() {
    var smallest = new TestNode(NodeMemory.SMALLEST.bytes(NodeMemory.Share.REQUESTS));
    smallest.call("CreateQueue", "{'QueueName':'jobs'}");

    var sent = smallest.call("SendMessage", SEND.replace("hello", "\\u007f".repeat(1 << 20)));

    assertThat(sent.status()).isEqualTo(200);
  }

  @Test
  void uploadsThatHaveNotStalledYetLeaveRoomForRequestsThatComeWhole() {
    for (int length = 256 << 10; length >= 16 << 10; length /= 2) {
      for (int i = 0; i < 8; i++)
        node.connect()
            .write(
                "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: "
                    + length
                    + "\r\n\r\n"
                    + " ".repeat(length / 2 + 1));
    }

    assertThat(node.call("SendMessage", SEND.replace("hello", "x".repeat(30_000))).status())
        .isEqualTo(200);
  }
}
