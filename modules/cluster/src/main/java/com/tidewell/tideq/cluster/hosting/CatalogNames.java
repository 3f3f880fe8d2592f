package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.raft.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells an engine where a queue has gone that was made again, or was salvaged after a loss. */
record CatalogNames(Tables tables, Topology topology, QueueIndex index) implements Engine.Names {
  @Override
  public String nameOf(long subject) {
    var queue = index.withSubject(subject);
    return queue == null ? "" : queue.name();
  }

  @Override
  public List<Part> partsOf(long subject) {
    var queue = index.withSubject(subject);
    return queue == null ? List.of() : queue.parts();
  }

  @Override
  public Part successorOf(Part part, String name, long neighbour) {
    var heir = heirOf(part);
    if (heir != null && index.withSubject(heir.subject()) != null) return heir;
    var entry = tables.queues.get(new QueueName(index.accountOf(neighbour), name));
    // A copy that lags may have the part's predecessor.
    return entry != null && entry.isNewerThan(part) ? entry.queue().parts().getFirst() : part;
  }

  @Override
  public boolean isClosed(Part part) {
    return topology.isClosed(part);
  }

  @Override
  public boolean hasLossAfter(int shard, long version) {
    var lostAt = tables.losses.get(shard);
    return lostAt != null && lostAt > version;
  }

  /** A loss that an earlier release accepted has no number, only its eras. */
  @Override
  public long latestLoss(int shard) {
    long era = Math.max(topology.era(Groups.stream(shard)), topology.era(Groups.state(shard)));
    return Math.max(
        Terms.lossesAccepted(era), Objects.requireNonNullElse(tables.lossNumbers.get(shard), 0L));
  }

  @Override
  public @Nullable Part heirOf(Part part) {
    if (!isClosed(part) || index.withSubject(part.subject()) != null) return part;
    var salvage = tables.heirs.get(part.subject());
    return salvage == null ? null : heirOf(salvage.fresh());
  }

  @Override
  public List<Long> doubtedCopiesOf(Part part) {
    if (!isClosed(part)) return List.of();
    var copies = heirsOf(part.subject());
    var closed = copies.stream().filter(copy -> isClosed(new Part(part.shard(), copy))).toList();
    boolean isUnfinished =
        index.withSubject(part.subject()) != null
            || closed.stream().anyMatch(copy -> index.withSubject(copy) != null);
    return !closed.isEmpty() && isUnfinished ? copies : List.of();
  }

  @Override
  public List<Long> heirsOf(long subject) {
    var heirs = new ArrayList<Long>();
    for (var next = tables.heirs.get(subject);
        next != null;
        next = tables.heirs.get(next.fresh().subject())) {
      heirs.add(next.fresh().subject());
    }
    return heirs;
  }

  @Override
  public boolean isRefilled(long subject) {
    return tables.refills.get(subject) != null;
  }
}
