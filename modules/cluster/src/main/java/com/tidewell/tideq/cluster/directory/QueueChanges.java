package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.CallStamp;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries changes of queues through, from one loop. Every change has the same three steps:
 *
 * <ol>
 *   <li>The catalog entry is written as pending. From here on the change will happen.
 *   <li>The queue's shards commit it, and refuse older routes.
 *   <li>The entry is settled or removed, and the caller is answered.
 * </ol>
 *
 * <p>Anyone who meets a pending entry may do the last two, any number of times. A newer change may
 * overwrite a pending one, because it is made from that one's settings.
 */
final class QueueChanges {
  private static final Logger LOG = LoggerFactory.getLogger(QueueChanges.class);

  /** A tenant that has left fewer can make queues whatever the disks hold. */
  private static final long FREE_MARKERS = 1_000;

  private final Loop loop;
  private final Catalog catalog;
  private final Table<QueueName, QueueEntry> queues;
  private final TenantIndex tenants;
  private final Routes routes;
  private final DeadLetterLinks links;
  private final ShardPicker picker;
  private final DiskRoom disks;
  private final RecentCalls recent;

  QueueChanges(
      Loop loop,
      Catalog catalog,
      TenantIndex tenants,
      DeadLetterLinks links,
      Routes routes,
      ShardPicker picker,
      DiskRoom disks) {
    this.disks = disks;
    this.links = links;
    this.tenants = tenants;
    this.loop = loop;
    this.catalog = catalog;
    this.queues = catalog.tables().queues;
    this.routes = routes;
    this.picker = picker;
    recent = new RecentCalls(loop, catalog);
  }

