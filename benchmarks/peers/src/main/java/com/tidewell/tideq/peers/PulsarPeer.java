package com.tidewell.tideq.peers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.Consumer;
import org.apache.pulsar.client.api.Message;
import org.apache.pulsar.client.api.Producer;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.PulsarClientException;
import org.apache.pulsar.client.api.SizeUnit;
import org.apache.pulsar.client.api.SubscriptionType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Pulsar: a topic a queue, each with a producer and a consumer on a shared subscription. Each
 * message is acknowledged by itself, and counts as deleted when the broker confirms that. The
 * client gathers a topic's sends, and its acknowledgements, for {@code --linger}.
 */
final class PulsarPeer implements Peer {
  private static final String SERVERS = "pulsar://127.0.0.1:23500,127.0.0.1:23501,127.0.0.1:23502";
  private static final String ADMIN = "http://127.0.0.1:23510";
  private static final int FIRST_PORT = 23500;
  private static final int BROKERS = 3;

  private final Options options;
  private final Messages messages;
  private final Map<Integer, Producer<byte[]>> producers = new ConcurrentHashMap<>();

  PulsarPeer(Options options, Messages messages) {
    this.options = options;
    this.messages = messages;
  }

  @Override
  public void open() throws Exception {
    awaitBrokers();
    PulsarClient client =
        PulsarClient.builder()
            .serviceUrl(SERVERS)
            .connectionsPerBroker(options.links)
            .memoryLimit(0, SizeUnit.BYTES) // The generator bounds what is under way.
            .build();
    Tasks.runAll(32, options.queues, queue -> () -> openQueue(client, queue));
  }

  @Override
  public void send(int id, int queue) {
    var _ =
        requireNonNull(producers.get(queue))
            .sendAsync(messages.body(id))
            .whenComplete((_, failure) -> {
              if (failure == null) {
                messages.acknowledged(id);
              } else {
                messages.error(failure);
              }
            });
  }

  @Override
  public int hottestLeader() throws IOException {
    String owner =
        get("/lookup/v2/topic/persistent/public/default/q0").required("brokerUrl").asString();
    return URI.create(owner).getPort() - FIRST_PORT;
  }

  private void openQueue(PulsarClient client, int queue) throws PulsarClientException {
    client
        .newConsumer()
        .topic("q" + queue)
        .subscriptionName("workers")
        .subscriptionType(SubscriptionType.Shared)
        .isAckReceiptEnabled(true)
        .acknowledgmentGroupTime(options.lingerMillis, TimeUnit.MILLISECONDS)
        .messageListener(this::delivered)
        .subscribe();
    producers.put(
        queue,
        client
            .newProducer()
            .topic("q" + queue)
            .sendTimeout(0, TimeUnit.SECONDS)
            .maxPendingMessages(options.maxMessages)
            .enableBatching(options.lingerMillis > 0)
            .batchingMaxPublishDelay(Math.max(1, options.lingerMillis), TimeUnit.MILLISECONDS)
            .batchingMaxBytes(256 << 10)
            .create());
  }

  private void delivered(Consumer<byte[]> consumer, Message<byte[]> delivery) {
    int id = messages.identify(delivery.getData());
    messages.received(id);
    var _ =
        consumer
            .acknowledgeAsync(delivery)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                messages.deleted(id);
              } else {
                messages.errorUnlessFailingOver(failure);
              }
            });
  }

  /** Topics stay where they are first put, so a broker that joined late would get none. */
  private static void awaitBrokers() throws InterruptedException {
    for (int tries = 0; tries < 300; tries++) {
      try {
        if (get("/admin/v2/brokers/bench").size() == BROKERS) {
          return;
        }
      } catch (IOException _) {
        // The first broker is still starting.
      }
      Thread.sleep(200);
    }
    throw new IllegalStateException("Pulsar's brokers did not all start");
  }

  private static JsonNode get(String path) throws IOException {
    try (var answer = URI.create(ADMIN + path).toURL().openStream()) {
      return JsonMapper.shared().readTree(answer);
    }
  }
}
