package com.tidewell.tideq.transport;

/**
 * Which thread each client connection belongs on. Connections are hashed into buckets, and buckets
 * are dealt to the threads in use. A shard cannot be split, so it is clients that even out the
 * load.
 */
final class ClientBuckets {
  private static final int BUCKETS = 256;

  private final int loops;

  /** Replaced whole, so that any thread may read it. */
  private volatile int[] threads = new int[BUCKETS];

  ClientBuckets(int loops) {
    this.loops = loops;
    deal(loops);
  }

  /** Safe for any thread. */
  int threadOf(int hash) {
    return threads[(hash ^ (hash >>> 16)) & (BUCKETS - 1)];
  }

  /**
   * Deals them to the first so many threads, and moves as few as it can. Clients are about half of
   * the work and loops the rest, so a thread that hosts more loops gets fewer.
   */
  void deal(int inUse) {
    int[] room = new int[loops];
    for (int thread = 0; thread < inUse; thread++) {
      double loopsShare = (double) Math.ceilDiv(loops - thread, inUse) / loops;
      room[thread] = (int) Math.ceil(BUCKETS * (2.0 / inUse - loopsShare));
    }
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
