package com.tidewell.tideq.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.nats.client.JetStreamManagement;
import io.nats.client.JetStreamOptions;
import io.nats.client.Message;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ClusterInfo;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.KeyValueConfiguration;
import io.nats.client.api.RetentionPolicy;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import io.nats.client.impl.Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * NATS JetStream, with each request sent straight to the server that leads its stream or consumer.
 *
 * <p>By default: work-queue streams, a replicated filtered pull consumer a queue, and confirmed
 * acks. With {@code --kv}: plain streams read through unreplicated cursors, and a bucket a stream
 * with one compare-and-swap for each receive and each delete. Nothing sweeps finished messages
 * then.
 */
final class NatsPeer implements Peer {
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RENEW_PULL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final byte[] PULL_FOR_SIX_SECONDS =
      "{\"batch\":1000000,\"expires\":6000000000}".getBytes(UTF_8);
  private static final byte[] ACK = "+ACK".getBytes(UTF_8);
  private static final byte[] STATE = new byte[32];
  private static final String KEY_BUSY = "\"err_code\":10164";
  private static final String SEQUENCE = "\"seq\":";

  private final Options options;
  private final Messages messages;
  private final int streams;
  private final List<NatsLink> senders = new ArrayList<>();
  private final List<NatsLink> receivers = new ArrayList<>();
  private final int[] streamLeaders;
  private final int[] bucketLeaders;
  private final int[] consumerLeaders;
  private final Map<Integer, Long> unacknowledgedSinceNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> claims = new ConcurrentHashMap<>();

  NatsPeer(Options options, Messages messages) {
    this.options = options;
    this.messages = messages;
    streams = Math.min(options.queues, options.streams);
    streamLeaders = new int[streams];
    bucketLeaders = new int[streams];
    consumerLeaders = new int[options.queues];
  }

  @Override
  public void open() throws Exception {
    for (int i = 0; i < NatsLink.SERVERS * options.links; i++) {
      senders.add(sender(i / options.links));
      receivers.add(receiver(i / options.links));
    }
    for (int stream = 0; stream < streams; stream++) {
      createStream(stream);
    }
    Tasks.runAll(16, options.queues, queue -> () -> createConsumer(queue));
    IntStream.range(0, options.queues).forEach(this::pull);
    Tasks.spawn(messages, this::renewPulls);
    Tasks.spawn(messages, this::resendDuringFailover);
  }

  @Override
  public void send(int id, int queue) {
    unacknowledgedSinceNanos.put(id, System.nanoTime());
    publish(id, queue);
  }

  @Override
  public int hottestLeader() throws Exception {
    return leader(() -> admin().getStreamInfo("S0").getClusterInfo());
  }

  private NatsLink sender(int server) throws Exception {
    var link = new NatsLink(server);
    link.onReply(
        "sent",
        (reply, id) ->
            ifStored(
                reply,
                _ -> {
                  unacknowledgedSinceNanos.remove(id);
                  messages.acknowledged(id);
                }));
    return link;
  }

  private NatsLink receiver(int server) throws Exception {
    var link = new NatsLink(server);
    link.onPulled(message -> delivered(link, message));
    link.onReply(
        "acked",
        (reply, id) -> {
          if (!reply.isStatusMessage()) {
            messages.deleted(id);
          }
        });
    link.onReply(
        "claimed",
        (reply, id) ->
            ifStored(
                reply,
                revision -> {
                  messages.received(id);
                  claims.put(id, revision);
                  compareAndSwap(id, revision, "deleted");
                }));
    link.onReply("deleted", this::deleteAnswered);
    return link;
  }

  /**
   * NATS now and then refuses a swap that closely follows the key's last one, so that is retried.
   */
  private void deleteAnswered(Message reply, int id) {
    long revision = requireNonNull(claims.get(id));
    if (!reply.isStatusMessage() && new String(reply.getData(), UTF_8).contains(KEY_BUSY)) {
      compareAndSwap(id, revision, "deleted");
    } else {
      claims.remove(id);
      ifStored(reply, _ -> messages.deleted(id));
    }
  }

  private void createStream(int stream) throws Exception {
    var settings =
        StreamConfiguration.builder()
            .name("S" + stream)
            .subjects("q." + stream + ".*")
            .replicas(NatsLink.SERVERS)
            .storageType(StorageType.File)
            .duplicateWindow(Duration.ofMinutes(5))
            .retentionPolicy(options.keyValue ? RetentionPolicy.Limits : RetentionPolicy.WorkQueue)
            .build();
    streamLeaders[stream] = leader(() -> admin().addStream(settings).getClusterInfo());
    if (options.keyValue) {
      var bucket =
          KeyValueConfiguration.builder()
              .name("B" + stream)
              .replicas(NatsLink.SERVERS)
              .storageType(StorageType.File)
              .build();
      var buckets = senders.getFirst().connection.keyValueManagement();
      bucketLeaders[stream] =
          leader(() -> buckets.create(bucket).getBackingStreamInfo().getClusterInfo());
    }
  }

