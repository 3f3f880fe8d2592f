package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs redrive tasks on the leader, a paced batch at a time. A task is part of its queue's {@link
 * Profile} and each message is an ordinary move, so a new leader simply goes on.
 */
final class Redriver {
  private static final int MAX_PER_SECOND = 500;
  private static final long SHORTEST_BATCH_MILLIS = 100;
  private static final long LONGEST_BATCH_MILLIS = 1_000;
  private static final int BATCH_BYTES = 4 << 20;
  private static final long WAIT_MILLIS = 50;

  /** How soon a cancellation is noticed during a long pause. */
  private static final long LONGEST_NAP_MILLIS = 1_000;

  private final Stores stores;
  private final Views views;
  private final Mover mover;

  /** When each running task last picked a batch, by subject. */
  private final Long2LongMap pickedMillis = new Long2LongOpenHashMap();

  Redriver(Stores stores, Views views, Mover mover) {
    this.stores = stores;
    this.views = views;
    this.mover = mover;
  }

  /** Takes a queue that has an active task. */
  void notice(QueueView view) {
    if (!pickedMillis.containsKey(view.subject())) {
      pickedMillis.put(view.subject(), stores.loop().nowMillis());
      stepAfter(0, view.subject());
    }
  }

  /** The barriers keep a stream that lags from passing for an empty queue. */
  private void stepAfter(long delayMillis, long subject) {
    long napMillis = Math.min(delayMillis, LONGEST_NAP_MILLIS);
    stores
        .loop()
        .schedule(
            napMillis,
            () -> stores.barriers(current -> step(subject, current, delayMillis - napMillis)));
  }

  private void step(long subject, boolean current, long pauseLeftMillis) {
    var view = stores.isLeader() ? views.get(subject) : null;
    var task = view == null ? null : view.profile().activeRedrive();
    if (view == null || task == null) {
      pickedMillis.remove(subject);
    } else if (!current || view.departures() != null) {
      stepAfter(Math.max(WAIT_MILLIS, pauseLeftMillis), subject);
    } else if (task.status() == Status.CANCELLING) {
      save(subject, task, Status.CANCELLED, 0);
    } else if (pauseLeftMillis > 0 && task.moved() < task.toMove()) {
      stepAfter(pauseLeftMillis, subject);
    } else {
      pickBatch(view, task);
    }
  }

  private void pickBatch(QueueView view, Redrive task) {
    view.catchUpWithTime();
    long max = Math.min(task.toMove() - task.moved(), takeAllowance(view.subject(), task));
    var picked = new LongArrayList();
    if (max > 0) view.pick((int) max, picked);
    if (picked.isEmpty()) {
      boolean more = max > 0 && view.hasMoreToSearch();
      save(view.subject(), task, more ? null : Status.COMPLETED, 0);
      return;
    }
    picked.forEach(view::reserve);
    var candidates = new ArrayList<Candidate>();
    long bytes = 0;
    for (long sequence : picked) {
      var candidate = Candidate.of(stores, view, sequence);
      if (candidate == null || bytes >= BATCH_BYTES) break;
      candidates.add(candidate);
      bytes += candidate.bodyBytes();
    }
    var entries = candidates.stream().map(Candidate::entry).toList();
    stores.readBodies(
        view.subject(),
        entries,
        bodies -> begin(view, task, candidates, bodies, () -> picked.forEach(view::unreserve)));
  }

  /** A batch makes up for the time that the last one took, or slow commits would set the pace. */
  private long takeAllowance(long subject, Redrive task) {
    long nowMillis = stores.loop().nowMillis();
    long millis = Math.min(nowMillis - pickedMillis.put(subject, nowMillis), LONGEST_BATCH_MILLIS);
    return Math.max(leastBatch(task), (long) (perSecond(task) * millis / 1000));
  }

  private static long leastBatch(Redrive task) {
    return (long) Math.ceil(perSecond(task) * SHORTEST_BATCH_MILLIS / 1000);
  }

  /** The count is written in the same turn as the moves, so the two share a log entry. */
  private void begin(
      QueueView view,
      Redrive task,
      List<Candidate> candidates,
      List<@Nullable Bytes> bodies,
      Runnable ended) {
    var targets = new ArrayList<Part>();
    Status status = null;
    for (int i = 0; i < candidates.size() && status == null; i++) {
      var body = bodies.get(i);
      if (body == null) break;
      var target = target(task, Envelope.open(candidates.get(i).tag(), body));
      if (target == null) status = Status.FAILED_NO_SOURCE;
      else targets.add(target);
    }
    var outcomes = new Gather<WriteOutcome>(targets.size(), _ -> ended.run());
    for (int i = 0; i < targets.size(); i++) {
      mover.begin(view, candidates.get(i), targets.get(i), true, outcomes.slot(i));
    }
    save(view.subject(), task, status, targets.size());
  }

  private void save(long subject, Redrive task, @Nullable Status status, int moved) {
    long unpaid = Math.min(moved, leastBatch(task));
    long pauseMillis = moved == 0 ? WAIT_MILLIS : (long) (unpaid * 1000L / perSecond(task));
    stores.updateProfile(
        subject,
        profile -> profile.withRedriveChanged(task.id(), status, moved),
        _ -> stepAfter(pauseMillis, subject));
  }

  private static @Nullable Part target(Redrive task, Envelope envelope) {
    if (task.destination() != null) return task.destination();
    var origin = envelope.origin();
    return origin == null ? null : origin.source();
  }

  /** The parts of a wide queue share the rate by what each has to move, and so end together. */
  private static double perSecond(Redrive task) {
    double whole =
        task.perSecond() <= 0 ? MAX_PER_SECOND : Math.min(task.perSecond(), MAX_PER_SECOND);
    return task.inAllParts() > task.toMove() ? whole * task.toMove() / task.inAllParts() : whole;
  }
}
