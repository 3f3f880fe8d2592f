package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.STRANGER;
import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static com.tidewell.tideq.gateway.Http2Client.bodyOf;
import static com.tidewell.tideq.gateway.Http2Client.fieldsOf;
import static io.netty.handler.codec.http2.Http2Error.CANCEL;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.NO_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Reply;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for a connection of HTTP/1.1 holds for a stream, and leaves its neighbours alone. */
class Http2Test {
  private static final String HEALTH = "GET /health/live HTTP/1.1\r\nHost: x\r\n\r\n";
  private static final String POLL = "{'QueueUrl':'jobs','WaitTimeSeconds':20}";
  private static final Reply SENT = new Reply.Sent(List.of(1L));

  private final TestNode node = new TestNode(16 << 20);
  private final Http2Client client = new Http2Client(node);

  @BeforeEach
  void createQueues() {
    for (var key : List.of(TENANT, STRANGER))
      node.exchange(request(key, "CreateQueue", "{'QueueName':'jobs'}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 5_000, Integer.MAX_VALUE})
  void aMessageComesBackHoweverItsFramesAreCut(int pieceBytes) {
    client.pieceBytes = pieceBytes;
    String body = "abcdefg".repeat(5_000);
    String send = send(TENANT, body);

    var sent =
        client.answer(client.begin(fieldsOf(send).add("long", "~".repeat(20_000)), bodyOf(send)));

    assertThat(sent.status()).isEqualTo(200);
    assertThat(sent.head()).contains("content-length: " + sent.body().length(), "date: ");
    assertThat(client.call(receive(TENANT)).text("/Messages/0/Body")).isEqualTo(body);
  }

  @Test
  void callsAreAnsweredAsTheyEndAndNotAsTheyCame() {
    node.shards.holding = true;
    int first = client.begin(send(TENANT, "a"));
    int second = client.begin(send(STRANGER, "b"));
    client.sync();

    node.shards.held.getLast().complete(SENT);

    assertThat(client.answer(second).status()).isEqualTo(200);
    assertThat(client.answer(first)).isNull();
  }

  @Test
  void theAnswersOfOneTurnShareAWrite() {
    client.call(HEALTH);
    int before = client.writes;
    node.loop.beginTurn();
    var ids = IntStream.range(0, 50).map(_ -> client.begin(send(TENANT, "a"))).boxed().toList();
    client.sync();

    node.loop.endTurn();

    assertThat(ids).allMatch(id -> client.answer(id).status() == 200);
    assertThat(client.writes).isEqualTo(before + 1);
  }

  @Test
  void aResetEndsItsOwnLongPollAndACloseEndsAll() {
    node.shards.holding = true;
    int first = client.begin(request(TENANT, "ReceiveMessage", POLL));
    client.begin(request(TENANT, "ReceiveMessage", POLL));
    client.sync();
    var polls = List.copyOf(node.shards.held);

    client.reset(first);
    client.sync();
    assertThat(polls).extracting(poll -> poll.isDone()).containsExactly(true, false);

    client.socket.close();
    assertThat(polls.getLast()).isDone();
  }

  @Test
  void aStreamThatIsNotReadHoldsUpNoOtherAndIsResetInTheEnd() {
    String body = "x".repeat(300_000);
    for (var key : List.of(TENANT, STRANGER)) node.exchange(send(key, body));
    client.widen(0, 1 << 20);
    int deaf = client.begin(receive(TENANT));
    int eager = client.begin(receive(STRANGER));

    assertThat(client.call(send(STRANGER, "a")).status()).isEqualTo(200);
    assertThat(client.bodyBytes(eager)).isEqualTo(65_535);
    client.widen(eager, 1 << 20);
    assertThat(client.answer(eager).text("/Messages/0/Body")).isEqualTo(body);

    node.loop.runFor(32_000);
    assertThat(client.bodyBytes(deaf)).isEqualTo(65_535);
    assertThat(client.resets).containsOnlyKeys(deaf).containsValue(CANCEL);
    assertThat(client.call(HEALTH).status()).isEqualTo(200);
  }

  @Test
  void unreadStreamsSpendOnlyTheirOwnTenantsMemoryAndGiveItBack() {
    String quotes = "\\\"".repeat(1 << 20);
    for (int i = 0; i < 10; i++) node.exchange(send(TENANT, quotes));
    node.exchange(send(STRANGER, quotes));
    client.widen(0, 1 << 30);
    var deaf = IntStream.range(0, 9).map(_ -> client.begin(receive(TENANT))).boxed().toList();

    assertThat(deaf.stream().filter(id -> client.bodyBytes(id) > 0).count()).isBetween(1L, 4L);
    assertThat(node.exchange(receive(STRANGER)).text("/Messages/0/Body")).hasSize(1 << 20);

    deaf.forEach(client::reset);
    client.sync();
    node.loop.runFor(10);
    assertThat(node.exchange(receive(TENANT)).text("/Messages/0/Body")).hasSize(1 << 20);
  }

  @ParameterizedTest
  @CsvSource({"400,45000", "1500,4096"})
  void noneOfManyReceivesAtOnceIsResetWhileItsClientReads(int count, int bytes) {
    String body = "x".repeat(bytes);
    for (int i = 0; i < count; i++) node.exchange(send(TENANT, body));
    node.loop.beginTurn();
    var ids = IntStream.range(0, count).map(_ -> client.begin(receive(TENANT))).boxed().toList();
    client.sync();
    node.loop.endTurn();

    client.widen(0, 1 << 30);
    for (int i = 0; i < 20; i++) {
      client.sync();
      node.loop.runFor(10);
    }

    assertThat(client.resets).isEmpty();
    assertThat(ids).allMatch(id -> client.answer(id).text("/Messages/0/Body").equals(body));
  }

  @Test
  void noAnswerPassesItsBalancersLimit() {
    int id = client.begin(node.request("ListQueues", "{}", "Tideq-Max-Answer", "10"));

    assertThat(client.bodyBytes(id)).isZero();
    assertThat(client.resets).containsEntry(id, CANCEL);
  }

  @Test
  void aClientThatAsksAndNeverReadsIsCutOff() {
    client.call(HEALTH);
    client.socket.channel().pipeline().addFirst(new FullSocket());

    for (int second = 0; second < 20 && client.isOpen(); second++) {
      for (int i = 0; i < 10_000; i++) client.ping(i, false);
      client.sync();
      node.loop.runFor(1_000);
    }

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aBadRequestFailsAloneAndSmugglesNothing() {
    String send = send(TENANT, "a");
    String body = bodyOf(send);
    var bad =
        List.of(
            client.begin(fieldsOf(send).add("note", "a\r\nx-forwarded-for: 1.2.3.4"), body),
            client.begin(fieldsOf(send).add("Upper", "a"), body),
            client.begin(fieldsOf(send).add("host", "another"), body),
            client.begin(fieldsOf(send).add("transfer-encoding", "chunked"), body),
            client.begin(fieldsOf(send).add("long", "a".repeat(40_000)), body),
            client.begin(fieldsOf(send).path("/a b"), body),
            client.begin(fieldsOf(send), body + " "),
            client.begin(fieldsOf(send), body.substring(1)));
    int large = client.begin(fieldsOf(send).setLong("content-length", 8 << 20), body);

    assertThat(bad).allMatch(id -> client.answer(id).body().contains("not valid HTTP"));
    assertThat(client.answer(large).body()).contains("too large");
    assertThat(node.shards.callsOf(Call.Send.class)).isEmpty();
    assertThat(client.call(send).status()).isEqualTo(200);
  }

  @Test
  void aRequestThatStopsArrivingTimesOutAloneAndIsNeverRun() {
    String send = send(TENANT, "a");
    int slow = client.open(fieldsOf(send));
    client.sync();

    node.loop.runFor(12_000);
    client.data(slow, bodyOf(send), true);

    assertThat(client.answer(slow).code()).isEqualTo("RequestTimeout");
    assertThat(node.shards.callsOf(Call.Send.class)).isEmpty();
    assertThat(client.call(send).status()).isEqualTo(200);
  }

  @Test
  void unfinishedRequestsAreChargedAndLeaveRoomForWholeOnes() {
    String send = send(TENANT, "x".repeat(100_000));
    var ids = IntStream.range(0, 400).map(_ -> client.open(fieldsOf(send))).boxed().toList();
    ids.forEach(id -> client.data(id, bodyOf(send).substring(0, 90_000), false));
    client.pieceBytes = 64 << 10;

    assertThat(ids.stream().filter(id -> client.answer(id) == null).count()).isBetween(1L, 100L);
    assertThat(client.call(send(STRANGER, "a")).status()).isEqualTo(200);
  }

  @Test
  void eachStreamIsDatedByItselfAndWhatWaitedOutAPauseIsNotRun() {
    client.call(HEALTH);
    node.loop.runFor(60_000);
    assertThat(client.call(send(TENANT, "a")).status()).isEqualTo(200);
    long now = node.loop.clusterClock().nowMillis();
    assertThat(node.shards.arrivedMillis).isBetween(now - 2_000, now);

    node.loop.pauseFor(60_000);

    assertThat(client.call(send(TENANT, "b"))).isNull();
    assertThat(client.isOpen()).isFalse();
    assertThat(node.shards.callsOf(Call.Send.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSendThatWasCutOffForAsLongAsADedupIdLastsIsNotRun(boolean isFirst) {
    if (!isFirst) client.call(HEALTH);
    client.begin(send(TENANT, "a"));

    node.loop.runFor(300_000);

    assertThat(client.isOpen()).isFalse();
    assertThat(node.shards.callsOf(Call.Send.class)).isEmpty();
  }

  @Test
  void aStopServesTheStreamsThatWereOnTheirWayAndEndsOnceAllIsRead() {
    node.shards.holding = true;
    int early = client.begin(send(TENANT, "a"));
    client.sync();

    var stopped = node.gateway.windDown();
    int late = client.begin(send(TENANT, "b"));
    client.sync();
    assertThat(client.farewells).containsExactly(NO_ERROR);
    List.copyOf(node.shards.held).forEach(held -> held.complete(SENT));

    assertThat(List.of(early, late)).allMatch(id -> client.answer(id).status() == 200);
    assertThat(stopped).isNotDone();
    client.ping(client.pings.getLast(), true);
    assertThat(client.isOpen()).isFalse();
    assertThat(stopped).isDone();
  }

  @Test
  void aBusyClientThatBelongsOnAnotherLoopIsAskedToDialAgainAndAQuietOneMuchLater() {
    var quiet = new Http2Client(node);
    quiet.call(HEALTH);
    node.loop.keptClients = _ -> false;
    for (int i = 0; i < 600; i++) client.call(HEALTH);

    node.loop.runFor(2_000);
    assertThat(client.call(HEALTH).status()).isEqualTo(200);
    assertThat(client.farewells).containsExactly(NO_ERROR);

    node.loop.runFor(30_000);
    assertThat(client.isOpen()).isFalse();
    assertThat(quiet.isOpen()).isTrue();
    node.loop.runFor(100_000);
    assertThat(quiet.isOpen()).isFalse();
  }

  @Test
  void aTenantOverItsQuotaOfConnectionsLosesItsOwnAndNotOneThatItShares() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1_000, 1, 100, 0)));
    node.connect().write(send(TENANT, "a"));
    var own = new Http2Client(node);

    for (var key : List.of(STRANGER, TENANT)) client.call(send(key, "a"));
    assertThat(own.call(send(TENANT, "a")).status()).isEqualTo(200);

    assertThat(own.farewells).containsExactly(NO_ERROR);
    assertThat(client.farewells).isEmpty();
  }

  @Test
  void aFloodOfResetsIsAskedToLeaveAndThenCutOff() {
    var fields = fieldsOf(HEALTH);

    for (int i = 0; i < 70_000; i++) client.reset(client.open(fields));

    assertThat(client.isOpen()).isFalse();
    assertThat(client.farewells).containsExactly(NO_ERROR, ENHANCE_YOUR_CALM);
  }

  @Test
  void aResetOfAStreamThatWasNeverOpenedEndsNoOther() {
    client.reset(101);

    assertThat(client.call(send(TENANT, "a")).status()).isEqualTo(200);
  }

  @Test
  void aHeadThatCannotBeDecodedLeavesNoCallInDoubt() {
    node.shards.holding = true;
    int served = client.begin(send(TENANT, "a"));
    int unfinished = client.open(fieldsOf(send(TENANT, "b")));
    client.sync();

    // Its one field has the index 0, which no table has.
    client.socket.write("\0\0\1\1\4\0\0\0\5\200");
    client.data(unfinished, bodyOf(send(TENANT, "b")), true);
    client.sync();
    node.shards.held.getFirst().complete(new Reply.Sent(List.of(1L)));

    assertThat(client.answer(served).status()).isEqualTo(200);
    assertThat(client.resets).containsEntry(unfinished, Http2Error.REFUSED_STREAM);
    assertThat(client.farewells).containsExactly(Http2Error.COMPRESSION_ERROR);
    assertThat(node.shards.held).hasSize(1);
    node.loop.runFor(10_000);
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void anEndlessHeadEndsItsConnection() {
    client.call(HEALTH);

    client.socket.write("\0\0\0\1\0\0\0\0\3" + "\0\0\0\11\0\0\0\0\3".repeat(8));

    assertThat(client.isOpen()).isFalse();
    assertThat(client.farewells).containsExactly(ENHANCE_YOUR_CALM);
  }

  /** A proxy that passed it on would otherwise let a client change its connection's protocol. */
  @Test
  void thePrefaceCountsOnlyAsAConnectionsFirstBytes() {
    var socket = node.connect().write(HEALTH);
    assertThat(socket.read().status()).isEqualTo(200);

    assertThat(socket.write(Http2Client.PREFACE).read().status()).isEqualTo(400);
  }

  private String send(AccessKey key, String body) {
    return request(key, "SendMessage", "{'QueueUrl':'jobs','MessageBody':'" + body + "'}");
  }

  private String receive(AccessKey key) {
    return request(key, "ReceiveMessage", "{'QueueUrl':'jobs'}");
  }

  private String request(AccessKey key, String action, String json) {
    return node.request(key, "AmazonSQS." + action, json);
  }

  private static final class FullSocket extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise never) {
      ReferenceCountUtil.release(bytes);
    }
  }
}
