package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class DeadLetterTest {
  private Tenant tenant;
  private String dead;
  private String jobs;

  @BeforeEach
  void createQueues(Tenant newTenant) {
    tenant = newTenant;
    dead = tenant.createQueue("dead", "VisibilityTimeout", "600");
    jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 2));
  }

  @Test
  void aMessageReceivedTooOftenMovesWithItsIdAndCount() {
    String id = tenant.send(jobs, "poison");
    failTwice(jobs);

    var letter = tenant.take(dead);
    assertThat(letter.messageId()).isEqualTo(id);
    assertThat(letter.attributesAsStrings())
        .containsEntry("DeadLetterQueueSourceArn", tenant.arn("jobs"))
        .containsEntry("ApproximateReceiveCount", "3");
    assertThat(tenant.sqs().listDeadLetterSourceQueues(r -> r.queueUrl(dead)).queueUrls())
        .singleElement()
        .asString()
        .endsWith("/jobs");
  }

  @Test
  void aDeadLetterIsListedAndReadByTheIdThatItWasSentWith() {
    String id = tenant.send(jobs, "poison");
    failTwice(jobs);
    tenant.take(dead);

    assertThat(
            tenant
                .call("ListMessages", Map.of("QueueUrl", dead))
                .at("/Messages/0/MessageId")
                .asString())
        .isEqualTo(id);
    assertThat(
            tenant
                .call("GetMessage", Map.of("QueueUrl", dead, "MessageId", id))
                .at("/Message/Body")
                .asString())
        .isEqualTo("poison");
  }

  @Test
  void aFifoDeadLetterKeepsItsGroupAndTakesItsIdAsDedupId() {
    String deadFifo = tenant.createQueue("dead.fifo");
    String orders =
        tenant.createQueue("orders.fifo", "RedrivePolicy", tenant.redrivePolicy("dead.fifo", 2));
    String id =
        tenant
            .sqs()
            .sendMessage(r ->
                r.queueUrl(orders).messageBody("a").messageGroupId("g").messageDeduplicationId("d"))
            .messageId();
    failTwice(orders);

    assertThat(tenant.take(deadFifo).attributesAsStrings())
        .containsEntry("MessageGroupId", "g")
        .containsEntry("MessageDeduplicationId", id);
  }

  @Test
  void aMoveTaskSendsADeadLetterBackAsANewMessage() throws InterruptedException {
    String id = tenant.send(jobs, "poison");
    failTwice(jobs);
    tenant.hide(dead, tenant.take(dead), 0);

    tenant.sqs().startMessageMoveTask(r -> r.sourceArn(tenant.arn("dead")));

    var back = tenant.take(jobs);
    assertThat(back.body()).isEqualTo("poison");
    assertThat(back.messageId()).isNotEqualTo(id);
    assertThat(back.attributesAsStrings())
        .containsEntry("ApproximateReceiveCount", "1")
        .doesNotContainKey("DeadLetterQueueSourceArn");
    DevCluster.await(
        "the task is complete", () -> tenant.latestMoveTask("dead").status().equals("COMPLETED"));
    assertThat(tenant.latestMoveTask("dead").approximateNumberOfMessagesMoved()).isEqualTo(1);
    assertThat(tenant.counts(dead)).containsExactly(0, 0, 0);
  }

  @Test
  void aCancelledTaskLeavesEachMessageInExactlyOneQueue() throws InterruptedException {
    String elsewhere = tenant.createQueue("elsewhere");
    for (int i = 0; i < 60; i++) tenant.send(dead, "m" + i);
    Supplier<String> start =
        () ->
            tenant
                .sqs()
                .startMessageMoveTask(r ->
                    r.sourceArn(tenant.arn("dead"))
                        .destinationArn(tenant.arn("elsewhere"))
                        .maxNumberOfMessagesPerSecond(1))
                .taskHandle();

    String handle = start.get();
    assertThat(tenant.latestMoveTask("dead").taskHandle()).isEqualTo(handle);
    assertThat(tenant.latestMoveTask("dead").destinationArn()).isEqualTo(tenant.arn("elsewhere"));
    assertRefused("InvalidParameterValue", start::get);
    tenant.sqs().cancelMessageMoveTask(r -> r.taskHandle(handle));

    DevCluster.await(
        "the task is cancelled", () -> tenant.latestMoveTask("dead").status().equals("CANCELLED"));
    assertThat(tenant.counts(dead).getFirst() + tenant.counts(elsewhere).getFirst()).isEqualTo(60);
  }

  @Test
  void aMoveTaskFindsASourceThatWasCreatedAgain() {
    tenant.send(jobs, "poison");
    failTwice(jobs);
    tenant.hide(dead, tenant.take(dead), 0);
    assertThat(tenant.call("ListMessages", Map.of("QueueUrl", dead)).at("/Messages/0/Size").asInt())
        .isEqualTo(sizeOf("poison"));
    tenant.sqs().deleteQueue(r -> r.queueUrl(jobs));
    tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 2));

    tenant.sqs().startMessageMoveTask(r -> r.sourceArn(tenant.arn("dead")));

    assertThat(tenant.take(jobs).body()).isEqualTo("poison");
  }

  private int sizeOf(String body) {
    String plain = tenant.createQueue("plain");
    tenant.send(plain, body);
    return tenant.call("ListMessages", Map.of("QueueUrl", plain)).at("/Messages/0/Size").asInt();
  }

  @Test
  void aFailedTaskStillNamesItsDestination() throws InterruptedException {
    String elsewhere = tenant.createQueue("elsewhere");
    for (int i = 0; i < 20; i++) tenant.send(dead, "m" + i);
    tenant
        .sqs()
        .startMessageMoveTask(r ->
            r.sourceArn(tenant.arn("dead"))
                .destinationArn(tenant.arn("elsewhere"))
                .maxNumberOfMessagesPerSecond(1));

    tenant.sqs().deleteQueue(r -> r.queueUrl(elsewhere));

    DevCluster.await(
        "the task has failed", () -> tenant.latestMoveTask("dead").status().equals("FAILED"));
    assertThat(tenant.latestMoveTask("dead").destinationArn()).isEqualTo(tenant.arn("elsewhere"));
  }

  @Test
  void aMessageThatGoesRoundACycleBetweenPagesIsListedOnce() {
    tenant.set(dead, "RedrivePolicy", tenant.redrivePolicy("jobs", 2));
    String first = tenant.send(jobs, "round");
    tenant.hide(jobs, tenant.take(jobs), 0);
    String second =
        tenant
            .sqs()
            .sendMessage(r -> r.queueUrl(jobs).messageBody("b").delaySeconds(600))
            .messageId();
    var page = tenant.call("ListMessages", Map.of("QueueUrl", jobs, "MaxResults", 1));
    assertThat(page.findValuesAsString("MessageId")).containsExactly(first);

    tenant.hide(jobs, tenant.take(jobs), 0);
    tenant.receive(jobs);
    failTwice(dead);
    assertThat(tenant.take(jobs).messageId()).isEqualTo(first);

    String token = page.path("NextToken").asString();
    var rest = tenant.call("ListMessages", Map.of("QueueUrl", jobs, "NextToken", token));
    assertThat(rest.findValuesAsString("MessageId")).containsExactly(second);
  }

  @Test
  void aTaskNeedsADeadLetterQueueAndADestinationThatExist() {
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.sqs().startMessageMoveTask(r -> r.sourceArn(tenant.arn("jobs"))));
    assertRefused(
        "ResourceNotFoundException",
        () -> tenant.sqs().startMessageMoveTask(r -> r.sourceArn(tenant.arn("absent"))));
    assertRefused(
        "ResourceNotFoundException",
        () ->
            tenant
                .sqs()
                .startMessageMoveTask(
                    r -> r.sourceArn(tenant.arn("dead")).destinationArn(tenant.arn("absent"))));
  }

  @Test
  void aTargetMustExistMatchAndBeWilling() {
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.set(jobs, "RedrivePolicy", tenant.redrivePolicy("absent", 2)));
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.set(jobs, "RedrivePolicy", tenant.redrivePolicy("dead", 0)));
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.createQueue("a.fifo", "RedrivePolicy", tenant.redrivePolicy("dead", 2)));
    tenant.set(
        dead,
        "RedriveAllowPolicy",
        "{\"redrivePermission\":\"byQueue\",\"sourceQueueArns\":[\""
            + tenant.arn("welcome")
            + "\"]}");
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.createQueue("other", "RedrivePolicy", tenant.redrivePolicy("dead", 2)));
    tenant.createQueue("welcome", "RedrivePolicy", tenant.redrivePolicy("dead", 2));

    tenant.set(jobs, "RedrivePolicy", "");

    assertThat(tenant.attributes(jobs)).doesNotContainKey("RedrivePolicy");
    assertThat(tenant.sqs().listDeadLetterSourceQueues(r -> r.queueUrl(dead)).queueUrls())
        .singleElement()
        .asString()
        .endsWith("/welcome");
  }

  @Test
  void aDeadLetterQueueThatIsCreatedAgainIsUsedAgain() {

    tenant.sqs().deleteQueue(r -> r.queueUrl(dead));

    String again = tenant.createQueue("dead");
    String id = tenant.send(jobs, "poison");
    failTwice(jobs);

    assertThat(tenant.take(again).messageId()).isEqualTo(id);
  }

  private void failTwice(String url) {
    for (int i = 0; i < 2; i++) tenant.hide(url, tenant.take(url), 0);
    assertThat(tenant.receive(url)).isEmpty();
  }
}
