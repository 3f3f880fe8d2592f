package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideQueueTest {
  private static final int MESSAGES = 40;

  private final TestNode node = new TestNode();
  private final List<String> ids = new ArrayList<>();

  @BeforeEach
  void fillAQueueOfThreeParts() {

    node.call("CreateQueue", "{'QueueName':'wide','Attributes':{'Width':'3'}}");
    for (int i = 0; i < MESSAGES; i += 2) {
      String entry = "{'Id':'%1$d','MessageBody':'m%1$d','MessageDeduplicationId':'%1$d'}";
      var sent =
          node.call(
              "SendMessageBatch",
              "{'QueueUrl':'wide','Entries':["
                  + entry.formatted(i)
                  + ","
                  + entry.formatted(i + 1)
                  + "]}");
      ids.addAll(sent.json().findValuesAsString("MessageId"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsThatNoRetryCanRepeatKeepAwayFromASilentPart(boolean wasWidened) {
    if (wasWidened) node.catalog.setFormerWidths("wide", List.of(1));
    var silent = node.catalog.queue(FakeCatalog.TENANT.account(), "wide").join().parts().getFirst();
    node.shards.down.add(silent);
    node.calls.silent.add(silent);

    for (int i = 0; i < MESSAGES; i++) {
      var send = node.request("SendMessage", "{'QueueUrl':'wide','MessageBody':'job'}");
      assertThat(node.connect().write(send).read())
          .isNotNull()
          .matches(answer -> answer.body().contains("MessageId"));
    }

    assertThat(node.shards.held).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallIsLookedUpOnlyIfAFormerPartMayKnowIt(boolean mayKnow) {
    node.catalog.setFormerWidths("wide", List.of(1));
    node.shards.remembersNothing = !mayKnow;

    for (int i = 0; i < MESSAGES; i++) {
      String[] sdk = {
        "User-Agent",
        "Botocore/1.43",
        "amz-sdk-invocation-id",
        "id-" + i,
        "amz-sdk-request",
        "attempt=1"
      };
      node.call("SendMessage", "{'QueueUrl':'wide','MessageBody':'job'}", sdk);
      node.call("ReceiveMessage", "{'QueueUrl':'wide'}", sdk);
    }

    assertThat(node.shards.stored()).hasSize(2 * MESSAGES);
    assertThat(node.shards.callsOf(Call.FindSends.class).isEmpty()).isEqualTo(!mayKnow);
    assertThat(node.shards.callsOf(Call.FindClaim.class).isEmpty()).isEqualTo(!mayKnow);
  }

  @Test
  void aLateReceiveIsRefusedThoughThisLoopHasNeverAskedTheFormerPart() {
    var former = retryAtTheFormerPartAndWiden();
    node.calls.neverAsked.add(former);

    assertThat(receiveAs("attempt=1; max=3").code()).isEqualTo("ServiceUnavailable");
  }

  @Test
  @KnownBug(
      "A receive that arrives after its own retry and a widening can hide messages for one timeout")
  void aLateReceiveIsRefusedThoughTheFormerPartIsDown() {
    var former = retryAtTheFormerPartAndWiden();
    node.calls.silent.add(former);
    node.shards.down.add(former);

    assertThat(receiveAs("attempt=1; max=3").body()).doesNotContain("MessageId");
  }

  /** Only the first part knows of the retry, as if the queue had had no other then. */
  private Part retryAtTheFormerPartAndWiden() {
    var former = node.catalog.queue(FakeCatalog.TENANT.account(), "wide").join().parts().getFirst();
    node.shards.claimedAt = former;
    assertThat(receiveAs("attempt=2; max=3").body()).contains("MessageId");
    node.shards.claimedAt = null;
    node.catalog.setFormerWidths("wide", List.of(1));
    return former;
  }

  private Answer receiveAs(String attempt) {
    String[] sdk = {
      "User-Agent", "Botocore/1.43", "amz-sdk-invocation-id", "id-1", "amz-sdk-request", attempt
    };
    return node.call("ReceiveMessage", "{'QueueUrl':'wide'}", sdk);
  }

  @Test
  void aSendWithAnInvocationIdKeepsItsKeyThoughItsPartIsSilent() {
    String send = "{'QueueUrl':'wide','MessageBody':'job'}";
    for (int copy = 0; copy < 2; copy++) {
      for (int i = 0; i < MESSAGES; i++) {
        var _ =
            node.connect()
                .write(node.request("SendMessage", send, "amz-sdk-invocation-id", "id-" + i))
                .read();
      }
      node.calls.silent.add(node.shards.partsSentTo().iterator().next());
    }

    var keys =
        node.shards.callsOf(Call.Send.class).stream()
            .flatMap(call -> call.messages().stream())
            .map(message -> message.key().low())
            .toList();
    assertThat(keys).hasSize(3 * MESSAGES);
    assertThat(keys.stream().distinct()).hasSize(2 * MESSAGES);
  }

  @Test
  void aCountAndAPurgeCoverEveryPart() {
    var counted = node.call("GetQueueAttributes", "{'QueueUrl':'wide','AttributeNames':['All']}");
    node.call("PurgeQueue", "{'QueueUrl':'wide'}");

    assertThat(counted.text("/Attributes/ApproximateNumberOfMessages")).isEqualTo("" + MESSAGES);
    // The last one only notes that the purge is whole.
    assertThat(node.shards.callsOf(Call.Purge.class))
        .extracting(Call.Purge::mayBegin)
        .containsExactly(true, true, true, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"All", "ApproximateAgeOfOldestMessage','ApproximateNumberOfMessages"})
  void anAgeThatOnePartDoesNotKnowIsLeftOutAndTheCountsAreGiven(String names) {
    String request = "{'QueueUrl':'wide','AttributeNames':['" + names + "']}";
    node.shards.partsSentTo().forEach(part -> node.shards.oldestAgesMillis.put(part, 7_000L));
    assertThat(
            node.call("GetQueueAttributes", request)
                .text("/Attributes/ApproximateAgeOfOldestMessage"))
        .isEqualTo("7");
    node.shards.oldestAgesMillis.put(node.shards.partsSentTo().iterator().next(), Figures.UNKNOWN);

    var counted = node.call("GetQueueAttributes", request);

    assertThat(counted.text("/Attributes/ApproximateNumberOfMessages")).isEqualTo("" + MESSAGES);
    assertThat(counted.body()).doesNotContain("ApproximateAgeOfOldestMessage");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void anUnreadablePartFailsNoReceiveUntilTheOthersAreEmpty(int waitSeconds) {
    var unreadable = node.shards.partsSentTo().iterator().next();
    node.shards.unreadable.add(unreadable);
    String receive = "{'QueueUrl':'wide','WaitTimeSeconds':" + waitSeconds + "}";

    for (int i = node.shards.heldBy(unreadable); i < MESSAGES; i++) {
      var socket = node.connect().write(node.request("ReceiveMessage", receive));
      node.loop.runFor(waitSeconds * 1_000L);
      assertThat(socket.read()).isNotNull().matches(answer -> answer.body().contains("MessageId"));
    }

    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'wide'}").code())
        .isEqualTo("KMS.InvalidStateException");
  }

  @Test
  void noReceiveComesBackEmptyWhileAnyPartHasAMessage() {
    var received =
        IntStream.range(0, MESSAGES)
            .mapToObj(_ ->
                node.call("ReceiveMessage", "{'QueueUrl':'wide'}").text("/Messages/0/MessageId"));
    assertThat(received).containsExactlyInAnyOrderElementsOf(ids).doesNotHaveDuplicates();
    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'wide'}").body()).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aSilentPartHoldsUpNoReceiveUntilTheOthersAreEmpty(int waitSeconds) {
    var silent = node.shards.partsSentTo().iterator().next();
    int elsewhere = MESSAGES - node.shards.heldBy(silent);
    node.shards.down.add(silent);
    node.calls.silent.add(silent);
    String receive = "{'QueueUrl':'wide','WaitTimeSeconds':" + waitSeconds + "}";

    for (int i = 0; i < elsewhere; i++) {
      var socket = node.connect().write(node.request("ReceiveMessage", receive));
      node.loop.runFor(waitSeconds * 1_000L);
      assertThat(socket.read()).isNotNull().matches(answer -> answer.body().contains("MessageId"));
    }

    assertThat(node.shards.held).isEmpty();
    var last = node.connect().write(node.request("ReceiveMessage", "{'QueueUrl':'wide'}"));
    assertThat(last.read()).as("an empty answer, which would be wrong").isNull();
  }

  @Test
  void aStalledPartHoldsUpNoFirstAttemptOfAnSdkThatMayRepeatIt() {
    var stalled = node.shards.partsSentTo().iterator().next();
    int elsewhere = MESSAGES - node.shards.heldBy(stalled);
    node.shards.down.add(stalled);
    node.calls.silent.add(stalled);

    for (int i = 0; i < elsewhere; i++) {
      String[] first = {
        "User-Agent",
        "aws-sdk-ruby3/3.251.0",
        "amz-sdk-invocation-id",
        "id-" + i,
        "amz-sdk-request",
        "attempt=1; max=3"
      };
      var socket =
          node.connect().write(node.request("ReceiveMessage", "{'QueueUrl':'wide'}", first));
      assertThat(socket.read()).isNotNull().matches(answer -> answer.body().contains("MessageId"));
    }
  }

  @Test
  void aRetriedReceiveGoesToThePartThatHoldsItsClaim() {
    String[] retry = {
      "User-Agent",
      "Botocore/1.43",
      "amz-sdk-invocation-id",
      "id-1",
      "amz-sdk-request",
      "attempt=2; max=3"
    };

    for (var part : node.shards.partsSentTo()) {
      node.shards.claimedAt = part;
      node.call("ReceiveMessage", "{'QueueUrl':'wide'}", retry);

      assertThat(node.shards.deliveredFrom(part)).isEqualTo(1);
    }
  }

  @Test
  void idleLongPollsShareOneWatchOnEachPartUntilTheirClientsLeave() {
    for (int i = 0; i < MESSAGES; i++) node.call("ReceiveMessage", "{'QueueUrl':'wide'}");
    var poll = node.request("ReceiveMessage", "{'QueueUrl':'wide','WaitTimeSeconds':20}");
    var sockets = List.of(node.connect().write(poll), node.connect().write(poll));
    int calls = node.shards.calls.size();
    node.loop.runFor(10_000);

    assertThat(node.shards.calls).hasSize(calls);
    assertThat(node.shards.callsOf(Call.Receive.class))
        .filteredOn(Call.Receive::isWatch)
        .hasSize(3);

    sockets.forEach(socket -> socket.close());
    node.loop.runFor(200);
    assertThat(node.shards.watches.values()).hasSize(3).allMatch(CompletableFuture::isCancelled);
  }

  @Test
  void aPollStaysLongerAtItsPartForEachThatWatchesThemAll() {
    for (int i = 0; i < MESSAGES; i++) node.call("ReceiveMessage", "{'QueueUrl':'wide'}");
    var poll = node.request("ReceiveMessage", "{'QueueUrl':'wide','WaitTimeSeconds':20}");
    for (int i = 0; i < 3; i++) {
      node.connect().write(poll);
      node.loop.runFor(100);
    }

    assertThat(node.shards.callsOf(Call.Receive.class))
        .filteredOn(receive -> !receive.isWatch() && receive.waitMillis() > 0)
        .extracting(Call.Receive::waitMillis)
        .containsExactly(5, 25, 45);
  }

  @Test
  void aLongPollThatFindsNothingAsksEveryPartBeforeItSaysSo() {
    for (int i = 0; i < MESSAGES; i++) node.call("ReceiveMessage", "{'QueueUrl':'wide'}");
    var socket =
        node.connect()
            .write(node.request("ReceiveMessage", "{'QueueUrl':'wide','WaitTimeSeconds':2}"));
    node.call("SendMessage", "{'QueueUrl':'wide','MessageBody':'unnoticed'}");
    node.loop.runFor(2_000);

    assertThat(socket.read().text("/Messages/0/Body")).isEqualTo("unnoticed");
  }

  @Test
  void pagesLeadThroughEveryPartAndEachIdFindsItsMessage() {
    var listed = new ArrayList<String>();
    String token = "";
    do {
      var page =
          node.call(
                  "ListMessages", "{'QueueUrl':'wide','MaxResults':7,'NextToken':'" + token + "'}")
              .json();
      listed.addAll(page.findValuesAsString("MessageId"));
      token = page.path("NextToken").asString("");
    } while (!token.isEmpty());

    assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
    for (int i = 0; i < MESSAGES; i++) {
      assertThat(
              node.call("GetMessage", "{'QueueUrl':'wide','MessageId':'" + ids.get(i) + "'}")
                  .text("/Message/Body"))
          .isEqualTo("m" + i);
    }
  }

  @Test
  void laterPartsAreToldThatAListingHasShownDeadLetters() {
    node.shards.listedOrigin = new Message.Origin(9, 1, new Part(0, 9));
    String token = "";
    do {
      var page = node.call("ListMessages", "{'QueueUrl':'wide','NextToken':'" + token + "'}");
      token = page.json().path("NextToken").asString("");
      node.shards.listedOrigin = null;
    } while (!token.isEmpty());

    assertThat(node.shards.callsOf(Call.ListMessages.class))
        .extracting(Call.ListMessages::followsDeadLetters)
        .containsExactly(false, true, true);
  }

  @Test
  void aPartThatItsOwnBatchCrowdedOutIsSentAgainAfterTheOthers() {
    String entries =
        IntStream.range(0, 10)
            .mapToObj(
                "{'Id':'%1$d','MessageBody':'m','MessageDeduplicationId':'new%1$d'}"::formatted)
            .collect(Collectors.joining(","));
    node.shards.holding = true;
    var socket =
        node.connect()
            .write(
                node.request(
                    "SendMessageBatch", "{'QueueUrl':'wide','Entries':[" + entries + "]}"));
    var held = node.shards.held;
    int calls = node.shards.calls.size();
    node.shards.holding = false;

    held.getLast().completeExceptionally(new RefusedException(Refusal.OVERLOADED));
    assertThat(node.shards.calls).hasSize(calls);
    held.forEach(reply -> reply.complete(new Reply.Sent(Collections.nCopies(10, 99L))));

    assertThat(node.shards.calls).hasSize(calls + 1);
    assertThat(socket.read().json().path("Successful")).hasSize(10);
  }

  @Test
  void partsThatAreAskedAfterTheOvertimeAreHurried() {
    node.shards.holding = true;
    node.connect().write(node.request("ReceiveMessage", "{'QueueUrl':'wide'}"));

    for (int millis : new int[] {500, 500}) {
      node.loop.runFor(millis);
      node.shards.held.getLast().complete(new Reply.Messages(List.of()));
      node.loop.runFor(1);
    }

    assertThat(node.shards.callsOf(Call.Receive.class))
        .extracting(Call.Receive::hurried)
        .containsExactly(false, false, true);
  }

  @Test
  void aTenantsWatchesKeepToItsShareOfLongPollsAndAreGivenBack() {
    var small = new TestNode(1 << 20);
    var sockets = IntStream.range(0, 20).mapToObj(i -> pollWide(small, "wide" + i)).toList();

    small.loop.runFor(3_000);
    var answers = sockets.stream().map(TestNode.Socket::read).toList();
    assertThat(answers.subList(0, 10)).containsOnlyNulls();
    assertThat(answers.getLast()).isNotNull();
    assertThat(answers.getLast().status()).isEqualTo(503);
    assertThat(small.shards.watches).hasSizeLessThan(1_024);
    assertThat(pollWide(small, "wide0").read()).as("a poll that shares watches").isNull();

    sockets.forEach(TestNode.Socket::close);
    small.loop.runFor(200);
    assertThat(pollWide(small, "wide19").read()).isNull();
  }

  @Test
  @KnownBug(
      "A large `GetMetricData` on a wide queue can fail, and get other tenants' sends refused")
  void aRequestForMetricsPinsItsBytesOnceAndNotForEachPart() {
    node.call("CreateQueue", "{'QueueName':'widest','Attributes':{'Width':'64'}}");
    String query =
        "{'Id':'q%d','MetricStat':{'Metric':{'Namespace':'AWS/SQS','MetricName':'NumberOfMessagesSent','Dimensions':[{'Name':'QueueName','Value':'widest'}]},'Period':60,'Stat':'Sum'}}";
    var queries = IntStream.range(0, 500).mapToObj(query::formatted).toList();
    String body = "{'StartTime':0,'EndTime':600,'MetricDataQueries':" + queries + "}";
    node.service = "monitoring";
    node.shards.holding = true;

    node.connect()
        .write(
            node.request(FakeCatalog.TENANT, "GraniteServiceVersion20100801.GetMetricData", body));
    node.loop.runFor(10);

    assertThat(node.shards.held.size() * node.shards.pinnedBytes).isLessThan(16L * body.length());
  }

  private static TestNode.Socket pollWide(TestNode node, String name) {
    node.call("CreateQueue", "{'QueueName':'" + name + "','Attributes':{'Width':'64'}}");
    var socket =
        node.connect()
            .write(
                node.request("ReceiveMessage", "{'QueueUrl':'" + name + "','WaitTimeSeconds':20}"));
    node.loop.runFor(100);
    return socket;
  }
}
