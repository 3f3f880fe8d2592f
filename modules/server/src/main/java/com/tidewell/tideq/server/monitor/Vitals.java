package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.gateway.Traffic;
import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.storage.NodeStorage;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The few figures that each node adds to the cluster's status, for its diagnosis and the console's
 * charts.
 */
final class Vitals {
  /** A node that keeps up has less than this to copy to cold files. */
  private static final long NOTABLE_COPYING_MILLIS = 10_000;

  private Vitals() {}

  static SortedMap<String, Long> of(
      Node node,
      NodeStorage storage,
      List<Traffic> traffic,
      Keyring keyring,
      CertificateWatch certificates) {
    var backend = node.backend(0);
    var vitals = new TreeMap<>(keyring.vitals(backend.tenants(), backend.loop().wallMillis()));
    vitals.putAll(certificates.vitals());
    var backup = node.backupDesk().standing();
    if (backup != null) {
      vitals.put(NodeStatus.BACKUP_AGE, backup.ageSeconds());
      vitals.put(NodeStatus.BACKUP_HAS_CUT, backup.hasCut() ? 1L : 0L);
    }
    var disk = storage.stats();
    vitals.put("diskUsedBytes", disk.logBytes() + disk.pagesBytes());
    vitals.put("diskRoomBytes", disk.roomBytes());
    vitals.put("diskShort", disk.shortOfRoom() ? 1L : 0L);
    vitals.put("diskFull", disk.full() ? 1L : 0L);
    vitals.put("diskStalledMillis", disk.stalledMillis());
    vitals.put("damagedSegments", (long) disk.damagedSegments());
    if (disk.cold().overdueMillis() >= NOTABLE_COPYING_MILLIS) {
      vitals.put("coldBytesLeft", disk.cold().overdueBytes());
      vitals.put("coldSecondsLeft", disk.cold().overdueMillis() / 1000);
    }
    if (disk.expected().bytes() > 0) {
      vitals.put(NodeStatus.FILL_BYTES_LEFT, disk.expected().bytes());
      vitals.put("fillSecondsLeft", Math.ceilDiv(disk.expected().millis(), 1000));
    }
    vitals.put("clockErrorSeconds", Math.abs(backend.loop().clusterClock().errorSeconds()));
    vitals.put("divergedReplicas", (long) node.divergedShards().size());
    vitals.put("notReady", node.backend(0).admin().isReady() ? 0L : 1L);
    var dedup = node.dedupBudget();
    vitals.put("dedupPercent", percent(dedup.usedBytes(), dedup.limitBytes()));
    var engine = node.queueMemory();
    vitals.put("enginePercent", percent(engine.usedBytes(), engine.limitBytes()));
    var catalog = node.catalogUsage();
    vitals.put("catalogPercent", percent(catalog.usedBytes(), catalog.limitBytes()));
    vitals.put("recentServerErrors", Traffic.recentServerErrors(traffic));
    vitals.put("receives", Arrays.stream(Traffic.buckets(traffic, Kind.RECEIVE)).sum());
    vitals.put("deletes", Arrays.stream(Traffic.buckets(traffic, Kind.DELETE)).sum());
    vitals.put(
        "serverErrors",
        Stream.of(SqsError.values())
            .filter(error -> !error.isSendersFault())
            .mapToLong(error -> Traffic.failures(traffic, error))
            .sum());
    long[] sends = Traffic.buckets(traffic, Kind.SEND);
    Arrays.parallelPrefix(sends, Long::sum);
    vitals.put("sends", sends[sends.length - 1]);
    for (int i = 0; i < sends.length - 1; i++)
      vitals.put("sendsWithin" + Traffic.BOUNDS_MILLIS.get(i), sends[i]);
    return vitals;
  }

  private static long percent(long used, long limit) {
    return 100 * used / Math.max(limit, 1);
  }
}
