package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.HashMultiset;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Chooses the shard for a new queue, from one loop: the least burdened of a few, if it is serving.
 * Always taking the best of all would send every creation under way to the same one. A further part
 * goes where its queue has least: first by shard, then by leading node.
 */
final class ShardPicker {
  private static final int CHOICES = 4;
  private static final long SERVED_MILLIS = 500;
  private static final long TRIAL_MILLIS = 400;
  private static final long AVOID_MILLIS = 3_000;

  private final Loop loop;
  private final Router router;
  private final QueueIndex index;
  private final Topology topology;
  private final int shards;

  /** When each shard last failed a trial. */
  private final Map<Integer, Long> failedMillis = new HashMap<>();

  ShardPicker(Loop loop, Router router, QueueIndex index, Topology topology) {
    this.topology = topology;
    this.loop = loop;
    this.router = router;
    this.index = index;
    shards = topology.shards();
  }

  /** Adds parts, which have no subjects yet, until there are {@code width}. */
  void extend(Job<?> job, List<Part> parts, int width, Consumer<List<Part>> next) {
    if (parts.size() >= width) {
      next.accept(parts);
      return;
    }
    pick(
        job,
        parts,
        shard -> {
          var more = new ArrayList<>(parts);
          more.add(new Part(shard, QueueEntry.THIS_REVISION));
          extend(job, more, width, next);
        });
  }

  private void pick(Job<?> job, List<Part> siblings, IntConsumer next) {
    int shard = candidate(siblings);
    if (router.hasServed(shard, SERVED_MILLIS)) {
      next.accept(shard);
      return;
    }
    // No queue has subject 0, but only a shard with a majority can say so.
    router.call(
        new Part(shard, 0),
        Engine.ANY_VERSION,
        new Call.Check(),
        TRIAL_MILLIS,
        reply ->
            job.resume(() -> {
              switch (reply) {
                case Reply.Refused(var refusal) when refusal == Refusal.OVERLOADED ->
                    job.refuse(refusal);
                case Reply.Refused(var refusal) when refusal == Refusal.UNAVAILABLE -> {
                  failedMillis.put(shard, loop.nowMillis());
                  pick(job, siblings, next);
                }
                default -> next.accept(shard);
              }
            }));
  }

  private int candidate(List<Part> siblings) {
    failedMillis.values().removeIf(millis -> loop.nowMillis() - millis > AVOID_MILLIS);
    int start = loop.random().nextInt(shards);
    return IntStream.range(0, shards)
        .map(step -> (start + step) % shards)
        .filter(shard -> !failedMillis.containsKey(shard))
        .limit(siblings.isEmpty() ? CHOICES : shards)
        .boxed()
        .min(leastCrowdedBy(siblings))
        .orElse(start);
  }

  private Comparator<Integer> leastCrowdedBy(List<Part> siblings) {
    var onShard = HashMultiset.<Integer>create();
    var onNode = HashMultiset.<Integer>create();
    for (var part : siblings) {
      onShard.add(part.shard());
      onNode.add(leaderOf(part.shard()));
    }
    return Comparator.<Integer>comparingInt(onShard::count)
        .thenComparingInt(shard -> onNode.count(leaderOf(shard)))
        // Weights lag, so queues that are widened together would all choose the same light shards.
        .thenComparingInt(shard -> siblings.isEmpty() ? 0 : index.widePartsOn(shard))
        .thenComparingLong(this::burden);
  }

  /** A shard that weighs twice the average gets new queues until it has half as many. */
  private long burden(int shard) {
    var weight = topology.weight(shard);
    return (index.partsOn(shard) + 1L) * (weight.traffic() + weight.bytes());
  }

  private int leaderOf(int shard) {
    return topology.placement(shard).preferred();
  }
}