  /**
   * Creates the queue unless its name is taken.
   *
   * @param current whether the copy has been brought up to date since the call began
   */
  void create(Job<Queue> job, QueueName name, QueueSettings settings, boolean current) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    Runnable again = () -> create(job, name, settings, true);
    if (entry == null && hasRoomForQueue(name.account())) {
      place(
          job,
          name.account(),
          settings.width(),
          parts -> {
            long now = loop.wallMillis() / 1000;

            var queue =
                new Queue(
                    name.account(),
                    name.name(),
                    QueueEntry.THIS_REVISION,
                    parts,
                    List.of(),
                    settings,
                    now,
                    now);
            begin(
                job,
                asOf,
                QueueEntry.Phase.CONFIGURING,
                queue,
                List.of(),
                revision -> {
                  // The caller gets the queue that it made, whatever has become of it since.
                  if (revision == 0) again.run();
                  else
                    finish(job, queues.get(name), () -> link(job, QueueEntry.at(revision, queue)));
                });
          });
    } else if (!current) {
      catalog.sync(job, again);
    } else if (entry == null) {
      job.refuse(Refusal.TOO_MANY_QUEUES);
    } else if (entry.phase() == QueueEntry.Phase.SETTLED) {
      link(job, entry.queue());
    } else {
      finish(job, entry, again);
    }
  }

  /** Chooses a new queue's parts. Each will leave a marker on disk for good. */
  private void place(Job<Queue> job, long account, int width, Consumer<List<Part>> next) {
    picker.extend(
        job,
        List.of(),
        width,
        parts -> {
          var markers = catalog.tables().markers.get(account);
          if (markers == null || markers < FREE_MARKERS) next.accept(parts);
          else checkRoom(job, account, parts.getFirst().shard(), () -> next.accept(parts));
        });
  }

  private void checkRoom(Job<?> job, long account, int shard, Runnable next) {
    Runnable refuse = () -> job.refuse(Refusal.DISK_FULL);
    disks.admitsQueue(account, shard, fits -> job.resume(fits ? next : refuse));
  }

  /** Ends a creation, once the queues that name this one for their dead letters point at it. */
  private void link(Job<Queue> job, Queue queue) {
    Gather.<QueueName, Boolean>all(
        links.sourcesOf(QueueName.of(queue)),
        (source, done) -> redirect(job, source, () -> done.accept(true)),
        _ -> job.succeed(queue));
  }

  /** Creations that race each other can pass the quota, since no counter is contended for. */
  private boolean hasRoomForQueue(long account) {
    var tenant = catalog.tables().accounts.get(account);
    return tenant == null
        || (tenant.state() != Tenant.State.REMOVED
            && tenants.queuesOf(account) < tenant.quotas().queues());
  }

  /** The copy must have been brought up to date since the call began, as for {@link #delete}. */
  void update(
      Job<Queue> job,
      QueueName name,
      UnaryOperator<QueueSettings> change,
      @Nullable CallStamp call) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    if (entry == null || entry.phase() == QueueEntry.Phase.DELETING) {
      finish(job, entry, () -> job.refuse(Refusal.NO_SUCH_QUEUE));
      return;
    }
    var old = entry.queue();
    if (recent.find(call) != null) {
      finish(job, entry, () -> job.succeed(old));
      return;
    }
    QueueSettings settings;
    try {
      settings = change.apply(old.settings());
    } catch (RuntimeException refused) {
      job.fail(refused);
      return;
    }
    // No other change destroys messages, so in doubt the others are made again.
    if (settings.rules().retentionSeconds() < old.settings().rules().retentionSeconds()
        && recent.mayBeRetry(call)) {
      job.refuse(Refusal.MAY_BE_RETRY);
      return;
    }
    var notes = recent.note(name.account(), call, true);
    Invariant.check(settings.width() >= old.settings().width(), "queue %s would lose parts", name);
    var changed = old.withSettings(settings, loop.wallMillis() / 1000);
    picker.extend(
        job,
        old.parts(),
        settings.width(),
        parts ->
            replace(
                job, asOf, changed.widenedTo(parts), notes, () -> update(job, name, change, call)));
  }

  /** Adds parts unasked, so the queue's settings and its time of change stay as they are. */
  void widen(Job<Queue> job, Queue queue, int width) {
    long asOf = catalog.revision();
    var entry = queues.get(QueueName.of(queue));
    if (entry == null || entry.queue().version() != queue.version()) {
      job.succeed(queue);
      return;
    }
    LOG.info(
        "Widening busy queue {} of account {} to {} parts", queue.name(), queue.account(), width);
    picker.extend(
        job,
        queue.parts(),
        width,
        parts -> replace(job, asOf, queue.widenedTo(parts), List.of(), () -> job.succeed(queue)));
  }

  /** Spares sends their look-ups. Call it only a dedup window after the entry was seen settled. */
  void forgetFormerWidths(Job<Queue> job, Queue widened) {
    long asOf = catalog.revision();
    var entry = queues.get(QueueName.of(widened));
    if (entry == null
        || entry.phase() == QueueEntry.Phase.DELETING
        || !entry.queue().parts().equals(widened.parts())) {
      job.succeed(widened);
    } else {
      replace(
          job,
          asOf,
          entry.queue().withParts(widened.parts(), List.of()),
          List.of(),
          () -> job.succeed(widened));
    }
  }

  /** The queue still has the version that it was made from. */
  private void replace(Job<Queue> job, long asOf, Queue queue, List<Edit> notes, Runnable ifRaced) {
    var name = QueueName.of(queue);
    begin(
        job,
        asOf,
        QueueEntry.Phase.CONFIGURING,
        queue,
        notes,
        revision -> {
          var now = queues.get(name);
          if (revision != 0) {
            finish(job, now, () -> job.succeed(QueueEntry.at(revision, queue)));
          } else if (notes.isEmpty()
              && now != null
              && now.phase() != QueueEntry.Phase.DELETING
              && now.queue().version() != queue.version()
              && now.queue().settings().equals(queue.settings())) {
            // A write whose answer was lost conflicts with itself, and must not be made twice. A
            // noted one is known by its note.
            finish(job, now, () -> job.succeed(now.queue()));
          } else {
            ifRaced.run();
          }
        });
  }

  /** Points the source at the queue that has its dead-letter queue's name now, if need be. */
  void redirect(Job<?> job, QueueName source, Runnable next) {
    long asOf = catalog.revision();
    var queue = links.redirected(source);
    if (queue == null) {
      next.run();
      return;
    }
    begin(
        job,
        asOf,
        QueueEntry.Phase.CONFIGURING,
        queue,
        List.of(),
        _ -> finish(job, queues.get(source), () -> redirect(job, source, next)));
  }

  void delete(Job<Boolean> job, QueueName name, @Nullable CallStamp call) {
    var entry = queues.get(name);
    delete(job, name, entry == null ? null : entry.queue(), call);
  }

  /** Leaves alone any queue that has taken the name since the target was seen. */
  private void delete(
      Job<Boolean> job, QueueName name, @Nullable Queue target, @Nullable CallStamp call) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    var earlier = recent.find(call);
    LongConsumer again = _ -> delete(job, name, target, call);
    if (earlier != null) {
      endDeletion(job, name, earlier.found());
    } else if (target != null
        && entry != null
        && entry.phase() != QueueEntry.Phase.DELETING
        && isSameQueue(target, entry.queue())) {
      if (recent.mayBeRetry(call)) job.refuse(Refusal.MAY_BE_RETRY);
      else
        begin(
            job,
            asOf,
            QueueEntry.Phase.DELETING,
            entry.queue(),
            recent.noteDeletion(name, call),
            again);
    } else if (call == null || (target == null && AttemptTag.isAnonymous(call.attempt()))) {
      // A note with no ID would lock out the common "delete if it exists, create, delete".
      endDeletion(job, name, target != null);
    } else {
      // The queue is gone either way, so a retry in doubt succeeds. A refusal would become a 503.
      boolean found = target != null || recent.mayHaveFound(call);
      catalog.write(job, asOf, recent.note(name.account(), call, found), again);
    }
  }

  private void endDeletion(Job<Boolean> job, QueueName name, boolean found) {
    var entry = queues.get(name);
    if (!found) job.refuse(Refusal.NO_SUCH_QUEUE);
    else if (entry == null || entry.phase() != QueueEntry.Phase.DELETING) job.succeed(true);
    else finish(job, entry, () -> endDeletion(job, name, true));
  }

  long deletedSeconds(QueueName name) {
    return recent.deletedSeconds(name);
  }

  /** A queue keeps its subjects for life, unless a loss has closed them. */
  private boolean isSameQueue(Queue earlier, Queue later) {
    return earlier.createdSeconds() == later.createdSeconds()
        && earlier.parts().stream()
            .anyMatch(part -> later.parts().contains(part) || catalog.topology().isClosed(part));
  }

  /** Goes on once the entry's change, or one that has overwritten it, has been carried through. */
  void finish(Job<?> job, @Nullable QueueEntry entry, Runnable next) {
    if (entry == null || entry.phase() == QueueEntry.Phase.SETTLED) {
      next.run();
      return;
    }
    var queue = entry.queue();
    var name = QueueName.of(queue);
    var edit =
        entry.phase() == QueueEntry.Phase.DELETING
            ? queues.remove(name)
            : queues.put(name, new QueueEntry(QueueEntry.Phase.SETTLED, queue));
    routes.enact(
        job,
        entry,
        () -> catalog.write(job, queue.version(), List.of(edit), _ -> next.run()),
        () -> finish(job, queues.get(name), next));
  }

  private void begin(
      Job<?> job,
      long asOf,
      QueueEntry.Phase phase,
      Queue queue,
      List<Edit> notes,
      LongConsumer next) {
    var edits = new ArrayList<>(notes);
    edits.add(queues.put(QueueName.of(queue), QueueEntry.begin(phase, queue)));
    catalog.write(job, asOf, edits, next);
  }
}
