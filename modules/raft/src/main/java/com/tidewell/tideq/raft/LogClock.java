package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;

/**
 * A group's log time. It runs on the leader's monotonic clock and reaches followers in heartbeats.
 * A new leader goes on from the last time that it was told, so it stands still during an outage.
 */
final class LogClock {
  private final Loop loop;
  private final RaftSettings settings;
  private long reachedMillis;
  private long reachedAtMillis;
  private long sourceTerm;
  private boolean running;

  LogClock(Loop loop, RaftSettings settings) {
    this.loop = loop;
    this.settings = settings;
    reachedAtMillis = loop.nowMillis();
  }

  /** Exact on the leader. Elsewhere it runs a little ahead of the last heartbeat. */
  long nowMillis() {
    long now = loop.nowMillis();
    long elapsed = now - reachedAtMillis;
    if (!running) return reachedMillis + Math.min(elapsed, settings.heartbeatMillis());
    // Every tick reads the clock, so a longer gap was a pause, which is an outage too.
    reachedMillis += Math.min(elapsed, settings.electionMillis());
    reachedAtMillis = now;
    return reachedMillis;
  }

  /** A time that some leader has really reached. */
  long reachedMillis() {
    return reachedMillis;
  }

  /** A new leader's time replaces an old one's even if it is lower, lest the lead add up. */
  void heard(long term, long timeMillis) {
    if (term == sourceTerm && timeMillis <= reachedMillis) return;
    sourceTerm = term;
    reachedMillis = timeMillis;
    reachedAtMillis = loop.nowMillis();
  }

  void start(long newestEntryMillis) {
    reachedMillis = Math.max(reachedMillis, newestEntryMillis);
    reachedAtMillis = loop.nowMillis();
    running = true;
  }

  void stop() {
    running = false;
  }
}
