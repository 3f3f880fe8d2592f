package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.call.LostSends;
import org.jspecify.annotations.Nullable;

/**
 * All that a call must pass on account of accepted losses. Nearly always every queue is {@link
 * Standing#OPEN}, and a call reads only that.
 *
 * <p>Invariant: <b>whatever can end that calls {@link #review} before the next call comes.</b> To
 * miss the way back only costs time.
 */
public final class ShardGate implements LostSends {
  private static final Reply CLOSED = new Reply.Refused(Refusal.STALE_ROUTE);

  private final Shard shard;
  private boolean isOpenToAll;

  public ShardGate(Shard shard) {
    this.shard = shard;
  }

  public void review() {
    isOpenToAll =
        !shard.views().areSuspended()
            && !shard.recall().isRunning()
            && !shard.arrivalNoter().isBehind()
            && !shard.mayHaveOldLoss();
  }

  /** The reply in place of that call, or null if it may go on. */
  public @Nullable Reply obstacleTo(CallKind kind, long subject) {
    if (isOpenToAll) return null;
    if (standingOf(subject).holdsBack(kind)
        || (kind.effect() == CallKind.Effect.ENDS_MESSAGES
            && shard.arrivalNoter().isBehind(subject)))
      return new Reply.Retry(shard.stores().state().replica().leader());
    return kind.need() != CallKind.Need.STORES && shard.awaitsCopy(subject) ? CLOSED : null;
  }

  @Override
  public @Nullable Refusal unlessFound(long subject, long attempt) {
    if (isOpenToAll || !shard.recall().mayLackKey(subject, attempt)) return null;
    return Refusal.KEY_MAY_BE_LOST;
  }

  private Standing standingOf(long subject) {
    if (shard.missesALoss()) return Standing.UNKNOWN;
    return shard.views().areSuspended() ? Standing.RECOVERING : shard.recall().standingOf(subject);
  }
}
