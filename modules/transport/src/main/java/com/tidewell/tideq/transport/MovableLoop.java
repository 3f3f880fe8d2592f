package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Ports;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * A loop that any of a node's threads can run. Its tasks and timers go with it, but sockets do not:
 * it has clients only on its home thread, the one with its own number, and leaves that only once
 * they have all gone.
 */
final class MovableLoop implements Loop {
  /** To look it up takes ten times as long as to read the clock. */
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long ORIGIN_NANOS = System.nanoTime();

  /** Longer than any process runs, and short enough that sums of it do not overflow. */
  private static final long MAX_DELAY_MILLIS = TimeUnit.DAYS.toMillis(50 * 365);

  /** Shorter turns lower the ceiling: journal/admission-by-turns.md. */
  private static final long FULL_TURN_MICROS = 6_000;

  final TaskQueue tasks = new TaskQueue();
  final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
  final ArrayDeque<Runnable> spareTimeTasks = new ArrayDeque<>();
  final Timers timers = new Timers(this);
  int waitingLines;

  private final LoopGroup group;
  private final LoopThread home;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  /** Only the present host changes it, between turns. */
  private volatile LoopThread host;

  /** When it came to its host. Writing {@link #host} publishes it. */
  private long movedMillis;

  private volatile LoopThread wantedHost;
  private final AtomicLong shardBytes = new AtomicLong();
  private final AtomicLong answeredCalls = new AtomicLong();
  private final AtomicLong answeredMillis = new AtomicLong();
  private int clients;
  private final ChannelFutureListener uncountClient = _ -> clients--;

  MovableLoop(LoopGroup group, LoopThread home) {
    this.group = group;
    this.home = home;
    host = home;
    wantedHost = home;
  }

  static long uptimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    host.wake();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return timers.add(uptimeNanos() + toNanos(delayMillis), task);
  }

  /** To the nanosecond, or timers set at different moments of a millisecond would wake apart. */
  @Override
  public Timer onBeatAfter(long delayMillis, long periodMillis, Runnable task) {
    long periodNanos = toNanos(periodMillis);
    return timers.add(
        ((uptimeNanos() + toNanos(delayMillis)) / periodNanos + 1) * periodNanos, task);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    if (isCurrent()) host.atEndOfTurn(task);
    else execute(() -> atEndOfTurn(task));
  }

  @Override
  public void afterTurn(Runnable task) {
    if (isCurrent()) host.afterTurn(task);
    else execute(() -> afterTurn(task));
  }

  @Override
  public void inBackground(Runnable task) {
    if (isCurrent()) backgroundTasks.add(task);
    else execute(() -> inBackground(task));
  }

  @Override
  public void inSpareTime(Runnable task) {
    spareTimeTasks.add(task);
  }

  @Override
  public void countWaitingLines(int change) {
    waitingLines += change;
  }

  @Override
  public long nowMillis() {
    var thread = host;
    // A move may come in the middle of the new host's step, whose reading is older.
    return thread.isCurrent()
        ? Math.max(movedMillis, thread.clock().uptimeMillis())
        : uptimeMillis();
  }

  @Override
  public ClusterClock clusterClock() {
    return group.clusterClock();
  }

  @Override
  public long machineWallMillis() {
    var thread = host;
    return thread.isCurrent() ? thread.clock().wallMillis() : System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public boolean takesShards() {
    return group.isForShards(home.index());
  }

  @Override
  public boolean keepsClient(int hash) {
    return group.loopOfClient(hash) == home.index();
  }

  @Override
  public long turnMicros() {
    return host.turnNanos() / 1_000;
  }

  @Override
  public long fullTurnMicros() {
    return FULL_TURN_MICROS;
  }

  @Override
  public double load() {
    return group.load();
  }

  @Override
  public double threadLoad() {
    return group.loadOf(host.index());
  }

  @Override
  public long cpuMillis() {
    return THREADS.getCurrentThreadCpuTime() / 1_000_000;
  }

  @Override
  public int lingerMicros() {
    return host.linger().turnMicros();
  }

  @Override
  public void answered(long millis) {
    answeredCalls.setOpaque(answeredCalls.getPlain() + 1);
    answeredMillis.setOpaque(answeredMillis.getPlain() + Linger.counted(millis));
  }

  /** Safe for any thread. */
  long answeredCalls() {
    return answeredCalls.getOpaque();
  }

  /** The time that those took. Safe for any thread. */
  long answeredMillis() {
    return answeredMillis.getOpaque();
  }

  /** Counts a message that it is given. The answers to its clients' calls are no shard's work. */
  void receives(int port, int bytes) {
    if (port != Ports.replies(home.index())) shardBytes.setOpaque(shardBytes.getPlain() + bytes);
  }

  /** All that its shards have been sent. Safe for any thread. */
  long shardBytes() {
    return shardBytes.getOpaque();
  }

  LoopThread host() {
    return host;
  }

  /** Whether the caller is the thread that runs this loop. */
  boolean isCurrent() {
    return host.isCurrent();
  }

  /** Safe for any thread. */
  void askToMove(LoopThread target) {
    if (target.equals(wantedHost)) return;
    wantedHost = target;
    host.execute(() -> {});
  }

  boolean isReadyToMove() {
    return !wantedHost.equals(host) && clients == 0;
  }

  /** The caller must not touch this loop afterwards. */
  void move() {
    var target = wantedHost;
    movedMillis = uptimeMillis();
    host = target;
    group.loopHasMoved();
    target.execute(() -> target.takeOn(this));
  }

  /**
   * Sets a client's connection up here, or on the first loop if this one is not at home. That comes
   * after the turn's reads, since it may oust a connection that seems idle.
   */
  void addClient(Channel channel, Acceptor.Server server) {
    atEndOfTurn(() -> {
      if (!host.equals(home)) {
        group.loop(0).addClient(channel, server);
        return;
      }
      home.adoptClient(
          channel,
          () -> {
            clients++;
            channel.closeFuture().addListener(uncountClient);
            server.serve(channel, home.index());
          });
    });
  }

  /** Takes the connection off this loop's thread, and then runs the task. */
  void removeClient(Channel channel, Runnable then) {
    channel
        .deregister()
        .addListener(_ -> {
          if (!channel.isOpen()) return;
          channel.closeFuture().removeListener(uncountClient);
          clients--;
          then.run();
        });
  }

  static long uptimeMillis() {
    return uptimeNanos() / 1_000_000;
  }

  private static long toNanos(long millis) {
    return Math.clamp(millis, 0, MAX_DELAY_MILLIS) * 1_000_000;
  }
}
