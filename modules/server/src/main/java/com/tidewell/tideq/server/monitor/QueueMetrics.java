package com.tidewell.tideq.server.monitor;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.metrics.Figures;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text of {@code /metrics/queues}: the worst of the queues that this node leads. */
final class QueueMetrics {
  static final String LAPSED_HELP = "Leases that ended without a delete.";
  static final String REFUSED_HELP =
      "Deletes and visibility changes with a stale or lapsed receipt.";
  static final String EXPIRED_HELP = "Messages that their retention has destroyed.";
  static final String NEARING_HELP = "Messages in the last fifth of their retention.";

  private static final int WORST = 100;
  private static final int WORST_OF_A_TENANT = 1_000;

  private final WorstQueues ranking = new WorstQueues(System.nanoTime());

  /** Only the thread that answers scrapes calls this. */
  byte[] render(Backend backend, List<ShardReading> shards, @Nullable String tenant) {
    ranking.observe(
        shards.stream().flatMap(shard -> shard.census().queues().stream()).toList(),
        System.nanoTime());
    var labels = labels(backend, shards, tenant);
    var worst = new HashMap<Labels, Figures>();
    int most = tenant == null ? WORST : WORST_OF_A_TENANT;
    ranking
        .among(List.copyOf(labels.keySet()), most)
        .forEach(queue -> worst.merge(labels.get(queue), queue, Figures::plus));
    // A few dead letters matter, and would never be among the deepest queues.
    var deadLetters = new HashMap<Labels, Figures>();
    labels.keySet().stream()
        .filter(
            queue -> queue.visible() > 0 && backend.directory().takesDeadLetters(queue.subject()))
        .collect(Comparators.greatest(most, Comparator.comparingLong(Figures::visible)))
        .forEach(queue -> deadLetters.merge(labels.get(queue), queue, Figures::plus));

    var out = new Families();
    describe(out, worst, deadLetters);
    return out.toText();
  }

  /** The families that an operator's page shares with a tenant's. */
  static void describe(Families out, Map<Labels, Figures> rows, Map<Labels, Figures> deadLetters) {
    out.counters("tideq_queue_sent_messages", "Since the queue was created.", rows, Figures::sent);
    out.gauges("tideq_queue_visible_messages", "Waiting for a worker.", rows, Figures::visible);
    out.gauges("tideq_queue_in_flight_messages", "Held by a worker.", rows, Figures::inFlight);
    out.gauges("tideq_queue_delayed_messages", "Not yet due.", rows, Figures::delayed);
    out.gauges(
        "tideq_queue_stored_bytes",
        "As the tenant's quota counts them.",
        rows,
        Figures::storedBytes);
    out.gauges(
        "tideq_queue_oldest_message_age_seconds",
        "In any state.",
        Maps.filterValues(rows, queue -> queue.oldestAgeMillis() != Figures.UNKNOWN),
        queue -> queue.oldestAgeMillis() / 1e3);
    out.gauges(
        "tideq_queue_nearing_retention_messages",
        NEARING_HELP,
        Maps.filterValues(rows, Figures::isWhole),
        Figures::nearingRetention);
    out.counters("tideq_queue_lapsed_leases", LAPSED_HELP, rows, Figures::lapsedLeases);
    out.counters("tideq_queue_refused_receipts", REFUSED_HELP, rows, Figures::refusedReceipts);
    out.counters("tideq_queue_expired_messages", EXPIRED_HELP, rows, Figures::expiredMessages);
    out.gauges(
        "tideq_queue_dead_letters",
        "Visible messages in a queue that takes another's dead letters.",
        deadLetters,
        Figures::visible);
  }

  /** A wide queue's parts on one shard have the same, and are added up. */
  static Labels labelsOf(String tenant, String queue, int shard) {
    return Labels.of("queue", queue, "shard", Integer.toString(shard), "tenant", tenant);
  }

  /** Both look-ups read the node's copy of the catalog, which any thread may. */
  private static Map<Figures, Labels> labels(
      Backend backend, List<ShardReading> shards, @Nullable String tenant) {
    var labels = new HashMap<Figures, Labels>();
    for (var shard : shards) {
      for (var figures : shard.census().queues()) {
        var queue = backend.directory().queueOf(figures.subject());
        if (queue == null) continue;
        var owner = backend.tenants().withAccount(queue.account());
        if (owner == null || (tenant != null && !owner.name().equals(tenant))) continue;
        labels.put(figures, labelsOf(owner.name(), queue.name(), shard.shard()));
      }
    }
    return labels;
  }
}
