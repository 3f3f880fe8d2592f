package com.tidewell.tideq.peers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Kafka: a topic a queue, idempotent producers with acks=all, and one share group over all topics.
 * A message counts as deleted when the broker confirms its acknowledgement.
 */
final class KafkaPeer implements Peer {
  private static final String SERVERS = "127.0.0.1:23300,127.0.0.1:23301,127.0.0.1:23302";
  private static final String GROUP = "workers";
  private static final short REPLICAS = 3;
  private static final int RUN_OF_IDS_IN_A_PARTITION = 64;

  private record Position(String topic, int partition, long offset) {}

  private final Options options;
  private final Messages messages;
  private final List<String> topics;
  private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();

  KafkaPeer(Options options, Messages messages) {
    this.options = options;
    this.messages = messages;
    topics = IntStream.range(0, options.queues).mapToObj(queue -> "q" + queue).toList();
  }

  @Override
  public void open() throws Exception {
    createTopics();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            SERVERS,
            "acks",
            "all",
            "enable.idempotence",
            true,
            "linger.ms",
            options.lingerMillis,
            "batch.size",
            256 << 10,
            "buffer.memory",
            1L << 30,
            "max.request.size",
            8 << 20,
            "send.buffer.bytes",
            -1);
    for (int i = 0; i < options.producers; i++) {
      producers.add(
          new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
    }
    // Metadata is loaded now, so that no timed send blocks on it.
    Tasks.runAll(
        64,
        options.queues,
        queue ->
            () -> {
              for (int partition = 0; partition < partitions(queue); partition++) {
                producer(queue, partition).partitionsFor(topics.get(queue));
              }
            });
    for (int i = 0; i < options.consumers; i++) {
      Tasks.spawn(messages, this::consume);
    }
  }

  @Override
  public void send(int id, int queue) {
    int partition = id / RUN_OF_IDS_IN_A_PARTITION % partitions(queue);
    var _ =
        producer(queue, partition)
            .send(
                new ProducerRecord<>(topics.get(queue), partition, null, messages.body(id)),
                (_, failure) -> {
                  if (failure == null) {
                    messages.acknowledged(id);
                  } else {
                    messages.error(failure);
                  }
                });
  }

  @Override
  public int hottestLeader() throws Exception {
    try (Admin admin = admin()) {
      var descriptions = admin.describeTopics(List.of(topics.getFirst())).allTopicNames().get();
      return descriptions.values().iterator().next().partitions().getFirst().leader().id();
    }
  }

  private void createTopics() throws Exception {
    try (Admin admin = admin()) {
      for (int tries = 0;
          tries < 200 && admin.describeCluster().nodes().get().size() < REPLICAS;
          tries++) {
        Thread.sleep(100);
      }
      admin
          .createTopics(
              IntStream.range(0, options.queues)
                  .mapToObj(queue -> new NewTopic(topics.get(queue), partitions(queue), REPLICAS))
                  .toList())
          .all()
          .get();
      var fromTheStart =
          new AlterConfigOp(
              new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.GROUP, GROUP), List.of(fromTheStart)))
          .all()
          .get();
    }
  }

  private void consume() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            SERVERS,
            "group.id",
            GROUP,
            "max.poll.records",
            2000,
            "fetch.max.wait.ms",
            50,
            "receive.buffer.bytes",
            -1);
    var consumer =
        new KafkaShareConsumer<>(
            settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    var held = new HashMap<Position, Integer>();
    consumer.setAcknowledgementCommitCallback((offsets, failure) ->
        offsets.forEach((partition, acknowledged) -> {
          for (long offset : acknowledged) {
            Integer id =
                held.remove(new Position(partition.topic(), partition.partition(), offset));
            if (failure != null) {
              messages.errorUnlessFailingOver(failure);
            } else if (id != null) {
              messages.deleted(id);
            }
          }
        }));
    consumer.subscribe(topics);
    while (true) {
      // Each poll acknowledges what the one before it returned.
      for (var delivery : consumer.poll(Duration.ofMillis(20))) {
        int id = messages.identify(delivery.value());
        held.put(new Position(delivery.topic(), delivery.partition(), delivery.offset()), id);
        messages.received(id);
      }
    }
  }

  /** A request carries one batch a partition, so a busy queue needs many partitions. */
  private int partitions(int queue) {
    return messages.allotment(queue, options.partitions);
  }

  private Producer<byte[], byte[]> producer(int queue, int partition) {
    return producers.get((queue + partition) % producers.size());
  }

  private static Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", SERVERS));
  }
}
