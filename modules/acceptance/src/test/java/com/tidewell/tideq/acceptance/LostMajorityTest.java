package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.DevCluster.nodesOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.SqsException;

@Timeout(300)
class LostMajorityTest {
  @Test
  void shardsWithAMajorityServeWhileOthersAndTheCatalogHaveNone() throws Exception {
    try (var cluster = DevCluster.start(5, "--shards", "10")) {
      var status = cluster.tideq("status");
      var doomed = nodesOf(status.path("catalog")).subList(0, 2);
      int survivor =
          cluster.ids().stream().filter(node -> !doomed.contains(node)).findFirst().orElseThrow();
      try (var sqs =
          cluster
              .sdk(survivor)
              .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()))
              .build()) {
        String serving = null;
        String stranded = null;
        for (int i = 0; serving == null || stranded == null; i++) {
          var name = "jobs-" + i;
          var url = sqs.createQueue(r -> r.queueName(name)).queueUrl();
          int shard = cluster.tideq("queue", "info", "dev/" + name).path("shards").path(0).asInt();
          if (nodesOf(status.path("shards").path(shard).path("stream")).containsAll(doomed))
            stranded = url;
          else serving = url;
        }
        send(sqs, stranded, "before the outage");

        doomed.forEach(cluster::kill);

        send(sqs, serving, "during the outage");
        assertThat(receiveAndDelete(sqs, serving)).containsExactly("during the outage");
        var lost = stranded;
        var refusals =
            List.<Runnable>of(
                () -> send(sqs, lost, "never acknowledged"),
                () ->
                    sqs.getQueueAttributes(r -> r.queueUrl(lost).attributeNamesWithStrings("All")),
                () -> sqs.createQueue(r -> r.queueName("new")));
        for (var call : refusals) {
          assertThatThrownBy(call::run)
              .isInstanceOfSatisfying(
                  SqsException.class, e -> assertThat(e.statusCode()).isEqualTo(503));
        }

        for (int node : doomed) cluster.restart(node);
        for (int node : doomed) cluster.awaitReady(node);
        assertThat(receiveAndDelete(sqs, stranded)).containsOnlyOnce("before the outage");
      }
    }
  }

  private static void send(SqsClient sqs, String queue, String body) {
    sqs.sendMessage(r -> r.queueUrl(queue).messageBody(body));
  }

  private static List<String> receiveAndDelete(SqsClient sqs, String queue) {
    var bodies = new ArrayList<String>();
    for (var message :
        sqs.receiveMessage(r -> r.queueUrl(queue).maxNumberOfMessages(10)).messages()) {
      sqs.deleteMessage(r -> r.queueUrl(queue).receiptHandle(message.receiptHandle()));
      bodies.add(message.body());
    }
    return bodies;
  }
}
