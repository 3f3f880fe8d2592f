package com.tidewell.tideq.transport;

import java.util.Arrays;

/**
 * Divides a node's threads into a pool for shards and links, which come first, and a pool for
 * clients. A thread wakes with cold caches, so one that runs half of the code pays half as much for
 * a turn. And only the first pool sends packets to peers.
 *
 * <p>While one thread can do it all, the second pool is empty. Otherwise each has as many threads
 * as its own load needs, and clients spill over to the shards' threads once all theirs are full.
 */
final class ThreadPools {
  private static final double UNEVEN_BY = 0.1;

  private final ThreadScaler pools;
  private final ThreadScaler shards;
  private final ThreadScaler clients;
  private final ClientBuckets buckets;
  private final double[] poolLoads = new double[2];
  private final double[] shardLoads;
  private final double[] clientLoads;

  ThreadPools(int shardLoops, int clientLoops, ClientBuckets buckets) {
    this.buckets = buckets;
    pools = new ThreadScaler(poolLoads.length);
    shards = new ThreadScaler(shardLoops);
    clients = new ThreadScaler(clientLoops);
    shardLoads = new double[shardLoops];
    clientLoads = new double[clientLoops];
  }

  int shardThreads() {
    if (clientLoads.length == 0) return shardLoads.length;
    return isDivided() ? shards.inUse() : 1;
  }

  int clientThreads() {
    return isDivided() ? clients.inUse() : 0;
  }

  /** See {@link ThreadScaler#overworked}. */
  int overworked() {
    return shards.overworked();
  }

  /** As {@link ThreadScaler#review}, for the threads of both pools. */
  void review(double[] recent, double fullLoad, long sinceMillis) {
    poolLoads[0] = take(recent, 0, shardLoads);
    poolLoads[1] = take(recent, shardLoads.length, clientLoads);
    // The one thread's load says nothing about the shards' part in it.
    if (!isDivided()) Arrays.fill(shardLoads, 0);
    shards.review(shardLoads, fullLoad, sinceMillis);
    if (clientLoads.length == 0) return;
    clients.review(clientLoads, fullLoad, sinceMillis);
    pools.review(poolLoads, fullLoad, sinceMillis);
    if (isDivided()) spill(fullLoad);
  }

  private boolean isDivided() {
    return pools.inUse() > 1;
  }

  private void spill(double fullLoad) {
    int first = shardLoads.length;
    double most = clients.load(clients.busiest());
    if (clients.inUse() == clientLoads.length
        && most > Math.max(fullLoad, shards.load(shards.idlest()) + UNEVEN_BY)) {
      buckets.shift(first + clients.busiest(), shards.idlest());
    }
    double least = clients.load(clients.idlest());
    for (int thread = 0; thread < shards.inUse(); thread++) {
      if (least + UNEVEN_BY < Math.max(fullLoad, shards.load(thread)))
        buckets.shift(thread, first + clients.idlest());
    }
  }

  /** Returns their sum. */
  private static double take(double[] all, int first, double[] pool) {
    System.arraycopy(all, first, pool, 0, pool.length);
    double sum = 0;
    for (double load : pool) sum += load;
    return sum;
  }
}
