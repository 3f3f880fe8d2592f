package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Arrival;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.Outbox;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.Views;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes through each queue's {@link Outbox} in passes, and asks the targets how its moves stand. It
 * finishes those that are settled, and sends again, in order, those that a target has lost. See
 * {@link Mover} for the invariant.
 */
public final class Settler {
  private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
  private static final long PASS_PAUSE_MILLIS = 1_000;

  /** Nothing may settle for days, while a replica of the target is away. */
  private static final long LONGEST_PASS_PAUSE_MILLIS = 8_000;

  private static final long IDLE_BATCH_PAUSE_MILLIS = 200;

  private final Stores stores;
  private final Views views;
  private final MoveCalls calls;
  private final MoveMemory memory;
  private final Map<Long, Job> jobs = new LinkedHashMap<>();

  public Settler(Stores stores, Views views, MoveCalls calls, MoveMemory memory) {
    this.stores = stores;
    this.views = views;
    this.calls = calls;
    this.memory = memory;
  }

  public void notice(QueueView view) {
    if (view.outbox() == null || jobs.containsKey(view.subject())) return;
    var job = new Job(view.subject());
    jobs.put(view.subject(), job);
    job.stepAfter(PASS_PAUSE_MILLIS);
  }

  /** Adds the targets of the moves that the loss may have undone. */
  void hurry(Debts debts) {
    for (var job : jobs.values()) {
      var outbox = job.outbox();
      if (outbox == null) continue;
      var targets =
          outbox.targetsUnheardSince(debts.loss().count()).filter(debts::concern).toList();
      targets.forEach(debts::add);
      if (!targets.isEmpty() && job.pause != null) job.stepAfter(0);
    }
  }

  /** The work on one queue. It takes one batch at a time, and asks that batch's targets at once. */
  private final class Job {
    private final long subject;
    private final BatchLimit limit = new BatchLimit();

    /** The targets that have failed a call in this pass. */
    private final Set<Part> failed = new HashSet<>();

    /** How many losses each target's shard had accepted by its last answer. */
    private final Map<Part, Long> losses = new HashMap<>();

    private long after;
    private long passPauseMillis = PASS_PAUSE_MILLIS;
    private boolean batchChangedAny;

    /** Null while a batch is under way. */
    private Loop.@Nullable Timer pause;

    Job(long subject) {
      this.subject = subject;
    }

    @Nullable Outbox outbox() {
      var view = stores.isLeader() ? views.ifLoaded(subject) : null;
      return view == null ? null : view.outbox();
    }

    void stepAfter(long millis) {
      if (pause != null) pause.cancel();
      pause = stores.loop().schedule(millis, this::step);
    }

    private void step() {
      pause = null;
      var outbox = outbox();
      if (outbox == null) {
        jobs.remove(subject);
        return;
      }
      batchChangedAny = false;
      Gather.<List<Move>, Boolean>all(
          nextBatch(outbox).values(),
          (moves, done) -> ask(moves, () -> done.accept(true)),
          _ -> endBatch());
    }

    private Map<Part, List<Move>> nextBatch(Outbox outbox) {
      var byTarget = new LinkedHashMap<Part, List<Move>>();
      for (int i = 0; i < BatchLimit.MOST && outbox.next(after + 1) != SequenceSet.NONE; i++) {
        after = outbox.next(after + 1);
        var move = Move.read(stores, subject, after);
        if (move == null) continue;
        Invariant.check(move.record().isMoved(), "message %d is in an outbox unmoved", after);
        if (!failed.contains(move.record().target()))
          byTarget.computeIfAbsent(move.record().target(), _ -> new ArrayList<>()).add(move);
      }
      return byTarget;
    }

    private void endBatch() {
      if (batchChangedAny) passPauseMillis = PASS_PAUSE_MILLIS;
      var outbox = outbox();
      if (outbox != null && outbox.next(after + 1) != SequenceSet.NONE) {
        stepAfter(batchChangedAny ? 0 : IDLE_BATCH_PAUSE_MILLIS);
        return;
      }
      after = 0;
      failed.clear();
      stepAfter(passPauseMillis);
      passPauseMillis = Math.min(2 * passPauseMillis, LONGEST_PASS_PAUSE_MILLIS);
    }

    private void ask(List<Move> moves, Runnable done) {
      var target = moves.getFirst().record().target();
      calls.find(
          subject,
          moves,
          reply -> {
            if (!(reply instanceof Reply.Moves found)) {
              failed.add(target);
              done.run();
            } else if (isNewLoss(target, found.losses())) {
              // Earlier moves may be lost too, and must go first.
              goBackTo(1);
              done.run();
            } else {
              judge(moves, found, done);
            }
          });
    }

