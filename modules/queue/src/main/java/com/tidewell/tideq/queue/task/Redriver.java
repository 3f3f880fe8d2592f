package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply.Stepped.Outcome;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a batch of a part's messages for a move task, and begins their moves. */
public final class Redriver {
  private static final long ARRIVAL_POLL_MILLIS = 2;
  private static final long ARRIVAL_PATIENCE_MILLIS = 1_000;

  /** A part is not told that a task has ended, so it forgets a search that has rested so long. */
  private static final long IDLE_MILLIS = 5_000;

  /**
   * How long a task that is short waits for what workers have received since it began. They could
   * pass a message among themselves for ever.
   */
  private static final long WORKER_PATIENCE_MILLIS = 5_000;

  /**
   * What is asked for, and how it is recorded.
   *
   * @param begun how many moves the task has begun on this part
   * @param isCurrent whether the records are still as they were when the batch was asked for
   * @param counting adds a number of moves to them
   */
  public record Batch(
      Call.MoveStep step,
      long begun,
      Predicate<Tasks> isCurrent,
      BiFunction<Tasks, Integer, Tasks> counting) {}

  /** Where a dead letter came from. */
  private record Source(Part part, String name) {}

  /** What the leader keeps from one of a task's batches to the next. */
  private static final class Search {
    final long task;
    final TaskWalk walk;
    final Destinations destinations;
    boolean isBusy;

    /** Where the FIFO letters that it has passed over were bound then. */
    final Map<Source, Part> passedTargets = new HashMap<>();

    /** The targets of the FIFO moves that it has gone around. */
    final Set<Part> passedMoves = new HashSet<>();

    /** Since when it has found nothing to pick, and waited for no shard or FIFO group. */
    long emptySinceMillis = Long.MAX_VALUE;

    Loop.Timer expiry = () -> {};

    /** Ends the reservations that keep unreadable messages out of the way of the others. */
    final List<Runnable> unreadable = new ArrayList<>();

    Search(long task, TaskWalk walk, Destinations destinations) {
      this.destinations = destinations;
      this.task = task;
      this.walk = walk;
    }

    void releaseUnreadable() {
      var releases = List.copyOf(unreadable);
      unreadable.clear();
      releases.forEach(Runnable::run);
    }
  }

  private record Job(QueueView view, Batch batch, Search search, Consumer<Outcome> done) {
    Call.MoveStep step() {
      return batch.step;
    }
  }

  private final Shard shard;
  private final Stores stores;
  private final Engine.Names names;
  private final MoveMemory memory;

  /** By subject. */
  private final Long2ObjectMap<Search> searches = new Long2ObjectOpenHashMap<>();

  public Redriver(Shard shard, MoveMemory memory) {
    this.shard = shard;
    this.stores = shard.stores();
    this.names = shard.names();
    this.memory = memory;
  }

  /** For just after a barrier on both stores, or a stream that lags passes for an empty queue. */
  public void begin(QueueView view, Batch batch, Consumer<Outcome> done) {
    var search = searchFor(view.subject(), batch.step);
    if (search.isBusy) {
      done.accept(Outcome.HELD_UP);
      return;
    }
    search.isBusy = true;
    search.expiry.cancel();
    var job = new Job(view, batch, search, done);
    search.destinations.askSilentOnesAgain();
    boolean hasNoWay =
        batch.step.destination() != null
            && !awaitedShards(job).isEmpty()
            && view.hasVisibleThrough(batch.step.through());
    if (hasNoWay || (view.redrivenCount() > 0 && !mayGoAround(job))) {
      search.emptySinceMillis = Long.MAX_VALUE;
      end(job, Outcome.HELD_UP);
      return;
    }
    var hold = memory.newHold();
    hold.awaitTurn(
        stores.loop(),
        () -> {
          boolean reads = mayGoOn(job) && pick(job, hold);
          if (!reads) hold.set(0);
        });
  }

  /**
   * Has the queue's task take over a message that a receive could not read, if it is one of its
   * own. Waiting polls would otherwise hold it in turns, and the task would wait for it for ever.
   */
  public void noticeUnreadable(QueueView view, long sequence) {
    var search = searches.get(view.subject());
    if (search != null && search.walk.owns(sequence)) setAside(view, search, sequence);
  }

  private Search searchFor(long subject, Call.MoveStep step) {
    var known = searches.get(subject);
    if (known != null && (known.task == step.task() || known.isBusy)) return known;
    if (known != null) forget(subject);
    var scope = new TaskScope(stores, subject, step.hidden());
    var search =
        new Search(
            step.task(),
            new TaskWalk(scope, step.through()),
            new Destinations(stores.loop(), shard.courier()));
    searches.put(subject, search);
    return search;
  }

  private void forget(long subject) {
    var search = searches.remove(subject);
    search.expiry.cancel();
    search.releaseUnreadable();
  }

