package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveTasksTest {
  private TestNode node = new TestNode();
  private final String arn = createQueues("jobs");

  @Test
  void aRetriedMoveTaskThatMeetsAnotherIsNotRefusedForGood() {
    var answers = Stream.of(1, 2).map(attempt -> start("id-1", attempt)).toList();

    assertThat(answers).allMatch(answer -> answer.body().contains("active move task"));
    assertThat(answers).extracting(answer -> answer.status()).containsExactly(400, 503);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "1, 2", "1, 1"})
  void anAttemptAtAStartThatADeletedQueueTookStartsNothingOnTheNext(int taken, int late) {
    var _ = start("id-1", taken);
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");
    var _ = createQueues("more");

    var _ = start("id-1", late);
    var _ = start("id-2", 1);

    assertThat(starts()).map(Call.StartTask::mayBegin).containsExactly(true, false, true);
    assertThat(node.shards.callsOf(Call.Purge.class)).noneMatch(Call.Purge::mayBegin);
  }

  @Test
  void aRetryKeepsItsRequestThoughAnotherComesWhileItWaits() {
    var _ = start("id-1", 1);
    node.catalog.formerAnswer = new CompletableFuture<>();
    var socket = node.connect().write(startRequest("id-1", 2));
    node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'job'}");

    node.catalog.formerAnswer.complete(true);

    assertThat(socket.read()).isNotNull();
    assertThat(starts()).hasSize(2).allMatch(starts().getFirst()::equals);
  }

  @Test
  void theRetryOfACancellationIsRefusedForGoodOnlyIfItsTaskHasCompleted() {
    String cancel = startedTask();
    assertThat(retry("CancelMessageMoveTask", cancel).status()).as("forgotten").isEqualTo(503);
    assertThat(node.call("CancelMessageMoveTask", cancel).body()).contains("ResourceNotFound");

    list(0, 1, Status.FAILED_DESTINATION_GONE);
    assertThat(retry("CancelMessageMoveTask", cancel).status()).isEqualTo(503);
    list(0, 1, Status.CANCELLED);
    assertThat(retry("CancelMessageMoveTask", cancel).status()).isEqualTo(200);
    list(0, 1, Status.COMPLETED);
    assertThat(retry("CancelMessageMoveTask", cancel).status()).isBetween(400, 404);
  }

  @Test
  void aWideQueuesRefusalsOfFirstAttemptsLeaveNoDoubt() {
    widen();
    assertThat(start("id-1", 1).status()).as("beside an active task").isEqualTo(400);

    String cancel = startedTask();
    assertThat(node.call("CancelMessageMoveTask", cancel).status()).isBetween(400, 404);
  }

  @Test
  void aWideTaskIsMeasuredOnTheOtherPartsAndIsThenKnownToTheFirstAlone() {
    widen();
    String cancel = startedTask();
    assertThat(starts().getFirst().otherParts()).hasSize(1);
    list(0, 1, Status.CANCELLED);
    node.shards.down.add(part(1));

    assertThat(node.call("CancelMessageMoveTask", cancel).status()).isEqualTo(200);
    assertThat(listing().text("/Results/0/Status")).isEqualTo("CANCELLED");
  }

  @Test
  void theCopiesOfAWideTaskOfVersionSixAreListedAndCancelledAsOne() {
    widen();
    String cancel = startedTask();
    list(0, 2, Status.COMPLETED);
    assertThat(listing().body()).as("a part has forgotten it").doesNotContain("Status");

    list(1, 2, Status.RUNNING);
    assertThat(listing().body())
        .contains("RUNNING", "\"ApproximateNumberOfMessagesMoved\":6")
        .contains("\"ApproximateNumberOfMessagesToMove\":8");

    list(0, 2, Status.FAILED_NO_SOURCE);
    list(1, 2, Status.CANCELLED);
    assertThat(retry("CancelMessageMoveTask", cancel).body()).contains(":6");
    assertThat(node.shards.callsOf(Call.CancelRedrive.class))
        .map(Call.CancelRedrive::barsStart)
        .containsExactly(false, true);
  }

  @Test
  void aSourceCountsBeforeItsRuleHasLearntOfItsTargetsNewSubject() {
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");
    node.call("CreateQueue", "{'QueueName':'dead'}");

    assertThat(node.call("ListDeadLetterSourceQueues", "{'QueueUrl':'dead'}").body())
        .contains("/jobs");
    var _ = start("id-1", 1);
    assertThat(starts()).hasSize(1);
  }

  private List<Call.StartTask> starts() {
    return node.shards.callsOf(Call.StartTask.class);
  }

  /** Gives the body of a call that cancels it. */
  private String startedTask() {
    node.shards.taskDecision = Reply.Started.Decision.STARTED;
    return "{'TaskHandle':'" + start("id-1", 1).text("/TaskHandle") + "'}";
  }

  /** Has a part list the task that was started, with three of four messages moved. */
  private void list(int part, int width, Status status) {
    long id = starts().getFirst().request().id();
    var start = new Redrive.Start(0, part, width, "");
    node.shards.tasks.put(
        part(part), List.of(new Redrive(id, status, null, 0, 3, 4, 0, 0, start, 4, 1)));
  }

  private Answer listing() {
    return node.call("ListMessageMoveTasks", "{'SourceArn':'" + arn + "'}");
  }

  private void widen() {
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");
    node.call("CreateQueue", "{'QueueName':'dead','Attributes':{'Width':'2'}}");
  }

  private Part part(int index) {
    long account = Long.parseLong(arn.replaceAll(".*:(\\d+):dead", "$1"));
    return node.catalog.known(account, "dead").parts().get(index);
  }

  private Answer retry(String action, String body) {
    return node.exchange(request(action, body, "id-9", 2));
  }

  private String createQueues(String source) {
    node.call("CreateQueue", "{'QueueName':'dead'}");
    String dead =
        node.call("GetQueueAttributes", "{'QueueUrl':'dead','AttributeNames':['QueueArn']}")
            .text("/Attributes/QueueArn");
    String policy = "{\\'deadLetterTargetArn\\':\\'" + dead + "\\',\\'maxReceiveCount\\':1}";
    node.call(
        "CreateQueue",
        "{'QueueName':'" + source + "','Attributes':{'RedrivePolicy':'" + policy + "'}}");
    return dead;
  }

  private Answer start(String id, int attempt) {
    return node.exchange(startRequest(id, attempt));
  }

  private String startRequest(String id, int attempt) {
    return request("StartMessageMoveTask", "{'SourceArn':'" + arn + "'}", id, attempt);
  }

  private String request(String action, String body, String id, int attempt) {
    return node.request(
        action,
        body,
        "User-Agent",
        "Botocore/1.43",
        "amz-sdk-invocation-id",
        id,
        "amz-sdk-request",
        "attempt=" + attempt);
  }
}
