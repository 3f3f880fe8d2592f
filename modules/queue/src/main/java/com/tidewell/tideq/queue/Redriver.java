package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs redrive tasks on the leader, a paced batch at a time. A task is part of its queue's {@link
 * Profile} and each message is an ordinary move, so a new leader simply goes on.
 */
final class Redriver {
  private static final int MAX_PER_SECOND = 500;
  private static final long SHORTEST_BATCH_MILLIS = 100;
  private static final long LONGEST_BATCH_MILLIS = 1_000;
  private static final long WAIT_MILLIS = 50;

  /** How often a task looks again at messages that wait behind one in flight, or may come back. */
  private static final long HELD_UP_MILLIS = 500;

  /** How soon a cancellation is noticed during a long pause. */
  private static final long LONGEST_NAP_MILLIS = 1_000;

  /** How often a task tries its unreadable messages again, and how far apart, before it fails. */
  private static final int REREADS = 15;

  private static final long REREAD_MILLIS = 1_000;

  /** What the leader keeps of a running task. */
  private static final class Progress {
    long pickedMillis;
    int rereads;
    @Nullable OtherParts others;
    final Detour detour = new Detour();

    /** The ID of a task that a gateway has seen on all its parts. */
    long seenOnAll;

    /** Ends the reservations that keep unreadable messages out of the way of the others. */
    final List<Runnable> unreadable = new ArrayList<>();

    void releaseUnreadable() {
      unreadable.forEach(Runnable::run);
      unreadable.clear();
    }
  }

  private final Shard shard;
  private final Stores stores;
  private final Views views;
  private final Engine.Courier courier;
  private final Engine.Names names;
  private final MoveMemory memory;

  /** By subject. */
  private final Long2ObjectMap<Progress> running = new Long2ObjectOpenHashMap<>();

  Redriver(Shard shard, Engine.Courier courier, Engine.Names names, MoveMemory memory) {
    this.courier = courier;
    this.names = names;
    this.shard = shard;
    this.stores = shard.stores();
    this.views = shard.views();
    this.memory = memory;
  }

  /** Takes a queue that has an active task. */
  void notice(QueueView view) {
    if (!running.containsKey(view.subject())) {
      var progress = new Progress();
      progress.pickedMillis = stores.loop().nowMillis();
      running.put(view.subject(), progress);
      var task = Invariant.present(view.profile().activeRedrive(), "an active task");
      stepAfter(firstPauseMillis(task), view.subject());
    }
  }

  /** For a leader that cannot reach them to ask. */
  void allPartsHave(long subject, long taskId) {
    var progress = running.get(subject);
    if (progress != null && taskId != 0) progress.seenOnAll = taskId;
  }

  /** A wide queue's parts take turns, or each would add its first batch to one burst. */
  private static long firstPauseMillis(Redrive task) {
    if (task.toMove() == 0) return 0;
    return pauseMillis(task, leastBatch(task)) * task.start().part() / task.start().width();
  }

  private static long pauseMillis(Redrive task, long messages) {
    return (long) (messages * 1000L / perSecond(task));
  }

  /** The barriers keep a stream that lags from passing for an empty queue. */
  private void stepAfter(long delayMillis, long subject) {
    long napMillis = Math.min(delayMillis, LONGEST_NAP_MILLIS);
    stores
        .loop()
        .schedule(
            napMillis,
            () ->
                stores.barriers(passed ->
                    step(subject, passed && !shard.missesALoss(), delayMillis - napMillis)));
  }

  private void step(long subject, boolean current, long pauseLeftMillis) {
    var view = stores.isLeader() ? views.get(subject) : null;
    var task = view == null ? null : view.profile().activeRedrive();
    if (view == null || task == null) {
      running.remove(subject).releaseUnreadable();
      return;
    }
    boolean hasLostAPart = hasLostAPart(subject, task);
    if (current && !hasLostAPart)
      others(subject, task).tell(subject, task, stores.loop().nowMillis());
    boolean isEnding = task.status() == Status.CANCELLING || hasLostAPart;
    if (!current || (awaitsMoves(view) && (isEnding || !mayGoAround(view, task)))) {
      stepAfter(Math.max(WAIT_MILLIS, pauseLeftMillis), subject);
    } else if (isEnding) {
      end(subject, task, Status.CANCELLED);
    } else if (pauseLeftMillis > 0 && hasMoreToMove(view, task)) {
      stepAfter(pauseLeftMillis, subject);
    } else {
      takeTurn(view, task);
    }
  }

