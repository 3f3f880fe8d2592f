package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.move.MoveMemo;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.BooleanSupplier;

/**
 * Says where a loss may have taken the dedup key of a message that lives on in another shard. No
 * disk has such a key, so for one dedup window a possible resend is only looked up there.
 *
 * <p>A queue is clear once every shard has listed its moves, and none of them leads back to a
 * message that the survivor lacks. A topic never is, since nobody lists its copies.
 */
final class LostKeys {
  private final Stores stores;
  private final int ownShard;
  private final long newestRevision;
  private final BooleanSupplier areAllListed;

  /** In the state store's time, which never runs fast. */
  private final long recoveryMillis;

  private final LongSet origins = new LongOpenHashSet();
  private boolean isAnyOriginUnknown;

  LostKeys(Shard shard, BooleanSupplier areAllListed) {
    this.areAllListed = areAllListed;
    stores = shard.stores();
    ownShard = shard.part(0).shard();
    newestRevision = Recovered.read(stores).newestRevision();
    recoveryMillis = LossNotes.recoveryMillis(stores);
  }

  /** Another shard has taken that move from this one. */
  void heardOf(Reply.TakenMove move) {
    if (haveExpired() || Tag.isCopy(move.tag())) return;
    long subject = move.source();
    long sequence = stores.stream().sequenceOf(subject, move.number());
    boolean cameSince = sequence >>> StateMachine.LEAP_BITS == stores.stream().losses();
    if (cameSince || stores.entry(subject, sequence) != null) return;
    var before = MoveMemo.decode(move.memo()).broughtBy();
    if (before == null) origins.add(subject);
    else if (before.count() > 1) isAnyOriginUnknown = true;
    else if (before.source().shard() == ownShard) origins.add(before.source().subject());
  }

  /** Some shard has a message, and nothing says where that had come from. */
  void heardOfAGap() {
    isAnyOriginUnknown = true;
  }

  boolean haveExpired() {
    return stores.stream().losses() == 0 || ageMillis() > Stream.DEDUP_WINDOW_MILLIS;
  }

  /** For a send with that {@link AttemptTag}. */
  boolean mayInclude(long subject, long attempt) {
    if (haveExpired() || Part.revisionOf(subject) > newestRevision) return false;
    long recoverySeconds = (stores.loop().wallMillis() - ageMillis()) / 1000;
    if (AttemptTag.isFirstAfter(attempt, recoverySeconds)) return false;
    return isAnyOriginUnknown
        || !areAllListed.getAsBoolean()
        || origins.contains(subject)
        || stores.profile(subject).isTopic();
  }

  private long ageMillis() {
    return stores.stateMillis() - recoveryMillis;
  }
}
