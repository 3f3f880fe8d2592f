package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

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
  private final Loop loop;
  private final Catalog catalog;
  private final Table<QueueName, QueueEntry> queues;
  private final TenantIndex tenants;
  private final Routes routes;
  private final DeadLetterLinks links;
  private final ShardPicker picker;

  QueueChanges(
      Loop loop,
      Catalog catalog,
      TenantIndex tenants,
      DeadLetterLinks links,
      Routes routes,
      ShardPicker picker) {
    this.links = links;
    this.tenants = tenants;
    this.loop = loop;
    this.catalog = catalog;
    this.queues = catalog.tables().queues;
    this.routes = routes;
    this.picker = picker;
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
      picker.extend(
          job,
          List.of(),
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
            begin(job, asOf, QueueEntry.Phase.CONFIGURING, queue, _ -> again.run());
          });
    } else if (!current) {
      catalog.sync(job, again);
    } else if (entry == null) {
      job.refuse(Refusal.TOO_MANY_QUEUES);
    } else if (entry.phase() == QueueEntry.Phase.SETTLED) {
      Gather.<QueueName, Boolean>all(
          links.sourcesOf(name),
          (source, done) -> redirect(job, source, () -> done.accept(true)),
          _ -> job.succeed(entry.queue()));
    } else {
      finish(job, entry, again);
    }
  }

  /** Creations that race each other can pass the quota, since no counter is contended for. */
  private boolean hasRoomForQueue(long account) {
    var tenant = catalog.tables().accounts.get(account);
    return tenant == null
        || (tenant.state() != Tenant.State.REMOVED
            && tenants.queuesOf(account) < tenant.quotas().queues());
  }

  /** The copy must have been brought up to date since the call began, as for {@link #delete}. */
  void update(Job<Queue> job, QueueName name, UnaryOperator<QueueSettings> change) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    if (entry == null || entry.phase() == QueueEntry.Phase.DELETING) {
      finish(job, entry, () -> job.refuse(Refusal.NO_SUCH_QUEUE));
      return;
    }
    var old = entry.queue();
    QueueSettings settings;
    try {
      settings = change.apply(old.settings());
    } catch (RuntimeException refused) {
      job.fail(refused);
      return;
    }
    Invariant.check(settings.width() >= old.parts().size(), "queue %s would lose parts", name);
    var formerWidths = new ArrayList<>(old.formerWidths());
    if (settings.width() > old.parts().size()) formerWidths.add(old.parts().size());
    var changed = old.withSettings(settings, loop.wallMillis() / 1000);
    picker.extend(
        job,
        old.parts(),
        settings.width(),
        parts ->
            replace(
                job,
                asOf,
                changed.withParts(parts, formerWidths),
                () -> update(job, name, change)));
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
          () -> job.succeed(widened));
    }
  }

  /** The queue still has the version that it was made from. */
  private void replace(Job<Queue> job, long asOf, Queue queue, Runnable ifRaced) {
    var name = QueueName.of(queue);
    begin(
        job,
        asOf,
        QueueEntry.Phase.CONFIGURING,
        queue,
        revision -> {
          var now = queues.get(name);
          if (revision != 0) {
            finish(job, now, () -> job.succeed(QueueEntry.at(revision, queue)));
          } else if (now != null
              && now.phase() != QueueEntry.Phase.DELETING
              && now.queue().version() != queue.version()
              && now.queue().settings().equals(queue.settings())) {
            // A write whose answer was lost conflicts with itself, and must not be made twice.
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
        _ -> finish(job, queues.get(source), () -> redirect(job, source, next)));
  }

  void delete(Job<Queue> job, QueueName name) {
    var entry = queues.get(name);
    if (entry == null) {
      job.refuse(Refusal.NO_SUCH_QUEUE);
    } else {
      delete(job, entry.queue());
    }
  }

  /** Leaves alone any queue that has taken the name since. */
  private void delete(Job<Queue> job, Queue target) {
    long asOf = catalog.revision();
    var entry = queues.get(QueueName.of(target));
    if (entry == null || !isSameQueue(target, entry.queue())) {
      job.succeed(target);
    } else if (entry.phase() == QueueEntry.Phase.DELETING) {
      finish(job, entry, () -> delete(job, target));
    } else {
      begin(job, asOf, QueueEntry.Phase.DELETING, entry.queue(), _ -> delete(job, target));
    }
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
      Job<?> job, long asOf, QueueEntry.Phase phase, Queue queue, LongConsumer next) {
    catalog.write(
        job, asOf, List.of(queues.put(QueueName.of(queue), QueueEntry.begin(phase, queue))), next);
  }
}
