package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A thread that takes turns: socket events, then tasks and timers, then end-of-turn work. */
public final class NettyLoop implements Loop {
  private static final long ORIGIN_NANOS = System.nanoTime();

  private static final ClusterClock CLUSTER_CLOCK =
      new ClusterClock(NettyLoop::monotonicMillis, System.currentTimeMillis());

  /**
   * A turn takes on no new tasks after this long, or loops that feed it could keep it from ending.
   */
  private static final long TASK_SLICE_NANOS = 10_000_000;

  private final Thread thread;
  private final ManualIoEventLoop events;
  private final Consumer<Throwable> onFailure;
  private final Pace pace;
  private final Overwork overwork = new Overwork(this::othersLoad);
  private volatile List<NettyLoop> crew = List.of();
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  /**
   * Starts the thread.
   *
   * @param onFailure takes whatever a task throws, and should stop the process
   */
  public NettyLoop(String name, Consumer<Throwable> onFailure) {
    this(name, onFailure, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  NettyLoop(String name, Consumer<Throwable> onFailure, LongSupplier cpuNanos) {
    this.onFailure = onFailure;
    this.pace = new Pace(cpuNanos, System.nanoTime());
    this.thread = new FastThreadLocalThread(() -> guard(this::takeTurns), name);
    this.events = new ManualIoEventLoop(thread, Sockets.ioHandler());
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    events.execute(() -> guard(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  /** To the nanosecond, or timers set at different moments of a millisecond would wake apart. */
  @Override
  public Timer onBeatAfter(long delayMillis, long periodMillis, Runnable task) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
    long sinceBeatNanos = (System.nanoTime() - ORIGIN_NANOS + delayNanos) % periodNanos;
    return scheduleNanos(delayNanos + periodNanos - sinceBeatNanos, task);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
  }

  @Override
  public long nowMillis() {
    return monotonicMillis();
  }

  @Override
  public ClusterClock clusterClock() {
    return CLUSTER_CLOCK;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** Safe for any thread. */
  @Override
  public boolean isAboveItsShare() {
    return overwork.isAboveShare();
  }

  /** Closes the loop's connections and ends its thread. */
  public void close() {
    events.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Runs code that Netty has called, which would otherwise log what it throws and carry on. */
  void guard(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  /**
   * Registers the channel here, and runs the task on this loop before anything is read. The
   * listener goes on first: added later from another thread, it could run after the first read,
   * whose bytes would then reach no handler.
   */
  void adopt(Channel channel, Runnable task) {
    var registered = new DefaultChannelPromise(channel, events);
    registered.addListener(done -> {
      if (done.isSuccess()) guard(task);
    });
    var _ = events().register(registered);
  }

  /** Whether it alone limits the node, so that other loops should do its sending. */
  boolean isOverworked() {
    return overwork.isPresent();
  }

  /** Tells it of all the node's loops. Until then it has nobody to leave work to. */
  void join(List<NettyLoop> loops) {
    crew = loops;
  }

  EventLoop events() {
    return events;
  }

  private static long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
  }

  private Timer scheduleNanos(long delayNanos, Runnable task) {
    var future = events.schedule(() -> guard(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  private double othersLoad() {
    var others = crew.stream().filter(loop -> !loop.equals(this));
    return others.mapToDouble(loop -> loop.pace.load()).average().orElse(Double.POSITIVE_INFINITY);
  }

  private void takeTurns() {
    while (!events.isTerminated()) {
      long startNanos = System.nanoTime();
      events.run(0, TASK_SLICE_NANOS);
      if (System.nanoTime() - startNanos >= TASK_SLICE_NANOS) finishWaitingTasks();
      while (!endOfTurn.isEmpty()) endOfTurn.remove().run();
      long pauseNanos = pace.pauseNanos(startNanos, System.nanoTime());
      overwork.judge(pace.load());

      if (pauseNanos > 0) LockSupport.parkNanos(pauseNanos);
    }
  }

  /** Input is not limited to a slice, so tasks would pile up if they were. */
  private void finishWaitingTasks() {
    if (events.isShuttingDown()) return;
    var reached = new AtomicBoolean();
    events.execute(() -> reached.set(true));
    while (!reached.get()) events.runNonBlockingTasks(TASK_SLICE_NANOS);
  }
}
