package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Directory.Deletion;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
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
 *
 * <p>The first step can commit long after its call was given up. So before a change that destroys
 * messages the queue is held, and takes no more. Only a live call goes on from a hold to such a
 * change. The write that ends an abandoned hold conflicts with that one.
 */
final class QueueChanges {
  private static final Logger LOG = LoggerFactory.getLogger(QueueChanges.class);

  /** A tenant that has left fewer can make queues whatever the disks hold. */
  private static final long FREE_MARKERS = 1_000;

  /** How many other queues one call changes at a time. */
  private static final int QUEUES_AT_ONCE = 128;

  private final Loop loop;
  private final Catalog catalog;
  private final Table<QueueName, QueueEntry> queues;
  private final TenantIndex tenants;
  private final Routes routes;
  private final DeadLetterLinks links;
  private final ShardPicker picker;
  private final DiskRoom disks;
  private final RecentCalls recent;
  private final Turns turns;

  /** For the queues that a call changes on the way to its own change. */
  private final Turns sideTurns;

  QueueChanges(
      Loop loop,
      Catalog catalog,
      TenantIndex tenants,
      DeadLetterLinks links,
      Routes routes,
      ShardPicker picker,
      DiskRoom disks,
      Lobby lobby) {
    this.disks = disks;
    this.links = links;
    this.tenants = tenants;
    this.loop = loop;
    this.catalog = catalog;
    this.queues = catalog.tables().queues;
    this.routes = routes;
    this.picker = picker;
    recent = new RecentCalls(loop, catalog);
    turns = new Turns(loop, lobby);
    sideTurns = new Turns(loop, lobby);
  }

  /** Runs a client's change when its turn has come. */
  <T> void inTurn(Job<T> job, QueueName name, Consumer<Job<T>> change) {
    turns.take(job, name, textBytesOf(name), change, job::succeed);
  }

  /** What the queue's tags and policies weigh. */
  private long textBytesOf(QueueName name) {
    var entry = queues.get(name);
    return entry == null ? 0 : entry.queue().settings().textBytes();
  }

  void create(Job<Queue> job, QueueName name, QueueSettings settings) {
    create(job, name, settings, _ -> {}, recent.unnoted());
  }

  /**
   * Creates the queue unless its name is taken. The copy must have been brought up to date since
   * the call began, as for {@link #update} and {@link #delete}.
   */
  void create(
      Job<Queue> job,
      QueueName name,
      QueueSettings settings,
      Consumer<QueueSettings> checkExisting,
      Attempt attempt) {
    create(job, name, settings, checkExisting, attempt, null);
  }

