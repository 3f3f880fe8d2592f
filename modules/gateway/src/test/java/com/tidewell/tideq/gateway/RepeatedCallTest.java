package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client gets a refusal only if no attempt at its call, its own or the node's, did anything. */
class RepeatedCallTest {
  private static final String GONE = "AWS.SimpleQueueService.NonExistentQueue";
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'hi'}";

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @ParameterizedTest
  @CsvSource({
    "ChangeMessageVisibility, 1, STALE_RECEIPT, 404",
    "ChangeMessageVisibility, 1, UNKNOWN, 503",
    "ChangeMessageVisibility, 2, OK, 200",
    "ChangeMessageVisibility, 2, STALE_RECEIPT, 503",
    "ChangeMessageVisibility, 2, LAPSED, 503",
    "ChangeMessageVisibility, 2, PAST_LIMIT, 503",
    "ChangeMessageVisibility, 2, ALREADY_DELETED, 503",
    "DeleteMessage, 1, FORGOTTEN, 404",
    "DeleteMessage, 2, FORGOTTEN, 503",
    "DeleteMessage, 2, STALE_RECEIPT, 404",
    "DeleteMessage, 2, LAPSED, 400"
  })
  void aReceiptIsRefusedOnlyIfNoAttemptCanHaveUsedIt(
      String action, int attempt, Verdict verdict, int status) {
    node.call("SendMessage", SEND);
    String receipt =
        node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").text("/Messages/0/ReceiptHandle");
    String entry = "'ReceiptHandle':'" + receipt + "','VisibilityTimeout':0";
    var single = hold(action, "{'QueueUrl':'jobs'," + entry + "}", attempt);
    var batch =
        hold(action + "Batch", "{'QueueUrl':'jobs','Entries':[{'Id':'a'," + entry + "}]}", attempt);

    node.shards.held.forEach(reply -> reply.complete(new Reply.Verdicts(List.of(verdict))));

    assertThat(single.read().status()).isEqualTo(status);
    assertThat(batch.read().json().findValuesAsString("SenderFault"))
        .isEqualTo(status == 200 ? List.of() : List.of("" + (status < 500)));
  }

  @Test
  void aRetryThatFindsNoQueueIsToldSoWithoutARefusal() {
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");

    var answer = node.call("SendMessage", SEND, sdk(2));

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).contains(GONE);
    assertThat(node.call("SendMessage", SEND, sdk(1)).code()).isEqualTo(GONE);
  }

  @Test
  void aRetryIsStillRefusedIfItOnlyLooksOrWasNeverValid() {
    assertThat(node.call("GetQueueUrl", "{'QueueName':'absent'}", sdk(2)).code()).isEqualTo(GONE);
    assertThat(node.call("SendMessage", "{'QueueUrl':'jobs'}", sdk(2)).code())
        .isEqualTo("MissingParameter");
  }

  @Test
  void aRetryWhoseKeyHasGoneIsNotRefused() {
    var revoked = new AccessKey("REVOKED", "secret", FakeCatalog.TENANT.account());
    var statuses =
        IntStream.of(1, 2)
            .mapToObj(attempt -> {
              var socket =
                  node.connect()
                      .write(node.request(revoked, "AmazonSQS.SendMessage", SEND, sdk(attempt)));
              node.loop.runFor(3_000);
              return socket.read().status();
            });

    assertThat(statuses).containsExactly(403, 503);
  }

  @ParameterizedTest
  @CsvSource({"false, 400", "true, 503"})
  void aStaleRouteToADeletedQueueIsRefusedUnlessTheRouterRepeatedTheCall(
      boolean inDoubt, int status) {
    var socket = hold("SendMessage", SEND, 1);
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");

    refuseRoute(0, inDoubt);

    assertThat(socket.read().status()).isEqualTo(status);
  }

  @Test
  void aSendThatMayHaveReachedAQueueDoesNotGoOnToItsSuccessor() {
    var socket = hold("SendMessage", SEND, 1);
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    refuseRoute(0, true);

    var answer = socket.read();
    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).as("the name has a queue").doesNotContain(GONE, "does not exist");
    assertThat(node.shards.callsOf(Call.Send.class)).hasSize(1);
  }

  @Test
  void doubtOutlastsAChangeOfRoute() {
    node.call("SendMessage", SEND);
    String receipt =
        node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").text("/Messages/0/ReceiptHandle");
    var socket =
        hold(
            "ChangeMessageVisibility",
            "{'QueueUrl':'jobs','VisibilityTimeout':0,'ReceiptHandle':'" + receipt + "'}",
            1);
    node.call("TagQueue", "{'QueueUrl':'jobs','Tags':{'team':'new'}}");

    refuseRoute(0, true);
    node.shards.held.getLast().complete(new Reply.Verdicts(List.of(Verdict.STALE_RECEIPT)));

    assertThat(socket.read().status()).isEqualTo(503);
  }

  @Test
  void aPurgeThatOnePartHasDoneIsNotRefusedForAnother() {
    node.call("CreateQueue", "{'QueueName':'wide','Attributes':{'Width':'2'}}");
    var socket = hold("PurgeQueue", "{'QueueUrl':'wide'}", 1);
    node.shards.holding = true;
    node.shards.held.getFirst().complete(new Reply.Purged(Reply.Purged.Standing.OWN, 0));
    node.call("DeleteQueue", "{'QueueUrl':'wide'}");

    refuseRoute(1, false);

    assertThat(socket.read().status()).isEqualTo(503);
  }

  @Test
  void aQueueWhoseShardDoesNotAnswerItsCountIsStillDeleted() {
    node.shards.holdingCounts = true;
    var socket = node.connect().write(node.request("DeleteQueue", "{'QueueUrl':'jobs'}"));
    node.loop.runFor(1_000);

    assertThat(socket.read().status()).isEqualTo(200);
  }

  private TestNode.Socket hold(String action, String json, int attempt) {
    node.shards.holding = true;
    return node.connect().write(node.request(action, json, sdk(attempt)));
  }

  private void refuseRoute(int held, boolean inDoubt) {
    node.shards
        .held
        .get(held)
        .completeExceptionally(new RefusedException(Refusal.STALE_ROUTE, inDoubt));
  }

  private static String[] sdk(int attempt) {
    return new String[] {
      "amz-sdk-invocation-id", "call-1", "amz-sdk-request", "attempt=" + attempt
    };
  }
}