  private void end(Job job, Outcome outcome) {
    job.search.isBusy = false;
    job.search.expiry = stores.loop().schedule(IDLE_MILLIS, () -> forget(job.view.subject()));
    job.done.accept(outcome);
  }

  /**
   * Whether the moves under way are this task's, all wait for silent shards, and other messages may
   * have other sources.
   */
  private boolean mayGoAround(Job job) {
    return job.step().destination() == null
        && job.batch.begun > 0
        && awaitsOnlySilentShards(job.view);
  }

  /** A deleted queue's shard would only refuse, so a task need not wait for it to answer. */
  private boolean endsTheTask(QueueView view, Part target) {
    return view.redrivenCount() == 0 && names.isGone(target.subject());
  }

  /** Those that the task's moves wait for, or that keep it from beginning one. */
  private Set<Integer> awaitedShards(Job job) {
    var awaited = new HashSet<Integer>();
    for (var target : job.search.destinations.silentTargets()) {
      if (!endsTheTask(job.view, target)) awaited.add(target.shard());
    }
    job.view.targetsAwaitedByRedrive().forEach(target -> awaited.add(target.shard()));
    return awaited;
  }

  private boolean awaitsOnlySilentShards(QueueView view) {
    return view.targetsAwaitedByRedrive().stream().map(Part::shard).allMatch(memory::isSilent);
  }

  /** Whether the batch is still wanted, and no message is due to expire. If not, it has ended. */
  private boolean mayGoOn(Job job) {
    var view = job.view;
    if (!shard.leads()
        || view.isDiscarded()
        || view.isDropped()
        || !job.batch.isCurrent.test(view.profile().tasks())) end(job, Outcome.GOES_ON);
    else if (shard.retention().isDue(view))
      shard.retention().enforce(view, _ -> end(job, Outcome.GOES_ON));
    else return true;
    return false;
  }

  /** Returns whether it reads bodies, and so gives the memory back itself. */
  private boolean pick(Job job, MoveMemory.Hold hold) {
    var view = job.view;
    view.catchUpWithTime();
    long left = TaskScope.mostToMove(job.step()) - job.batch.begun - job.search.unreadable.size();
    int max = (int) Math.min(left, job.step().max());
    var picked = new LongArrayList();
    if (view.isFifo()) job.search.passedMoves.addAll(view.targetsAwaitedByRedrive());
    if (max > 0) job.search.walk.pick(view, awaitedShards(job), max, picked);
    if (picked.isEmpty()) {
      job.search.emptySinceMillis =
          Math.min(job.search.emptySinceMillis, stores.loop().nowMillis());
      var outcome = whyNone(job, max > 0);
      if (outcome == Outcome.UNREADABLE) job.search.releaseUnreadable();
      end(job, outcome);
      return false;
    }

    job.search.emptySinceMillis = Long.MAX_VALUE;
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
    Runnable unreserve = () -> picked.forEach(sequence -> shard.unreserve(view, sequence));
    stores.readBodies(
        view.subject(),
        entries,
        bodies -> {
          hold.set(0);
          if (mayGoOn(job)) address(job, candidates, bodies, unreserve);
          else unreserve.run();
        });
    return true;
  }

  /** Messages may wait behind one in flight, and a dead letter comes back if its move is undone. */
  private Outcome whyNone(Job job, boolean wantsMore) {
    var view = job.view;
    var lack = job.search.walk.lack();
    if (wantsMore && (view.mayFindMore() || lack == TaskWalk.Lack.MORE_TO_READ))
      return Outcome.GOES_ON;
    boolean awaitsAGroup = lack == TaskWalk.Lack.GROUP_WAITS;
    if (awaitsAGroup || awaitsAShard(job)) job.search.emptySinceMillis = Long.MAX_VALUE;
    if (awaitsAShard(job)) return Outcome.HELD_UP;
    if (!job.search.unreadable.isEmpty()) return Outcome.UNREADABLE;
    boolean mayYetPick =
        awaitsAGroup
            || lack == TaskWalk.Lack.SOME_WAIT
            || job.search.walk.awaitsAMove(view)
            || awaitsAWorker(job);
    return wantsMore && mayYetPick ? Outcome.HELD_UP : Outcome.DRAINED;
  }

  private static boolean awaitsAShard(Job job) {
    return job.view.redrivenCount() > 0 || job.search.walk.mayHavePassedSome(job.view);
  }

  private boolean awaitsAWorker(Job job) {
    // A FIFO task's count includes what it has taken along.
    boolean mayBeShort =
        job.batch.begun < job.step().toMove()
            || (job.view.isFifo() && job.search.walk.mayOwnOneInFlight(job.view));
    return mayBeShort
        && job.view.inFlightCount() > job.view.movingCount()
        && job.view.nextInFlight(0) <= job.step().through()
        && stores.loop().nowMillis() - job.search.emptySinceMillis < WORKER_PATIENCE_MILLIS;
  }

