package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.function.Consumer;

/**
 * Tells a message that a loss took from the stream from one that had been deleted or purged. The
 * recovery finishes both alike, and only the first may be moved here again. So a queue that takes
 * moves first notes its floor and the time. So does the shard as a whole, as the subject 0.
 */
public final class LossNotes {
  private LossNotes() {}

  /** False means "not known". */
  static void write(Stores stores, long subject, Consumer<Boolean> done) {
    var profile = stores.profile(subject);
    if (profile.arrivalsFrom() == 0 || profile.dropped()) done.accept(true);
    else create(stores, subject, done);
  }

  static void beginRecovery(Stores stores, Consumer<Boolean> done) {
    create(stores, 0, done);
  }

  /**
   * When the recovery from the stream's last loss first began. A record is retired only after its
   * body's release, so one whose body is still here went before then.
   */
  public static long recoveryMillis(Stores stores) {
    var note = new Decoder();
    long key = Spaces.lossNoteKey(stores.stream().losses());
    if (stores.state().read(Spaces.SHARD, key, note) == 0) return stores.stateMillis();
    var _ = note.number();
    return note.number();
  }

  /** An earlier note of that loss stays. */
  private static void create(Stores stores, long subject, Consumer<Boolean> done) {
    long losses = stores.stream().losses();
    if (losses == 0) {
      done.accept(true);
      return;
    }
    long floor = stores.state().floor(Spaces.messages(subject)).key();
    long nowMillis = stores.stateMillis();
    stores.putNote(
        subject,
        Spaces.lossNoteKey(losses),
        0,
        out -> out.number(floor).number(nowMillis),
        WriteListener.of(outcome -> done.accept(!(outcome instanceof WriteOutcome.Failed))));
  }

  /** Whether the state store had that message as gone before the loss that followed its arrival. */
  public static boolean hadEnded(Stores stores, long subject, long sequence) {
    long space = Spaces.profile(subject);
    long key =
        stores.state().keyAfter(space, Spaces.lossNoteKey(sequence >>> StateMachine.LEAP_BITS));
    if (sequence == 0 || key >= Spaces.strandedKey(0)) return false;
    var note = new Decoder();
    var _ = stores.state().read(space, key, note);
    long floor = note.number();
    long notedMillis = note.number();
    var record = new MessageRecord();
    stores.read(subject, sequence, record);
    // A purge does not reach a message that has left, and its source may have the last copy.
    if (record.isForwarded()) return false;
    return sequence <= floor || (record.isFinished() && record.finishedMillis() < notedMillis);
  }
}
