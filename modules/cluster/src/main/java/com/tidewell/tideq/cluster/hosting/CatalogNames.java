package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.topic.Hold;
import com.tidewell.tideq.queue.topic.Subscribers;
import com.tidewell.tideq.raft.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells an engine where a queue has gone that was made again, or was salvaged after a loss. */
record CatalogNames(
    Loop loop,
    Catalog catalog,
    Tables tables,
    Topology topology,
    QueueIndex index,
    Subscribers subscribers)
    implements Engine.Names {
  /** A receive waits meanwhile, which may have other messages to take. */
  private static final long ASKING_MILLIS = 500;

  CatalogNames(Loop loop, Catalog catalog, QueueIndex index, Subscribers subscribers) {
    this(loop, catalog, catalog.tables(), catalog.topology(), index, subscribers);
  }

  @Override
  public int shards() {
    return topology.shards();
  }

  @Override
  public boolean isGone(long subject) {
    return QueueEntry.revisionOf(subject) <= catalog.revision()
        && index.withSubject(subject) == null;
  }

  /** A tenant's own topic never waits, or what it holds could keep the tenant full for good. */
  @Override
  public Hold holdOn(long topicSubject, long queueSubject) {
    var topic = index.withSubject(topicSubject);
    var queue = index.withSubject(queueSubject);
    if (topic == null || queue == null || topic.account() == queue.account()) return Hold.NONE;
    var tenant = tables.accounts.get(queue.account());
    if (tenant == null) return Hold.NONE;
    boolean isSuspended = tenant.state() == Tenant.State.SUSPENDED;
    if (!(isSuspended || tenant.full())
        || QueueLink.find(topic.settings(), queue.account(), queue.name()) == null)
      return Hold.NONE;
    return isSuspended ? Hold.SUSPENDED : Hold.FULL;
  }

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
    if (index.withSubject(heir.subject()) != null) return heir;
    if (name.isEmpty() && topology.isClosed(part)) return onlySourceOn(part, neighbour);
    var entry = tables.queues.get(new QueueName(index.accountOf(neighbour), name));
    // A copy that lags may have the part's predecessor.
    return entry != null && entry.isNewerThan(part) ? entry.queue().parts().getFirst() : part;
  }

  @Override
  public void findDeadLetterTarget(long subject, Consumer<@Nullable Part> done) {
    var _ =
        Job.<Part>start(
                loop,
                ASKING_MILLIS,
                job -> catalog.sync(job, () -> job.succeed(index.deadLetterTargetOf(subject))))
            .whenComplete((target, _) -> loop.execute(() -> done.accept(target)));
  }

  @Override
  public boolean awaitsCopy(int shard, long subject) {
    return topology.isClosed(shard, subject)
        && (index.withSubject(subject) != null
            || tables.salvages.get(subject) != null
            || heirsOf(subject).stream()
                .anyMatch(
                    heir -> topology.isClosed(shard, heir) && index.withSubject(heir) != null));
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
  public boolean numbersPurges() {
    return catalog.version().atLeast(ClusterVersion.V10);
  }

  @Override
  public boolean isBackedUp() {
    return tables.backup.get(Tables.BACKUP_KEY) != null;
  }

  @Override
  public boolean isRefilled(long subject) {
    return tables.refills.get(subject) != null;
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

  /**
   * The first releases recorded neither a dead letter's source by name, nor where they had copied a
   * subject to. The dead-letter queue's sources tell, if just one of them is on that shard.
   */
  private Part onlySourceOn(Part closed, long deadLetterSubject) {
    var sources =
        index.sourcesOf(deadLetterSubject).stream()
            .map(tables.queues::get)
            .filter(Objects::nonNull)
            .flatMap(entry ->
                entry.queue().parts().stream()
                    .filter(part -> part.shard() == closed.shard())
                    .limit(1))
            .toList();
    return sources.size() == 1 ? sources.getFirst() : closed;
  }

  /** The newest subject that an earlier release copied the part to, or else itself. */
  private Part heirOf(Part part) {
    var salvage =
        index.withSubject(part.subject()) != null ? null : tables.heirs.get(part.subject());
    return salvage == null ? part : heirOf(salvage.fresh());
  }
}
