package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.harness.support.Wait;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Repeats sends and deletes at any time in the five minutes for which they must be remembered. By
 * then what is left of them has been through checkpoints, snapshots, sweeps and restarts.
 */
final class LateRepeats {
  private static final long LATEST_NANOS = TimeUnit.SECONDS.toNanos(295);
  private static final int POLL_MILLIS = 20;

  /** Those that are not yet due when the traffic stops are dropped. */
  private final ConcurrentNavigableMap<Long, Runnable> byDueNanos = new ConcurrentSkipListMap<>();

  private final RecordedClient client;
  private final Jobs jobs;
  private final Wire wire;
  private final Traffic traffic;

  LateRepeats(RecordedClient client, Jobs jobs, Wire wire, Traffic traffic) {
    this.client = client;
    this.jobs = jobs;
    this.wire = wire;
    this.traffic = traffic;
  }

  void start(double perSecond, List<TestQueue> queues) {
    traffic.start(perSecond, queues, this::cycle);
    traffic.loop(this::startThoseDue);
  }

  private void cycle(TestQueue queue, int node) {
    List<Outgoing> messages = jobs.newMessages(1, Jobs.SMALL_BODY);
    later(() -> client.send(queue, wire.anyNode(), messages));
    jobs.sendSurely(queue, node, messages);
    for (Held message : jobs.consume(queue, wire.anyNode(), 1)) {
      later(() -> {
        client.delete(wire.anyNode(), List.of(message));
        client.read(wire.anyNode(), message);
      });
    }
  }

  private void later(Runnable repeat) {
    byDueNanos.put(System.nanoTime() + ThreadLocalRandom.current().nextLong(LATEST_NANOS), repeat);
  }

  private void startThoseDue() {
    Wait.millis(POLL_MILLIS);
    var due = byDueNanos.headMap(System.nanoTime());
    for (Map.Entry<Long, Runnable> next; (next = due.pollFirstEntry()) != null; ) {
      traffic.execute(next.getValue());
    }
  }
}
