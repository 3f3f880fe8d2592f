package com.tidewell.tideq.cluster.hosting;

import com.google.common.collect.Streams;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Salvage;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a shard's loss has been accepted, moves each of its queues to a fresh subject. It runs on
 * the shard's leader. The next step for a subject is read from the catalog, so any crash is safe:
 *
 * <ol>
 *   <li>Note a fresh subject for it.
 *   <li>Copy its live messages there, and switch the queue over.
 *   <li>Drop the old subject, and remove the note.
 * </ol>
 */
final class Salvager {
  private static final Logger LOG = LoggerFactory.getLogger(Salvager.class);
  private static final long IDLE_MILLIS = 1_000;
  private static final int SUBJECTS_AT_ONCE = 16;

  private final LocalShard local;
  private final Catalog catalog;
  private final Tables tables;
  private final QueueIndex index;
  private final Survivors survivors;

  /** The latest loss of which nothing is left to salvage. */
  private long salvagedLoss;

  /** Until when the subjects that could not go on leave their places in a round to others. */
  private final Map<Long, Long> resting = new HashMap<>();

  private boolean closed;

  Salvager(LocalShard local, Catalog catalog, QueueIndex index) {
    this.local = local;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.index = index;
    survivors = new Survivors(local);
  }

  void start() {
    local.loop().onNextBeat(IDLE_MILLIS, this::round);
  }

  void close() {
    closed = true;
    survivors.close();
  }

  private void round() {
    if (closed) return;
    var loss = tables.losses.get(local.shard());
    if (loss == null
        || loss == salvagedLoss
        || !local.state().replica().isLeader()
        || !areErasNoted()) {
      start();
      return;
    }
    Job<Boolean> job = Job.detached(local.loop());
    job.whenOver(() -> local.loop().schedule(resting.isEmpty() ? 10 : 100, this::round));
    catalog.sync(
        job,
        () -> {
          resting.values().removeIf(untilMillis -> untilMillis <= local.loop().nowMillis());
          var subjects = unfinished();
          if (subjects.isEmpty() && resting.isEmpty()) {
            LOG.info("Every queue of shard {} is on a fresh subject", local.shard());
            salvagedLoss = loss;
          }
          Gather.<Long, Boolean>all(
              subjects,
              (subject, done) -> step(job, subject, () -> done.accept(true)),
              _ -> job.succeed(true));
        });
  }

  /** Until then a slower acceptance of the same loss could still close the fresh subjects. */
  private boolean areErasNoted() {
    var topology = catalog.topology();
    return topology.era(Groups.stream(local.shard())) >= local.stream().replica().era()
        && topology.era(Groups.state(local.shard())) >= local.state().replica().era();
  }

  /** Those that have been begun come first. */
  private List<Long> unfinished() {
    var begun =
        tables.salvages.sorted().entrySet().stream()
            .filter(entry -> entry.getValue().fresh().shard() == local.shard())
            .map(Map.Entry::getKey);
    var waiting =
        tables.queues.sorted().values().stream()
            .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
            .flatMap(entry -> entry.queue().parts().stream())
            .filter(part -> part.shard() == local.shard() && isClosed(part))
            .map(Part::subject);
    return Streams.concat(begun, waiting)
        .filter(subject -> !resting.containsKey(subject))
        .distinct()
        .limit(SUBJECTS_AT_ONCE)
        .toList();
  }

  private void step(Job<?> job, long subject, Runnable done) {
    long asOf = catalog.revision();
    var old = new Part(local.shard(), subject);
    var salvage = tables.salvages.get(subject);
    var queue = index.withSubject(subject);
    Consumer<List<Edit>> write = edits -> catalog.write(job, asOf, edits, _ -> done.run());
    if (salvage == null) {
      var note = Salvage.on(local.shard());
      write.accept(List.of(tables.salvages.put(subject, note), tables.heirs.put(subject, note)));
      return;
    }
    var fresh = salvage.fresh();
    if (queue == null) {
      Runnable finish =
          () ->
              survivors.drop(
                  job, subject, () -> write.accept(List.of(tables.salvages.remove(subject))));
      // The index gains the fresh subject before it loses the old, so this means a deleted queue.
      if (index.withSubject(fresh.subject()) == null) {
        survivors.drop(job, fresh.subject(), finish);
      } else {
        finish.run();
      }
    } else if (isBeingDeleted(queue)) {
      done.run();
    } else if (isClosed(fresh) && tables.refills.get(fresh.subject()) == null) {
      write.accept(List.of(tables.refills.put(fresh.subject(), subject)));
    } else {
      // If a second loss has closed the fresh subject too, it is filled first and salvaged next.
      var parts = queue.parts().stream().map(part -> part.equals(old) ? fresh : part).toList();
      var switchOver = tables.queues.put(QueueName.of(queue), QueueEntry.begin(queue, parts));
      Runnable finish = () -> write.accept(List.of(switchOver));
      copy(
          job,
          queue,
          subject,
          subject,
          fresh,
          done,
          () -> copyAncestors(job, queue, subject, subject, fresh, done, finish));
    }
  }

  /** Goes back through the subjects before that heir. Each holds what the copies of it lack. */
  private void copyAncestors(
      Job<?> job,
      Queue queue,
      long subject,
      long heir,
      Part fresh,
      Runnable later,
      Runnable complete) {
    long ancestor = ancestorOf(new Part(local.shard(), heir));
    Runnable older = () -> copyAncestors(job, queue, subject, ancestor, fresh, later, complete);
    if (ancestor == 0) complete.run();
    else if (!survivors.holdsMessages(ancestor)) older.run();
    else
      copy(job, queue, subject, ancestor, fresh, later, () -> survivors.drop(job, ancestor, older));
  }

  /** Takes a turn at one source of that subject's salvage. */
  private void copy(
      Job<?> job,
      Queue queue,
      long subject,
      long source,
      Part fresh,
      Runnable later,
      Runnable complete) {
    survivors.copy(
        job,
        queue,
        source,
        fresh.subject(),
        outcome -> {
          switch (outcome) {
            case COMPLETE -> complete.run();
            case ADVANCED -> later.run();
            case WAITING, UNREADABLE -> {
              resting.put(subject, local.loop().nowMillis() + IDLE_MILLIS);
              later.run();
            }
          }
        });
  }

  /**
   * The subject that an earlier salvage copied to this part, or 0. A survivor that missed the end
   * of that copy still has the messages there.
   */
  private long ancestorOf(Part part) {
    return tables.heirs.sorted().entrySet().stream()
        .filter(entry -> entry.getValue().fresh().equals(part))
        .mapToLong(Map.Entry::getKey)
        .findAny()
        .orElse(0);
  }

  private boolean isBeingDeleted(Queue queue) {
    var entry = tables.queues.get(QueueName.of(queue));
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING;
  }

  private boolean isClosed(Part part) {
    return catalog.topology().isClosed(part);
  }
}