  private void createConsumer(int queue) throws Exception {
    var settings =
        ConsumerConfiguration.builder().durable("C" + queue).filterSubject(subject(queue));
    if (options.keyValue) {
      settings.ackPolicy(AckPolicy.None).numReplicas(1).memStorage(true);
    } else {
      settings.ackPolicy(AckPolicy.Explicit).ackWait(Duration.ofSeconds(10)).maxAckPending(65_536);
    }
    consumerLeaders[queue] =
        leader(() ->
            admin()
                .addOrUpdateConsumer("S" + (queue % streams), settings.build())
                .getClusterInfo());
  }

  private void publish(int id, int queue) {
    link(senders, streamLeaders[queue % streams], id)
        .request(
            subject(queue),
            new Headers().add("Nats-Msg-Id", "m" + id),
            messages.body(id),
            "sent",
            id);
  }

  private void pull(int queue) {
    link(receivers, consumerLeaders[queue], queue)
        .pull(
            "$JS.API.CONSUMER.MSG.NEXT.S" + (queue % streams) + ".C" + queue, PULL_FOR_SIX_SECONDS);
  }

  private void delivered(NatsLink link, Message message) {
    if (message.isStatusMessage() || message.getData().length == 0) {
      return;
    }
    int id = messages.identify(message.getData());
    if (options.keyValue) {
      compareAndSwap(id, 0, "claimed");
    } else {
      messages.received(id);
      link.request(message.getReplyTo(), null, ACK, "acked", id);
    }
  }

  private void compareAndSwap(int id, long revision, String replyKind) {
    int queue = messages.queueOf(id);
    var expected =
        new Headers().add("Nats-Expected-Last-Subject-Sequence", Long.toString(revision));
    link(receivers, bucketLeaders[queue % streams], id)
        .request(
            "$KV.B" + (queue % streams) + "." + queue + "." + id, expected, STATE, replyKind, id);
  }

  private void renewPulls() throws InterruptedException {
    for (int queue = 0; ; queue = (queue + 1) % options.queues) {
      Thread.sleep(Duration.ofNanos(RENEW_PULL_NANOS / options.queues));
      pull(queue);
    }
  }

  private void resendDuringFailover() throws InterruptedException {
    while (true) {
      Thread.sleep(50);
      long now = System.nanoTime();
      if (messages.failingOver) {
        unacknowledgedSinceNanos.forEach((id, since) -> {
          if (now - since > RESEND_NANOS && unacknowledgedSinceNanos.replace(id, since, now)) {
            publish(id, messages.queueOf(id));
          }
        });
      }
    }
  }

  /** Passes on the sequence number in a publish acknowledgement, unless it is a refusal. */
  private void ifStored(Message reply, LongConsumer stored) {
    String text =
        reply.isStatusMessage() ? "error " + reply.getStatus() : new String(reply.getData(), UTF_8);
    if (text.contains("error")) {
      messages.errorUnlessFailingOver(text);
      return;
    }
    int start = text.indexOf(SEQUENCE) + SEQUENCE.length();
    int end = start;
    while (Character.isDigit(text.charAt(end))) {
      end++;
    }
    stored.accept(Long.parseLong(text, start, end, 10));
  }

  private String subject(int queue) {
    return "q." + (queue % streams) + "." + queue;
  }

  private NatsLink link(List<NatsLink> links, int server, int spread) {
    return links.get(server * options.links + spread % options.links);
  }

  private JetStreamManagement admin() throws IOException {
    return senders
        .getFirst()
        .connection
        .jetStreamManagement(
            JetStreamOptions.builder().requestTimeout(Duration.ofSeconds(2)).build());
  }

  /** Asks until the group has a leader. Servers are named n0, n1 and n2. */
  private static int leader(Callable<@Nullable ClusterInfo> question) throws Exception {
    for (int tries = 1; ; tries++) {
      try {
        return Integer.parseInt(
            requireNonNull(requireNonNull(question.call()).getLeader()).substring(1));
      } catch (Exception e) {
        if (tries == 60) {
          throw e;
        }
        Thread.sleep(250);
      }
    }
  }
}
