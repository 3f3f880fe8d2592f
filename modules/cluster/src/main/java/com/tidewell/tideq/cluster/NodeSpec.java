package com.tidewell.tideq.cluster;

import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.cluster.placement.FirstPlacement;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.queue.support.ViewCaps;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a node is told when it starts.
 *
 * @param shards those that the cluster was founded with. It never changes, nor does {@code
 *     cellSize}.
 * @param moved nodes that are no longer where they joined; only their addresses count
 * @param isReaddressed whether this node's data has known that founder at another address
 * @param cpuMillis the CPU time that this process has used
 * @param memoryBytes what {@link NodeMemory} divides
 * @param replaceAfterMillis how long a node may be down before its replicas are rebuilt elsewhere
 * @param expiresMessages false only on a copy that is being read out
 * @param matchers makes one for each loop
 * @param admitsTopic whether a queue's policy lets a topic deliver to it
 */
public record NodeSpec(
    int id,
    int shards,
    int cellSize,
    List<Founder> founders,
    List<Founder> moved,
    IntPredicate isReaddressed,
    LongSupplier cpuMillis,
    long memoryBytes,
    long replaceAfterMillis,
    Weighing weighing,
    ViewCaps viewCaps,
    boolean expiresMessages,
    Supplier<Matcher> matchers,
    BiPredicate<Owner, Queue> admitsTopic) {
  public static final long DEFAULT_REPLACE_AFTER_MILLIS = 600_000;

  public NodeMemory memory() {
    return new NodeMemory(memoryBytes);
  }

  /** How many shards a node holds a replica of, on average, when the cluster is founded. */
  public int shardsPerNode() {
    return FirstPlacement.replicasPerNode(shards, founders.size());
  }
}
