package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;

/** Creating, listing, changing and deleting queues, each step on another node than the last. */
@ExtendWith(SharedCluster.class)
class QueuesTest {
  @Test
  void aNewQueueHasTheDefaultsOfSqs(Tenant tenant) {
    String url = tenant.createQueue("jobs");

    assertThat(url).endsWith("/" + tenant.accountId() + "/jobs");
    assertThat(tenant.attributes(url))
        .containsAllEntriesOf(
            Map.of(
                "QueueArn",
                tenant.arn("jobs"),
                "VisibilityTimeout",
                "30",
                "DelaySeconds",
                "0",
                "MessageRetentionPeriod",
                "345600",
                "MaximumMessageSize",
                "1048576",
                "ReceiveMessageWaitTimeSeconds",
                "0",
                "SqsManagedSseEnabled",
                "true"))
        .doesNotContainKeys("FifoQueue", "Policy")
        .hasEntrySatisfying("CreatedTimestamp", seconds -> assertThat(seconds).matches("\\d{10}"));
    assertThat(tenant.sqs().getQueueAttributes(r -> r.queueUrl(url)).hasAttributes()).isFalse();
  }

  @Test
  void theOldestMessageAgesUntilItIsDeleted(Tenant owner) throws InterruptedException {
    String url = owner.createQueue("ageing");
    owner.send(url, "first");

    DevCluster.await("it is two seconds old", () -> ageSeconds(owner, url) >= 2);
    var held = owner.take(url);
    assertThat(ageSeconds(owner, url)).as("in flight").isBetween(2, 120);
    owner.delete(url, held);

    assertThat(ageSeconds(owner, url)).isZero();
  }

  private static int ageSeconds(Tenant owner, String url) {
    String name = "ApproximateAgeOfOldestMessage";
    return Integer.parseInt(
        owner
            .sqs()
            .getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings(name))
            .attributesAsStrings()
            .get(name));
  }

  @Test
  void aRepeatedCreateSucceedsUnlessAnAttributeThatItNamesDiffers(Tenant tenant) {
    tenant.createQueue("jobs", "DelaySeconds", "5");
    tenant.createQueue("jobs");
    tenant.createQueue("jobs", "DelaySeconds", "5", "VisibilityTimeout", "30");
    assertRefused("QueueAlreadyExists", () -> tenant.createQueue("jobs", "DelaySeconds", "6"));
  }

  @Test
  void aDeletedQueueIsGoneEverywhereAndItsNameStartsClean(Tenant tenant) {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "held");
    var held = tenant.take(url);
    tenant.send(url, "waiting");

    tenant.sqs().deleteQueue(r -> r.queueUrl(url));
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> tenant.sqs().getQueueUrl(r -> r.queueName("jobs")))
          .isInstanceOf(QueueDoesNotExistException.class);
    }
    tenant.createQueue("jobs");

    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
    assertRefused("ReceiptHandleIsInvalid", () -> tenant.delete(url, held));
  }

  @Test
  void listingsArePagedOnlyOnRequest(Tenant tenant) {
    assertThat(tenant.sqs().listQueues().hasQueueUrls()).isFalse();
    List.of("a1", "b1", "b2", "b3", "c1").forEach(tenant::createQueue);

    var pages =
        tenant.sqs().listQueuesPaginator(r -> r.queueNamePrefix("b").maxResults(2)).stream()
            .toList();

    assertThat(pages)
        .hasSize(2)
        .flatMap(page -> page.queueUrls())
        .map(url -> url.substring(url.length() - 2))
        .containsExactly("b1", "b2", "b3");
    var all = tenant.sqs().listQueues();
    assertThat(all.queueUrls()).hasSize(5);
    assertThat(all.nextToken()).isNull();
  }

  @Test
  void tagsAreAddedReplacedAndRemoved(Tenant tenant) {
    String url =
        tenant
            .sqs()
            .createQueue(r -> r.queueName("jobs").tags(Map.of("team", "old", "cost", "1")))
            .queueUrl();
    tenant.sqs().tagQueue(r -> r.queueUrl(url).tags(Map.of("team", "<nëw>", "empty", "")));
    tenant.sqs().untagQueue(r -> r.queueUrl(url).tagKeys("cost", "absent"));

    assertThat(tenant.sqs().listQueueTags(r -> r.queueUrl(url)).tags())
        .isEqualTo(Map.of("team", "<nëw>", "empty", ""));
  }

  @Test
  void permissionsEditThePolicyByLabel(Tenant tenant) {
    String url = tenant.createQueue("jobs");
    Runnable add =
        () ->
            tenant
                .sqs()
                .addPermission(r ->
                    r.queueUrl(url)
                        .label("partner")
                        .awsAccountIds("444455556666")
                        .actions("SendMessage"));
    Runnable remove = () -> tenant.sqs().removePermission(r -> r.queueUrl(url).label("partner"));

    add.run();
    assertThat(tenant.attributes(url).get("Policy"))
        .contains("\"Sid\":\"partner\"", "arn:aws:iam::444455556666:root", "SQS:SendMessage");
    assertRefused("InvalidParameterValue", add::run);
    remove.run();
    assertThat(tenant.attributes(url)).doesNotContainKey("Policy");
    assertRefused("InvalidParameterValue", remove::run);
  }
}
