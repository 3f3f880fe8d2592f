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
import com.tidewell.tideq.cluster.rpc.Job;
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
    if (loss == null || loss == salvagedLoss || !local.state().replica().isLeader()) {
      start();
      return;
    }
    Job<Boolean> job = Job.detached(local.loop());
    job.whenOver(() -> local.loop().schedule(10, this::round));
    catalog.sync(
        job,
        () -> {
          var subjects = unfinished();
          if (subjects.isEmpty()) {
            LOG.info("Every queue of shard {} is on a fresh subject", local.shard());
            salvagedLoss = loss;
          }
          Gather.<Long, Boolean>all(
              subjects,
              (subject, done) -> step(job, subject, () -> done.accept(true)),
              _ -> job.succeed(true));
        });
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
    return Streams.concat(begun, waiting).distinct().limit(SUBJECTS_AT_ONCE).toList();
  }

  private void step(Job<?> job, long subject, Runnable done) {
    long asOf = catalog.revision();
    var old = new Part(local.shard(), subject);
    var salvage = tables.salvages.get(subject);
    var queue = index.withSubject(subject);
    Consumer<List<Edit>> write = edits -> catalog.write(job, asOf, edits, _ -> done.run());
    if (salvage == null) {
      write.accept(List.of(tables.salvages.put(subject, Salvage.on(local.shard()))));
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
    } else if (isClosed(fresh)) {
      // A second loss came first. The copy is left to retention, as a late switch may yet use it.
      write.accept(List.of(tables.salvages.remove(subject)));
    } else {
      var parts = queue.parts().stream().map(part -> part.equals(old) ? fresh : part).toList();
      survivors.copy(
          job,
          queue,
          subject,
          fresh.subject(),
          () ->
              write.accept(
                  List.of(tables.queues.put(QueueName.of(queue), QueueEntry.begin(queue, parts)))));
    }
  }

  private boolean isBeingDeleted(Queue queue) {
    var entry = tables.queues.get(QueueName.of(queue));
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING;
  }

  private boolean isClosed(Part part) {
    return catalog.topology().isClosed(part);
  }
}
