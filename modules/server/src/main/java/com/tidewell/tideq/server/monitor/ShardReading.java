package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.stream.BodyHealth;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** One local replica of a shard, as its loop found it. */
record ShardReading(
    int shard, ReplicaStatus stream, ReplicaStatus state, BodyHealth bodies, Census census) {
  private static final long PATIENCE_SECONDS = 5;

  /**
   * Blocks, and fails if a loop is stuck: a scrape that fails is better than one that reassures.
   */
  static List<ShardReading> takeAll(Node node) {
    var readings = node.shards().stream().map(ShardReading::take).toList();
    return readings.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<ShardReading> take(LocalShard local) {
    var reading = new CompletableFuture<ShardReading>();
    local
        .loop()
        .execute(() -> {
          var stream = local.stream().replica().status();
          var state = local.state().replica().status();
          var bodies = local.stream().copies().health();
          local
              .engine()
              .census(census ->
                  reading.complete(new ShardReading(local.shard(), stream, state, bodies, census)));
        });
    return reading.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  long sum(ToLongFunction<Figures> figure) {
    return census.queues().stream().mapToLong(figure).sum();
  }
}
