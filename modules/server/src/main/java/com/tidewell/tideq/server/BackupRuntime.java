package com.tidewell.tideq.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.backup.NodeBackup;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.restore.Findings;
import com.tidewell.tideq.backup.restore.NodeRestore;
import com.tidewell.tideq.backup.restore.QueueReadings;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.Storage;
import com.tidewell.tideq.storage.local.LocalDisk;
import com.tidewell.tideq.transport.tls.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Puts the backup module on real threads and disks. */
public final class BackupRuntime {
  /**
   * Four uploads, the coordinator, expiry, the look for a seal, and tenants' readings. A restore
   * reads as many ahead.
   */
  private static final int THREADS = 8 + QueueReadings.AT_ONCE;

  /** Four are filled at a time, and each is copied twice. */
  private static final int OBJECTS_PER_MEMORY = 1_024;

  /** A command restores several nodes at once, and their caches are of little use to it. */
  private static final long RESTORE_MEMORY_BYTES = 1 << 30;

  private static final long PROGRESS_MILLIS = 250;

  /** The setting has room for the addresses of so many. */
  private static final int FOUNDERS_OF_SITE = 8;

  private BackupRuntime() {}

  public static Envelope envelopeOf(Bytes clusterSecret) {
    return new Envelope(new Vault(clusterSecret).backupKey());
  }

  /** A copy of a cluster has none of these, and a move of one node leaves most. */
  public static List<String> siteOf(List<NodeConfig.Member> founders) {
    return founders.stream()
        .limit(FOUNDERS_OF_SITE)
        .flatMap(founder -> Stream.of(founder.peer(), founder.endpoint()))
        .toList();
  }

  static NodeBackup forNode(NodeConfig config) {
    int objectBytes = Math.clamp(config.memoryBytes() / OBJECTS_PER_MEMORY, 256 << 10, 8 << 20);
    return new NodeBackup(
        new NodeBackup.Means(
            envelopeOf(config.secretBytes()),
            siteOf(config.founders()),
            Place::open,
            newErrands(),
            objectBytes));
  }

  /**
   * Fills a node's data directory, or goes on filling it from the same cut. The node cannot start
   * before {@link #finish}.
   *
   * @param progress takes the bytes that are done
   * @return as {@link NodeRestore#start}
   */
  public static Findings restore(
      Cut cut, Path nodeDir, NodeConfig config, boolean acceptsLacking, LongConsumer progress)
      throws IOException {
    Files.createDirectories(nodeDir);
    var failure = new CompletableFuture<Long>();
    var settings =
        NodeServer.storageSettings(config, Math.min(config.memoryBytes(), RESTORE_MEMORY_BYTES));
    try (var disk =
        LocalDisk.open(
            NodeConfig.dataDir(nodeDir),
            settings,
            OpenFiles.ofThisProcess().forPages(),
            Mark::blank,
            failure::completeExceptionally)) {
      NodeStorage.formatUnlessDone(disk);
      new DataOwnership(config, nodeDir, disk).mark();
      try (var storage = NodeStorage.open(disk, settings)) {
        // Its replicas would be suspect, as would all others of the new site.
        UserException.require(
            storage.condition() != Storage.Condition.DAMAGED,
            NodeConfig.dataDir(nodeDir) + " is damaged. Delete it, and run this again.");
        var restore =
            new NodeRestore(
                cut, config.id(), storage, disk.newWorker("restore"), newErrands(), acceptsLacking);
        var outcome = restore.start();
        var _ = failure.whenComplete((_, cause) -> outcome.completeExceptionally(cause));
        while (!outcome.isDone()) {
          progress.accept(restore.doneBytes());
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(PROGRESS_MILLIS));
        }
        if (outcome.isCompletedExceptionally()) {
          var cause = outcome.exceptionNow();
          throw new IOException("node " + config.id() + ": " + cause.getMessage(), cause);
        }
        return outcome.resultNow();
      }
    }
  }

  /** Makes a restored directory one that can start. */
  public static void finish(Path nodeDir, NodeConfig config, String authority, Identity identity)
      throws IOException {
    for (var file : List.of(NodeTls.AUTHORITY, NodeTls.CERTIFICATE, NodeTls.KEY))
      Files.deleteIfExists(nodeDir.resolve(file));
    NodeTls.create(nodeDir, authority, identity);
    HeapCeiling.create(nodeDir);
    YamlFiles.create(NodeConfig.file(nodeDir), config);
  }

  /** Its threads come and go with the work. */
  public static Errands newErrands() {
    var threads = Thread.ofPlatform().name("backup-", 1).daemon().factory();
    var pool =
        new ThreadPoolExecutor(
            THREADS, THREADS, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
    pool.allowCoreThreadTimeOut(true);
    return new Errands(pool);
  }
}
