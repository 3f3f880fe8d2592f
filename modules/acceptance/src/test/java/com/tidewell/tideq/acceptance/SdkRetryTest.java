package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.client.Trust;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** An app that sets no dedup IDs, and leaves the SDK's retries as they are. */
@ExtendWith(SharedCluster.class)
class SdkRetryTest {
  /** What happens between the loss of the next reply and the SDK's retry, or null to lose none. */
  private final AtomicReference<Runnable> afterLostReply = new AtomicReference<>();

  @Test
  void aSendWhoseReplyIsLostIsStoredOnce(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs");
    try (var sqs = lossyClient(cluster, tenant)) {
      afterLostReply.set(() -> assertThat(tenant.counts(url)).containsExactly(1, 0, 0));
      String id = sqs.sendMessage(r -> r.queueUrl(url).messageBody("a")).messageId();

      assertThat(afterLostReply).hasNullValue();
      assertThat(tenant.receive(url)).map(Message::messageId).containsExactly(id);
    }
  }

  @Test
  void aReceiveWhoseReplyIsLostGetsItsMessageOnTheRetry(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "600");
    String id = tenant.send(url, "a");
    try (var sqs = lossyClient(cluster, tenant)) {
      afterLostReply.set(() -> assertThat(tenant.receive(url)).isEmpty());

      assertThat(sqs.receiveMessage(r -> r.queueUrl(url)).messages())
          .map(Message::messageId)
          .containsExactly(id);
      assertThat(afterLostReply).hasNullValue();
    }
  }

  @Test
  void aRetriedPurgeSparesWhatWasSentMeanwhile(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "before");
    try (var sqs = lossyClient(cluster, tenant)) {
      afterLostReply.set(() -> tenant.send(url, "meanwhile"));
      sqs.purgeQueue(r -> r.queueUrl(url));

      assertThat(tenant.receive(url)).map(Message::body).containsExactly("meanwhile");
    }
  }

  @Test
  void aRetriedDeleteSparesAQueueThatWasCreatedMeanwhile(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs");
    try (var sqs = lossyClient(cluster, tenant)) {
      afterLostReply.set(() -> tenant.send(tenant.createQueue("jobs"), "meanwhile"));
      sqs.deleteQueue(r -> r.queueUrl(url));

      assertThat(tenant.receive(url)).map(Message::body).containsExactly("meanwhile");
    }
  }

  @Test
  void aRetriedStartBeginsNoTaskOnAQueueThatWasCreatedMeanwhile(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("dead");
    tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    afterLostReply.set(() -> {
      tenant.sqs().deleteQueue(r -> r.queueUrl(url));
      tenant.send(tenant.createQueue("dead"), "meanwhile");
    });
    try (var sqs = lossyClient(cluster, tenant)) {
      sqs.startMessageMoveTask(
          r -> r.sourceArn(tenant.arn("dead")).destinationArn(tenant.arn("jobs")));
    } catch (SqsException e) {
      if (e.statusCode() != 503) throw e;
    }

    var tasks = tenant.sqs().listMessageMoveTasks(r -> r.sourceArn(tenant.arn("dead")));
    assertThat(tasks.results()).isEmpty();
  }

  @Test
  void aRetriedChangeDoesNotUndoOneThatWasMadeMeanwhile(DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs");
    try (var sqs = lossyClient(cluster, tenant)) {
      afterLostReply.set(() -> sqs.tagQueue(r -> r.queueUrl(url).tags(Map.of("team", "newer"))));
      sqs.tagQueue(r -> r.queueUrl(url).tags(Map.of("team", "older")));

      assertThat(sqs.listQueueTags(r -> r.queueUrl(url)).tags()).containsEntry("team", "newer");
    }
  }

  @ParameterizedTest
  @CsvSource({"PurgeQueue, PurgeQueueInProgress", "DeleteQueue, QueueDeletedRecently"})
  void aRetryWithNoInvocationIdIsRefused(
      String action, String error, DevCluster cluster, Tenant tenant) {
    String url = tenant.createQueue("jobs");
    var call =
        new Call(
            tenant.credentials(), Actions.sqs(action), "{\"QueueUrl\":\"jobs\"}".getBytes(UTF_8));
    try (var client = new Client(1, new Trust(null))) {
      var connection = client.connection(cluster.endpoint(1));
      assertThat(((Outcome.Answered) connection.call(call).join()).isSuccess()).isTrue();
      tenant.send(tenant.createQueue("jobs"), "meanwhile");

      assertThat(((Outcome.Answered) connection.call(call).join()).errorCode()).isEqualTo(error);
      assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    }
  }

  @Test
  void aLeadersDeathCausesNoErrorAndNoDuplicate() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      int leader = cluster.leader();
      try (var sqs = cluster.sdk(leader % 3 + 1).build()) {
        String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
        carry(sqs, url);
        var death = CompletableFuture.runAsync(() -> cluster.kill(leader));
        while (!death.isDone()) carry(sqs, url);
        for (int i = 0; i < 20; i++) carry(sqs, url);

        assertThat(sqs.receiveMessage(r -> r.queueUrl(url)).messages()).isEmpty();
      }
    }
  }

  private static void carry(SqsClient sqs, String url) {
    String id = sqs.sendMessage(r -> r.queueUrl(url).messageBody("the same body")).messageId();
    var messages =
        sqs.receiveMessage(r -> r.queueUrl(url).maxNumberOfMessages(10).waitTimeSeconds(5))
            .messages();
    assertThat(messages).map(Message::messageId).containsExactly(id);
    sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(messages.getFirst().receiptHandle()));
  }

  private SqsClient lossyClient(DevCluster cluster, Tenant tenant) {
    var loser =
        new ExecutionInterceptor() {
          @Override
          public void afterTransmission(
              Context.AfterTransmission context, ExecutionAttributes attributes) {
            var meanwhile = afterLostReply.getAndSet(null);
            if (meanwhile == null) return;
            meanwhile.run();
            throw RetryableException.create("the reply was lost");
          }
        };
    var key = tenant.credentials();
    return cluster
        .sdk(1, key.accessKey(), key.secretKey())
        .overrideConfiguration(c -> c.addExecutionInterceptor(loser))
        .build();
  }
}
