package com.tidewell.tideq.acceptance;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * One tenant's traffic of every kind, through any node, which goes on whatever fails. Each
 * message's body is its number. {@link SiteLedger} has what became of them.
 */
final class SiteLoad implements AutoCloseable {
  private static final int GROUPS = 4;

  final SiteLedger ledger = new SiteLedger();
  final Credentials key;

  private final DevCluster cluster;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> clients = new ArrayList<>();
  private final AtomicInteger numbers = new AtomicInteger();
  private final String topic;
  private volatile boolean isOver;

  SiteLoad(DevCluster cluster) {
    this.cluster = cluster;
    try (var tenant = new Tenant(cluster);
        var client = new BlockingClient(cluster.file())) {
      key = tenant.credentials();
      for (var name : List.of("dead", "dead.fifo", "purged", "copies", "more-copies"))
        tenant.createQueue(name);
      tenant.createQueue("wide", "Width", "2", "DelaySeconds", "1");
      tenant.createQueue("orders.fifo", "VisibilityTimeout", "1");
      tenant.createQueue(
          "work", "VisibilityTimeout", "1", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
      tenant.createQueue(
          "work.fifo",
          "VisibilityTimeout",
          "1",
          "RedrivePolicy",
          tenant.redrivePolicy("dead.fifo", 1));
      topic =
          client
              .call(key, Actions.sns("CreateTopic"), Map.of("Name", "events"))
              .path("TopicArn")
              .asString();
      for (var name : SiteLedger.SUBSCRIBERS) {
        var raw = Map.of("RawMessageDelivery", "true");
        var _ =
            client.call(
                key,
                Actions.sns("Subscribe"),
                Map.of(
                    "TopicArn",
                    topic,
                    "Protocol",
                    "sqs",
                    "Endpoint",
                    tenant.arn(name),
                    "Attributes",
                    raw));
      }
      for (var name :
          List.of("work", "work.fifo", "orders.fifo", "wide", "purged", SiteLedger.TOPIC))
        repeat(40, each -> send(each, name));
      repeat(30, each -> work(each, "work", /* deletesOneIn= */ 2));
      repeat(100, each -> work(each, "work.fifo", /* deletesOneIn= */ 2));
      repeat(100, each -> work(each, "orders.fifo", /* deletesOneIn= */ 1));
      repeat(3_000, this::purge);
      for (var arn : List.of(tenant.arn("dead"), tenant.arn("dead.fifo")))
        repeat(2_000, each -> call(each, "StartMessageMoveTask", Map.of("SourceArn", arn)));
    }
  }

  /** Fails as soon as a client does. */
  void awaitEveryKind() throws InterruptedException {
    DevCluster.await("all kinds of calls have succeeded", clients, ledger::hasEveryKind);
  }

  @Override
  public void close() throws ExecutionException {
    isOver = true;
    threads.close();
    for (var client : clients) Uninterruptibles.getUninterruptibly(client);
  }

  private void repeat(int meanPauseMillis, Consumer<BlockingClient> step) {
    var endpoints = new ArrayList<>(cluster.file().endpoints());
    Collections.shuffle(endpoints);
    clients.add(
        threads.submit(() -> {
          try (var client = new BlockingClient(endpoints, Duration.ofSeconds(3))) {
            while (!isOver) {
              try {
                step.accept(client);
              } catch (CallFailedException _) {
                // The ledger has it as unanswered.
              }
              Thread.sleep(ThreadLocalRandom.current().nextInt(2 * meanPauseMillis));
            }
          }
          return null;
        }));
  }

  private void send(BlockingClient client, String queue) {
    int number = numbers.incrementAndGet();
    var sent = ledger.sending(number, queue, "g" + number % GROUPS);
    var request =
        new HashMap<String, Object>(Map.of("QueueUrl", queue, "MessageBody", "" + number));
    if (queue.endsWith(".fifo"))
      request.putAll(Map.of("MessageGroupId", sent.group, "MessageDeduplicationId", "" + number));
    var answer =
        queue.equals(SiteLedger.TOPIC)
            ? client.call(
                key, Actions.sns("Publish"), Map.of("TopicArn", topic, "Message", "" + number))
            : call(client, "SendMessage", request);
    ledger.sent(sent, answer.path("MessageId").asString());
  }

  /** What it does not delete becomes a dead letter. */
  private void work(BlockingClient client, String queue, int deletesOneIn) {
    for (var message : call(client, "ReceiveMessage", Map.of("QueueUrl", queue)).path("Messages")) {
      var sent = ledger.received(message);
      if (ThreadLocalRandom.current().nextInt(deletesOneIn) != 0) continue;
      var delete = SiteLedger.begin(sent.deletes);
      var _ =
          call(
              client,
              "DeleteMessage",
              Map.of("QueueUrl", queue, "ReceiptHandle", message.path("ReceiptHandle")));
      delete.end();
    }
  }

  private void purge(BlockingClient client) {
    var purge = SiteLedger.begin(ledger.purges);
    var _ = call(client, "PurgeQueue", Map.of("QueueUrl", "purged"));
    purge.end();
  }

  @CanIgnoreReturnValue
  private JsonNode call(BlockingClient client, String action, Map<String, ?> request) {
    return client.call(key, Actions.sqs(action), request);
  }
}
