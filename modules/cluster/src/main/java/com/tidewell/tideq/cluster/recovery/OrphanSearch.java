package com.tidewell.tideq.cluster.recovery;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Orphans.Orphan;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the {@link Orphans}, from one loop. The shards alone record them, so nothing can go stale.
 *
 * <p>An entry is written before its subjects are configured, and removed after they are dropped. So
 * a subject is an orphan's if its shard has it, and the catalog lacks it after a later barrier.
 */
public final class OrphanSearch {
  /** For each call, so that a shard which is down leaves time for an answer. */
  static final long SHARD_MILLIS = 3_000;

  /**
   * What the shards and the catalog disagree on.
   *
   * @param revived the catalog's queues that their first shard lacks, as after a lost deletion. One
   *     with a closed part is left to its salvage, which configures it again.
   */
  record Findings(List<Orphan> orphans, List<Queue> revived, List<Integer> silentShards) {}

  private record Held(Part part, Reply.Subject subject) {
    /** Equal for the parts of one queue. */
    Object queue() {
      return subject.owner() == null ? part : subject.owner().id();
    }
  }

  private final Catalog catalog;
  private final QueueIndex index;
  private final Router router;

  public OrphanSearch(Catalog catalog, QueueIndex index, Router router) {
    this.catalog = catalog;
    this.index = index;
    this.router = router;
  }

  /** The cluster's version must be current. */
  void run(Job<?> job, Consumer<Findings> next) {
    var topology = catalog.topology();
    var held = new ArrayList<Held>();
    var subjects = new LongOpenHashSet();
    var silent = new TreeSet<Integer>();
    long asOf = catalog.revision();
    Gather.<Integer, Boolean>all(
        IntStream.range(0, topology.hasGaps() ? topology.shards() : 0).boxed().toList(),
        (shard, done) ->
            list(
                job,
                shard,
                0,
                each -> {
                  subjects.add(each.part.subject());
                  if (isLacking(each)) held.add(each);
                },
                answered -> {
                  if (!answered) silent.add(shard);
                  done.accept(answered);
                }),
        _ ->
            catalog.sync(
                job,
                () ->
                    next.accept(
                        new Findings(
                            among(held), revived(asOf, subjects, silent), List.copyOf(silent)))));
  }

  private void list(
      Job<?> job, int shard, long after, Consumer<Held> into, Consumer<Boolean> done) {
    router.call(
        new Part(shard, Part.NOWHERE.subject()),
        Engine.ANY_VERSION,
        new Call.ListSubjects(after),
        SHARD_MILLIS,
        reply ->
            job.resume(() -> {
              if (!(reply instanceof Reply.Subjects(var subjects, long resumeAfter))) {
                done.accept(false);
                return;
              }
              subjects.forEach(
                  each -> into.accept(new Held(new Part(shard, each.subject()), each)));
              if (resumeAfter == 0) done.accept(true);
              else list(job, shard, resumeAfter, into, done);
            }));
  }

  private List<Queue> revived(long asOf, LongSet subjects, Set<Integer> silent) {
    if (!catalog.topology().hasGaps()) return List.of();
    return catalog.tables().queues.sorted().values().stream()
        .filter(entry -> entry.phase() == QueueEntry.Phase.SETTLED)
        .map(QueueEntry::queue)
        .filter(queue -> {
          var first = queue.parts().getFirst();
          return queue.version() <= asOf
              && queue.parts().stream().noneMatch(catalog.topology()::isClosed)
              && !silent.contains(first.shard())
              && !subjects.contains(first.subject());
        })
        .toList();
  }

  private boolean isLacking(Held held) {
    var queue = index.withSubject(held.part.subject());
    return catalog.topology().mayBeForgotten(held.part.subject())
        && (queue == null || !queue.parts().contains(held.part));
  }

  /** A queue's subjects rise with the places of its parts. */
  private List<Orphan> among(List<Held> held) {
    return held.stream()
        .filter(this::isLacking)
        .sorted(
            Comparator.<Held>comparingLong(each -> each.part.subject())
                .thenComparingInt(each -> each.part.shard()))
        .collect(Collectors.groupingBy(Held::queue, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(this::orphan)
        .toList();
  }

  private Orphan orphan(List<Held> parts) {
    var first = parts.getFirst().subject;
    var owner = first.owner();

    return new Orphan(
        parts.stream().map(Held::part).toList(),
        owner,
        owner == null
            ? ""
            : tenantSince(catalog, owner.account(), QueueEntry.revisionOf(first.subject())),
        first.rules());
  }

  /** Whether an orphan of that account can be, or have been, of no known tenant. */
  static boolean mayLackTenant(Catalog catalog, long account) {
    if (!catalog.topology().hasGaps()) return false;
    long lastKept = catalog.tables().gaps.sorted().values().stream().min(Long::compare).orElse(0L);
    return tenantSince(catalog, account, lastKept + 1).isEmpty();
  }

  /** Empty unless a tenant has had the account ever since before that revision. */
  private static String tenantSince(Catalog catalog, long account, long revision) {
    var tenant = catalog.tables().accounts.get(account);
    if (tenant == null || tenant.state() == Tenant.State.REMOVED) return "";
    return catalog.tables().tenants.revisionOf(tenant.name()) < revision ? tenant.name() : "";
  }
}
