package com.tidewell.tideq.simulator.world;

import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.cluster.Founder;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster's size and settings, all so small that rare paths are taken all the time. */
public record Shape(
    int nodes,
    int loops,
    int shards,
    int cellSize,
    long memoryBytes,
    long replaceAfterMillis,
    StorageSettings storage,
    RaftSettings raft,
    Weighing weighing,
    int foundingVersion,
    boolean hasGateways) {
  /** Lower seeds are left as they were, so that those which once failed keep their course. */
  public static final long FIRST_WEIGHED_SEED = 2_000_000;

  /** A million seeds from here begin on version 9, or if odd with none, as after a migration. */
  public static final long FIRST_UPGRADED_SEED = 4_000_000;

  /** A million seeds from here have topics. */
  public static final long FIRST_TOPIC_SEED = 5_000_000;

  /** A million seeds from here begin on version 9 too. The odd ones have topics. */
  public static final long FIRST_UPGRADED_TOPIC_SEED = 7_000_000;

  /** From here on a cluster has the nodes and shards for two cells, or has once one joins. */
  public static final long FIRST_DIVIDED_SEED = 10_000_000;

  /** A million seeds from here have one cell, and clients that speak HTTP to real gateways. */
  public static final long FIRST_GATEWAY_SEED = 11_000_000;

  /** So that leads and replicas follow the little traffic and data that a run has. */
  private static final Weighing TOUCHY = new Weighing(0, 1, 1, 1 << 10);

  public static boolean hasTopics(long seed) {
    return isIn(FIRST_TOPIC_SEED, seed) || (isIn(FIRST_UPGRADED_TOPIC_SEED, seed) && seed % 2 == 1);
  }

  private static int foundingVersion(long seed) {
    if (isIn(FIRST_UPGRADED_SEED, seed))
      return seed % 2 == 0 ? ClusterVersion.V9 : ClusterVersion.NONE;
    return isIn(FIRST_UPGRADED_TOPIC_SEED, seed) ? ClusterVersion.V9 : ClusterVersion.CURRENT;
  }

  private static boolean isIn(long firstOfMillion, long seed) {
    return seed / 1_000_000 == firstOfMillion / 1_000_000;
  }

  public static Shape draw(long seed, Dice dice) {
    boolean hasGateways = isIn(FIRST_GATEWAY_SEED, seed);
    boolean divided = seed >= FIRST_DIVIDED_SEED && !hasGateways;
    var raft =
        RaftSettings.defaults()
            .withWindow(dice.powerOfTwo(3, 10), dice.powerOfTwo(14, 20))
            .withBuffers(dice.powerOfTwo(16, 20), dice.powerOfTwo(9, 14), dice.powerOfTwo(13, 17));
    return new Shape(
        divided ? dice.between(5, 7) : dice.oneIn(3) ? 5 : 3,
        dice.between(1, 3),
        divided ? dice.between(4, 8) : dice.between(1, 3),
        divided ? Placement.REPLICAS : Cells.UNBOUNDED,
        // The catalog of a 2 MB node has no room for queues on so many shards, or for topics too.
        dice.powerOfTwo(hasTopics(seed) || hasGateways ? 23 : divided ? 22 : 21, 25),
        dice.oneIn(2) ? dice.between(3_000, 10_000) : NodeSpec.DEFAULT_REPLACE_AFTER_MILLIS,
        drawStorage(dice),
        raft,
        seed >= FIRST_WEIGHED_SEED ? TOUCHY : Weighing.DEFAULT,
        foundingVersion(seed),
        hasGateways);
  }

  NodeSpec spec(int id) {
    var founders =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(each -> new Founder(each, "peer" + each, "http://node" + each, "", ""))
            .toList();
    return new NodeSpec(
        id,
        shards,
        cellSize,
        founders,
        List.of(),
        _ -> false,
        () -> 0,
        memoryBytes,
        replaceAfterMillis,
        weighing,
        ViewCaps.DEFAULT,
        /* expiresMessages= */ true,
        () -> Matcher.RAW,
        hasGateways ? Audience::admits : (_, _) -> true);
  }

  /** The ID of the one node that may join later. */
  public int joiner() {
    return nodes + 1;
  }

  private static StorageSettings drawStorage(Dice dice) {
    var tiny = StorageSettings.tiny();
    return new StorageSettings(
        tiny.blockBytes(),
        tiny.chunkBytes(),
        /* logCacheBytes= */ dice.powerOfTwo(15, 18),
        tiny.pageCacheBytes(),
        tiny.unsavedPageBytes(),
        /* segmentBytes= */ dice.powerOfTwo(14, 16),
        /* checkpointMillis= */ dice.between(400, 2_000),
        /* checkpointBytes= */ dice.powerOfTwo(16, 18),
        /* keepBytes= */ dice.powerOfTwo(15, 19),
        tiny.reserveBytes(),
        tiny.maxDiskBytes(),
        /* evacuateAfterMillis= */ dice.between(200, 3_000),
        tiny.readers(),
        tiny.directWrites());
  }
}
