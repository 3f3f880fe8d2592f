package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.move.MoveMemo;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Writes down again that a message has left this shard, when another lists its move. */
final class RecalledMoves {
  private final Shard shard;
  private final Stores stores;
  private final BooleanSupplier isOver;

  /** Has the copies of a subject searched for those that have moved on. */
  private final LongConsumer searchCopies;

  RecalledMoves(Shard shard, BooleanSupplier isOver, LongConsumer searchCopies) {
    this.searchCopies = searchCopies;
    this.shard = shard;
    this.isOver = isOver;
    stores = shard.stores();
  }

  /** The other shard has the move after so many losses. False means "not known". */
  void mark(int other, Reply.TakenMove move, long losses, Consumer<Boolean> marked) {
    if (Tag.isCopy(move.tag())) {
      marked.accept(true);
      return;
    }
    long subject = move.source();
    var stream = stores.stream();
    var memo = MoveMemo.decode(move.memo());
    // If a retry made the move, the attempt that the survivor had logged takes its place.
    var trace = memo.trace();
    long attempt = trace == null ? 0 : stream.otherAttemptAt(trace);
    var named = memo.broughtBy();
    var broughtBy =
        trace == null || attempt == 0 || named == null
            ? named
            : named.ofOtherAttempt(stream, trace, attempt);
    Consumer<MessageRecord> change =
        record -> {
          if (record.broughtBy() == null) record.setBroughtBy(broughtBy);
          // Never as settled: a view learns of a finished message only from the record before.
          record
              .recallMove(new Part(other, move.target()), !Tag.isDeadLetter(move.tag()))
              .numbered(move.number())
              .skipping(memo.skipped())
              .arrive(Reply.Arrival.taken(move.arrival().sequence()), losses, stores.stateMillis());
        };
    long sequence =
        trace != null && attempt != 0 && named == null && trace.subject() == subject
            ? attempt
            : stream.sequenceOf(subject, move.number());
    if (broughtBy == null
        || stores.entry(subject, sequence) != null
        || (broughtBy.arrivedAs(stream, subject, move.number())
            && !mayBeInTheTail(broughtBy, subject, sequence))) {
      changeIfLive(subject, sequence, change, marked);
      return;
    }
    var moved = new MessageRecord().clear(memo.tag());
    change.accept(moved);
    // It may have come again while that shard was silent.
    Consumer<Boolean> noted =
        sure -> {
          if (!sure || isOver.getAsBoolean()) {
            marked.accept(false);
            return;
          }
          if (broughtBy.arrivedAs(stream, subject, move.number())
              && StrandedLease.awaiting(stores, subject, broughtBy) != null)
            searchCopies.accept(subject);
          changeIfLive(subject, broughtBy.arrivalIn(stream, subject), change, marked);
        };
    shard.strandedLeases().movedOn(subject, broughtBy, moved, noted);
  }

  /**
   * The survivor may have logged a copy that the lost majority then took under another serial
   * number. No row says so, but that number lies past all that the survivor had.
   */
  private boolean mayBeInTheTail(MoveId arrival, long subject, long sequence) {
    if (!arrival.isCopy() || arrival.arrivalIn(stores.stream(), subject) != 0) return false;
    long leap = stores.stream().losses() << StateMachine.LEAP_BITS;
    var oldest = stores.entryAfter(subject, 0);
    if (oldest == null || Math.max(oldest.sequence(), sequence) > leap) return false;
    var next = stores.entryAfter(subject, sequence);
    return sequence == 0 || next == null || next.sequence() > leap;
  }

  private void changeIfLive(
      long subject, long sequence, Consumer<MessageRecord> change, Consumer<Boolean> marked) {
    var view = shard.views().get(subject);
    var entry = stores.entry(subject, sequence);
    if (view == null || entry == null || view.stateOf(sequence) == null) {
      marked.accept(!shard.views().isLoading(subject));
      return;
    }
    var record = new MessageRecord();
    if (!stores.read(subject, sequence, record)) record.clear(entry.tag());
    change.accept(record);
    stores.put(
        subject,
        sequence,
        record,
        Replica.NO_DEADLINE,
        WriteListener.of(outcome -> marked.accept(outcome instanceof WriteOutcome.Written)));
  }
}
