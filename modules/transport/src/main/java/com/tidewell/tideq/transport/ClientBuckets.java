package com.tidewell.tideq.transport;

import java.util.Arrays;

/**
 * Which thread each client connection belongs on. Connections are hashed into buckets, and buckets
 * are dealt to the threads in use. A shard cannot be split, so it is clients that even out the
 * load.
 */
final class ClientBuckets {
  private static final int BUCKETS = 256;

  private final int loops;
  private final int shardLoops;

  /** Replaced whole, so that any thread may read it. */
  private volatile int[] threads = new int[BUCKETS];

  private int clientThreads;

  ClientBuckets(int loops, int shardLoops) {
    this.loops = loops;
    this.shardLoops = shardLoops;
    deal(shardLoops, loops - shardLoops);
  }

  /** Safe for any thread. */
  int threadOf(int hash) {
    return threads[(hash ^ (hash >>> 16)) & (BUCKETS - 1)];
  }

  /**
   * Deals them evenly to the clients' threads, or to the shards' if there are none, and moves as few
   * as it can. Those that have spilled over stay, unless their own pool has changed.
   */
  void deal(int forShards, int forClients) {
    if (forClients == 0) deal(0, forShards, 0);
    else deal(shardLoops, forClients, forClients == clientThreads ? forShards : 0);
    clientThreads = forClients;
  }

  private void deal(int first, int count, int keptBelow) {
    int[] room = new int[loops];
    int left = BUCKETS;
    for (int thread : threads) {
      if (thread >= keptBelow) continue;
      room[thread]++;
      left--;
    }
    Arrays.fill(room, first, first + count, Math.ceilDiv(left, count));
    int[] dealt = threads.clone();
    boolean[] stays = new boolean[BUCKETS];
    for (int bucket = 0; bucket < BUCKETS; bucket++) stays[bucket] = room[dealt[bucket]]-- > 0;
    int next = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (stays[bucket]) continue;
      while (room[next] <= 0) next++;
      room[next]--;
      dealt[bucket] = next;
    }
    threads = dealt;
  }

  /** Moves one bucket, if the first thread has any. */
  void shift(int from, int to) {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (threads[bucket] != from) continue;
      int[] dealt = threads.clone();
      dealt[bucket] = to;
      threads = dealt;
      return;
    }
  }
}
