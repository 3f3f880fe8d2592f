package com.tidewell.tideq.peers;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.ConnectionFactory;
import com.rabbitmq.client.Delivery;
import com.rabbitmq.client.MessageProperties;
import com.rabbitmq.client.ShutdownSignalException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * RabbitMQ quorum queues over AMQP 0-9-1. Queue q is led by node q % 3, and its publishers and
 * consumers connect there. The protocol does not confirm a consumer's ack, so a message counts as
 * deleted once its ack is written.
 */
final class RabbitPeer implements Peer {
  private static final int NODES = 3;
  private static final int FIRST_PORT = 23200;
  private static final int ACK_AFTER_DELIVERIES = 64;
  private static final int ACK_AFTER_MILLIS = 2;
  private static final Map<String, Object> QUORUM_QUEUE =
      Map.of(
          "x-queue-type",
          "quorum",
          "x-quorum-initial-group-size",
          NODES,
          "x-queue-leader-locator",
          "client-local");

  private final Options options;
  private final Messages messages;

  /** Link i goes to node i % 3. */
  private final List<Publisher> publishers;

  private final List<Receiver> receivers = new CopyOnWriteArrayList<>();

  RabbitPeer(Options options, Messages messages) {
    this.options = options;
    this.messages = messages;
    publishers = Stream.generate(Publisher::new).limit((long) NODES * options.links).toList();
  }

  @Override
  public void open() throws Exception {
    // Links that share the only queue must not race to declare it.
    Tasks.runAll(
        options.queues == 1 ? 1 : publishers.size(),
        publishers.size(),
        link -> () -> openLink(link));
    Tasks.spawn(
        messages,
        () -> {
          while (true) {
            Thread.sleep(ACK_AFTER_MILLIS);
            receivers.forEach(Receiver::acknowledge);
          }
        });
  }

  @Override
  public void send(int id, int queue) {
    int link = options.queues == 1 ? id % options.links * NODES : queue % publishers.size();
    publishers.get(link).waiting.add(id);
  }

  @Override
  public int hottestLeader() {
    return 0;
  }

  private void openLink(int link) throws Exception {
    int node = link % NODES;
    int period = options.queues == 1 ? NODES : publishers.size();
    List<String> queues =
        IntStream.range(0, options.queues)
            .filter(queue -> queue % period == link % period)
            .mapToObj(queue -> "q" + queue)
            .toList();
    Channel channel = connect(node);
    for (String queue : queues) {
      channel.queueDeclare(queue, true, false, false, QUORUM_QUEUE);
    }
    channel.getConnection().close();
    consume(node, queues);
    Tasks.spawn(messages, () -> publishers.get(link).run(node));
  }

  private void consume(int node, List<String> queues) throws Exception {
    Channel channel = connect(node);
    var receiver = new Receiver(channel);
    channel.basicQos(options.prefetch);
    for (String queue : queues) {
      channel.basicConsume(
          queue,
          false,
          (_, delivery) -> receiver.delivered(delivery),
          _ -> messages.error("cancelled " + queue));
    }
    channel.addShutdownListener(_ -> Tasks.spawn(messages, () -> consume(node + 1, queues)));
    receivers.add(receiver);
  }

  /** Connects to the node or, if it is down, to the next. */
  private static Channel connect(int node) throws IOException, TimeoutException {
    var factory = new ConnectionFactory();
    factory.setHost("127.0.0.1");
    factory.setAutomaticRecoveryEnabled(false);
    for (int tries = 0; ; tries++) {
      factory.setPort(FIRST_PORT + (node + tries) % NODES);
      try {
        return factory.newConnection(Executors.newSingleThreadExecutor()).createChannel();
      } catch (IOException e) {
        if (tries == 2 * NODES) {
          throw e;
        }
      }
    }
  }

  /** Owns one connection and one thread, so that a blocked connection holds up no other. */
  private final class Publisher {
    final BlockingQueue<Integer> waiting = new LinkedBlockingQueue<>();

    void run(int node) throws Exception {
      while (true) {
        var unconfirmed = new ConcurrentSkipListMap<Long, Integer>();
        Channel channel = connect(node);
        try {
          publishUntilClosed(channel, unconfirmed);
        } catch (IOException | ShutdownSignalException e) {
          messages.errorUnlessFailingOver(e);
        }
        waiting.addAll(unconfirmed.values());
      }
    }

    private void publishUntilClosed(Channel channel, NavigableMap<Long, Integer> unconfirmed)
        throws IOException, InterruptedException {
      channel.confirmSelect();
      channel.addConfirmListener(
          (tag, many) -> settle(unconfirmed, tag, many, messages::acknowledged),
          (tag, many) -> settle(unconfirmed, tag, many, waiting::add));
      while (channel.isOpen()) {
        Integer id = waiting.poll(20, TimeUnit.MILLISECONDS);
        if (id != null) {
          unconfirmed.put(channel.getNextPublishSeqNo(), id);
          channel.basicPublish(
              "",
              "q" + messages.queueOf(id),
              MessageProperties.MINIMAL_PERSISTENT_BASIC,
              messages.body(id));
        }
      }
    }

    private static void settle(
        NavigableMap<Long, Integer> unconfirmed,
        long tag,
        boolean andEarlier,
        Consumer<Integer> outcome) {
      var settled = unconfirmed.subMap(andEarlier ? 0 : tag, true, tag, true);
      settled.values().forEach(outcome);
      settled.clear();
    }
  }

  /** Acknowledges cumulatively. */
  private final class Receiver {
    private final Channel channel;
    private final List<Integer> ids = new ArrayList<>();
    private long lastTag;

    Receiver(Channel channel) {
      this.channel = channel;
    }

    synchronized void delivered(Delivery delivery) {
      int id = messages.identify(delivery.getBody());
      messages.received(id);
      ids.add(id);
      lastTag = delivery.getEnvelope().getDeliveryTag();
      if (ids.size() >= ACK_AFTER_DELIVERIES) {
        acknowledge();
      }
    }

    synchronized void acknowledge() {
      if (ids.isEmpty()) {
        return;
      }
      try {
        channel.basicAck(lastTag, true);
        ids.forEach(messages::deleted);
      } catch (IOException | ShutdownSignalException e) {
        messages.errorUnlessFailingOver(e);
      }
      ids.clear();
    }
  }
}
