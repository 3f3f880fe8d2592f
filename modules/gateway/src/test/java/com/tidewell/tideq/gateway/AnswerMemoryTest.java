package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.STRANGER;
import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.gateway.TestNode.Socket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AnswerMemoryTest {
  private static final int BUDGET_BYTES = 16 << 20;
  private static final String RECEIVE = "{'QueueUrl':'jobs','MaxNumberOfMessages':10}";
  private static final String RECEIVE_ONE = "{'QueueUrl':'jobs'}";

  /** It is stored in 4 KB, and written in 2 MiB of JSON. */
  private static final String QUOTES = "\\\"".repeat(1 << 20);

  private final TestNode node = new TestNode(BUDGET_BYTES);
  private final List<Socket> sockets = new ArrayList<>();
  private long unreadBytes;
  private int unreadAnswers;

  @BeforeEach
  void createQueues() {
    for (var key : List.of(TENANT, STRANGER)) call(key, "CreateQueue", "{'QueueName':'jobs'}");
  }

  @AfterEach
  void hangUp() {
    sockets.forEach(Socket::close);
  }

  @Test
  void clientsThatDoNotReadStayWithinTheBudgetAndHoldUpOnlyTheirOwnTenant() {
    send(TENANT, QUOTES, 20);
    send(STRANGER, QUOTES, 1);

    var deaf = many(20, "ReceiveMessage", RECEIVE);
    var refused = connect().write(request(TENANT, "ReceiveMessage", RECEIVE));
    assertThat(unreadBytes).isBetween(BUDGET_BYTES / 4L, BUDGET_BYTES / 2L);
    assertThat(call(STRANGER, "ReceiveMessage", RECEIVE).text("/Messages/0/Body")).hasSize(1 << 20);
    int claimed = unreadAnswers;
    node.loop.runFor(5_000);
    assertThat(refused.read().status()).isEqualTo(503);

    deaf.forEach(Socket::close);
    for (int left = 20 - claimed; left > 0; left--)
      assertThat(call(TENANT, "ReceiveMessage", RECEIVE).json().path("Messages")).hasSize(1);
    assertThat(call(TENANT, "ReceiveMessage", RECEIVE).json().has("Messages")).isFalse();
  }

  @Test
  void aLargeNodeClaimsNoMoreThanARetryOnTheSmallestHasRoomFor() {
    var large = new TestNode(256 << 20);
    large.call("CreateQueue", "{'QueueName':'jobs'}");
    String send = "{'QueueUrl':'jobs','MessageBody':'" + "x".repeat(250_000) + "'}";
    for (int i = 0; i < 20; i++)
      for (var each : List.of(node, large)) each.call("SendMessage", send);
    assertThat(large.call("ReceiveMessage", RECEIVE).json().path("Messages")).hasSize(10);
    assertThat(node.call("ReceiveMessage", RECEIVE).json().path("Messages")).hasSize(5);

    large.catalog.smallestNode = NodeMemory.SMALLEST;

    assertThat(large.call("ReceiveMessage", RECEIVE).json().path("Messages").size()).isEqualTo(5);
  }

  @Test
  void aRetryHasItsOwnNodesRoomOnlyForWhatWasClaimedBefore() {
    var large = new TestNode(256 << 20);
    large.catalog.smallestNode = NodeMemory.SMALLEST;
    large.call("CreateQueue", "{'QueueName':'jobs'}");
    String send = "{'QueueUrl':'jobs','MessageBody':'" + "x".repeat(250_000) + "'}";
    for (int i = 0; i < 20; i++) large.call("SendMessage", send);
    var retry = SdkRequests.attempt(SdkRequests.BOTO, 2);
    assertThat(large.call("ReceiveMessage", RECEIVE, retry).json().path("Messages").size())
        .isEqualTo(5);

    large.shards.claimedAt = large.shards.partsSentTo().iterator().next();

    assertThat(large.call("ReceiveMessage", RECEIVE, retry).json().path("Messages").size())
        .isEqualTo(10);
  }

  @Test
  void aCallThatWaitsIsServedOnceRoomIsFree() {
    String id = send(TENANT, QUOTES, 1).text("/MessageId");
    String get = "{'QueueUrl':'jobs','MessageId':'" + id + "'}";
    var deaf = many(20, "GetMessage", get);
    var waiting = connect().write(request(TENANT, "GetMessage", get));
    node.loop.runFor(1_000);
    assertThat(unreadBytes).isLessThan(BUDGET_BYTES);
    assertThat(waiting.read()).isNull();

    deaf.forEach(Socket::close);
    node.loop.runFor(10);

    assertThat(waiting.read().text("/Message/Body")).hasSize(1 << 20);
  }

  @Test
  void listingsWaitForRoomToo() {
    send(TENANT, "x", 1_000);

    many(500, "ListMessages", "{'QueueUrl':'jobs','MaxResults':1000}");

    assertThat(unreadBytes).isBetween(BUDGET_BYTES / 4L, BUDGET_BYTES / 2L);
  }

  @Test
  void smallAnswersThatAreNotReadStopTheirTenantsClaimsBeforeAnyIsDropped() {
    send(TENANT, "x".repeat(60_000), 500);

    var deaf = many(500, "ReceiveMessage", RECEIVE_ONE);

    assertThat(unreadBytes).isLessThan(BUDGET_BYTES);
    assertThat(unreadAnswers).isLessThan(500);
    assertThat(node.shards.deliveredFrom(node.shards.partsSentTo().iterator().next()))
        .isEqualTo(unreadAnswers);
    assertThat(deaf).allMatch(socket -> socket.channel().isOpen());
  }

  @Test
  void otherAnswersThatAreNotReadCloseTheirConnectionsOnceTheTenantsShareIsSpent() {
    var tags =
        Stream.iterate(0, i -> i + 1).limit(50).map(i -> "'" + i + "':'" + "v".repeat(256) + "'");
    call(
        TENANT, "TagQueue", "{'QueueUrl':'jobs','Tags':{" + String.join(",", tags.toList()) + "}}");

    var deaf = many(1_000, "ListQueueTags", RECEIVE_ONE);

    assertThat(unreadBytes).isBetween(BUDGET_BYTES / 4L, BUDGET_BYTES / 2L);
    assertThat(deaf.getLast().channel().isOpen()).isFalse();
  }

  @Test
  void theLargestMessageFitsTheSmallestBudgetAsXml() {
    send(TENANT, "&".repeat(1 << 20), 1);

    assertThat(node.query("Action=ReceiveMessage&QueueUrl=jobs").body())
        .hasSizeGreaterThan(5 << 20);
  }

  @Test
  void aLongPollThatLosesALargeMessageWaitsOnWithoutItsRoom() {
    node.shards.holding = true;
    connect().write(request(TENANT, "ReceiveMessage", "{'QueueUrl':'jobs','WaitTimeSeconds':20}"));
    node.loop.runFor(5_000);

    node.shards.held.getLast().complete(Reply.Messages.needing(100_000));
    node.shards.held.getLast().complete(new Reply.Messages(List.of()));

    var asked = node.shards.callsOf(Call.Receive.class);
    assertThat(asked).extracting(Call.Receive::waitMillis).containsExactly(20_000, 1, 15_000);
    assertThat(asked)
        .extracting(receive -> receive.allowance().isLarge())
        .containsExactly(false, true, false);
  }

  @Test
  void oneTenantsLongPollsLeaveRoomForOthersPollsAndSends() {
    String padded = "{'QueueUrl':'jobs','WaitTimeSeconds':20" + " ".repeat(100_000) + "}";
    node.shards.holding = true;
    many(100, "ReceiveMessage", padded);
    assertThat(node.shards.held).hasSizeBetween(40, 60);

    assertThat(connect().write(request(STRANGER, "ReceiveMessage", padded)).read()).isNull();
    node.shards.holding = false;
    send(STRANGER, "x".repeat(1 << 20), 1);
  }

  @CanIgnoreReturnValue
  private Answer send(AccessKey key, String body, int count) {
    String json = "{'QueueUrl':'jobs','MessageBody':'" + body + "'}";
    for (int i = 1; i < count; i++) call(key, "SendMessage", json);
    return call(key, "SendMessage", json);
  }

  @CanIgnoreReturnValue
  private Answer call(AccessKey key, String action, String json) {
    var answer = node.exchange(request(key, action, json));
    assertThat(answer.status()).isEqualTo(200);
    return answer;
  }

  private String request(AccessKey key, String action, String json) {
    return node.request(key, "AmazonSQS." + action, json);
  }

  private Socket connect() {
    sockets.add(node.connect());
    return sockets.getLast();
  }

  /** Calls of the tenant's, each on a connection whose socket takes nothing. */
  @CanIgnoreReturnValue
  private List<Socket> many(int count, String action, String json) {
    var deaf = Stream.generate(this::connect).limit(count).toList();
    for (var socket : deaf) {
      socket.channel().pipeline().addFirst(new FullSocket());
      socket.write(request(TENANT, action, json));
    }
    return deaf;
  }

  private final class FullSocket extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var buffer = (ByteBuf) message;
      unreadBytes += buffer.capacity();
      unreadAnswers++;
      context
          .channel()
          .closeFuture()
          .addListener(_ -> {
            unreadBytes -= buffer.capacity();
            buffer.release();
            promise.setFailure(new ClosedChannelException());
          });
    }
  }
}
