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

  /** With fewer, the hot loop's clients fill all that is left. */
  private static final int FEWEST_LOOPS_FOR_HASTE = 3;

  /** The load above which threads get help. Full ones take fewer turns for the same work. */
  private static final double FULL = 0.92;

  private static final double FULL_IN_HASTE = 0.6;

  private final List<LoopThread> threads;
  private final List<MovableLoop> loops;
  private final int shardLoops;
  private final ClientBuckets buckets;
  private final ClusterClock clusterClock =
      new ClusterClock(MovableLoop::uptimeMillis, System::currentTimeMillis);

  /** Any thread may review, so that none has to wake for it. This guards what a review uses. */
  private final ReentrantLock reviewing = new ReentrantLock();

  private final Linger linger = new Linger();
  private final ThreadPools pools;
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
  private volatile List<LoopThread> threadsInUse;
  private volatile boolean haste;
  private volatile int shardThreadsInUse;
  private volatile int overworked = ThreadScaler.NONE;

  /**
   * Starts the threads.
   *
   * @param onFailure takes whatever a task throws, and should stop the process
   */
  public LoopGroup(int size, Consumer<Throwable> onFailure) {
    this(size, shardLoopsAmong(size), onFailure);
  }

  /** If all are for shards, each keeps its thread and has clients too. */
  LoopGroup(int size, int shardLoops, Consumer<Throwable> onFailure) {
    this.shardLoops = shardLoops;
    hotLoop = new HotLoop(size);
    shardBytes = new long[size];
    buckets = new ClientBuckets(size, shardLoops);
    pools = new ThreadPools(shardLoops, size - shardLoops, buckets);
    countedBusyNanos = new long[size];
    recentLoads = new double[size];
    countedBackgroundNanos = new long[size];
    foregroundLoads = new double[size];
    shardThreadsInUse = shardLoops;
    threads = IntStream.range(0, size).mapToObj(i -> new LoopThread(this, i, onFailure)).toList();
    loops = threads.stream().map(home -> new MovableLoop(this, home)).toList();
    loops.forEach(loop -> loop.host().takeOn(loop));
    threadsInUse = threads;
    threads.forEach(LoopThread::start);
  }

  /** Clients are two thirds of the work. Of three loops two take shards, since one may be hot. */
  private static int shardLoopsAmong(int size) {
    return size == 3 ? 2 : Math.ceilDiv(size, 3);
  }

  public List<Loop> loops() {
    return List.copyOf(loops);
  }

  /** How many threads run loops now. */
  public int activeThreads() {
    return threadsInUse.size();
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

  public ClusterClock clusterClock() {
    return clusterClock;
  }

  /** See {@link Loop#load}. */
  double load() {
    return load;
  }

  /** See {@link Loop#threadLoad}. It is read without the lock, and may be one review old. */
  double loadOf(int thread) {
    return foregroundLoads[thread];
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
    return threadsInUse;
  }

  /** The first so many carry links. In haste all do, which spares a call two changes of thread. */
  int linkThreads() {
    return haste ? size() : shardThreadsInUse;
  }

  boolean isForShards(int loop) {
    return loop < shardLoops;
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

  /** Gathers the loops and the clients on the first so many threads of each pool. */
  void spreadOver(int shardThreads, int clientThreads) {
    for (int i = 0; i < size(); i++) {
      int host = isForShards(i) ? i % shardThreads : i < shardLoops + clientThreads ? i : 0;
      loop(i).askToMove(thread(host));
    }
    buckets.deal(shardThreads, clientThreads);
  }

  synchronized void loopHasMoved() {
    threadsInUse = loops.stream().map(MovableLoop::host).distinct().toList();
    shardThreadsInUse =
        1 + IntStream.range(0, shardLoops).map(i -> loop(i).host().index()).max().orElse(0);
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
    reviewPools(TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    reviewForeground(elapsedNanos);
  }

  private void reviewPools(long elapsedMillis) {
    int forShards = pools.shardThreads();
    int forClients = pools.clientThreads();
    pools.review(recentLoads, haste ? FULL_IN_HASTE : FULL, elapsedMillis);
    overworked = pools.overworked();
    if (pools.shardThreads() == forShards && pools.clientThreads() == forClients) return;
    LOG.debug(
        "Threads for shards: {}, for clients: {}", pools.shardThreads(), pools.clientThreads());
    spreadOver(pools.shardThreads(), pools.clientThreads());
  }

  private void reviewLinger(long elapsedMillis) {
    Arrays.setAll(shardBytes, i -> loop(i).shardBytes());
    hotLoop.review(shardBytes, elapsedMillis);
    double cores = 0;
    long calls = -countedCalls;
    long callMillis = -countedCallMillis;
    for (int i = 0; i < size(); i++) {
      cores += recentLoads[i];
      calls += loop(i).answeredCalls();
      callMillis += loop(i).answeredMillis();
    }
    countedCalls += calls;
    countedCallMillis += callMillis;
    // With one hot loop and threads to spare, the node spends CPU to shorten its waits.
    haste = size() >= FEWEST_LOOPS_FOR_HASTE && hotLoop.exists();
    linger.review(cores, calls, callMillis, haste, elapsedMillis);
  }

  private void reviewForeground(long elapsedNanos) {
    double weight = ThreadScaler.weight(TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
    double total = 0;
    double ofShards = 0;
    for (int i = 0; i < size(); i++) {
      long nanos = Math.min(thread(i).backgroundNanos() - countedBackgroundNanos[i], elapsedNanos);
      countedBackgroundNanos[i] += nanos;
      double recent = Math.max(0, recentLoads[i] - (double) nanos / elapsedNanos);
      foregroundLoads[i] += weight * (recent - foregroundLoads[i]);
      total += foregroundLoads[i];
      if (isForShards(i)) ofShards = total;
    }
    int hot = overworked;
    load =
        Math.max(
            total / size(),
            hot == ThreadScaler.NONE ? ofShards / shardLoops : foregroundLoads[hot]);
  }
}
