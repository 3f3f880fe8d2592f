package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a recovered shard's live messages, which begins the move of each that the {@link
 * MoveGaps} show to be stale. It reads the bodies of those that were moved here, and of topics'
 * copies where it is told to. Messages that come later are checked by {@link
 * StrandedLeases#expect}.
 */
final class StaleSearch {
  private static final int MESSAGES_PER_TURN = 256;

  private final Shard shard;
  private final Stores stores;
  private final MoveGaps gaps;
  private final LongPredicate readsCopies;
  private final BooleanSupplier isOver;
  private final Consumer<Boolean> done;
  private final MoveMemory memory;
  private final MoveMemory.Hold hold;
  private final long[] subjects;
  private int subjectsDone;
  private long after;
  private boolean isWhole = true;

  /** It gives whether it has dealt with every message. */
  StaleSearch(
      Shard shard,
      MoveGaps gaps,
      long[] subjects,
      LongPredicate readsCopies,
      BooleanSupplier isOver,
      Consumer<Boolean> done) {
    this.shard = shard;
    this.gaps = gaps;
    this.readsCopies = readsCopies;
    this.isOver = isOver;
    this.done = done;
    stores = shard.stores();
    memory = shard.moveMemory();
    hold = memory.newHold();
    this.subjects = subjects;
  }

  void start() {
    if (!shard.views().areAllLoaded()) done.accept(false);
    else stores.settleStream(0, this::endTurn);
  }

  private void endTurn(boolean isSure) {
    isWhole &= isSure;
    hold.set(0);
    if (subjectsDone == subjects.length) done.accept(isWhole);
    else stores.loop().inBackground(() -> hold.awaitTurn(stores.loop(), this::takeTurn));
  }

  private void takeTurn() {
    if (isOver.getAsBoolean()) {
      hold.set(0);
      done.accept(false);
      return;
    }
    long subject = subjects[subjectsDone];
    Gather.<Stores.Entry, Boolean>all(
        nextEntries(subject),
        (entry, checked) -> identify(subject, entry, checked),
        checked -> endTurn(!checked.contains(false)));
  }

  private List<Stores.Entry> nextEntries(long subject) {
    var entries = new ArrayList<Stores.Entry>();
    long bytes = 0;
    while (entries.size() < MESSAGES_PER_TURN && bytes < memory.batchBytes()) {
      var entry = stores.entryAfter(subject, after);
      if (entry == null) {
        subjectsDone++;
        after = 0;
        break;
      }
      entries.add(entry);
      after = entry.sequence();
      if (Tag.hasEnvelope(entry.tag()) && mayBeStale(subject, entry)) bytes += entry.bodyBytes();
    }
    return entries;
  }

  private void identify(long subject, Stores.Entry entry, Consumer<Boolean> checked) {
    if (!mayBeStale(subject, entry) || !isLive(subject, entry)) checked.accept(true);
    else if (!Tag.hasEnvelope(entry.tag())) check(subject, entry, null, checked);
    else
      stores.stream()
          .read(
              subject,
              entry.sequence(),
              body -> {
                if (body == null || isOver.getAsBoolean() || !isLive(subject, entry))
                  checked.accept(!isOver.getAsBoolean() && !isLive(subject, entry));
                else check(subject, entry, Envelope.open(entry.tag(), body).move(), checked);
              });
  }

  private boolean mayBeStale(long subject, Stores.Entry entry) {
    return !Tag.isCopy(entry.tag()) || readsCopies.test(subject);
  }

  private boolean isLive(long subject, Stores.Entry entry) {
    var view = shard.views().ifLoaded(subject);
    return view != null && view.stateOf(entry.sequence()) != null;
  }

  private void check(
      long subject, Stores.Entry entry, @Nullable MoveId broughtBy, Consumer<Boolean> checked) {
    long sequence = entry.sequence();
    int count = broughtBy == null ? 0 : broughtBy.count();
    long message =
        broughtBy == null
            ? MoveId.identity(shard.part(subject), stores.stream().serial(subject, sequence))
            : broughtBy.message();
    var gap = gaps.after(message, count);
    // It may have come again before this shard learned that it had left. That move is the nearest.
    var own = broughtBy == null ? null : StrandedLease.awaiting(stores, subject, broughtBy);
    var record = gap == null && own == null ? null : recordOf(subject, entry);
    // One that is on its way is checked where it arrives.
    if (record == null || record.isPinned() || (own != null && !own.lease().isPinned())) {
      checked.accept(true);
      return;
    }
    record.setBroughtBy(broughtBy);
    stores.state().beginTogether();
    if (own != null) {
      record.moveAs(own.lease());
      own.markCarried(stores, sequence, WriteListener.of(_ -> {}));
    } else if (gap != null) {
      gap.lead(record, count);
    }
    stores.put(
        subject,
        sequence,
        record,
        Replica.NO_DEADLINE,
        WriteListener.of(outcome -> checked.accept(outcome instanceof WriteOutcome.Written)));
    stores.state().endTogether();
  }

  private MessageRecord recordOf(long subject, Stores.Entry entry) {
    var record = new MessageRecord();
    return stores.read(subject, entry.sequence(), record) ? record : record.clear(entry.tag());
  }
}
