package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.state.WriteListener;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one of the {@link StrandedLeases}: a note beside the queue's profile, where no
 * floor closes it. A receipt finds it by its sequence number. A message finds it by its move,
 * through an index entry.
 *
 * @param sequence that of the lost arrival, or a stand-in if neither store saw it
 * @param revision the note's, or 0 before it is written
 * @param carriedTo the message's next sequence number, or 0 while that is awaited
 * @param isGap whether it is one of the {@link MoveGaps}, and so stays open once it is carried
 * @param lease the record as the loss and then its receipt left it, or the move that had followed
 */
public record StrandedLease(
    long subject, long sequence, long revision, long carriedTo, boolean isGap, MessageRecord lease)
    implements Encodable {
  private static final WriteListener UNHEARD = WriteListener.of(_ -> {});

  static @Nullable StrandedLease read(Stores stores, long subject, long sequence) {
    if (lossesBefore(sequence) >= stores.stream().losses()) return null;
    var in = new Decoder();
    long revision = stores.state().read(Spaces.profile(subject), Spaces.strandedKey(sequence), in);
    if (revision == 0) return null;
    return new StrandedLease(
        subject, sequence, revision, in.number(), in.bool(), new MessageRecord().decode(0, in));
  }

  public static @Nullable StrandedLease after(Stores stores, long subject, long sequence) {
    long key = stores.state().keyAfter(Spaces.profile(subject), Spaces.strandedKey(sequence));
    return key < Spaces.STRANDED_INDEX ? read(stores, subject, key - Spaces.strandedKey(0)) : null;
  }

  public static boolean isAnyIn(Stores stores, long subject) {
    return stores.stream().losses() > 0 && after(stores, subject, 0) != null;
  }

  public static @Nullable StrandedLease awaiting(Stores stores, long subject, MoveId move) {
    for (long losses = stores.stream().losses() - 1; losses >= 0; losses--) {
      var in = new Decoder();
      long key = Spaces.strandedIndexKey(move, losses);
      if (stores.state().read(Spaces.profile(subject), key, in) == 0) continue;
      var found = read(stores, subject, in.number());
      if (found != null
          && (found.isWaiting() || found.isGap)
          && found.move().trail() == move.trail()) return found;
    }
    return null;
  }

  /** For a record whose body is gone. Null if it has a note, or no move can bring that again. */
  static @Nullable StrandedLease of(Stores stores, long subject, long sequence) {
    var lease = new MessageRecord();
    stores.read(subject, sequence, lease);
    var move = lease.broughtBy();
    if (move == null
        || lossesBefore(sequence) >= stores.stream().losses()
        || move.arrivalIn(stores.stream(), subject) == sequence
        || (move.isCopy()
            && move.arrivedAs(stores.stream(), subject, stores.stream().serial(subject, sequence))))
      return null;
    // One that had left comes again only if its next queue has lost it too. A lease may wait there.
    if (lease.isPinned()) lease.moveAs(lease);
    return new StrandedLease(subject, sequence, 0, 0, /* isGap= */ false, lease)
        .ifKeysAreFree(stores);
  }

  /** For a move that only its target knew of. Null if it has had a note. */
  static @Nullable StrandedLease recalled(Stores stores, long subject, MessageRecord moved) {
    if (stores.stream().losses() == 0) return null;
    long standIn = standIn(stores, moved.number());
    boolean isGap = !Invariant.present(moved.broughtBy(), "a lost arrival").isKnown();
    return new StrandedLease(subject, standIn, 0, 0, isGap, moved).ifKeysAreFree(stores);
  }

  /** No message reaches the upper half of the numbers that the last loss has leapt over. */
  static long standIn(Stores stores, long seed) {
    long leapt = stores.stream().losses() << StateMachine.LEAP_BITS;
    return leapt - 1 - Math.floorMod(seed, 1L << (StateMachine.LEAP_BITS - 1));
  }

  /** A double of the message, left by an earlier loss, may have used up the index's key. */
  private @Nullable StrandedLease ifKeysAreFree(Stores stores) {
    boolean isRetired =
        LongStream.of(indexKey(), Spaces.strandedKey(sequence))
            .anyMatch(key -> stores.state().retiredAfter(Spaces.profile(subject), key - 1) == key);
    return isRetired || read(stores, subject, sequence) != null ? null : this;
  }

  public boolean isWaiting() {
    return carriedTo == 0;
  }

  public MoveId move() {
    return Invariant.present(lease.broughtBy(), "the move of a stranded lease");
  }

  /** The caller has it win or lose together with the end of the message's record. */
  void create(Stores stores, WriteListener listener) {
    long indexRevision = stores.state().read(Spaces.profile(subject), indexKey(), new Decoder());
    stores.putNote(subject, indexKey(), indexRevision, out -> out.number(sequence), UNHEARD);
    put(stores, listener);
  }

  /** The caller has it win or lose together with the message's new record. */
  void markCarried(Stores stores, long to, WriteListener listener) {
    new StrandedLease(subject, sequence, revision, to, isGap, lease).put(stores, listener);
  }

  void expect(Stores stores, MoveId next, WriteListener listener) {
    lease.setBroughtBy(next);
    put(stores, listener);
  }

  void replace(Stores stores, MessageRecord later, long deadlineMillis, WriteListener listener) {
    var next = new StrandedLease(subject, sequence, revision, carriedTo, isGap, later);
    stores.putNote(subject, Spaces.strandedKey(sequence), revision, next, deadlineMillis, listener);
  }

  void remove(Stores stores, WriteListener listener) {
    long indexRevision = stores.state().read(Spaces.profile(subject), indexKey(), new Decoder());
    if (indexRevision != 0) stores.retireNote(subject, indexKey(), indexRevision, UNHEARD);
    stores.retireNote(subject, Spaces.strandedKey(sequence), revision, listener);
  }

  @Override
  public void encode(Encoder out) {
    out.number(carriedTo).bool(isGap).value(lease);
  }

  private void put(Stores stores, WriteListener listener) {
    stores.putNote(subject, Spaces.strandedKey(sequence), revision, this, listener);
  }

  private long indexKey() {
    return Spaces.strandedIndexKey(move(), lossesBefore(sequence));
  }

  private static long lossesBefore(long sequence) {
    return sequence >>> StateMachine.LEAP_BITS;
  }
}
