package com.tidewell.tideq.server.monitor;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.routing.FlowControl;
import com.tidewell.tideq.gateway.Traffic;
import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.queue.view.QueueMemory;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageStats;
import com.tidewell.tideq.stream.retry.DedupBudget;
import com.tidewell.tideq.transport.LoopGroup;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text of {@code /metrics}. Its series grow with the node's shards, and with nothing else. */
final class NodeMetrics {
  private final Admin admin;
  private final IntSupplier replicasPerShard;
  private final IntSupplier divergedReplicas;
  private final NodeStorage storage;
  private final LoopGroup loops;
  private final DedupBudget dedup;
  private final QueueMemory queueMemory;
  private final Supplier<Catalog.Usage> catalogUsage;
  private final Supplier<FlowControl.Stats> flow;
  private final CertificateWatch certificates;
  private final List<Traffic> traffic;
  private final PrometheusRegistry jvm = new PrometheusRegistry();

  NodeMetrics(
      Admin admin,
      IntSupplier replicasPerShard,
      IntSupplier divergedReplicas,
      NodeStorage storage,
      LoopGroup loops,
      DedupBudget dedup,
      QueueMemory queueMemory,
      Supplier<Catalog.Usage> catalogUsage,
      Supplier<FlowControl.Stats> flow,
      CertificateWatch certificates,
      List<Traffic> traffic) {
    this.certificates = certificates;
    this.flow = flow;
    this.dedup = dedup;
    this.catalogUsage = catalogUsage;
    this.queueMemory = queueMemory;
    this.admin = admin;
    this.replicasPerShard = replicasPerShard;
    this.divergedReplicas = divergedReplicas;
    this.storage = storage;
    this.loops = loops;
    this.traffic = traffic;
    JvmMemoryMetrics.builder().register(jvm);
    JvmGarbageCollectorMetrics.builder().register(jvm);
    ProcessMetrics.builder().register(jvm);
  }

  private void zones(Families out) {
    var isOwn = new TreeMap<Labels, Integer>();
    int self = admin.self().id();
    for (var node : admin.nodes()) {
      var member = node.member();
      isOwn.merge(Labels.of("zone", member.zone()), member.id() == self ? 1 : 0, Math::max);
    }
    out.gauges(
        "tideq_in_zone",
        "For each of the cluster's zones, 1 if this node is in it.",
        isOwn,
        own -> own);
  }

  byte[] render(List<ShardReading> shards, @Nullable ReplicaStatus catalog) {
    var out = new Families();
    out.gauge(
        "tideq_ready", "1 if the node has caught up and is not cut off.", admin.isReady() ? 1 : 0);
    out.gauge("tideq_shards", "How many the cluster has.", admin.shards());
    out.gauge("tideq_nodes", "How many the cluster has.", admin.nodes().size());
    zones(out);
    out.gauge(
        "tideq_cluster_version", "The formats that this node writes.", storage.version().active());
    out.gauge("tideq_build_version", "The newest that its build knows.", ClusterVersion.CURRENT);
    out.gauge(
        "tideq_clock_error_seconds",
        "How far its clock is ahead of most nodes'. Up to 2 s count as 0.",
        loops.clusterClock().errorSeconds());
    out.gauge("tideq_threads_active", "Threads that run loops now.", loops.activeThreads());
    out.gauge("tideq_threads_limit", "The most that can.", loops.loops().size());
    out.gauge(
        "tideq_diverged_replicas",
        "Those that keep acknowledged changes which their shard has lost.",
        divergedReplicas.getAsInt());
    certificates.describe(out);
    out.gauge(
        "tideq_backup_age_seconds",
        "Since the newest cut that this node has heard of, or -1 with no backup.",
        admin.self().vitals().getOrDefault(NodeStatus.BACKUP_AGE, -1L));
    out.gauge(
        "tideq_unproven_replicas",
        "Those that have no leader, and wait for a proof that this node's disk is current.",
        admin.self().vitals().getOrDefault(NodeStatus.UNPROVEN, 0L));
    latencies(out);
    errors(out);
    FlowMetrics.write(out, flow.get(), loops.loops().getFirst().load());
    groups(out, shards, catalog);
    queues(out, shards);
    disk(out, storage.stats());
    output(out, LogOutput.ofProcess());
    out.gauge("tideq_dedup_used_bytes", "Memory that dedup keys take.", dedup.usedBytes());
    out.gauge(
        "tideq_dedup_limit_bytes",
        "What tenants share for those. One may take 78% of it.",
        dedup.limitBytes());
    out.gauge(
        "tideq_engine_used_bytes",
        "Memory that leases, delays, FIFO groups and long polls take.",
        queueMemory.usedBytes());
    out.gauge(
        "tideq_engine_limit_bytes",
        "What tenants share for those. One may take 78% of it.",
        queueMemory.limitBytes());
    var usage = catalogUsage.get();
    out.gauge(
        "tideq_catalog_used_bytes",
        "What queues, tenants and keys are charged. 0 on a node without a replica of the catalog.",
        usage.usedBytes());
    out.gauge(
        "tideq_catalog_limit_bytes",
        "The smallest node's budget for those. One tenant may take 78% of it.",
        usage.limitBytes());
    jvm.scrape().forEach(out::add);
    return out.toText();
  }

