package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.tidewell.tideq.client.CallFailedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.model.Message;

/** One tenant holds everything that another's queues have ever given out, and tries it all. */
@ExtendWith(SharedCluster.class)
class TenantIsolationTest {
  private static final String NOT_FOUND = "QueueDoesNotExist";
  private static final String NO_RESOURCE = "ResourceNotFoundException";
  private static final String INVALID = "InvalidParameterValueException";

  private static final List<String> SHAREABLE =
      List.of(
          "SendMessage",
          "SendMessageBatch",
          "ReceiveMessage",
          "ChangeMessageVisibility",
          "ChangeMessageVisibilityBatch",
          "DeleteMessage",
          "DeleteMessageBatch",
          "ListMessages",
          "GetMessage",
          "GetQueueUrl",
          "GetQueueAttributes",
          "ListDeadLetterSourceQueues",
          "PurgeQueue");
  private static final List<String> OWNERS_ONLY =
      List.of(
          "SetQueueAttributes",
          "TagQueue",
          "UntagQueue",
          "ListQueueTags",
          "AddPermission",
          "RemovePermission",
          "DeleteQueue");

  private Tenant owner;
  private Tenant stranger;
  private String url;
  private Message held;

  @BeforeEach
  void giveBothTenantsQueuesOfTheSameNames(Tenant first, Tenant second) {
    owner = first;
    stranger = second;
    for (var tenant : List.of(stranger, owner)) {
      url = tenant.createQueue("dead", "VisibilityTimeout", "600");
      tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    }
    for (int i = 0; i < 3; i++) owner.send(url, "secret");
    held = owner.take(url);
  }

  @Test
  void anotherTenantsQueueLooksExactlyLikeOneThatDoesNotExist() {
    for (String action : Stream.concat(SHAREABLE.stream(), OWNERS_ONLY.stream()).toList()) {
      var absent =
          catchThrowableOfType(
              CallFailedException.class, () -> stranger.call(action, request(action, "absent")));
      assertThatThrownBy(() -> stranger.call(action, request(action, "dead")))
          .hasMessage(absent.getMessage())
          .hasMessageContaining(NOT_FOUND);
    }
    assertThat(stranger.sqs().listQueues().queueUrls())
        .hasSize(2)
        .allMatch(each -> each.contains(stranger.accountId()));
    assertThat(owner.counts(url)).containsExactly(2, 1, 0);
  }

  @Test
  void receiptsIdsAndPageTokensAreWorthlessElsewhere() {
    String messagePage =
        owner
            .call("ListMessages", Map.of("QueueUrl", url, "MaxResults", 1))
            .get("NextToken")
            .asString();
    String queuePage = owner.sqs().listQueues(r -> r.maxResults(1)).nextToken();

    for (String action : List.of("DeleteMessage", "ChangeMessageVisibility")) {
      var request =
          Map.of("QueueUrl", "dead", "ReceiptHandle", held.receiptHandle(), "VisibilityTimeout", 0);
      assertThat(stranger.errorOf(action, request)).isEqualTo("ReceiptHandleIsInvalid");
    }
    assertThat(
            stranger
                .call("GetMessage", Map.of("QueueUrl", "dead", "MessageId", held.messageId()))
                .isEmpty())
        .isTrue();
    assertThat(
            stranger.errorOf("ListMessages", Map.of("QueueUrl", "dead", "NextToken", messagePage)))
        .isEqualTo(INVALID);
    assertThat(stranger.errorOf("ListQueues", Map.of("NextToken", queuePage))).isEqualTo(INVALID);
    assertThat(
            stranger.errorOf(
                "ListDeadLetterSourceQueues", Map.of("QueueUrl", "dead", "NextToken", queuePage)))
        .isEqualTo(INVALID);
    assertThat(owner.counts(url)).containsExactly(2, 1, 0);
  }

