package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.DevCluster.nodesOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.SqsClientBuilder;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;
import software.amazon.awssdk.services.sqs.model.SqsException;
import tools.jackson.databind.JsonNode;

/** Dead-letter queues on shards that have a majority, while the catalog has none. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeadLettersWithoutCatalogTest {
  private record Target(String deadUrl, String deadArn) {}

  private DevCluster cluster;
  private SqsClient sqs;
  private SqsClient withPrefix;
  private Target first;
  private Target second;
  private int queues;

  @BeforeAll
  void loseTheCatalog() throws Exception {
    cluster = DevCluster.start(5, "--shards", "10");
    var status = cluster.tideq("status");
    var doomed = nodesOf(status.path("catalog")).subList(0, 2);
    int survivor =
        cluster.ids().stream().filter(node -> !doomed.contains(node)).findFirst().orElseThrow();
    var key = cluster.tideq("key", "create", "dev", "--prefix", "q-");
    sqs = withoutRetries(cluster.sdk(survivor));
    withPrefix =
        withoutRetries(
            cluster.sdk(
                survivor, key.path("accessKey").asString(), key.path("secretKey").asString()));
    first = targetThatOutlives(doomed, status);
    second = targetThatOutlives(doomed, status);
    assertThat(withPrefix.listQueues().queueUrls()).hasSize(queues);

    doomed.forEach(cluster::kill);
  }

  @AfterAll
  void stop() throws Exception {
    sqs.close();
    withPrefix.close();
    cluster.close();
  }

  @Test
  void aMoveTaskStarts() {
    assertThat(sqs.startMessageMoveTask(r -> r.sourceArn(first.deadArn)).taskHandle()).isNotEmpty();
  }

  @Test
  void aKeyWithAPrefixStartsAMoveTask() {
    assertThatCode(() ->
            withPrefix.startMessageMoveTask(
                r -> r.sourceArn(second.deadArn).destinationArn(first.deadArn)))
        .doesNotThrowAnyException();
  }

  /** This node cannot tell a dead majority from one that has added a source. */
  @Test
  void sourcesAreNotListedFromACopy() {
    assertThatThrownBy(() -> sqs.listDeadLetterSourceQueues(r -> r.queueUrl(first.deadUrl)))
        .isInstanceOfSatisfying(SqsException.class, e -> assertThat(e.statusCode()).isEqualTo(503));
  }

  private Target targetThatOutlives(List<Integer> doomed, JsonNode status) throws Exception {
    while (true) {
      String name = "q-" + queues++;
      String dead = sqs.createQueue(r -> r.queueName(name)).queueUrl();
      int shard = cluster.tideq("queue", "info", "dev/" + name).path("shards").path(0).asInt();
      if (nodesOf(status.path("shards").path(shard).path("stream")).containsAll(doomed)) continue;

      String policy = "{\"deadLetterTargetArn\":\"" + arn(dead) + "\",\"maxReceiveCount\":1}";
      sqs.createQueue(r ->
          r.queueName("q-" + queues++)
              .attributes(Map.of(QueueAttributeName.REDRIVE_POLICY, policy)));
      return new Target(dead, arn(dead));
    }
  }

  private String arn(String url) {
    return sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNames(QueueAttributeName.QUEUE_ARN))
        .attributes()
        .get(QueueAttributeName.QUEUE_ARN);
  }

  private static SqsClient withoutRetries(SqsClientBuilder builder) {
    return builder
        .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }
}