  private void address(
      Job job, List<Candidate> candidates, List<@Nullable Bytes> bodies, Runnable unreserve) {
    var view = job.view;
    if (mayOvertakeWhatItPassed(job)) {
      job.search.passedMoves.clear();
      job.search.passedTargets.clear();
      job.search.walk.startOver();
      unreserve.run();
      end(job, Outcome.GOES_ON);
      return;
    }
    var movers = new ArrayList<Candidate>();
    var targets = new ArrayList<Part>();
    boolean hasNoSource = false;
    boolean isHeldBack = false;
    boolean isTargetGone = false;
    for (int i = 0; i < candidates.size() && !hasNoSource; i++) {
      var candidate = candidates.get(i);
      var body = bodies.get(i);
      if (body == null) {
        setAside(view, job.search, candidate.sequence());
        break;
      }
      var envelope = Envelope.open(candidate.tag(), body);
      candidate.record.setBroughtBy(envelope.move());
      isHeldBack = shard.strandedLeases().holdsBack(view, candidate.sequence(), candidate.record);
      if (isHeldBack) break;
      var source = sourceToReturnTo(job, envelope);
      var target = source == null ? job.step().destination() : successorOf(job, source);
      if (target == null) {
        hasNoSource = true;
      } else if (job.search.destinations.isSilent(target.shard()) && endsTheTask(view, target)) {
        isTargetGone = true;
      } else if (!job.search.walk.avoids(target.shard())
          && (source == null || !mayOvertakeAMove(job, source, target))) {
        movers.add(candidate);
        targets.add(target);
      } else if (movers.isEmpty()) {
        job.search.walk.passOver(candidate.sequence());
        if (source != null && view.isFifo()) job.search.passedTargets.putIfAbsent(source, target);
      }
    }
    if (!targets.isEmpty()) {
      job.search.destinations.check(
          targets,
          areUp -> {
            if (areUp && mayGoOn(job)) {
              move(job, movers, targets, unreserve);
              return;
            }
            unreserve.run();
            if (!areUp) end(job, Outcome.GOES_ON);
          });
      return;
    }
    unreserve.run();
    if (isTargetGone) end(job, Outcome.DESTINATION_GONE);
    else if (!hasNoSource) end(job, isHeldBack ? Outcome.HELD_UP : Outcome.GOES_ON);
    else end(job, awaitsAShard(job) ? Outcome.HELD_UP : Outcome.NO_SOURCE);
  }

  /**
   * The moves and their record win or lose together. So the count is exact, no message overtakes
   * its group's first, and none moves under a step that has been spent.
   */
  private void move(Job job, List<Candidate> candidates, List<Part> targets, Runnable unreserve) {
    long subject = job.view.subject();
    stores.state().beginTogether();
    var unheard = WriteListener.of(_ -> {});
    for (int i = 0; i < targets.size(); i++) {
      var candidate = candidates.get(i);
      var moving = candidate.record.move(targets.get(i), /* isRedrive= */ true);
      stores.put(subject, candidate.sequence(), moving, Replica.NO_DEADLINE, unheard);
    }
    stores.putProfile(
        subject,
        profile -> profile.withTasks(tasks -> job.batch.counting.apply(tasks, targets.size())),
        WriteListener.of(_ -> {
          unreserve.run();
          awaitArrivals(job, stores.loop().nowMillis() + ARRIVAL_PATIENCE_MILLIS);
        }));
    stores.state().endTogether();
  }

  /** So that the outcome can usually count the batch as moved. */
  private void awaitArrivals(Job job, long untilMillis) {
    if (awaitsOnlySilentShards(job.view) || stores.loop().nowMillis() >= untilMillis)
      end(job, Outcome.GOES_ON);
    else stores.loop().schedule(ARRIVAL_POLL_MILLIS, () -> awaitArrivals(job, untilMillis));
  }

  private void setAside(QueueView view, Search search, long sequence) {
    view.reserve(sequence);
    search.unreadable.add(() -> shard.unreserve(view, sequence));
  }

  private static @Nullable Source sourceToReturnTo(Job job, Envelope envelope) {
    var origin = envelope.origin();
    return origin == null || job.step().destination() != null
        ? null
        : new Source(origin.source(), envelope.sourceName());
  }

  private Part successorOf(Job job, Source source) {
    return names.successorOf(source.part, source.name, job.view.subject());
  }

  /**
   * A source that was created again must first get the letters that were passed over, and those
   * that its former queue has sent back.
   */
  private boolean mayOvertakeWhatItPassed(Job job) {
    return !job.view.targetsAwaitedByRedrive().containsAll(job.search.passedMoves)
        || job.search.passedTargets.entrySet().stream()
            .anyMatch(passed -> !successorOf(job, passed.getKey()).equals(passed.getValue()));
  }

  /** Earlier letters may be on their way to a former queue of the source, which sends them back. */
  private boolean mayOvertakeAMove(Job job, Source source, Part target) {
    return !target.equals(source.part)
        && job.search.passedMoves.stream()
            .anyMatch(former -> successorOf(job, new Source(former, source.name)).equals(target));
  }
}