    private boolean isNewLoss(Part target, long count) {
      var outbox = outbox();
      return !Long.valueOf(count).equals(losses.put(target, count))
          && outbox != null
          && outbox.lossesSurvived(target::equals) < count;
    }

    private void goBackTo(long sequence) {
      after = Math.min(after, sequence - 1);
      batchChangedAny = true;
    }

    private void judge(List<Move> moves, Reply.Moves found, Runnable done) {
      var changed = new ArrayList<Move>();
      var lost = new ArrayList<Move>();
      for (int i = 0; i < moves.size(); i++) {
        var move = moves.get(i);
        var arrival = found.arrivals().get(i);
        if (arrival.isAbsent()) lost.add(move);
        else if (note(move, arrival, found.losses())) changed.add(move);
      }
      write(changed, lost.isEmpty() ? done : () -> sendAgain(lost, found.losses(), done));
    }

    /** Returns whether that is news to the move's record. */
    private boolean note(Move move, Arrival arrival, long targetLosses) {
      var record = move.record();
      boolean isNews = !arrival.equals(record.arrival()) || targetLosses != record.targetLosses();
      record.arrive(arrival, targetLosses, stores.stateMillis());
      return isNews;
    }

    private void sendAgain(List<Move> lost, long targetLosses, Runnable done) {
      int count = 0;
      for (long bytes = 0;
          count < Math.min(lost.size(), limit.messages()) && bytes < memory.batchBytes();
          count++) bytes += lost.get(count).entry().bodyBytes();
      var moves = lost.subList(0, count);
      if (count < lost.size()) goBackTo(lost.get(count).sequence());
      var hold = memory.newHold();
      Runnable ended =
          () -> {
            hold.set(0);
            done.run();
          };
      hold.awaitTurn(
          stores.loop(),
          () ->
              stores.readBodies(
                  subject,
                  Move.entries(moves),
                  bodies -> send(moves, bodies, targetLosses, ended)));
    }

    /** One that cannot be read stays for a later pass, and holds up no others. */
    private void send(
        List<Move> moves, List<@Nullable Bytes> bodies, long targetLosses, Runnable done) {
      var sent = new ArrayList<Move>();
      var sentBodies = new ArrayList<Bytes>();
      var changed = new ArrayList<Move>();
      for (int i = 0; i < moves.size(); i++) {
        var move = moves.get(i);
        var body = bodies.get(i);
        if (body != null) {
          sent.add(move);
          sentBodies.add(body);
        } else if (note(move, move.record().arrival(), targetLosses)) {
          changed.add(move);
        }
      }
      if (sent.isEmpty() || !stores.isLeader()) {
        write(changed, done);
        return;
      }
      calls.send(
          subject,
          sent,
          sentBodies,
          targetLosses,
          reply -> {
            limit.learn(sent.size(), reply);
            if (reply instanceof Reply.Moves taken) {
              noteSent(sent, taken);
              changed.addAll(sent);
            } else {
              failed.add(sent.getFirst().record().target());
            }
            write(changed, done);
          });
    }

    /** One that is refused had left its target before that was deleted, so it comes back here. */
    private void noteSent(List<Move> sent, Reply.Moves taken) {
      long arrived = taken.arrivals().stream().filter(each -> !each.isAbsent()).count();
      if (arrived > 0)
        LOG.atInfo()
            .addKeyValue("messages", arrived)
            .addKeyValue("source", subject)
            .addKeyValue("target", sent.getFirst().record().target().subject())
            .log("Moved messages again that their target had lost");
      long floor = stores.isLeader() ? stores.state().floor(Spaces.messages(subject)).key() : 0;
      int givenUp = 0;
      for (int i = 0; i < sent.size(); i++) {
        var move = sent.get(i);
        var arrival = taken.arrivals().get(i);
        if (arrival.isAbsent()) move.record().sendBack(stores.stateMillis());
        else move.record().arrive(arrival, taken.losses(), stores.stateMillis());
        if (arrival.isAbsent() && move.sequence() <= floor) givenUp++;
      }
      if (givenUp > 0)
        LOG.atWarn()
            .addKeyValue("messages", givenUp)
            .addKeyValue("source", subject)
            .log("Gave up moved messages that their target had lost, since that queue is gone");
    }

    private void write(List<Move> moves, Runnable done) {
      Gather.<Move, WriteOutcome>all(
          stores.isLeader() ? moves : List.of(),
          (move, written) ->
              stores.put(
                  subject,
                  move.sequence(),
                  move.record(),
                  Replica.NO_DEADLINE,
                  WriteListener.of(written)),
          outcomes -> {
            batchChangedAny |= outcomes.stream().anyMatch(WriteOutcome.Written.class::isInstance);
            done.run();
          });
    }
  }
}