  /**
   * A name stays free for a while after a deletion, so that a call which arrived before that can be
   * told by its age, and kept from the new queue.
   */
  private void create(
      Job<Queue> job,
      QueueName name,
      QueueSettings settings,
      Consumer<QueueSettings> checkExisting,
      Attempt attempt,
      @Nullable Deletion waitedOut) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    var deletion = recent.lastDeletion(name);
    Runnable again = () -> create(job, name, settings, checkExisting, attempt, waitedOut);
    if (entry != null && entry.phase() != QueueEntry.Phase.SETTLED) {
      finish(job, entry, again);
    } else if (attempt.hasSucceeded()) {
      link(job, entry == null ? newQueue(name, List.of(), settings) : entry.queue());
    } else if (entry != null) {
      adopt(job, entry.queue(), checkExisting);
    } else if (!hasRoomForQueue(name.account())) {
      job.refuse(Refusal.TOO_MANY_QUEUES);
    } else if (deletion != null && !deletion.equals(waitedOut)) {
      loop.schedule(
          CallLimits.PROMPT_MILLIS,
          () -> job.resume(() -> create(job, name, settings, checkExisting, attempt, deletion)));
    } else {
      place(
          job,
          name.account(),
          settings.width(),
          parts -> {
            var queue = newQueue(name, parts, settings);
            begin(
                job,
                asOf,
                QueueEntry.Phase.CONFIGURING,
                queue,
                attempt,
                revision -> {
                  // The caller gets the queue that it made, whatever has become of it since.
                  if (revision == 0) again.run();
                  else
                    finish(job, queues.get(name), () -> link(job, QueueEntry.at(revision, queue)));
                });
          });
    }
  }

  private Queue newQueue(QueueName name, List<Part> parts, QueueSettings settings) {
    long now = loop.wallMillis() / 1000;
    return new Queue(
        name.account(),
        name.name(),
        QueueEntry.THIS_REVISION,
        parts,
        List.of(),
        settings,
        now,
        now);
  }

  private void adopt(Job<Queue> job, Queue existing, Consumer<QueueSettings> check) {
    try {
      check.accept(existing.settings());
    } catch (RuntimeException refused) {
      job.fail(refused);
      return;
    }
    link(job, existing);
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
    turns.stepAsideSoon(job);
    forEach(
        job,
        links.misdirectedTo(QueueName.of(queue)),
        (source, next) -> redirect(job, source, next),
        () -> job.succeed(queue));
  }

  private static void forEach(
      Job<?> job,
      Collection<QueueName> names,
      BiConsumer<QueueName, Runnable> step,
      Runnable next) {
    var left = new ArrayDeque<>(names);
    int hands = Math.min(QUEUES_AT_ONCE, left.size());
    var done = new Gather<Boolean>(hands, _ -> next.run());
    for (int hand = 0; hand < hands; hand++) takeEach(job, left, step, done.slot(hand));
  }

  private static void takeEach(
      Job<?> job,
      ArrayDeque<QueueName> left,
      BiConsumer<QueueName, Runnable> step,
      Consumer<Boolean> done) {
    var name = left.poll();
    if (name == null) done.accept(true);
    else step.accept(name, () -> job.resume(() -> takeEach(job, left, step, done)));
  }

  /** Creations that race each other can pass the quota, since no counter is contended for. */
  private boolean hasRoomForQueue(long account) {
    var tenant = catalog.tables().accounts.get(account);
    return tenant == null
        || (tenant.state() != Tenant.State.REMOVED
            && tenants.queuesOf(account) < tenant.quotas().queues());
  }

  void update(
      Job<Queue> job, QueueName name, UnaryOperator<QueueSettings> change, Attempt attempt) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    if (entry == null || entry.phase() == QueueEntry.Phase.DELETING) {
      finish(job, entry, () -> job.refuse(Refusal.NO_SUCH_QUEUE));
      return;
    }
    var old = entry.queue();
    if (attempt.hasSucceeded()) {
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
    if (attempt.isLate() && settings.equals(old.settings())) {
      finish(job, entry, () -> job.succeed(old));
      return;
    }
    // No other change destroys messages, so in doubt the others are made again.
    boolean destroys =
        settings.rules().retentionSeconds() < old.settings().rules().retentionSeconds();
    if (destroys && recent.mayBeRetry(attempt.call())) {
      job.refuse(Refusal.MAY_BE_RETRY);
      return;
    }
    Invariant.check(settings.width() >= old.settings().width(), "queue %s would lose parts", name);
    var changed = old.withSettings(settings, loop.wallMillis() / 1000);
    Runnable again = () -> update(job, name, change, attempt);
    Consumer<Job<Queue>> write =
        step ->
            picker.extend(
                step,
                old.parts(),
                settings.width(),
                parts -> replace(step, asOf, changed.widenedTo(parts), attempt, again));
    if (destroys)
      whileHeld(job, asOf, entry, attempt, () -> write.accept(endingHoldIfFull(job, entry)), again);
    else if (entry.phase() == QueueEntry.Phase.HELD) finish(job, entry, again);
    else write.accept(job);
  }

  /** The rest of the job. A refusal for want of room would leave the queue stopped for seconds. */
  private Job<Queue> endingHoldIfFull(Job<Queue> job, QueueEntry held) {
    return job.part(
        job::succeed,
        failure -> {
          if (failure instanceof RefusedException refused
              && refused.refusal() == Refusal.CATALOG_FULL)
            takeOver(job, held, () -> job.fail(failure));
          else job.fail(failure);
        });
  }

  /**
   * Runs the write if all the queue's shards have this entry's hold, whoever began it. Otherwise
   * the change must look at the queue again.
   */
  private void whileHeld(
      Job<?> job, long asOf, QueueEntry entry, Attempt attempt, Runnable write, Runnable again) {
    if (entry.phase() == QueueEntry.Phase.HELD) {
      turns.stepAsideSoon(job);
      routes.enact(job, entry, write, again);
    } else {
      var held = QueueEntry.begin(QueueEntry.Phase.HELD, entry.queue());
      attempt.prepare(job, asOf, queues.put(QueueName.of(entry.queue()), held), again);
    }
  }

  /**
   * Goes on once the account's queues refuse every route from before its tenant's last change. A
   * node that has not heard of that change can then use none of them.
   */
  void outdateRoutes(Job<?> job, long account, Runnable next) {
    long revision = catalog.tables().accounts.revisionOf(account);
    var names = catalog.tables().queuesOf(account, "").keySet();
    forEach(job, names, (name, done) -> outdateRoute(job, name, revision, done), next);
  }

  private void outdateRoute(Job<?> job, QueueName name, long revision, Runnable next) {
    var entry = queues.get(name);
    Runnable again = () -> outdateRoute(job, name, revision, next);
    if (entry == null) {
      next.run();
    } else if (needsHold(entry, revision)) {
      sideTurns.<Boolean>take(
          job, name, textBytesOf(name), turn -> hold(turn, name, revision), _ -> again.run());
    } else {
      routes.enact(job, entry, next, again);
    }
  }

  /** Unlike another pending change, a hold does not wait for parts that a loss has closed. */
  private static boolean needsHold(QueueEntry entry, long revision) {
    return switch (entry.phase()) {
      case DELETING -> false;
      case CONFIGURING -> true;
      case SETTLED, HELD -> entry.queue().version() <= revision;
    };
  }

  private void hold(Job<Boolean> turn, QueueName name, long revision) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    LongConsumer done = _ -> turn.succeed(true);
    if (entry == null || !needsHold(entry, revision)) turn.succeed(true);
    else begin(turn, asOf, QueueEntry.Phase.HELD, entry.queue(), recent.unnoted(), done);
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
        parts ->
            replace(job, asOf, queue.widenedTo(parts), recent.unnoted(), () -> job.succeed(queue)));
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
          recent.unnoted(),
          () -> job.succeed(widened));
    }
  }

  /** The queue still has the version that it was made from. */
  private void replace(Job<Queue> job, long asOf, Queue queue, Attempt attempt, Runnable ifRaced) {
    var name = QueueName.of(queue);
    begin(
        job,
        asOf,
        QueueEntry.Phase.CONFIGURING,
        queue,
        attempt,
        revision -> {
          var now = queues.get(name);
          if (revision != 0) {
            finish(job, now, () -> job.succeed(QueueEntry.at(revision, queue)));
          } else if (attempt.call() == null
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
    if (links.redirected(source) == null) {
      next.run();
      return;
    }
    sideTurns.<Boolean>take(
        job,
        source,
        textBytesOf(source),
        turn -> beginRedirection(turn, source),
        _ -> finish(job, queues.get(source), () -> redirect(job, source, next)));
  }

  /** Its turn ends with the write, so that a source whose shard is down holds up no other. */
  private void beginRedirection(Job<Boolean> turn, QueueName source) {
    long asOf = catalog.revision();
    var queue = links.redirected(source);
    if (queue == null) turn.succeed(true);
    else
      begin(
          turn,
          asOf,
          QueueEntry.Phase.CONFIGURING,
          queue,
          recent.unnoted(),
          _ -> turn.succeed(true));
  }

  void delete(Job<Boolean> job, QueueName name) {
    delete(job, name, recent.unnoted());
  }

  void delete(Job<Boolean> job, QueueName name, Attempt attempt) {
    var entry = queues.get(name);
    delete(job, name, entry == null ? null : entry.queue(), attempt);
  }

  /** Leaves alone any queue that has taken the name since the target was seen. */
  private void delete(Job<Boolean> job, QueueName name, @Nullable Queue target, Attempt attempt) {
    long asOf = catalog.revision();
    var entry = queues.get(name);
    var call = attempt.call();
    var earlier = recent.find(call);
    if (earlier != null) {
      endDeletion(job, name, earlier.found());
    } else if (target == null
        || entry == null
        || entry.phase() == QueueEntry.Phase.DELETING
        || !isSameQueue(target, entry.queue())) {
      // The queue is gone either way, so a retry in doubt succeeds. A refusal would become a 503.
      endDeletion(job, name, target != null || (call != null && recent.mayHaveFound(call)));
    } else if (recent.mayBeRetry(call)) {
      job.refuse(Refusal.MAY_BE_RETRY);
    } else {
      Runnable again = () -> delete(job, name, target, attempt);
      Runnable write =
          () ->
              begin(job, asOf, QueueEntry.Phase.DELETING, entry.queue(), attempt, _ -> again.run());
      if (isRemoved(name.account())) write.run();
      else whileHeld(job, asOf, entry, attempt, write, again);
    }
  }

  private boolean isRemoved(long account) {
    var tenant = catalog.tables().accounts.get(account);
    return tenant != null && tenant.state() == Tenant.State.REMOVED;
  }

  private void endDeletion(Job<Boolean> job, QueueName name, boolean found) {
    var entry = queues.get(name);
    if (!found) job.refuse(Refusal.NO_SUCH_QUEUE);
    else if (entry == null || entry.phase() != QueueEntry.Phase.DELETING) job.succeed(true);
    else finish(job, entry, () -> endDeletion(job, name, true));
  }

  /** A queue keeps its subjects for life, unless a loss has closed them. */
  private boolean isSameQueue(Queue earlier, Queue later) {
    return earlier.createdSeconds() == later.createdSeconds()
        && earlier.parts().stream()
            .anyMatch(part -> later.parts().contains(part) || catalog.topology().isClosed(part));
  }

  /**
   * For a change whose caller has gone. A hold is ended, and what it was for is not done. That
   * needs no word from the queue's shards, which only other nodes may be able to reach.
   */
  void takeOver(Job<?> job, QueueEntry entry, Runnable next) {
    if (entry.phase() != QueueEntry.Phase.HELD) {
      finish(job, entry, next);
      return;
    }
    var queue = entry.queue();
    LongConsumer settle = _ -> finish(job, queues.get(QueueName.of(queue)), next);
    begin(job, queue.version(), QueueEntry.Phase.CONFIGURING, queue, recent.unnoted(), settle);
  }

  /** Goes on once the entry's change, or one that has overwritten it, has been carried through. */
  private void finish(Job<?> job, @Nullable QueueEntry entry, Runnable next) {
    if (entry == null || entry.phase() == QueueEntry.Phase.SETTLED) {
      next.run();
      return;
    }
    var queue = entry.queue();
    var name = QueueName.of(queue);
    Runnable again = () -> finish(job, queues.get(name), next);
    turns.stepAsideSoon(job);
    if (entry.phase() == QueueEntry.Phase.HELD) {
      routes.awaitEndOfHold(job, entry, again);
      return;
    }
    routes.enact(
        job,
        entry,
        () -> {
          var edit =
              entry.phase() == QueueEntry.Phase.DELETING
                  ? queues.remove(name)
                  : queues.put(name, new QueueEntry(QueueEntry.Phase.SETTLED, queue));
          catalog.write(job, queue.version(), List.of(edit), _ -> next.run());
        },
        again);
  }

  private void begin(
      Job<?> job,
      long asOf,
      QueueEntry.Phase phase,
      Queue queue,
      Attempt attempt,
      LongConsumer next) {
    var name = QueueName.of(queue);
    var edits = List.of(queues.put(name, QueueEntry.begin(phase, queue)));
    attempt.write(job, asOf, edits, phase == QueueEntry.Phase.DELETING ? queue : null, next);
  }
}
