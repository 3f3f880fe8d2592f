package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.cleanup.SweepState;
import com.tidewell.tideq.queue.lease.StrandedMessages;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives a moved message its lease, receive count and receipt again, after a loss has taken its
 * arrival from the stream. Its source sends it once more, and it gets a new sequence number. One
 * that had moved on resumes that move, under its old number, so its next queue takes it once. One
 * that had ended ends again: a source that never heard of its arrival cannot ask about it first.
 *
 * <pre>
 * a record ── the recovery ──▶ waiting ── the move is made again ──▶ carried
 *                                 │ no source will make it              │ the claim is over
 *                                 └─────────────▶ removed ◀─────────────┘
 * </pre>
 *
 * <p>Invariant: <b>while a lease waits for a move, that move's message gets no other record.</b>
 * The message is appended before its lease can be carried, since no write commits on both stores.
 * So whoever would give a moved message its first record asks {@link #holdsBack}.
 */
public final class StrandedLeases implements StrandedMessages {
  private static final int NOTES_PER_STEP = 128;
  private static final long STEP_PAUSE_MILLIS = 10;
  private static final long PASS_PAUSE_MILLIS = 60_000;

  private record Moved(long tag, MoveId move) {}

  private final Shard shard;
  private final Stores stores;

  /** The subjects whose notes are being gone through. */
  private final Set<Long> swept = new HashSet<>();

  public StrandedLeases(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  @Override
  public boolean holdsBack(QueueView view, long sequence, MessageRecord candidate) {
    var move = candidate.broughtBy();
    if (move == null || !candidate.isAbsent() || !serves()) return false;
    var note = StrandedLease.awaiting(stores, view.subject(), move);
    if (note == null) return false;
    note.lease().setBroughtBy(move);
    // The inbox may have forgotten the move before the note was made.
    carryTo(sequence, note, () -> {});
    return true;
  }

  /**
   * Before an append: gives each stale message a lease that moves it on, and tells the leases which
   * moves will bring their messages. False means "not known".
   */
  public void expect(long subject, List<Call.Moved> messages, Consumer<Boolean> done) {
    long searches = shard.recall().searchesBegun();
    forEachMove(
        messages,
        (moved, told) -> expect(subject, moved, told),
        // A search that has begun meanwhile would miss these messages.
        sure -> done.accept(sure && shard.recall().searchesBegun() == searches));
  }

  private void expect(long subject, Moved message, Consumer<Boolean> told) {
    var move = message.move;
    var gap = shard.recall().gapAfter(move);
    if (gap == null) {
      tell(subject, move, told);
      return;
    }
    var onward = gap.lead(new MessageRecord().clear(message.tag()), move.count());
    // It needs a number now, since a deleted queue gives it none.
    onward.numbered(StrandedLease.standIn(stores, move.trail())).setBroughtBy(move);
    movedOn(
        subject,
        move,
        onward,
        sure -> {
          if (sure && serves()) tell(subject, move, told);
          else told.accept(false);
        });
  }

  private void tell(long subject, MoveId move, Consumer<Boolean> told) {
    var note = StrandedLease.awaiting(stores, subject, move);
    if (note == null || note.move().equals(move)) told.accept(true);
    else
      note.expect(
          stores,
          move,
          WriteListener.of(outcome -> told.accept(outcome instanceof WriteOutcome.Written)));
  }

  /** After that append: carries those leases. */
  public void arrived(long subject, List<Call.Moved> messages, Runnable done) {
    forEachMove(
        messages,
        (moved, ended) -> {
          var move = moved.move;
          var note = StrandedLease.awaiting(stores, subject, move);
          if (note == null) {
            ended.accept(true);
            return;
          }
          note.lease().setBroughtBy(move);
          carry(note, () -> ended.accept(true));
        },
        _ -> done.run());
  }

  @Override
  public long follow(long subject, long sequence, long claim) {
    var note = StrandedLease.read(stores, subject, sequence);
    if (note == null || note.lease().isFinished() || note.lease().claim() != claim) return sequence;
    if (!note.isWaiting()) return follow(subject, note.carriedTo(), claim);
    if (note.move().arrivalIn(stores.stream(), subject) <= sequence) return sequence;
    carry(note, () -> {});
    return SequenceSet.NONE;
  }

  @Override
  public boolean read(long subject, long sequence, long claim, MessageRecord into) {
    var note = StrandedLease.read(stores, subject, sequence);
    if (note == null || note.lease().isPinned() || note.lease().claim() != claim) return false;
    into.decode(0, new Decoder(new Encoder(64).value(note.lease()).toBytes()));
    return true;
  }

  @Override
  public void put(
      long subject,
      long sequence,
      MessageRecord next,
      long deadlineMillis,
      WriteListener listener) {
    Invariant.present(StrandedLease.read(stores, subject, sequence), "a stranded lease")
        .replace(stores, next, deadlineMillis, listener);
  }

  /** Notes a move that follows a lost arrival. False means "not known". */
  void movedOn(long subject, MoveId arrival, MessageRecord moved, Consumer<Boolean> done) {
    var written =
        WriteListener.of(outcome -> {
          sweep(subject);
          done.accept(outcome instanceof WriteOutcome.Written);
        });
    var known = StrandedLease.awaiting(stores, subject, arrival);
    var fresh = known == null ? StrandedLease.recalled(stores, subject, moved) : null;
    if (fresh != null) {
      stores.state().beginTogether();
      fresh.create(stores, written);
      stores.state().endTogether();
    } else if (known != null && known.lease().isLeased()) {
      moved.setBroughtBy(known.move());
      known.replace(stores, moved, Replica.NO_DEADLINE, written);
    } else {
      done.accept(true);
    }
  }

  /** Completes what an earlier leader has left, and removes the notes that have served. */
  public void sweep(long subject) {
    if (stores.stream().losses() > 0 && swept.add(subject))
      stores.loop().execute(new Sweep(subject)::step);
  }

  /**
   * Gives whether the step was sure for each move for which a lease can be waiting. Stale copies of
   * one message may share a lease, so they take turns.
   */
  private void forEachMove(
      List<Call.Moved> messages,
      BiConsumer<Moved, Consumer<Boolean>> step,
      Consumer<Boolean> done) {
    var byTrail = new LinkedHashMap<Long, List<Moved>>();
    for (var message :
        serves() && stores.stream().losses() > 0 ? messages : List.<Call.Moved>of()) {
      var move = Envelope.open(message.tag(), message.body()).move();
      if (move != null)
        byTrail
            .computeIfAbsent(move.trail(), _ -> new ArrayList<>())
            .add(new Moved(message.tag(), move));
    }
    Gather.<List<Moved>, Boolean>all(
        byTrail.values(),
        (copies, ended) -> inTurns(copies.iterator(), step, ended),
        all -> done.accept(!all.contains(false)));
  }

  private void inTurns(
      Iterator<Moved> copies, BiConsumer<Moved, Consumer<Boolean>> step, Consumer<Boolean> done) {
    step.accept(
        copies.next(),
        sure -> {
          if (!sure || !copies.hasNext()) done.accept(sure);
          else if (serves()) inTurns(copies, step, done);
          else done.accept(false);
        });
  }

  private boolean serves() {
    return shard.leads() && !shard.views().areSuspended();
  }

  /** One try, if the message has come. It may have been purged or deleted since. */
  private void carry(StrandedLease note, Runnable done) {
    long to = note.move().arrivalIn(stores.stream(), note.subject());
    if (to <= note.sequence()) done.run();
    else carryTo(to, note, done);
  }

  private void carryTo(long to, StrandedLease note, Runnable done) {
    long subject = note.subject();
    stores.state().beginTogether();
    if (to > stores.state().floor(Spaces.messages(subject)).key()
        && !stores.stream().isReleased(subject, to)
        && !stores.read(subject, to, new MessageRecord()))
      stores.put(subject, to, note.lease(), Replica.NO_DEADLINE, WriteListener.of(_ -> {}));
    note.markCarried(stores, to, WriteListener.of(_ -> done.run()));
    stores.state().endTogether();
  }

  /** Passes over one queue's notes, until there are none. */
  private final class Sweep {
    private final long subject;
    private long after;

    /** Since when every shard has been level. Until then a copy may yet come. */
    private long allLevelMillis = Long.MAX_VALUE;

    Sweep(long subject) {
      this.subject = subject;
    }

    void step() {
      if (!serves() || StrandedLease.after(stores, subject, 0) == null) {
        swept.remove(subject);
        return;
      }
      if (shard.recall().areAllLevel())
        allLevelMillis = Math.min(allLevelMillis, stores.stateMillis());
      else allLevelMillis = Long.MAX_VALUE;
      boolean isDropped = stores.profile(subject).dropped();
      Gather.<StrandedLease, Boolean>all(
          nextNotes(),
          (note, ended) -> {
            boolean mayBeRelayed = note.isGap() || (note.isWaiting() && note.lease().isPinned());
            if ((isDropped && !mayBeRelayed) || hasServed(note))
              note.remove(stores, WriteListener.of(_ -> ended.accept(true)));
            else if (note.isWaiting()) carry(note, () -> ended.accept(true));
            else ended.accept(true);
          },
          _ ->
              stores
                  .loop()
                  .schedule(after == 0 ? PASS_PAUSE_MILLIS : STEP_PAUSE_MILLIS, this::step));
    }

    private List<StrandedLease> nextNotes() {
      var notes = new ArrayList<StrandedLease>();
      while (notes.size() < NOTES_PER_STEP) {
        var note = StrandedLease.after(stores, subject, after);
        after = note == null ? 0 : note.sequence();
        if (note == null) break;
        notes.add(note);
      }
      return notes;
    }

    /** A source that never heard of the arrival sends it again in its own time. */
    private boolean hasServed(StrandedLease note) {
      var lease = note.lease();
      var record = new MessageRecord();
      long expiredMillis = stores.stateMillis() - SweepState.KEEP_FINISHED_MILLIS;
      if (note.isGap() && allLevelMillis >= expiredMillis) return false;
      long endMillis = lease.isFinished() ? lease.finishedMillis() : lease.untilMillis();
      if (note.isWaiting())
        return !(stores.read(subject, note.sequence(), record) && record.isForwarded())
            && note.move().arrivalIn(stores.stream(), subject) <= note.sequence()
            && Math.max(allLevelMillis, endMillis) < expiredMillis;
      if (lease.isPinned())
        return !(stores.read(subject, note.carriedTo(), record) && record.isPinned());
      long now = follow(subject, note.carriedTo(), lease.claim());
      return now != SequenceSet.NONE
          && !(stores.read(subject, now, record)
              && !record.isPinned()
              && record.claim() == lease.claim());
    }
  }
}
