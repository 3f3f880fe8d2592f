package com.tidewell.tideq.cluster.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One tenant's clients, which stand connected. Each job sends a message, receives one and deletes
 * it. Jobs begin at a set rate however slow the answers are, unless all connections are in use.
 */
final class Tenant {
  static final int LEASE_SECONDS = 15;

  private static final String PADDING = " ".repeat(200);
  private static final int STEP_MICROS = 500;

  int perSecond;
  int connections = 2_000;

  private final TestCluster cluster;
  private final Balancer balancer;
  private final List<Queue> queues;
  private final Set<String> acknowledged = new HashSet<>();
  private final Map<String, Long> received = new HashMap<>();
  private final LongArrayList tookMicros = new LongArrayList();
  private double due;
  private int begun;
  private int open;
  private int done;
  private int failed;

  /** It has a queue on each shard. */
  Tenant(TestCluster cluster, Balancer balancer, long account, int shards) {
    this.cluster = cluster;
    this.balancer = balancer;
    var byShard = new TreeMap<Integer, Queue>();
    for (int i = 0; byShard.size() < shards; i++) {
      var name = "queue-" + i;
      var queue =
          cluster.on(1, node -> node.directory().create(account, name, TestCluster.SETTINGS));
      byShard.putIfAbsent(TestCluster.shardOf(queue), queue);
    }
    queues = new ArrayList<>(byShard.values());
    step();
  }

  /** Forgets the figures so far. A call that is under way will count in full. */
  void measureAnew() {
    tookMicros.clear();
    done = 0;
    failed = 0;
  }

  /** The time of each send and delete that has ended. */
  LongArrayList tookMicros() {
    return tookMicros;
  }

  int done() {
    return done;
  }

  int failed() {
    return failed;
  }

  int open() {
    return open;
  }

  /** Begins that many jobs at once. */
  void burst(int jobs) {
    due += jobs;
  }

  /** Call it once all leases have run out. */
  void checkNothingIsLost() {
    var missing = new HashSet<>(acknowledged);
    for (var queue : queues) {
      for (boolean more = true; more; ) {
        var messages = cluster.finish(cluster.poll(balancer.pick(), queue, 0)).messages();
        messages.forEach(this::note);
        more = !messages.isEmpty();
      }
    }
    missing.removeAll(received.keySet());
    assertThat(missing).as("lost").isEmpty();
  }

  private void step() {
    cluster.simulation.afterMicros(STEP_MICROS, this::step);
    for (due += perSecond * (STEP_MICROS / 1e6); due >= 1; due--) {
      if (open < connections) send();
    }
  }

  private void send() {
    open++;
    var queue = queues.get(cluster.simulation.random().nextInt(queues.size()));
    var name = "job " + begun++;
    call(
        queue,
        cluster.sendOf(name + PADDING),
        _ -> {
          acknowledged.add(name);
          receive(queue);
        });
  }

  private void receive(Queue queue) {
    long attempt = cluster.simulation.random().nextLong() | 1;
    call(
        queue,
        new Call.Receive(1, LEASE_SECONDS, 1_000, attempt, false),
        reply -> {
          if (reply.messages().isEmpty()) open--;
          else delete(queue, reply.messages().getFirst());
        });
  }

  private void delete(Queue queue, Message message) {
    note(message);
    call(
        queue,
        new Call.Delete(List.of(new Receipt(message.sequence(), message.claim()))),
        _ -> {
          open--;
          done++;
        });
  }

  private void note(Message message) {
    long sequence = message.sequence();
    var name = message.payload().asUtf8().strip();
    assertThat(received.computeIfAbsent(name, _ -> sequence))
        .as("%s is stored once", name)
        .isEqualTo(sequence);
  }

  private <R extends Reply> void call(Queue queue, Call<R> call, Consumer<R> next) {
    long startMicros = cluster.simulation.nowMicros();
    balancer.call(
        queue,
        call,
        (reply, failure) -> {
          if (!(call instanceof Call.Receive))
            tookMicros.add(cluster.simulation.nowMicros() - startMicros);
          if (failure == null) {
            next.accept(reply);
          } else {
            failed++;
            open--;
          }
        },
        () -> open--);
  }
}
