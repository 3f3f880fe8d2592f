package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the state store what only the stream knows of one subject after a loss. A message whose
 * body the stream lacks is gone, whether it was released or never arrived.
 *
 * <ol>
 *   <li>The floor is raised over what the stream knows to be purged.
 *   <li>Each record without a body is finished. If a move may bring that message again, its lease
 *       becomes one of the {@link StrandedLeases}.
 *   <li>Each run of released numbers gets a finished record at its start, for the {@code
 *       ViewLoader}.
 *   <li>A sleeper that the state store knows to have woken is woken again.
 *   <li>The profile learns of delayed and moved messages. That of a deleted queue is listed again,
 *       so that its bodies are swept.
 * </ol>
 *
 * <p>The other way needs no step: the sweeper releases what the state store has as gone.
 */
final class SubjectRepair implements Stream.Visitor {
  private static final int READS_PER_TURN = 2048;
  private static final int WRITES_PER_TURN = 128;

  private record Write(
      long sequence, @Nullable MessageRecord record, @Nullable StrandedLease stranded) {}

  private final Reconciler pass;
  private final Stores stores;
  private final long subject;
  private final Consumer<Boolean> done;
  private final List<Write> writes = new ArrayList<>();

  private final List<Long> overslept = new ArrayList<>();
  private int reads;

  /** The last message that the present step has dealt with. */
  private long after;

  private long firstDelayed;
  private long firstMoved;

  SubjectRepair(Reconciler pass, Stores stores, long subject, Consumer<Boolean> done) {
    this.pass = pass;
    this.stores = stores;
    this.subject = subject;
    this.done = done;
  }

  void start() {
    LossNotes.write(stores, subject, pass.then(this::closePurged, done));
  }

  private void closePurged() {
    long purgedThrough = stores.stream().closedThrough(subject);
    stores.raiseFloor(subject, purgedThrough, pass.then(this::finishRecords, done));
  }

  private void finishRecords() {
    long floor = floor();
    for (long key = stores.recordAfter(subject, after);
        key != SequenceSet.NONE;
        key = stores.recordAfter(subject, after)) {
      if (isTurnOver()) {
        endTurn(this::finishRecords);
        return;
      }
      reads++;
      after = key;
      var record = new MessageRecord();
      stores.read(subject, key, record);
      boolean isOver = record.isFinished() || (record.isLeased() && key <= floor);
      if (!isOver && stores.entry(subject, key) == null) finish(key, record);
      else if (isOver && record.broughtBy() != null) noteEnd(key);
    }
    after = Math.max(floor, stores.stream().releasedThrough(subject));
    endTurn(this::markReleasedRuns);
  }

  private void markReleasedRuns() {
    stores.stream().scan(subject, after, this);
    if (isTurnOver()) {
      endTurn(() -> wakeOverslept(this::markReleasedRuns));
      return;
    }
    if (after < stores.stream().last(subject)) markRunFrom(after + 1);
    endTurn(() -> wakeOverslept(this::amendProfile));
  }

  @Override
  public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
    if (sequence > after + 1) markRunFrom(after + 1);
    if (firstDelayed == 0 && Tag.delaySeconds(tag) > 0) firstDelayed = sequence;
    if (firstMoved == 0 && Tag.isMoved(tag)) firstMoved = sequence;
    if (SleepTag.isAsleep(tag) && isKnownToState(sequence)) overslept.add(sequence);
    reads++;
    after = sequence;
    return !isTurnOver();
  }

  private void markRunFrom(long first) {
    if (!isKnownToState(first)) finish(first, new MessageRecord().clear(0));
  }

  private boolean isKnownToState(long sequence) {
    return stores.isRetired(subject, sequence)
        || stores.read(subject, sequence, new MessageRecord());
  }

  private void wakeOverslept(Runnable next) {
    var turn = List.copyOf(overslept);
    overslept.clear();
    var goOn = pass.then(next, done);
    Gather.<Long, StreamOutcome>all(
        turn,
        (sequence, woken) -> stores.stream().sleep().wakeOne(subject, sequence, woken),
        all -> goOn.accept(all.stream().allMatch(StreamOutcome.Done.class::isInstance)));
  }

  private void amendProfile() {
    var profile = stores.profile(subject);
    var amended = profile.withDelaysFrom(firstDelayed).withArrivalsFrom(firstMoved);
    if (profile.dropped()) stores.unarchive(Spaces.profile(subject), ifWritten(done));
    else if (profile.equals(Profile.NONE) || amended.equals(profile)) done.accept(true);
    else stores.putProfile(subject, _ -> amended, ifWritten(done));
  }

  private void finish(long sequence, MessageRecord record) {
    var stranded = StrandedLease.of(stores, subject, sequence);
    writes.add(new Write(sequence, record.finishBodiless(stores.stateMillis()), stranded));
  }

  private void noteEnd(long sequence) {
    var stranded = StrandedLease.of(stores, subject, sequence);
    if (stranded == null) return;
    if (stranded.lease().isLeased()) stranded.lease().expire(stores.stateMillis());
    writes.add(new Write(sequence, null, stranded));
  }

  private void write(Write write, Consumer<Boolean> written) {
    stores.state().beginTogether();
    if (write.stranded != null)
      write.stranded.create(stores, ifWritten(write.record == null ? written : _ -> {}));
    if (write.record != null)
      stores.put(subject, write.sequence, write.record, Replica.NO_DEADLINE, ifWritten(written));
    stores.state().endTogether();
  }

  private boolean isTurnOver() {
    return reads >= READS_PER_TURN || writes.size() >= WRITES_PER_TURN;
  }

  private void endTurn(Runnable next) {
    var turn = List.copyOf(writes);
    writes.clear();
    reads = 0;
    var goOn = pass.then(next, done);
    Gather.<Write, Boolean>all(
        turn,
        this::write,
        all -> stores.loop().inBackground(() -> goOn.accept(!all.contains(false))));
  }

  private long floor() {
    return stores.state().floor(Spaces.messages(subject)).key();
  }

  private static WriteListener ifWritten(Consumer<Boolean> done) {
    return WriteListener.of(outcome -> done.accept(outcome instanceof WriteOutcome.Written));
  }
}
