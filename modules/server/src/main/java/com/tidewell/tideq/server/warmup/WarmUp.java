package com.tidewell.tideq.server.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.server.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node that has just started rehearses, and for how long. It replicates and votes
 * all the while.
 */
public final class WarmUp {
  /** The reason for ending a rehearsal that has done its work. */
  public static final String COMPILED = "its code is compiled";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** The scratch cluster lives in the heap's shares for clients, which are smaller below this. */
  private static final int LEAST_MEMORY_MB = 1024;

  private static final long LEAST_DISK_BYTES = 2L << 30;
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);
  private static final Duration ASK_EVERY = Duration.ofMillis(500);

  /** A busy follower lags now and then, and a busy node may miss an answer. */
  private static final int TIMES_NEEDED_TO_STOP = 2;

  private static final long LONG_REBUILD_MILLIS = 8_000;

  private static final long CLEAR_AWAY_SECONDS = 2;

  private final NodeConfig config;
  private final Path nodeDir;
  private final Node node;

  public WarmUp(NodeConfig config, Path nodeDir, Node node) {
    this.config = config;
    this.nodeDir = nodeDir;
    this.node = node;
  }

  /** Call it before the node starts. */
  public static void prepare(NodeConfig config) throws IOException {
    if (config.totalMemoryMb() >= LEAST_MEMORY_MB) ClassPreloader.run();
  }

  /**
   * Returns once the node should take clients. Nothing that goes wrong here keeps it from that.
   *
   * @param isFirstRun whether the node has never run, so that no client waits for it yet
   * @param rush ends once the node has caught up, or has waited long enough for that
   * @return why the rehearsal ended, if there was one
   */
  @CanIgnoreReturnValue
  public Optional<String> run(boolean isFirstRun, Future<?> rush) {
    try {
      Rehearsal.clear(nodeDir);
      boolean isNew = isFirstRun && config.warmsUpAtFirstRun();
      if (config.totalMemoryMb() >= LEAST_MEMORY_MB && (isNew || isWorthIt(rush))) {
        if (Files.getFileStore(nodeDir).getUsableSpace() >= LEAST_DISK_BYTES)
          return Optional.of(rehearse(!isNew));
        LOG.warn("Node {} does not warm up, since its disk is nearly full", config.id());
      }
    } catch (IOException e) {
      LOG.warn("Node {} cannot warm up: {}", config.id(), e.toString());
    } finally {
      node.declineLeads(false);
    }
    return Optional.empty();
  }

  /**
   * Watches the catch-up, which comes first, and returns whether to rehearse after it. Code that is
   * not compiled serves a quiet cluster well enough.
   */
  private boolean isWorthIt(Future<?> rush) {
    long beganMillis = uptimeMillis();
    var rate = new SendRate();
    while (hasTime(beganMillis) && !node.isNeeded()) {
      boolean lastLook = rush.isDone();
      var readings = readShards();
      readings.forEach(rate::add);
      node.declineLeads(rate.isHigh());
      if (lastLook) {
        // A node in a long rebuild has seen no traffic, but has time.
        boolean isLong = uptimeMillis() - beganMillis > LONG_REBUILD_MILLIS;
        return rate.isHigh()
            || (isLong && readings.stream().anyMatch(SendRate.Reading::beingRebuilt));
      }
      Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
    }
    return false;
  }

  private List<SendRate.Reading> readShards() {
    var asked =
        node.shards().stream()
            .map(shard -> CompletableFuture.supplyAsync(() -> SendRate.read(shard), shard.loop()))
            .toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** Returns why it ended. */
  String rehearse(boolean mayBeNeeded) {
    node.declineLeads(true);
    LOG.info("Node {} warms up before it takes clients", config.id());
    var rehearsal = new Rehearsal(config, nodeDir);
    String reason = watch(rehearsal, mayBeNeeded);
    LOG.info(
        "Node {} ends its warm-up after {} messages: {}",
        config.id(),
        rehearsal.messages(),
        reason);
    return reason;
  }

  /** Ends the rehearsal, and says why. */
  private String watch(Rehearsal rehearsal, boolean mayBeNeeded) {
    long beganMillis = uptimeMillis();
    var ended = rehearsal.start();
    int timesNeeded = 0;
    var obstacles = askForObstacles();
    while (!ended.isDone() && hasTime(beganMillis)) {
      Uninterruptibles.sleepUninterruptibly(ASK_EVERY);
      if (mayBeNeeded && node.isNeeded()) {
        rehearsal.stop();
        return "it is needed. Its partners are swamped.";
      }
      if (!mayBeNeeded || !obstacles.isDone()) continue;
      timesNeeded = obstacles.join().isEmpty() ? 0 : timesNeeded + 1;
      if (timesNeeded == TIMES_NEEDED_TO_STOP) {
        rehearsal.stop();
        return "it is needed. " + obstacles.join().getFirst();
      }
      obstacles = askForObstacles();
    }
    String outcome = ended.isDone() ? COMPILED : "its time is up";
    rehearsal.stop();
    try {
      ended.completeOnTimeout(false, CLEAR_AWAY_SECONDS, TimeUnit.SECONDS).join();
      return outcome;
    } catch (CompletionException e) {
      LOG.warn("The scratch cluster has failed", e.getCause());
      return "it has failed";
    }
  }

  /** What would keep this node from being stopped also keeps it from standing aside. */
  private CompletableFuture<List<String>> askForObstacles() {
    var backend = node.backend(0);
    return CompletableFuture.supplyAsync(backend::admin, backend.loop())
        .thenComposeAsync(admin -> admin.obstaclesToStop(config.id()), backend.loop())
        .exceptionally(failure -> List.of(failure.toString()));
  }

  private boolean hasTime(long beganMillis) {
    return uptimeMillis() < config.warmUpEndMillis(beganMillis);
  }

  private static long uptimeMillis() {
    return ManagementFactory.getRuntimeMXBean().getUptime();
  }
}
