package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.Iterators;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.routing.Router;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the queues whose backlogs are filling their shards, and which more parts would relieve. */
public final class DeepQueues {
  /** Widening a queue that has less of its shard than one in this many would not help. */
  private static final int LEAST_PART_OF_SHARD = 4;

  private final Tables tables;
  private final QueueIndex index;
  private final PartScales scales;

  /** By subject, the bytes of each deep part that the last search found. */
  private Map<Long, Long> earlierBytes = Map.of();

  DeepQueues(Loop loop, Tables tables, QueueIndex index, Router router) {
    this.tables = tables;
    this.index = index;
    scales = new PartScales(loop, router);
  }

  /** Gives those with a part that is deep on one of these shards, and deeper than last time. */
  public void search(Map<Integer, Long> bytesByShard, Consumer<Set<Queue>> done) {
    var candidates = new LinkedHashMap<Part, Queue>();
    if (!bytesByShard.isEmpty()) {
      for (var entry : tables.queues.sorted().values()) {
        for (var part : entry.queue().parts()) {
          if (bytesByShard.containsKey(part.shard()) && wouldSpread(entry.queue()))
            candidates.put(part, entry.queue());
        }
      }
    }
    new Search(bytesByShard, candidates, done).nextPage();
  }

  /** Dead letters and topics' copies all arrive in the first part. */
  private boolean wouldSpread(Queue queue) {
    var name = QueueName.of(queue);
    return !queue.settings().rules().fifo()
        && !Topics.isTopic(queue.name())
        && index.deadLetterLinks().sourcesOf(name).isEmpty()
        && index.topicLinks().topicsOf(name).isEmpty();
  }

  private final class Search {
    private final Map<Integer, Long> bytesByShard;
    private final Map<Part, Queue> candidates;
    private final Iterator<List<Part>> pages;
    private final Consumer<Set<Queue>> done;
    private final Map<Long, Long> deep = new HashMap<>();
    private final Set<Queue> growing = new LinkedHashSet<>();

    Search(
        Map<Integer, Long> bytesByShard, Map<Part, Queue> candidates, Consumer<Set<Queue>> done) {
      this.bytesByShard = bytesByShard;
      this.candidates = candidates;
      pages = Iterators.partition(candidates.keySet().iterator(), PartScales.PAGE_SIZE);
      this.done = done;
    }

    void nextPage() {
      if (pages.hasNext()) {
        scales.weigh(pages.next(), (part, bytes) -> take(part, bytes.orElse(-1)), this::nextPage);
      } else {
        earlierBytes = deep;
        done.accept(growing);
      }
    }

    private void take(Part part, long bytes) {
      if (bytes < bytesByShard.getOrDefault(part.shard(), 0L) / LEAST_PART_OF_SHARD) return;
      deep.put(part.subject(), bytes);
      if (bytes > earlierBytes.getOrDefault(part.subject(), Long.MAX_VALUE))
        growing.add(candidates.get(part));
    }
  }
}
