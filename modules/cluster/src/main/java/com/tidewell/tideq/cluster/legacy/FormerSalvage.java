package com.tidewell.tideq.cluster.legacy;

import com.google.common.collect.Streams;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Salvage;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.OldWork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finishes a recovery that an earlier release began, which moves each queue to a fresh subject. The
 * next step for a closed subject is read from the catalog, so any crash is safe:
 *
 * <ol>
 *   <li>Note a fresh subject for it.
 *   <li>Copy its live messages there, and then those that its ancestors still hold because a loss
 *       undid their copies. Drop the ancestors, and switch the queue over.
 *   <li>Drop the old subject, and remove the note.
 * </ol>
 */
public final class FormerSalvage {
  private static final int SUBJECTS_AT_ONCE = 16;
  private static final long TURN_MILLIS = 500;

  private final int shard;
  private final Loop loop;
  private final BiConsumer<Long, Consumer<Boolean>> dropper;
  private final Catalog catalog;
  private final Tables tables;
  private final QueueIndex index;
  private final OldWork oldWork;

  /** Those that could not go on, and leave their places in a round to others. */
  private final Set<Long> waiting = new HashSet<>();

  /** The latest loss of which nothing is left to do. */
  private long salvagedLoss;

  /** The last drops a subject, and gives whether it has. */
  public FormerSalvage(
      int shard,
      Loop loop,
      OldWork oldWork,
      Catalog catalog,
      QueueIndex index,
      BiConsumer<Long, Consumer<Boolean>> dropper) {
    this.shard = shard;
    this.loop = loop;
    this.dropper = dropper;
    this.catalog = catalog;
    this.index = index;
    tables = catalog.tables();
    this.oldWork = oldWork;
  }

  public boolean isDue() {
    var loss = tables.losses.get(shard);
    return loss != null && loss != salvagedLoss && oldWork.maySalvage();
  }

  public void round(Runnable done) {
    Job<Boolean> job = Job.detached(loop);
    job.whenOver(() -> loop.schedule(waiting.isEmpty() ? 10 : 100, done));
    catalog.sync(
        job,
        () -> {
          var subjects = unfinished();
          if (!subjects.isEmpty()) {
            Gather.<Long, Boolean>all(
                subjects,
                (subject, stepped) -> step(job, subject, () -> stepped.accept(true)),
                _ -> job.succeed(true));
          } else if (waiting.isEmpty()) {
            amendProfiles(job);
          } else {
            waiting.clear();
            job.succeed(true);
          }
        });
  }

  /** Those that have been begun come first. */
  private List<Long> unfinished() {
    var begun =
        tables.salvages.sorted().entrySet().stream()
            .filter(entry -> entry.getValue().fresh().shard() == shard)
            .map(Map.Entry::getKey);
    var closed = liveParts().filter(catalog.topology()::isClosed).map(Part::subject);
    return Streams.concat(begun, closed)
        .filter(subject -> !waiting.contains(subject))
        .distinct()
        .limit(SUBJECTS_AT_ONCE)
        .toList();
  }

  private Stream<Part> liveParts() {
    return tables.queues.sorted().values().stream()
        .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
        .flatMap(entry -> entry.queue().parts().stream())
        .filter(part -> part.shard() == shard);
  }

  private void amendProfiles(Job<Boolean> job) {
    long loss = tables.losses.sorted().getOrDefault(shard, 0L);
    Gather.<Long, Boolean>all(
        liveParts().map(Part::subject).toList(),
        oldWork::amendProfile,
        all -> {
          if (!all.contains(false)) salvagedLoss = loss;
          job.succeed(true);
        });
  }

  private void step(Job<?> job, long subject, Runnable done) {
    long asOf = catalog.revision();
    var salvage = tables.salvages.get(subject);
    var queue = index.withSubject(subject);
    Consumer<List<Edit>> write = edits -> catalog.write(job, asOf, edits, _ -> done.run());
    if (salvage == null) {
      var note = Salvage.on(shard);
      write.accept(List.of(tables.salvages.put(subject, note), tables.heirs.put(subject, note)));
      return;
    }
    var fresh = salvage.fresh();
    if (queue == null) {
      Runnable finish = () -> write.accept(List.of(tables.salvages.remove(subject)));
      // The index gains the fresh subject before it loses the old, so this means a deleted queue.
      if (index.withSubject(fresh.subject()) == null)
        drop(job, List.of(fresh.subject(), subject), finish);
      // It is an ancestor now, and is dropped as one.
      else if (catalog.topology().isClosed(fresh)) finish.run();
      else drop(job, List.of(subject), finish);
    } else if (isBeingDeleted(queue)) {
      done.run();
    } else if (catalog.topology().isClosed(fresh) && tables.refills.get(fresh.subject()) == null) {
      write.accept(List.of(tables.refills.put(fresh.subject(), subject)));
    } else {
      // If a second loss has closed the fresh subject too, it is filled first and copied next.
      var line = lineOf(subject);
      var parts = queue.parts().stream().map(part -> part.subject() == subject ? fresh : part);
      var switchOver =
          tables.queues.put(QueueName.of(queue), QueueEntry.begin(queue, parts.toList()));
      copyUntil(
          job,
          loop.nowMillis() + TURN_MILLIS,
          line,
          (from, next) -> oldWork.salvage(from, fresh.subject(), queue.settings().rules(), next),
          outcome -> {
            if (outcome == OldWork.Progress.WAITING) waiting.add(subject);
            if (outcome == OldWork.Progress.COMPLETE)
              drop(job, rest(line), () -> write.accept(List.of(switchOver)));
            else done.run();
          });
    }
  }

  /** The subject, then the one that was copied to it, and so on. */
  private List<Long> lineOf(long subject) {
    var line = new ArrayList<>(List.of(subject));
    // An heir is newer than its ancestor.
    for (var row : tables.heirs.sorted().headMap(subject, false).descendingMap().entrySet()) {
      if (row.getValue().fresh().subject() == line.getLast()) line.add(row.getKey());
    }
    return line;
  }

  private void copyUntil(
      Job<?> job,
      long endMillis,
      List<Long> sources,
      BiConsumer<Long, Consumer<OldWork.Progress>> step,
      Consumer<OldWork.Progress> done) {
    step.accept(
        sources.getFirst(),
        outcome ->
            job.resume(() -> {
              if (outcome == OldWork.Progress.COMPLETE && sources.size() > 1)
                copyUntil(job, endMillis, rest(sources), step, done);
              else if (outcome == OldWork.Progress.ADVANCED && loop.nowMillis() < endMillis)
                copyUntil(job, endMillis, sources, step, done);
              else done.accept(outcome);
            }));
  }

  /** A drop that fails lets the job run out. */
  private void drop(Job<?> job, List<Long> subjects, Runnable next) {
    if (subjects.isEmpty()) {
      next.run();
    } else if (oldWork.maySalvage()) {
      dropper.accept(
          subjects.getFirst(),
          dropped -> {
            if (dropped) job.resume(() -> drop(job, rest(subjects), next));
          });
    }
  }

  private static List<Long> rest(List<Long> subjects) {
    return subjects.subList(1, subjects.size());
  }

  private boolean isBeingDeleted(Queue queue) {
    var entry = tables.queues.get(QueueName.of(queue));
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING;
  }
}
