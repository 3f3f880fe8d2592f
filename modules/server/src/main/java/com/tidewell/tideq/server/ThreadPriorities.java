package com.tidewell.tideq.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the background threads of the JVM and of the storage yield to the loops. Each runs flat out
 * for up to a second, and at equal priority would take half of a busy loop's core meanwhile. Idle
 * cores are still theirs. See journal/who-gets-the-core.md.
 *
 * <p>The JVM starts further compilers and markers from those that it has, so they inherit this.
 */
public final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final long IDLE_SECONDS = 5;

  /** The niceness that leaves a thread that share of a core beside one loop. */
  private static final int A_TENTH = 10;

  private static final int A_QUARTER = 5;
  private static final int A_THIRTIETH = 15;

  /** By the start of their names. Marking must end before the heap is full. */
  private static final ImmutableMap<String, Integer> ALWAYS =
      ImmutableMap.of(
          "rocksdb:low", A_TENTH,
          "rocksdb:high", A_TENTH,
          "housekeeper", A_TENTH,
          "Notification", A_TENTH,
          "G1 Main Marker", A_QUARTER,
          "G1 Conc", A_QUARTER);

  /** Until then, nothing relieves a busy node as much as the compiler does. */
  private static final ImmutableMap<String, Integer> ONCE_WARM =
      ImmutableMap.of("C2 Compiler", A_THIRTIETH);

  /** It wakes three times for each sync, and every send waits for it. */
  private static final String PROMPT = "log-writer";

  static final Duration PERIOD = Duration.ofSeconds(5);
  private static final double BUSY_CORES = 0.5;
  private static final double WARM_COMPILER_SHARE = 0.15;

  private static final Path THREADS = Path.of("/proc/self/task");
  private static final Path OWN_THREAD = Path.of("/proc/thread-self");

  private final MethodHandle setPriority = linkSetPriority();

  /** Does nothing unless this is Linux. */
  static void manage(LongSupplier cpuMillis, boolean isWarm) {
    var compiler = ManagementFactory.getCompilationMXBean();
    if (compiler == null || !Files.isDirectory(THREADS)) return;
    Runnable steps =
        () -> {
          var priorities = new ThreadPriorities();
          priorities.lower(ALWAYS);
          hasten(PROMPT);
          if (!isWarm)
            awaitWarmth(
                cpuMillis,
                compiler::getTotalCompilationTime,
                () -> Uninterruptibles.sleepUninterruptibly(PERIOD));
          priorities.lower(ONCE_WARM);
        };
    Thread.ofPlatform().name("priorities").daemon().start(steps);
  }

  /** For the calling thread, and all that it starts from now on. */
  public static void yieldToAll() throws IOException {
    if (!Files.exists(OWN_THREAD)) return;
    new ThreadPriorities().setNiceness(OWN_THREAD.toRealPath(), A_TENTH);
  }

  /** Threads that get any idle core, and a tenth of a busy one. They live only while needed. */
  static Executor yieldingPool(String name, int threads) {
    var factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            work -> factory.newThread(() -> yieldAndRun(work)));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static void yieldAndRun(Runnable work) {
    try {
      yieldToAll();
    } catch (IOException e) {
      LOG.warn("A background thread keeps its priority: {}", e.toString());
    }
    work.run();
  }

  /** Returns after a period in which the process was busy, and yet had little to compile. */
  static void awaitWarmth(LongSupplier cpuMillis, LongSupplier compilerMillis, Runnable period) {
    while (true) {
      long cpuBefore = cpuMillis.getAsLong();
      long compilerBefore = compilerMillis.getAsLong();
      period.run();
      long usedMillis = cpuMillis.getAsLong() - cpuBefore;
      if (usedMillis >= BUSY_CORES * PERIOD.toMillis()
          && compilerMillis.getAsLong() - compilerBefore < WARM_COMPILER_SHARE * usedMillis) return;
    }
  }

  void lower(Map<String, Integer> nicenessByName) {
    nicenessByName.forEach(
        (start, niceness) -> forEachNamed(start, thread -> setNiceness(thread, niceness)));
  }

  static void hasten(String start) {
    forEachNamed(start, thread -> ShortSlices.giveTo(idOf(thread)));
  }

  private static void forEachNamed(String start, Consumer<Path> action) {
    try (var threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith(start)) action.accept(thread);
      }
    } catch (IOException e) {
      LOG.warn("Background threads keep their priority: {}", e.toString());
    }
  }

  private static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException hasEnded) {
      return "";
    }
  }

  /** The kernel refuses if the thread is nicer than that already. */
  private void setNiceness(Path thread, int niceness) {
    try {
      var _ = (int) setPriority.invokeExact(/* PRIO_PROCESS */ 0, idOf(thread), niceness);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSetPriority() {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("setpriority"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
