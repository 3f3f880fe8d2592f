package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Stream;

/**
 * Says where a loss may have taken the dedup key of a message that lives on, in another shard or
 * with a worker. No disk need have a trace of either, so that is every subject from before the
 * recovery. For one dedup window a possible resend is only looked up there.
 */
final class LostKeys {
  private final Stores stores;
  private final long newestRevision;

  /** In the state store's time, which never runs fast. */
  private final long recoveryMillis;

  LostKeys(Stores stores) {
    this.stores = stores;
    newestRevision = Recovered.read(stores).newestRevision();
    recoveryMillis = LossNotes.recoveryMillis(stores);
  }

  boolean haveExpired() {
    return stores.stream().losses() == 0 || ageMillis() > Stream.DEDUP_WINDOW_MILLIS;
  }

  /** For a send with that {@link AttemptTag}. */
  boolean mayInclude(long subject, long attempt) {
    if (haveExpired() || Part.revisionOf(subject) > newestRevision) return false;
    long recoverySeconds = (stores.loop().wallMillis() - ageMillis()) / 1000;
    return !AttemptTag.isFirstAfter(attempt, recoverySeconds);
  }

  private long ageMillis() {
    return stores.stateMillis() - recoveryMillis;
  }
}