  private static boolean awaitsMoves(QueueView view) {
    return !view.shardsAwaitedByRedrive().isEmpty();
  }

  /**
   * Whether the moves under way are this task's, all wait for silent shards, and other messages may
   * have other sources. A FIFO queue is not searched out of order.
   */
  private boolean mayGoAround(QueueView view, Redrive task) {
    return task.destination() == null
        && task.moved() > 0
        && !view.isFifo()
        && view.shardsAwaitedByRedrive().stream().allMatch(memory::isSilent);
  }

  /** A salvaged part has forgotten the task, and would begin it anew. So every part ends it. */
  private boolean hasLostAPart(long subject, Redrive task) {
    return names.isClosed(shard.part(subject))
        || names.partsOf(subject).stream()
            .limit(task.start().width())
            .anyMatch(part ->
                names.isClosed(part) || names.hasLossAfter(part.shard(), task.queueVersion()));
  }

  private static boolean hasMoreToMove(QueueView view, Redrive task) {
    view.catchUpWithTime();
    return task.moved() < task.toMove() && (view.hasMoreToSearch() || mayYetPick(view, task));
  }

  /** A dead letter comes back if its move is undone. */
  private static boolean mayYetPick(QueueView view, Redrive task) {
    return view.hasVisibleThrough(task.lastSequence()) || view.isMovingThrough(task.lastSequence());
  }

  private OtherParts others(long subject, Redrive task) {
    var progress = running.get(subject);
    if (progress.others == null || !progress.others.isFor(task))
      progress.others = new OtherParts(courier, names, task.id());
    return progress.others;
  }

  private void takeTurn(QueueView view, Redrive task) {
    var hold = memory.newHold();
    hold.awaitTurn(
        stores.loop(),
        () -> {
          boolean reads = mayGoOn(view, task) && pickBatch(view, task, hold);
          if (!reads) hold.set(0);
        });
  }

  /**
   * Whether the task is as it was, and no message is due to expire. If not, it starts the step
   * over.
   */
  private boolean mayGoOn(QueueView view, Redrive task) {
    if (!shard.leads() || view.isDiscarded() || !task.equals(view.profile().activeRedrive()))
      stepAfter(0, view.subject());
    else if (shard.retention().isDue(view))
      shard.retention().enforce(view, sure -> stepAfter(sure ? 0 : WAIT_MILLIS, view.subject()));
    else return true;
    return false;
  }

  /** Returns whether it reads bodies, and so gives the memory back itself. */
  private boolean pickBatch(QueueView view, Redrive task, MoveMemory.Hold hold) {
    view.catchUpWithTime();
    var progress = running.get(view.subject());
    long left = task.toMove() - task.moved() - progress.unreadable.size();
    long max = Math.min(left, takeAllowance(progress, task));
    var picked = new LongArrayList();
    if (max > 0) progress.detour.pick(view, task.lastSequence(), (int) max, picked);
    if (picked.isEmpty()) {
      if (max > 0 && view.hasMoreToSearch()) stepAfter(WAIT_MILLIS, view.subject());
      else if (awaitsMoves(view)
          || (max > 0 && progress.unreadable.isEmpty() && mayYetPick(view, task)))
        stepAfter(HELD_UP_MILLIS, view.subject());
      else endPass(view.subject(), task, progress);
      return false;
    }

    picked.forEach(view::reserve);
    var candidates = new ArrayList<Candidate>();
    long bytes = 0;
    for (long sequence : picked) {
      var candidate = Candidate.of(stores, view, sequence);
      if (candidate == null || bytes >= memory.batchBytes()) break;
      candidates.add(candidate);
      bytes += candidate.bodyBytes();
    }
    var entries = candidates.stream().map(Candidate::entry).toList();
    hold.set(bytes);
    Runnable ended = () -> picked.forEach(sequence -> shard.unreserve(view, sequence));
    stores.readBodies(
        view.subject(),
        entries,
        bodies -> {
          hold.set(0);
          if (mayGoOn(view, task)) begin(view, task, candidates, bodies, ended);
          else ended.run();
        });
    return true;
  }

