package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's loops, and as many threads, of which it uses only those that the load needs. */
public final class LoopGroup {
  private static final Logger LOG = LoggerFactory.getLogger(LoopGroup.class);
  private static final long REVIEW_NANOS = 50_000_000;

  /** Most calls pass several threads, so the busiest one sets the latency of them all. */
  private static final double UNEVEN_ABOVE = 0.55;

  private static final double UNEVEN_BY = 0.1;

  /** With fewer, the hot loop's clients fill all that is left. */
  private static final int FEWEST_LOOPS_FOR_HASTE = 3;

  private final List<LoopThread> threads;
  private final List<MovableLoop> loops;
  private final ClientBuckets buckets;
  private final ClusterClock clusterClock =
      new ClusterClock(MovableLoop::uptimeMillis, System::currentTimeMillis);

  /** Any thread may review, so that none has to wake for it. This guards what a review uses. */
  private final ReentrantLock reviewing = new ReentrantLock();

  private final Linger linger = new Linger();
  private final ThreadScaler scaler;
  private final HotLoop hotLoop;
  private final long[] shardBytes;
  private long countedCalls;
  private long countedCallMillis;
  private final long[] countedBusyNanos;
  private final double[] recentLoads;
  private final long[] countedBackgroundNanos;
  private final double[] foregroundLoads;

  private volatile long reviewedNanos = System.nanoTime();
  private volatile double load;
  private volatile int activeThreads;
  private volatile int overworked = ThreadScaler.NONE;

  /**
   * Starts the threads.
   *
   * @param onFailure takes whatever a task throws, and should stop the process
   */
  public LoopGroup(int size, Consumer<Throwable> onFailure) {
    this(size, 1, onFailure);
  }

  LoopGroup(int size, int minThreads, Consumer<Throwable> onFailure) {
    scaler = new ThreadScaler(minThreads, size);
    hotLoop = new HotLoop(size);
    shardBytes = new long[size];
    buckets = new ClientBuckets(size);
    countedBusyNanos = new long[size];
    recentLoads = new double[size];
    countedBackgroundNanos = new long[size];
    foregroundLoads = new double[size];
    activeThreads = size;
    threads = IntStream.range(0, size).mapToObj(i -> new LoopThread(this, i, onFailure)).toList();
    loops = threads.stream().map(home -> new MovableLoop(this, home)).toList();
    loops.forEach(loop -> loop.host().takeOn(loop));
    threads.forEach(LoopThread::start);
  }

  public List<Loop> loops() {
    return List.copyOf(loops);
  }

  /** How many threads run loops now. They are always the first so many. */
  public int activeThreads() {
    return activeThreads;
  }

  /** Takes a client's connection off the loop that calls, and sets it up where it belongs. */
  public void moveClient(Channel channel, int from, Acceptor.Server server) {
    loop(from).removeClient(channel, () -> addClient(channel, server));
  }

  /** Closes all connections, and ends the threads. */
  public void close() {
    threads.forEach(LoopThread::close);
  }

  Linger linger() {
    return linger;
  }

  ClusterClock clusterClock() {
    return clusterClock;
  }

  /** See {@link Loop#load}. */
  double load() {
    return load;
  }

  int size() {
    return loops.size();
  }

  MovableLoop loop(int index) {
    return loops.get(index);
  }

  LoopThread thread(int index) {
    return threads.get(index);
  }

  List<LoopThread> threadsInUse() {
    return threads.subList(0, activeThreads);
  }

  /** Whether that thread alone limits the node, so that others should do its sending. */
  boolean isOverworked(int thread) {
    return overworked == thread;
  }

  int loopOfClient(int hash) {
    return buckets.threadOf(hash);
  }

  void addClient(Channel channel, Acceptor.Server server) {
    loop(loopOfClient(channel.hashCode())).addClient(channel, server);
  }

  /** Gathers the loops and the clients on the first so many threads. */
  void spreadOver(int count) {
    for (int i = 0; i < size(); i++) loop(i).askToMove(thread(i % count));
    buckets.deal(count);
  }

  synchronized void loopHasMoved() {
    activeThreads = 1 + loops.stream().mapToInt(loop -> loop.host().index()).max().orElse(0);
  }

  void reviewIfDue(long nowNanos) {
    if (nowNanos - reviewedNanos < REVIEW_NANOS || !reviewing.tryLock()) return;
    try {
      long elapsedNanos = nowNanos - reviewedNanos;
      if (elapsedNanos < REVIEW_NANOS) return;
      reviewedNanos = nowNanos;
      review(elapsedNanos);
    } finally {
      reviewing.unlock();
    }
  }

  private void review(long elapsedNanos) {
    for (int i = 0; i < size(); i++) {
      // A turn is counted when it ends, so the rest of a long one is left for the next reviews.
      long busyNanos = Math.min(thread(i).busyNanos() - countedBusyNanos[i], elapsedNanos);
      countedBusyNanos[i] += busyNanos;
      recentLoads[i] = (double) busyNanos / elapsedNanos;
    }
    reviewLinger(TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    int before = scaler.inUse();
    scaler.review(recentLoads, linger.fullLoad(), TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    if (scaler.inUse() == before) {
      evenOutClients();
    } else {
      LOG.debug("Threads in use: {}, after {}", scaler.inUse(), before);
      spreadOver(scaler.inUse());
    }
    overworked = scaler.overworked();
    reviewForeground(elapsedNanos);
  }

  private void reviewLinger(long elapsedMillis) {
    Arrays.setAll(shardBytes, i -> loop(i).shardBytes());
    hotLoop.review(shardBytes, elapsedMillis);
    double cores = 0;
    long calls = -countedCalls;
    long callMillis = -countedCallMillis;
    for (int i = 0; i < size(); i++) {
      cores += scaler.load(i);
      calls += loop(i).answeredCalls();
      callMillis += loop(i).answeredMillis();
    }
    countedCalls += calls;
    countedCallMillis += callMillis;
    // With one hot loop and threads to spare, the node spends CPU to shorten its waits.
    boolean haste = size() >= FEWEST_LOOPS_FOR_HASTE && hotLoop.exists();
    linger.follow(haste ? 0 : cores, (double) callMillis / Math.max(1, calls), elapsedMillis);
  }

  private void reviewForeground(long elapsedNanos) {
    double weight = ThreadScaler.weight(TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    double total = 0;
    for (int i = 0; i < size(); i++) {
      long nanos = Math.min(thread(i).backgroundNanos() - countedBackgroundNanos[i], elapsedNanos);
      countedBackgroundNanos[i] += nanos;
      double recent = Math.max(0, recentLoads[i] - (double) nanos / elapsedNanos);
      foregroundLoads[i] += weight * (recent - foregroundLoads[i]);
      total += foregroundLoads[i];
    }
    int hot = scaler.overworked();
    load = Math.max(total / size(), hot == ThreadScaler.NONE ? 0 : foregroundLoads[hot]);
  }

  private void evenOutClients() {
    int busiest = scaler.busiest();
    int idlest = scaler.idlest();
    double most = scaler.load(busiest);
    if (most > UNEVEN_ABOVE && most > scaler.load(idlest) + UNEVEN_BY)
      buckets.shift(busiest, idlest);
  }
}
