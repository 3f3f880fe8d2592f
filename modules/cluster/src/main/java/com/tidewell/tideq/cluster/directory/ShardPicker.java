package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Weight;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses the shard for a new queue, from one loop: the least burdened of a few, if it is serving.
 * Always taking the best of all would send every creation under way to the same one. A further part
 * goes where its queue has least: first by shard, then by leading node.
 */
final class ShardPicker {
  /** Stands for no preference among the shards. */
  static final int ANY = -1;

  private static final int CHOICES = 4;
  private static final double HEAVY_TIMES_USUAL = 1.5;
  private static final long SERVED_MILLIS = 500;

  /** After this long other shards are tried too. The first to answer are taken. */
  private static final long ROUND_MILLIS = 400;

  private static final long TRIAL_MILLIS = 3_000;
  private static final int MOST_SPARES = 32;
  private static final long AVOID_MILLIS = 3_000;

  private final Loop loop;
  private final Router router;
  private final QueueIndex index;
  private final Topology topology;

  /** When each shard was last silent for a whole round. */
  private final Map<Integer, Long> failedMillis = new HashMap<>();

  ShardPicker(Loop loop, Router router, QueueIndex index, Topology topology) {
    this.topology = topology;
    this.loop = loop;
    this.router = router;
    this.index = index;
  }

  /** Adds parts, which have no subjects yet, until there are {@code width}. */
  void extend(Job<?> job, List<Part> parts, int width, Consumer<List<Part>> next) {
    if (parts.size() >= width) next.accept(parts);
    else new Search(job, parts, width, ANY, next).round(0);
  }

  /** Chooses all parts of a new queue. The first goes to that shard if it is serving. */
  void begin(Job<?> job, int preferred, int width, Consumer<List<Part>> next) {
    if (preferred == ANY) extend(job, List.of(), width, next);
    else
      new Search(job, List.of(), 1, preferred, first -> extend(job, first, width, next)).round(0);
  }

  /** Tries shards for all of one queue's missing parts at once, and more with each round. */
  private final class Search {
    private final Job<?> job;
    private final List<Part> parts;
    private final int width;
    private final int preferred;
    private final Consumer<List<Part>> next;
    private final int shards = topology.shards();

    /** How many parts each shard gets if it answers. */
    private final Multiset<Integer> open = LinkedHashMultiset.create();

    private final Set<Integer> serving = new HashSet<>();
    private final Set<Integer> silent = new HashSet<>();

    Search(Job<?> job, List<Part> parts, int width, int preferred, Consumer<List<Part>> next) {
      this.preferred = preferred;
      this.job = job;
      this.parts = new ArrayList<>(parts);
      this.width = width;
      this.next = next;
    }

    void round(int spares) {
      if (parts.size() == width) return;
      var overdue = Set.copyOf(open.elementSet());
      overdue.forEach(shard -> failedMillis.put(shard, loop.nowMillis()));
      silent.addAll(overdue);
      if (silent.size() == shards) silent.retainAll(overdue);

      var planned = new ArrayList<>(parts);
      while (planned.size() < width && silent.size() < shards) {
        int shard =
            preferred != ANY && spares == 0
                ? preferred
                : candidate(shards, planned, silent::contains);
        // A shard that is only slow is better than a second part on one.
        if (!overdue.isEmpty() && planned.stream().anyMatch(part -> part.shard() == shard)) break;
        planned.add(new Part(shard, QueueEntry.THIS_REVISION));
        if (serving.contains(shard) || router.hasServed(shard, SERVED_MILLIS)) take(shard, 1);
        else ask(shard);
      }
      if (parts.size() == width) return;
      IntPredicate known =
          shard -> silent.contains(shard) || serving.contains(shard) || open.contains(shard);
      for (int i = 0; i < spares && !IntStream.range(0, shards).allMatch(known); i++)
        ask(candidate(shards, planned, known));
      int more = Math.min(MOST_SPARES, 2 * spares + 1);
      loop.schedule(ROUND_MILLIS, () -> job.resume(() -> round(more)));
    }

    /** No queue has subject 0, but only a shard with a majority can say so. */
    private void ask(int shard) {
      if (open.add(shard, 1) > 0) return;
      router.call(
          new Part(shard, 0),
          Engine.ANY_VERSION,
          new Call.Check(),
          TRIAL_MILLIS,
          reply -> {
            if (!isSilence(reply)) failedMillis.remove(shard);
            job.resume(() -> hear(shard, reply));
          });
    }

    private void hear(int shard, Reply reply) {
      int count = open.setCount(shard, 0);
      if (parts.size() == width) return;
      switch (reply) {
        case Reply.Refused(var refusal) when refusal.isOverload() -> job.refuse(refusal);
        case Reply.Refused _ when isSilence(reply) -> silent.add(shard);
        default -> {
          silent.remove(shard);
          serving.add(shard);
          take(shard, count);
        }
      }
    }

    private void take(int shard, int count) {
      var part = new Part(shard, QueueEntry.THIS_REVISION);
      parts.addAll(Collections.nCopies(Math.min(count, width - parts.size()), part));
      if (parts.size() == width) next.accept(parts);
    }
  }

  private static boolean isSilence(Reply reply) {
    return reply instanceof Reply.Refused(var refusal)
        && (refusal == Refusal.UNAVAILABLE || refusal == Refusal.NO_ROOM_TO_WAIT);
  }

  /** Some shard must not be excluded. */
  private int candidate(int shards, List<Part> siblings, IntPredicate excluded) {
    failedMillis.values().removeIf(millis -> loop.nowMillis() - millis > AVOID_MILLIS);
    return best(shards, siblings, excluded.or(failedMillis::containsKey))
        .or(() -> best(shards, siblings, excluded))
        .orElseThrow();
  }

  private Optional<Integer> best(int shards, List<Part> siblings, IntPredicate excluded) {
    int start = loop.random().nextInt(shards);
    return IntStream.range(0, shards)
        .map(step -> (start + step) % shards)
        .filter(excluded.negate())
        .limit(siblings.isEmpty() ? CHOICES : shards)
        .boxed()
        .min(leastCrowdedBy(siblings));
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
        // A queue that is widened for its depth is filling those disks.
        .thenComparingLong(
            shard -> siblings.isEmpty() ? 0 : nodesInCommon(shard, siblings.getFirst()))
        .thenComparingLong(this::burden);
  }

  /**
   * A shard that weighs twice the average gets new queues until it has half as many. Small
   * differences do not count. Beside many old queues they would send all of a batch of new ones,
   * which may well fill up together, to the same few shards.
   */
  private long burden(int shard) {
    int usual = Weight.AVERAGE.traffic() + Weight.AVERAGE.bytes();
    int weight = topology.weight(shard).traffic() + topology.weight(shard).bytes();
    return (index.partsOn(shard) + 1L) * (weight > HEAVY_TIMES_USUAL * usual ? weight : usual);
  }

  private long nodesInCommon(int shard, Part part) {
    var nodes = topology.placement(part.shard()).replicas();
    return topology.placement(shard).replicas().stream().filter(nodes::contains).count();
  }

  private int leaderOf(int shard) {
    return topology.placement(shard).preferred();
  }
}
