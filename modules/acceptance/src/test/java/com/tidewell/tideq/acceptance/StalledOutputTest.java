package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** Whatever collects a node's log has stopped, so the pipe to it fills. */
@Timeout(180)
class StalledOutputTest {
  @Test
  void onlyAuditedCallsAreRefusedAndAStopEnds() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards=1")) {
      cluster.stop(1);
      var node =
          new ProcessBuilder(DevCluster.LAUNCHER.toString(), "node", "--dir=" + cluster.nodeDir(1))
              .redirectErrorStream(true)
              .start();
      try (var sqs =
          cluster
              .sdk(1)
              .overrideConfiguration(c ->
                  c.retryStrategy(AwsRetryStrategy.doNotRetry())
                      .apiCallTimeout(Duration.ofSeconds(15)))
              .build()) {
        cluster.awaitReady(1);
        String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
        SqsException refusal = null;
        while (refusal == null) {
          sqs.sendMessage(r -> r.queueUrl(url).messageBody("spared by the refused purge"));
          refusal =
              catchThrowableOfType(SqsException.class, () -> sqs.purgeQueue(r -> r.queueUrl(url)));
        }
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal).hasMessageContaining("cannot write its log");

        sqs.sendMessage(r -> r.queueUrl(url).messageBody("sent meanwhile"));
        var messages = sqs.receiveMessage(r -> r.queueUrl(url).maxNumberOfMessages(10)).messages();
        assertThat(messages).hasSize(2);
        sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(messages.getFirst().receiptHandle()));

        // Process.destroy would close the pipe too.
        node.toHandle().destroy();
        assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }
}
