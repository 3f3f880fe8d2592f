package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs three threads for shards and two for clients against a model of their loads. */
class ThreadPoolsTest {
  private static final int SHARD_LOOPS = 3;
  private static final int HASHES = 256;
  private static final long STEP_MILLIS = 50;

  private final double[] loads = new double[5];
  private final ClientBuckets buckets = new ClientBuckets(loads.length, SHARD_LOOPS);
  private final ThreadPools pools = new ThreadPools(SHARD_LOOPS, 2, buckets);

  @Test
  void oneThreadDoesAllThatItCanAndTheNextTakesEveryClient() {
    run(0.2, 0.3);
    assertThat(threads()).containsExactly(1, 0);

    run(0.5, 0.7);
    assertThat(threads()).containsExactly(1, 1);
    assertThat(spilled()).isZero();

    run(0.2, 0.3);
    assertThat(threads()).containsExactly(1, 0);
  }

  @Test
  void eachPoolGrowsByItself() {
    run(2.2, 0.1);
    assertThat(threads()).containsExactly(3, 1);

    run(0.3, 1.4);
    assertThat(threads()).containsExactly(1, 2);
  }

  @Test
  void clientsUseTheShardsThreadsOnlyWhileTheirOwnAreFull() {
    run(1, 3.2);
    assertThat(threads()).containsExactly(3, 2);
    assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(1);

    run(1, 1.3);
    assertThat(spilled()).isZero();
  }

  private void run(double shardCores, double clientCores) {
    for (long passed = 0; passed < 60_000; passed += STEP_MILLIS) {
      Arrays.setAll(loads, i -> i < pools.shardThreads() ? shardCores / pools.shardThreads() : 0);
      for (int hash = 0; hash < HASHES; hash++)
        loads[buckets.threadOf(hash)] += clientCores / HASHES;
      Arrays.setAll(loads, i -> Math.min(1, loads[i]));
      pools.review(loads, 0.9, STEP_MILLIS);
      buckets.deal(pools.shardThreads(), pools.clientThreads());
    }
  }

  private List<Integer> threads() {
    return List.of(pools.shardThreads(), pools.clientThreads());
  }

  private long spilled() {
    return IntStream.range(0, HASHES).filter(hash -> buckets.threadOf(hash) < SHARD_LOOPS).count();
  }
}
