package com.tidewell.tideq.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.ThreadPriorities;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries messages through a scratch cluster until the compiler has little left to do. One of its
 * nodes crashes and returns early on, so that those branches are known before the code is compiled.
 */
final class Rehearsal {
  /** All threads that the rehearsal starts are in it, and those that they start. */
  static final ThreadGroup THREADS = new ThreadGroup("warm-up");

  static final int MESSAGES_PER_ACT = 1_000;

  /** A method is compiled for good after some 5,000 to 15,000 calls. */
  private static final int LEAST_MESSAGES = 15_000;

  /** The compiler's time is counted only as each method is done, which may take a second. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  private static final double QUIET_CORES = 0.25;
  private static final Duration POLL = Duration.ofMillis(20);

  private final NodeConfig model;
  private final Path nodeDir;
  private final Path dir;
  private final AtomicLong messages = new AtomicLong();

  /** Completed by a stop, or by a failure in the scratch cluster. */
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  Rehearsal(NodeConfig model, Path nodeDir) {
    this.model = model;
    this.nodeDir = nodeDir;
    dir = scratchDir(nodeDir);
  }

  static Path scratchDir(Path nodeDir) {
    return nodeDir.resolve("warm-up");
  }

  /** Removes what a rehearsal has left, if the process ended during it. */
  static void clear(Path nodeDir) throws IOException {
    var dir = scratchDir(nodeDir);
    if (Files.exists(dir, LinkOption.NOFOLLOW_LINKS))
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** The future ends once all is cleared away. */
  CompletableFuture<Boolean> start() {
    var ended = new CompletableFuture<Boolean>();
    Runnable run =
        () -> {
          try {
            // Its many threads would leave little for the compiler, and for the real replicas.
            ThreadPriorities.yieldToAll();
            play();
            ended.complete(over.getNow(true));
          } catch (IOException | RuntimeException e) {
            ended.completeExceptionally(e);
          }
        };
    Thread.ofPlatform().group(THREADS).name("warm-up").daemon().start(run);
    return ended;
  }

  void stop() {
    over.complete(true);
  }

  long messages() {
    return messages.get();
  }

  private void play() throws IOException {
    try (var cluster = new ScratchCluster(model, nodeDir, dir, over::completeExceptionally)) {
      for (int id = 1; id <= ScratchCluster.NODES && !over.isDone(); id++) cluster.start(id);
      if (over.isDone()) return;
      try (var load = new ScratchLoad(cluster, messages, over::completeExceptionally)) {
        load.start();
        if (!awaitMessages(MESSAGES_PER_ACT)) return;
        cluster.crash(1);
        if (!awaitMessages(2 * MESSAGES_PER_ACT)) return;
        cluster.start(1);
        if (awaitMessages(LEAST_MESSAGES)) awaitQuietCompiler();
      }
    } finally {
      clear(nodeDir);
    }
  }

  /** Returns false if the rehearsal is over first. */
  private boolean awaitMessages(long count) {
    while (!over.isDone() && messages() < count) Uninterruptibles.sleepUninterruptibly(POLL);
    return !over.isDone();
  }

  private void awaitQuietCompiler() {
    var compiler = ManagementFactory.getCompilationMXBean();
    long quietSinceNanos = System.nanoTime();
    long spentMillis = 0;
    while (compiler != null
        && !over.isDone()
        && System.nanoTime() - quietSinceNanos < QUIET_PERIOD.toNanos()) {
      if (compiler.getTotalCompilationTime() - spentMillis
          > QUIET_CORES * QUIET_PERIOD.toMillis()) {
        spentMillis = compiler.getTotalCompilationTime();
        quietSinceNanos = System.nanoTime();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
