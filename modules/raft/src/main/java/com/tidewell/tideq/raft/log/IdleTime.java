package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;

/**
 * Saves the log time of a group that writes no entries. What is not saved is lost when all its
 * replicas restart, and every running timer grows by as much.
 *
 * <p>Each lease began with an entry, so it is at least as old as the log is idle. The period
 * therefore grows with that time: a lease gains a small share of its length at most, and a group
 * that stays idle writes once a minute.
 */
public final class IdleTime {
  private static final long LONGEST_PERIOD_MILLIS = 60_000;
  private static final long SHORTEST_PERIOD_MILLIS = LONGEST_PERIOD_MILLIS / 32;
  private static final int PERIODS_PER_IDLE_TIME = 32;

  private final Core<?> core;
  private final Group group;
  private long lastTickMillis;

  public IdleTime(Core<?> core) {
    this.core = core;
    group = core.group;
    lastTickMillis = group.loop.nowMillis();
  }

  /** The periods divide each other and are aligned, so all groups of a node share one write. */
  public void tick() {
    long now = group.loop.nowMillis();
    long period = periodMillis();
    boolean isDue = Math.floorDiv(now, period) != Math.floorDiv(lastTickMillis, period);
    lastTickMillis = now;
    if (!isDue) return;
    long saved = Math.max(core.log.lastTimeMillis(), core.hardStateLog.state().time().millis());
    if (core.clock.reading().millis() - saved > group.settings.electionMillis())
      core.hardStateLog.saveTime();
  }

  private long periodMillis() {
    if (!core.machine.runsLeases()) return LONGEST_PERIOD_MILLIS;
    long idleMillis = core.clock.nowMillis(core.log) - core.log.lastTimeMillis();
    long period = LONGEST_PERIOD_MILLIS;
    while (period > SHORTEST_PERIOD_MILLIS && period * PERIODS_PER_IDLE_TIME > idleMillis)
      period /= 2;
    return period;
  }
}
