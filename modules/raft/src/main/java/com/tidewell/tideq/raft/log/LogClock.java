package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.raft.RaftSettings;

/**
 * A group's log time. It runs on the leader's monotonic clock and reaches followers in heartbeats.
 * A new leader goes on from the last time that it was told, so it stands still during an outage.
 *
 * <p>Two leaders' clocks differ: one that is cut off runs on while its successor's has yet to
 * start. So a reading counts only beside an entry of its own term. To go on from any other would
 * make time leap past that entry, and cut its lease or delay short.
 */
public final class LogClock {
  /** A time that the leader of that term has really reached. */
  public record Reading(long term, long millis) implements Encodable {
    public static final Reading NONE = new Reading(0, 0);

    @Override
    public void encode(Encoder out) {
      out.number(term).number(millis);
    }

    public static Reading decode(Decoder in) {
      return new Reading(in.number(), in.number());
    }
  }

  private final Loop loop;
  private final RaftSettings settings;
  private long reachedMillis;
  private long reachedAtMillis;
  private long sourceTerm;
  private boolean running;
  private boolean isHeld;
  private long pausedMillis;

  public LogClock(Loop loop, RaftSettings settings) {
    this.loop = loop;
    this.settings = settings;
    reachedAtMillis = loop.nowMillis();
  }

  /** Exact on the leader. Elsewhere it runs a little ahead of the last heartbeat. */
  public long nowMillis() {
    long now = loop.nowMillis();
    long elapsed = now - reachedAtMillis;
    if (!running) return reachedMillis + Math.min(elapsed, settings.heartbeatMillis());
    // Every tick reads the clock, so a longer gap was a pause, which is an outage too.
    long counted = Math.min(elapsed, settings.electionMillis());
    if (!isHeld) reachedMillis += counted;
    pausedMillis += elapsed - counted;
    reachedAtMillis = now;
    return reachedMillis;
  }

  /** All that it has left out for pauses of this process, up to now. */
  public long pausedMillis() {
    var _ = nowMillis();
    return pausedMillis;
  }

  /** The time by this clock if it goes with the log, and otherwise that of the newest entry. */
  public long nowMillis(RaftLog log) {
    return Math.max(sourceTerm == log.lastTerm() ? nowMillis() : 0, log.lastTimeMillis());
  }

  public Reading reading() {
    return new Reading(sourceTerm, reachedMillis);
  }

  public void heard(long term, long timeMillis, RaftLog log) {
    if (term != log.lastTerm() || (term == sourceTerm && timeMillis <= reachedMillis)) return;
    sourceTerm = term;
    reachedMillis = timeMillis;
    reachedAtMillis = loop.nowMillis();
  }

  public void start(long term, RaftLog log) {
    reachedMillis =
        Math.max(sourceTerm == log.lastTerm() ? reachedMillis : 0, log.lastTimeMillis());
    sourceTerm = term;
    reachedAtMillis = loop.nowMillis();
    running = true;
    isHeld = false;
  }

  /** On a leader: stops the time, or lets it go on. */
  public void setHeld(boolean held) {
    var _ = nowMillis();
    isHeld = held;
  }

  public void stop() {
    running = false;
  }
}