  private void latencies(Families out) {
    double[] bounds =
        DoubleStream.concat(
                Traffic.BOUNDS_MILLIS.stream().mapToDouble(millis -> millis / 1e3),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    var family =
        HistogramSnapshot.builder()
            .name("tideq_call_duration_seconds")
            .help("Successful calls. A receive's time includes its long poll.");
    for (var kind : Kind.values()) {
      family.dataPoint(
          HistogramSnapshot.HistogramDataPointSnapshot.builder()
              .labels(Labels.of("action", Ascii.toLowerCase(kind.name())))
              .classicHistogramBuckets(
                  ClassicHistogramBuckets.of(bounds, Traffic.buckets(traffic, kind)))
              .sum(Traffic.totalMillis(traffic, kind) / 1e3)
              .build());
    }
    out.add(family.build());
  }

  private void errors(Families out) {
    var errors = new HashMap<Labels, Long>();
    for (var error : SqsError.values()) {
      errors.merge(
          Labels.of("code", error.code(), "fault", error.isSendersFault() ? "client" : "server"),
          Traffic.failures(traffic, error),
          Long::sum);
    }
    out.counters("tideq_call_errors", "Failed calls.", errors, Long::doubleValue);
  }

  private void groups(Families out, List<ShardReading> shards, @Nullable ReplicaStatus catalog) {
    var groups = new HashMap<Labels, ReplicaStatus>();
    if (catalog != null) groups.put(Labels.of("shard", "catalog", "store", "catalog"), catalog);
    for (var each : shards) {
      groups.put(labels(each).add("store", "stream"), each.stream());
      groups.put(labels(each).add("store", "state"), each.state());
    }
    int self = admin.self().id();
    out.gauges(
        "tideq_group_leading",
        "1 if this node leads the group.",
        groups,
        group -> group.leader() == self ? 1 : 0);
    out.gauges(
        "tideq_group_has_leader",
        "1 if this replica leads, or hears from a leader.",
        groups,
        group -> group.leader() != 0 ? 1 : 0);
    out.gauges("tideq_group_term", "Rises with each election.", groups, ReplicaStatus::term);
    out.gauges(
        "tideq_group_suspect",
        "1 if this replica may have forgotten data.",
        groups,
        group -> group.suspect() ? 1 : 0);
    groups.values().removeIf(group -> group.leader() != self);
    out.gauges(
        "tideq_group_lag_entries",
        "How far the slowest voter is behind. From the leader.",
        groups,
        group -> voters(group).mapToLong(ReplicaStatus.Member::lagEntries).max().orElse(0));
    out.gauges(
        "tideq_group_voters",
        "Replicas that have a vote, be they up or down. From the leader.",
        groups,
        group -> voters(group).count());
    out.gauges(
        "tideq_group_missing_replicas",
        "Replicas that are silent, suspect, or not yet rebuilt after a loss. From the leader.",
        groups,
        group -> missingReplicas(group, replicasPerShard.getAsInt()));
  }

  /** After an accepted loss the survivors are the only voters. */
  static long missingReplicas(ReplicaStatus group, int wanted) {
    long sound = voters(group).filter(voter -> voter.active() && !voter.suspect()).count();
    return Math.max(wanted, voters(group).count()) - sound;
  }

  static void queues(Families out, List<ShardReading> readings) {
    var shards =
        readings.stream().collect(Collectors.toMap(NodeMetrics::labels, Function.identity()));
    out.gauges(
        "tideq_bodies_missing",
        "Live bodies of which this replica is known to have no good copy.",
        shards,
        each -> each.bodies().missing());
    out.gauges(
        "tideq_bodies_lost",
        "The missing bodies, once every other replica has said that it lacks them too.",
        shards,
        each -> each.bodies().lost());
    out.gauges(
        "tideq_visible_messages",
        "In the shards that this node leads.",
        shards,
        each -> each.sum(Figures::visible));
    out.gauges(
        "tideq_in_flight_messages",
        "In the shards that this node leads.",
        shards,
        each -> each.sum(Figures::inFlight));
    out.gauges(
        "tideq_delayed_messages",
        "In the shards that this node leads.",
        shards,
        each -> each.sum(Figures::delayed));
    var whole =
        Maps.filterValues(
            shards, each -> each.census().queues().stream().allMatch(Figures::isWhole));
    out.gauges(
        "tideq_nearing_retention_messages",
        QueueMetrics.NEARING_HELP,
        whole,
        each -> each.sum(Figures::nearingRetention));
    out.gauges(
        "tideq_oldest_message_age_seconds",
        "In the shards that this node leads.",
        whole,
        each ->
            each.census().queues().stream().mapToLong(Figures::oldestAgeMillis).max().orElse(0)
                / 1e3);
    out.counters(
        "tideq_lapsed_leases",
        QueueMetrics.LAPSED_HELP,
        shards,
        each -> each.census().lapsedLeases());
    out.counters(
        "tideq_refused_receipts",
        QueueMetrics.REFUSED_HELP,
        shards,
        each -> each.census().refusedReceipts());
    out.counters(
        "tideq_expired_messages",
        QueueMetrics.EXPIRED_HELP,
        shards,
        each -> each.census().expiredMessages());
    out.counters(
        "tideq_topic_delivered_copies",
        "Messages that topics have put into queues.",
        shards,
        each -> each.census().copies().delivered());
    out.counters(
        "tideq_topic_dropped_copies",
        "Those whose queue was deleted before they reached it.",
        shards,
        each -> each.census().copies().dropped());
    out.counters(
        "tideq_topic_repeated_copies",
        "Those sent again after their queue's shard had lost data.",
        shards,
        each -> each.census().copies().repeated());
  }

  private static void output(Families out, LogOutput log) {
    out.gauge(
        "tideq_output_stall_seconds",
        "How long a log line has been waiting for whatever reads the node's output.",
        log.stalledSeconds());
    out.counter(
        "tideq_output_dropped_lines", "Log lines that could not be written.", log.droppedLines());
  }

  private static void disk(Families out, StorageStats disk) {
    out.gauge(
        "tideq_disk_used_bytes",
        "The log, the cold files and the page database.",
        disk.logBytes() + disk.pagesBytes());
    out.gauge(
        "tideq_disk_live_bytes",
        "The part of the log and the cold files that is still needed.",
        disk.liveBytes());
    out.gauge("tideq_disk_cold_bytes", "The size of the cold files.", disk.cold().bytes());
    out.gauge(
        "tideq_disk_expected_bytes",
        "Bodies that new replicas have yet to fetch.",
        disk.expected().bytes());
    out.gauge("tideq_disk_cold_files", "Their number.", disk.cold().files());
    out.gauge(
        "tideq_disk_overdue_bytes",
        "Old bodies that have yet to move to cold files.",
        disk.cold().overdueBytes());
    out.gauge(
        "tideq_disk_room_bytes",
        "What may still be stored, the reserve included.",
        disk.roomBytes());
    out.gauge("tideq_disk_full", "1 while only the reserve is left.", disk.full() ? 1 : 0);
    out.gauge(
        "tideq_log_stall_seconds",
        "How long the log has been waiting for the disk.",
        disk.stalledMillis() / 1e3);
    out.gauge(
        "tideq_log_damaged_segments",
        "Bad or missing, and not yet repaired.",
        disk.damagedSegments());
    out.counter("tideq_log_written_bytes", "Synced to the log.", disk.writtenBytes());
    out.counter(
        "tideq_disk_fills", "Replicas that have voted before they had their bodies.", disk.fills());
    out.counter("tideq_log_syncs", "Syncs of the log.", disk.syncs());
    out.counter(
        "tideq_log_cold_reads",
        "Reads of bodies from the disk. One may bring many.",
        disk.coldReads());
    out.counter(
        "tideq_log_evacuated_bytes",
        "Copied out of old or mostly dead files.",
        disk.evacuatedBytes());
  }

  private static Stream<ReplicaStatus.Member> voters(ReplicaStatus group) {
    return group.members().stream().filter(ReplicaStatus.Member::voter);
  }

  private static Labels labels(ShardReading reading) {
    return Labels.of("shard", Integer.toString(reading.shard()));
  }
}