  @Test
  void arnsAndTaskHandlesDoNotReachAcrossEvenWithEveryGrant() {
    grant("*");
    String task =
        owner
            .sqs()
            .startMessageMoveTask(r ->
                r.sourceArn(owner.arn("dead"))
                    .destinationArn(owner.arn("jobs"))
                    .maxNumberOfMessagesPerSecond(1))
            .taskHandle();
    var foreignTarget = Map.of("RedrivePolicy", owner.redrivePolicy("dead", 1));

    assertThat(
            stranger.errorOf(
                "CreateQueue", Map.of("QueueName", "new", "Attributes", foreignTarget)))
        .isEqualTo(INVALID);
    assertThat(
            stranger.errorOf(
                "SetQueueAttributes", Map.of("QueueUrl", "jobs", "Attributes", foreignTarget)))
        .isEqualTo(INVALID);
    assertThat(
            stranger.errorOf(
                "StartMessageMoveTask",
                Map.of("SourceArn", owner.arn("dead"), "DestinationArn", stranger.arn("jobs"))))
        .isEqualTo(NO_RESOURCE);
    assertThat(
            stranger.errorOf(
                "StartMessageMoveTask",
                Map.of("SourceArn", stranger.arn("dead"), "DestinationArn", owner.arn("dead"))))
        .isEqualTo(NO_RESOURCE);
    assertThat(stranger.errorOf("ListMessageMoveTasks", Map.of("SourceArn", owner.arn("dead"))))
        .isEqualTo(NO_RESOURCE);
    assertThat(stranger.errorOf("CancelMessageMoveTask", Map.of("TaskHandle", task)))
        .isEqualTo(NO_RESOURCE);
  }

  @Test
  void aGrantOpensOneActionOfOneQueueUntilItIsRemoved() {
    grant("SendMessage");

    for (String action : SHAREABLE) {
      assertThat(stranger.errorOf(action, request(action, "dead")))
          .as(action)
          .isEqualTo(action.startsWith("Send") ? "" : "AccessDenied");
    }
    assertThat(stranger.errorOf("SendMessage", request("SendMessage", "jobs")))
        .isEqualTo(NOT_FOUND);
    assertThat(owner.receive(url))
        .map(each -> each.attributesAsStrings().get("SenderId"))
        .contains(stranger.accountId());

    owner.sqs().removePermission(r -> r.queueUrl(url).label("partner"));
    for (int node = 0; node < 3; node++) {
      assertThatThrownBy(() -> stranger.send(url, "late")).hasMessageContaining("does not exist");
    }
  }

  @Test
  void aGrantOfEverythingStillLeavesTheQueueToItsOwner() {
    grant("*");
    for (String action : OWNERS_ONLY)
      assertThat(stranger.errorOf(action, request(action, "dead"))).as(action).isEqualTo(NOT_FOUND);
    for (String action : SHAREABLE)
      assertThat(stranger.errorOf(action, request(action, "dead"))).as(action).isEmpty();
  }

  private void grant(String action) {
    owner
        .sqs()
        .addPermission(r ->
            r.queueUrl(url).label("partner").awsAccountIds(stranger.accountId()).actions(action));
  }

  /** It suits any action of SQS, but our own take only their members. */
  private Map<String, Object> request(String action, String queue) {
    String queueUrl = url.replace("/dead", "/" + queue);
    if (action.equals("ListMessages")) return Map.of("QueueUrl", queueUrl);
    if (action.equals("GetMessage"))
      return Map.of("QueueUrl", queueUrl, "MessageId", held.messageId());
    var entry =
        Map.of(
            "Id",
            "a",
            "MessageBody",
            "b",
            "ReceiptHandle",
            held.receiptHandle(),
            "VisibilityTimeout",
            60);
    var request = new HashMap<String, Object>(entry);
    request.putAll(
        Map.of(
            "QueueUrl", queueUrl, "QueueName", queue, "QueueOwnerAWSAccountId", owner.accountId()));
    request.putAll(
        Map.of(
            "Entries",
            List.of(entry),
            "MessageId",
            held.messageId(),
            "AttributeNames",
            List.of("All")));
    request.putAll(
        Map.of(
            "Attributes",
            Map.of("DelaySeconds", "1"),
            "Tags",
            Map.of("a", "b"),
            "TagKeys",
            List.of("a")));
    request.putAll(
        Map.of(
            "Label",
            "partner",
            "AWSAccountIds",
            List.of(stranger.accountId()),
            "Actions",
            List.of("*")));
    return Map.copyOf(request);
  }
}