  /** A replica that is away may come back with the bodies that could not be read. */
  private void endPass(long subject, Redrive task, Progress progress) {
    if (progress.unreadable.isEmpty()) {
      end(subject, task, Status.COMPLETED);
    } else if (progress.rereads++ < REREADS) {
      progress.releaseUnreadable();
      stepAfter(REREAD_MILLIS, subject);
    } else {
      end(subject, task, Status.FAILED_UNREADABLE);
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

  private void begin(
      QueueView view,
      Redrive task,
      List<Candidate> candidates,
      List<@Nullable Bytes> bodies,
      Runnable ended) {
    var movers = new ArrayList<Candidate>();
    var targets = new ArrayList<Part>();
    boolean hasNoSource = false;
    for (int i = 0; i < candidates.size() && !hasNoSource; i++) {
      var body = bodies.get(i);
      if (body == null) {
        setAside(view, candidates.get(i).sequence());
        break;
      }
      var target = target(view, task, Envelope.open(candidates.get(i).tag(), body));
      if (target == null) {
        hasNoSource = true;
      } else if (!view.shardsAwaitedByRedrive().contains(target.shard())) {
        movers.add(candidates.get(i));
        targets.add(target);
      } else if (movers.isEmpty()) {
        running.get(view.subject()).detour.passOver(candidates.get(i).sequence(), target.shard());
      }
    }
    if (!targets.isEmpty()) {
      move(view.subject(), task, movers, targets, ended);
      return;
    }
    ended.run();
    if (hasNoSource && awaitsMoves(view)) stepAfter(HELD_UP_MILLIS, view.subject());
    else if (hasNoSource) end(view.subject(), task, Status.FAILED_NO_SOURCE);
    else stepAfter(WAIT_MILLIS, view.subject());
  }

  /**
   * The moves and their count win or lose together. So the count is exact, no message overtakes its
   * group's first, and none moves after a cancellation.
   */
  private void move(
      long subject, Redrive task, List<Candidate> candidates, List<Part> targets, Runnable ended) {
    int count = targets.size();
    long pauseMillis = pauseMillis(task, Math.min(count, leastBatch(task)));
    stores.state().beginTogether();
    var unheard = WriteListener.of(_ -> {});
    for (int i = 0; i < count; i++) {
      var candidate = candidates.get(i);
      var moving = candidate.record.move(targets.get(i), /* isRedrive= */ true);
      stores.put(subject, candidate.sequence(), moving, Replica.NO_DEADLINE, unheard);
    }
    stores.putProfile(
        subject,
        profile -> profile.withRedriveChanged(task.id(), null, count),
        WriteListener.of(outcome -> {
          ended.run();
          stepAfter(outcome instanceof WriteOutcome.Written ? pauseMillis : WAIT_MILLIS, subject);
        }));
    stores.state().endTogether();
  }

  /**
   * Has the queue's task take over a message that a receive could not read, if it is one of its
   * own. Waiting polls would otherwise hold it in turns, and the task would wait for it for ever.
   */
  void noticeUnreadable(QueueView view, long sequence) {
    var task = view.profile().activeRedrive();
    if (task != null && sequence <= task.lastSequence() && running.containsKey(view.subject()))
      setAside(view, sequence);
  }

  private void setAside(QueueView view, long sequence) {
    view.reserve(sequence);
    running.get(view.subject()).unreadable.add(() -> view.unreserve(sequence));
  }

  /** A wide queue's task has not ended while some part has yet to hear of it. */
  private void end(long subject, Redrive task, Status status) {
    boolean allHave =
        running.get(subject).seenOnAll == task.id() || others(subject, task).allHave(task);
    if (!allHave && !hasLostAPart(subject, task)) {
      stepAfter(WAIT_MILLIS, subject);
      return;
    }
    // The queue's next task may begin before this one's end is noticed.
    running.put(subject, new Progress()).releaseUnreadable();
    stores.updateProfile(
        subject,
        profile -> profile.withRedriveChanged(task.id(), status, 0),
        _ -> stepAfter(WAIT_MILLIS, subject));
  }

  private @Nullable Part target(QueueView view, Redrive task, Envelope envelope) {
    if (task.destination() != null)
      return Objects.requireNonNullElse(names.heirOf(task.destination()), task.destination());
    var origin = envelope.origin();
    return origin == null
        ? null
        : names.successorOf(origin.source(), envelope.sourceName(), view.subject());
  }

  /** The parts of a wide queue share the rate by what each has to move, and so end together. */
  private static double perSecond(Redrive task) {
    double whole =
        task.perSecond() <= 0 ? MAX_PER_SECOND : Math.min(task.perSecond(), MAX_PER_SECOND);
    return task.inAllParts() > task.toMove() ? whole * task.toMove() / task.inAllParts() : whole;
  }
}
