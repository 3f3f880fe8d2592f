package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

  /** How often a task tries its unreadable messages again, and how far apart, before it fails. */
  private static final int REREADS = 15;

  private static final long REREAD_MILLIS = 1_000;

  /** What the leader keeps of a running task. */
  private static final class Progress {
    long pickedMillis;
    int rereads;

    /** Ends the reservations that keep unreadable messages out of the way of the others. */
    final List<Runnable> unreadable = new ArrayList<>();

    void releaseUnreadable() {
      unreadable.forEach(Runnable::run);
      unreadable.clear();
    }
  }

  private final Stores stores;
  private final Views views;
  private final Mover mover;

  /** By subject. */
  private final Long2ObjectMap<Progress> running = new Long2ObjectOpenHashMap<>();

  Redriver(Stores stores, Views views, Mover mover) {
    this.stores = stores;
    this.views = views;
    this.mover = mover;
  }

  /** Takes a queue that has an active task. */
  void notice(QueueView view) {
    if (!running.containsKey(view.subject())) {
      var progress = new Progress();
      progress.pickedMillis = stores.loop().nowMillis();
      running.put(view.subject(), progress);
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
      running.remove(subject).releaseUnreadable();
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
    var progress = running.get(view.subject());
    long left = task.toMove() - task.moved() - progress.unreadable.size();
    long max = Math.min(left, takeAllowance(progress, task));
    var picked = new LongArrayList();
    if (max > 0) view.pick((int) max, picked);
    if (picked.isEmpty()) {
      boolean more = max > 0 && view.hasMoreToSearch();
      if (more) save(view.subject(), task, null, 0);
      else endPass(view.subject(), task, progress);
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

  /** A replica that is away may come back with the bodies that could not be read. */
  private void endPass(long subject, Redrive task, Progress progress) {
    if (progress.unreadable.isEmpty()) {
      save(subject, task, Status.COMPLETED, 0);
    } else if (progress.rereads++ < REREADS) {
      progress.releaseUnreadable();
      stepAfter(REREAD_MILLIS, subject);
    } else {
      save(subject, task, Status.FAILED_UNREADABLE, 0);
    }
  }

  /** A batch makes up for the time that the last one took, or slow commits would set the pace. */
  private long takeAllowance(Progress progress, Redrive task) {
    long nowMillis = stores.loop().nowMillis();
    long millis = Math.min(nowMillis - progress.pickedMillis, LONGEST_BATCH_MILLIS);
    progress.pickedMillis = nowMillis;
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
      if (body == null) {
        setAside(view, candidates.get(i).sequence());
        break;
      }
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

  private void setAside(QueueView view, long sequence) {
    view.reserve(sequence);
    running.get(view.subject()).unreadable.add(() -> view.unreserve(sequence));
  }

  private void save(long subject, Redrive task, @Nullable Status status, int moved) {
    if (status != null) {
      // The queue's next task may begin before this one's end is noticed.
      running.put(subject, new Progress()).releaseUnreadable();
    }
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
