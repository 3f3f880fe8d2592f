package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.retry.DedupRows;
import com.tidewell.tideq.stream.retry.KeyClock;
import org.jspecify.annotations.Nullable;

/**
 * A proposer's part in judging dedup IDs. The log decides whether a send is stored. Whether one
 * that is not may be called a duplicate changes no state, and is decided here by the {@link
 * KeyClock}, whose readings this also proposes.
 *
 * <p>Arrivals are the latest possible, by the loop's clock.
 */
final class NamedSends {
  /** So that a batch which has passed is not found in doubt after all. */
  private static final long BATCH_MARGIN_MILLIS = 100;

  /** After a shorter outage, a key that is not yet applied is far from its end. */
  private static final long LONG_OUTAGE_MILLIS = Stream.DEDUP_ID_MILLIS / 2;

  private static final long WATCH_MILLIS = 1_000;

  private final StreamContext context;
  private final Replica<PendingWrite> replica;

  /** The latest reading that has been proposed, until its outcome is known. */
  private KeyClock.@Nullable Reading proposed;

  private long proposedLogMillis;

  NamedSends(StreamContext context, Replica<PendingWrite> replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Whether the five minutes of the message that it has matched may have been over. */
  boolean isInDoubt(long subject, Stream.Key key, long sequence, long arrivedMillis) {
    if (key.attempt() != AttemptTag.NAMED) return false;
    var keys = context.state().sendKeys();
    for (var entry : keys.entriesOf(subject, key, replica.appliedTimeMillis())) {
      if (entry.sequence() == sequence) return mayHaveEnded(entry, arrivedMillis);
    }
    return true;
  }

  /** The same ahead of the log, for a batch, whose later messages must not overtake this one. */
  boolean willBeInDoubt(Append append, long arrivedMillis) {
    if (context.isClosed() || append.attempt != AttemptTag.NAMED) return false;
    var state = context.state();
    if (!state.dedup().mayHave(append)) return false;

    var entry =
        state
            .sendKeys()
            .findNamed(append.subject, append.key(), append.sinceMillis, replica.timeMillis());
    return entry != null && mayHaveEnded(entry, arrivedMillis + BATCH_MARGIN_MILLIS);
  }

  /** Whether keys from before a long outage may still be unknown to {@link #willBeInDoubt}. */
  boolean mayLackOldKeys() {
    return proposed != null
        && context
                .state()
                .keyClock()
                .missedMillis(context.loop().clusterClock(), replica.timeMillis())
            > LONG_OUTAGE_MILLIS;
  }

  /**
   * Goes on for good. Clocks that are set back would hide as much of a stop of all nodes, unless
   * the log has them from before and from after.
   */
  void watchClocks() {
    context.later(
        WATCH_MILLIS,
        () -> {
          if (replica.isLeader()
              && replica.version().atLeast(ClusterVersion.V10)
              && context.state().hasKeys()
              && context.state().keyClock().hasReadings()) readClocksIfDue(Replica.NO_DEADLINE);
          watchClocks();
        });
  }

  /** Call it just before a named key is proposed, with that append's deadline. */
  void readClocksIfDue(long deadlineMillis) {
    if (context.isClosed()) return;
    var clock = context.loop().clusterClock();
    long logMillis = replica.timeMillis();
    if (proposed != null
        ? proposed.isBehind(clock, logMillis - proposedLogMillis)
        : context.state().keyClock().isCurrent(clock, logMillis)) return;
    var reading = KeyClock.Reading.of(clock);
    proposed = reading;
    proposedLogMillis = logMillis;
    replica.submit(
        new Command.ReadClocks(reading, replica.version().atLeast(ClusterVersion.V10)),
        deadlineMillis,
        new GatheredOutcomes(
            1,
            _ -> {
              if (reading.equals(proposed)) proposed = null;
            }));
  }

  private boolean mayHaveEnded(DedupRows.Entry entry, long arrivedMillis) {
    if (entry.key().attempt() != AttemptTag.ANY) return false;
    var loop = context.loop();
    long ageMillis =
        context
            .state()
            .keyClock()
            .greatestAgeMillis(
                entry, context.unreadKeys, loop.clusterClock(), replica.timeMillis());
    return ageMillis > Stream.DEDUP_ID_MILLIS + loop.nowMillis() - arrivedMillis;
  }
}
