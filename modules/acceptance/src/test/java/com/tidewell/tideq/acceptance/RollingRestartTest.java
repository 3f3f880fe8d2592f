package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.sqs.SqsClient;

/**
 * Each node in turn gets SIGTERM while stock SDKs work through all of them. No error answer is
 * retried. A call that finds its connection refused or closed goes to the next node as a new one,
 * so if it had been cut off halfway, a message would be doubled or hidden.
 */
@Timeout(600)
class RollingRestartTest {
  private static final int QUEUES = 6;
  private static final int DELETES_A_STEP = 100;

  private final List<SqsClient> clients = new ArrayList<>();
  private final List<Future<?>> workers = new ArrayList<>();
  private final Collection<String> sent = new ConcurrentLinkedQueue<>();
  private final Collection<String> deleted = new ConcurrentLinkedQueue<>();
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean working = true;

  @Test
  void noCallFails() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "6");
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int node : cluster.ids())
        clients.add(
            cluster
                .sdk(node)
                .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build());
      try {
        for (int i = 0; i < QUEUES; i++) {
          var name = "jobs-" + i;
          var queue = onAnyNode(sqs -> sqs.createQueue(r -> r.queueName(name))).queueUrl();
          workers.add(threads.submit(() -> work(queue)));
        }
        for (int node : cluster.ids()) {
          DevCluster.await("node " + node + " can stop", workers, () -> canStop(cluster, node));
          awaitTraffic();
          cluster.stop(node);
          awaitTraffic();
          assertThat(canStop(cluster, node % 3 + 1)).as("a second node can stop").isFalse();
          cluster.restart(node);
          cluster.awaitReady(node);
        }
        awaitTraffic();
      } finally {
        working = false;
      }
      for (var worker : workers) worker.get();
      assertThat(Set.copyOf(deleted)).isEqualTo(Set.copyOf(sent)).hasSameSizeAs(deleted);
    } finally {
      clients.forEach(SqsClient::close);
    }
  }

  @Test
  void aLongPollThatIsOpenAsItsNodeStopsGetsItsMessage() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "3");
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        var other = cluster.sdk(2).build();
        var stopping =
            cluster
                .sdk(1)
                .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build()) {
      var queue = stopping.createQueue(r -> r.queueName("jobs")).queueUrl();
      stopping.receiveMessage(r -> r.queueUrl(queue));
      DevCluster.await("node 1 can stop", workers, () -> canStop(cluster, 1));
      var poll =
          threads.submit(() -> stopping.receiveMessage(r -> r.queueUrl(queue).waitTimeSeconds(20)));
      other.receiveMessage(r -> r.queueUrl(queue).waitTimeSeconds(1));
      other.sendMessage(r -> r.queueUrl(queue).messageBody("job").delaySeconds(5));

      cluster.stop(1);

      assertThat(poll.get().messages()).hasSize(1);
    }
  }

  private void work(String queue) {
    while (working) {
      var body = UUID.randomUUID().toString();
      onAnyNode(sqs -> sqs.sendMessage(r -> r.queueUrl(queue).messageBody(body)));
      sent.add(body);
      var messages =
          onAnyNode(sqs -> sqs.receiveMessage(r -> r.queueUrl(queue).waitTimeSeconds(5)))
              .messages();
      assertThat(messages).hasSize(1);
      onAnyNode(sqs ->
          sqs.deleteMessage(
              r -> r.queueUrl(queue).receiptHandle(messages.getFirst().receiptHandle())));
      deleted.add(messages.getFirst().body());
    }
  }

  @CanIgnoreReturnValue
  private <T> T onAnyNode(Function<SqsClient, T> call) {
    while (true) {
      try {
        return call.apply(clients.get(turn.getAndIncrement() % clients.size()));
      } catch (SdkClientException e) {
        if (!(e.getCause() instanceof IOException)) throw e;
      }
    }
  }

  private static boolean canStop(DevCluster cluster, int node) {
    return cluster.admin("CanStopNode", Map.of("id", node)).path("canStop").asBoolean();
  }

  private void awaitTraffic() throws InterruptedException {
    int goal = deleted.size() + DELETES_A_STEP;
    DevCluster.await("more messages are deleted", workers, () -> deleted.size() >= goal);
  }
}
