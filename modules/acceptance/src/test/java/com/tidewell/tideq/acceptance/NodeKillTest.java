package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;
import software.amazon.awssdk.services.sqs.model.ReceiptHandleIsInvalidException;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** A stock SDK sends, receives and deletes while each node in turn, and then all, get SIGKILL. */
@Timeout(600)
class NodeKillTest {
  private static final int QUEUES = 8;
  private static final int DELETES_A_STEP = 200;

  private final List<SqsClient> clients = new ArrayList<>();
  private final List<String> queues = new ArrayList<>();
  private final Map<String, String> sentIdByBody = new ConcurrentHashMap<>();
  private final Map<String, String> receivedIdByBody = new ConcurrentHashMap<>();
  private final Map<String, Long> deletedAtNanos = new ConcurrentHashMap<>();
  private final List<Future<?>> workers = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean sending = true;
  private volatile boolean receiving = true;

  @Test
  void nothingIsLostDuplicatedOrBroughtBack() throws Exception {
    try (var cluster = DevCluster.start(3);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.ids().forEach(node -> clients.add(cluster.sdk(node).build()));
      for (int i = 0; i < QUEUES; i++) queues.add(createQueue("jobs-" + i));
      var side = createQueue("side");
      var firstId = send(side, "order 881");
      var stale = receiveOne(side, 0);
      var current = receiveOne(side, 3600);

      try {
        var senders =
            queues.stream().map(queue -> threads.submit(() -> keepSending(queue))).toList();
        workers.addAll(senders);
        queues.forEach(queue -> workers.add(threads.submit(() -> keepReceiving(queue))));
        for (int node : cluster.ids()) {
          awaitTraffic();
          cluster.kill(node);
          awaitTraffic();
          assertThat(send(side, "order 881")).isEqualTo(firstId);
          cluster.restart(node);
          cluster.awaitReady(node);
        }
        cluster.ids().forEach(cluster::kill);
        for (int node : cluster.ids()) cluster.restart(node);
        awaitTraffic();

        sending = false;
        for (var sender : senders) sender.get();
        DevCluster.await(
            "every message is deleted",
            workers,
            () -> deletedAtNanos.keySet().containsAll(sentIdByBody.keySet()));
      } finally {
        sending = false;
        receiving = false;
      }
      for (var worker : workers) worker.get();

      assertThat(receivedIdByBody).isEqualTo(sentIdByBody);
      assertThat(send(side, "order 881")).isEqualTo(firstId);
      assertThat(delete(side, stale)).isFalse();
      assertThat(delete(side, current)).isTrue();
      queues.add(side);
      for (var client : clients) {
        for (var queue : queues) {
          assertThat(
                  client
                      .getQueueAttributes(
                          r -> r.queueUrl(queue).attributeNames(QueueAttributeName.ALL))
                      .attributesAsStrings())
              .containsEntry("ApproximateNumberOfMessages", "0")
              .containsEntry("ApproximateNumberOfMessagesNotVisible", "0");
        }
      }
    } finally {
      clients.forEach(SqsClient::close);
    }
  }

  private void keepSending(String queue) {
    while (sending) {
      var body = UUID.randomUUID().toString();
      var id = send(queue, body);
      sentIdByBody.put(body, id);
      assertThat(send(queue, body)).as("the ID of a resent message").isEqualTo(id);
    }
  }

  private void keepReceiving(String queue) {
    while (receiving) {
      long startNanos = System.nanoTime();
      for (var message : receive(queue, 10, 5)) {
        assertThat(deletedAtNanos.getOrDefault(message.body(), Long.MAX_VALUE))
            .as("a deleted message has come back")
            .isGreaterThan(startNanos);
        assertThat(receivedIdByBody.computeIfAbsent(message.body(), _ -> message.messageId()))
            .as("the ID of a body seen before")
            .isEqualTo(message.messageId());
        if (delete(queue, message)) deletedAtNanos.put(message.body(), System.nanoTime());
      }
    }
  }

  private void awaitTraffic() throws InterruptedException {
    int goal = deletedAtNanos.size() + DELETES_A_STEP;
    DevCluster.await("more messages are deleted", workers, () -> deletedAtNanos.size() >= goal);
  }

  private String createQueue(String name) {
    return onAnyNode(client -> client.createQueue(r -> r.queueName(name))).queueUrl();
  }

  private String send(String queue, String body) {
    var dedupId = body.replace(' ', '-');
    return onAnyNode(client ->
            client.sendMessage(
                r -> r.queueUrl(queue).messageBody(body).messageDeduplicationId(dedupId)))
        .messageId();
  }

  private List<Message> receive(String queue, int max, int visibilitySeconds) {
    return onAnyNode(client ->
            client.receiveMessage(r ->
                r.queueUrl(queue)
                    .maxNumberOfMessages(max)
                    .visibilityTimeout(visibilitySeconds)
                    .waitTimeSeconds(1)))
        .messages();
  }

  private Message receiveOne(String queue, int visibilitySeconds) {
    return receive(queue, 1, visibilitySeconds).getFirst();
  }

  /** Returns whether the receipt was accepted. */
  private boolean delete(String queue, Message message) {
    try {
      onAnyNode(client ->
          client.deleteMessage(r -> r.queueUrl(queue).receiptHandle(message.receiptHandle())));
      return true;
    } catch (ReceiptHandleIsInvalidException _) {
      return false;
    }
  }

  /** Does what a load balancer and an application's own retries would. */
  private <T> T onAnyNode(Function<SqsClient, T> call) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (true) {
      try {
        return call.apply(clients.get(turn.getAndIncrement() % clients.size()));
      } catch (SdkClientException | SqsException e) {
        if ((e instanceof SqsException refusal && refusal.statusCode() < 500)
            || System.nanoTime() > deadlineNanos) throw e;
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
    }
  }
}
