package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.retry.KeyClock;
import org.jspecify.annotations.Nullable;

/** Proposes the readings of the {@link KeyClock}. A stream whose clocks keep step needs one. */
final class ClockReader {
  private final StreamContext context;
  private final Replica<PendingWrite> replica;

  /** The latest that has been proposed, until its outcome is known. */
  private KeyClock.@Nullable Reading proposed;

  private long proposedLogMillis;

  ClockReader(StreamContext context, Replica<PendingWrite> replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Call it just before a named key is proposed, with that append's deadline. */
  void logIfDue(long deadlineMillis) {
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
        new Command.ReadClocks(reading),
        deadlineMillis,
        new GatheredOutcomes(
            1,
            _ -> {
              if (reading.equals(proposed)) proposed = null;
            }));
  }
}
