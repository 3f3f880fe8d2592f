package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another node has changed the queue, and this node's copy of the catalog has not heard yet. */
class StaleRouteTest {
  private static final String GONE = "AWS.SimpleQueueService.NonExistentQueue";
  private static final String LARGE = "'MessageBody':'" + "x".repeat(2_000) + "'";

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call(
        "CreateQueue",
        "{'QueueName':'jobs','Attributes':{'MaximumMessageSize':'1024'},'tags':{'team':'old'}}");
    node.catalog.freezeCopy();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GetQueueUrl",
        "GetQueueAttributes",
        "ListQueueTags",
        "ListDeadLetterSourceQueues",
        "GetMessage"
      })
  void aDeletedQueueIsNotAnsweredFor(String action) {
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");
    String name = action.equals("GetQueueUrl") ? "QueueName" : "QueueUrl";
    var answer =
        node.call(action, "{'%s':'jobs','MessageId':'%s'}".formatted(name, new UUID(1, 2)));
    assertThat(answer.code()).isEqualTo(GONE);
  }

  @Test
  void aLongPollOutlastsManyChangesOfItsQueue() {
    node.shards.holding = true;
    var poll =
        node.connect()
            .write(node.request("ReceiveMessage", "{'QueueUrl':'jobs','WaitTimeSeconds':20}"));

    for (int change = 0; change < 50; change++) {
      node.loop.runFor(100);
      node.call("TagQueue", "{'QueueUrl':'jobs','Tags':{'team':'" + change + "'}}");
      node.shards.held.getLast().completeExceptionally(new RefusedException(Refusal.STALE_ROUTE));
    }

    assertThat(poll.read()).isNull();
  }

  @Test
  void aRaisedSizeLimitHoldsAtOnce() {
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'MaximumMessageSize':'4096'}}");
    assertThat(node.call("SendMessage", "{'QueueUrl':'jobs'," + LARGE + "}").status())
        .isEqualTo(200);
  }

  @Test
  void aRaisedSizeLimitHoldsForABatchThatWouldHaveFailedWhole() {
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'MaximumMessageSize':'4096'}}");
    var answer =
        node.call("SendMessageBatch", "{'QueueUrl':'jobs','Entries':[{'Id':'a'," + LARGE + "}]}");
    assertThat(answer.text("/Successful/0/Id")).isEqualTo("a");
  }

  @Test
  void aSendThatIsRoutedAgainKeepsItsAge() {
    node.shards.holding = true;
    node.connect().write(node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}"));
    long arrivedMillis = node.shards.arrivedMillis;
    node.loop.runFor(9_000);
    node.call("TagQueue", "{'QueueUrl':'jobs','Tags':{'team':'new'}}");

    node.shards.held.getFirst().completeExceptionally(new RefusedException(Refusal.STALE_ROUTE));

    assertThat(node.shards.held).hasSize(2);
    assertThat(node.shards.arrivedMillis)
        .isEqualTo(arrivedMillis)
        .isLessThanOrEqualTo(node.loop.clusterClock().nowMillis() - 9_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aReceiveThatIsRoutedAgainIsYoungerOnlyByTheWaitThatItAskedFor(int waitSeconds) {
    node.shards.holding = true;
    var members = "{'QueueUrl':'jobs','WaitTimeSeconds':" + waitSeconds + "}";
    node.connect().write(node.request("ReceiveMessage", members));
    long arrivedMillis = node.shards.arrivedMillis;
    node.loop.runFor(9_000);
    node.call("TagQueue", "{'QueueUrl':'jobs','Tags':{'team':'new'}}");

    node.shards.held.getFirst().completeExceptionally(new RefusedException(Refusal.STALE_ROUTE));

    assertThat(node.shards.held).hasSize(2);
    assertThat(node.shards.arrivedMillis).isEqualTo(arrivedMillis + 1000L * waitSeconds);
  }

  @Test
  void aSendWhoseRouteIsLookedUpIsStoredWithItsAttributesOnce() {
    node.call("CreateQueue", "{'QueueName':'new'}");
    node.catalog.lacksRoutes = true;

    node.call(
        "SendMessage",
        "{'QueueUrl':'new','MessageBody':'hi','MessageAttributes':{'a':{'DataType':'String','StringValue':'b'}}}");
    var answer = node.call("ReceiveMessage", "{'QueueUrl':'new','MessageAttributeNames':['All']}");

    assertThat(answer.text("/Messages/0/Body")).isEqualTo("hi");
    assertThat(answer.text("/Messages/0/MessageAttributes/a/StringValue")).isEqualTo("b");
  }

  @Test
  void newTagsAreSeen() {
    node.call("TagQueue", "{'QueueUrl':'jobs','Tags':{'team':'new'}}");
    assertThat(node.call("ListQueueTags", "{'QueueUrl':'jobs'}").text("/Tags/team"))
        .isEqualTo("new");
  }

  @Test
  void aGrantAndItsRemovalBothHoldAtOnce() {
    String send =
        node.request(
            FakeCatalog.STRANGER,
            "AmazonSQS.SendMessage",
            "{'QueueUrl':'/111122223333/jobs','MessageBody':'hi'}");
    node.call(
        "AddPermission",
        "{'QueueUrl':'jobs','Label':'l','AWSAccountIds':['444455556666'],'Actions':['SendMessage']}");
    assertThat(node.exchange(send).status()).isEqualTo(200);

    node.catalog.freezeCopy();
    node.call("RemovePermission", "{'QueueUrl':'jobs','Label':'l'}");
    assertThat(node.exchange(send).code()).isEqualTo(GONE);
  }

  @Test
  void aReceiptDoesNotOutliveItsQueue() {
    node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hi'}");
    String receipt =
        node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").text("/Messages/0/ReceiptHandle");
    node.call("DeleteQueue", "{'QueueUrl':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    var answer =
        node.call("DeleteMessage", "{'QueueUrl':'jobs','ReceiptHandle':'" + receipt + "'}");

    assertThat(answer.code()).isEqualTo("ReceiptHandleIsInvalid");
  }
}
