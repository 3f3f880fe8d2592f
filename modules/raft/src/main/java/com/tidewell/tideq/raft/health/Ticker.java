package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.replica.StallLog;
import com.tidewell.tideq.storage.Storage;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One timer for all the groups of a loop, so that their heartbeats leave in one write a peer. How
 * late it fires is how the node knows that it is slow, or has been stalled.
 */
public final class Ticker {
  private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

  private static final int USUAL_LATE_MILLIS = 2;
  private static final int REST_PER_LATENESS = 8;

  public final FailureDetector detector;

  private final Loop loop;
  private final long periodMillis;
  private final DelayMeter meter;
  private final LatencyProbes latencyProbes;
  private final Collection<Ticker> ofNode;
  private final List<Runnable> tasks = new CopyOnWriteArrayList<>();
  private boolean scheduled;
  private long dueMillis;
  private Delays nodeDelays = Delays.NONE;

  /** Null while it does not tick. */
  private volatile @Nullable Delays ownDelays;

  public Ticker(
      Loop loop,
      Storage storage,
      RaftSettings settings,
      LatencyProbes latencyProbes,
      Collection<Ticker> ofNode) {
    this.latencyProbes = latencyProbes;
    this.loop = loop;
    this.ofNode = ofNode;
    periodMillis = settings.heartbeatMillis();
    detector = new FailureDetector(loop, settings);
    meter = new DelayMeter(loop, storage, periodMillis);
  }

  /** When {@link Loop#onNextBeat} is due. */
  static long nextBeatMillis(Loop loop, long periodMillis) {
    return (Math.floorDiv(loop.nowMillis(), periodMillis) + 1) * periodMillis;
  }

  /** Returns what ends the ticks. */
  public Runnable add(Runnable task) {
    tasks.add(task);
    schedule();
    return () -> tasks.remove(task);
  }

  long loopLateMicros() {
    return Objects.requireNonNullElse(ownDelays, Delays.NONE).loopHighMicros();
  }

  public Delays nodeDelays() {
    return nodeDelays;
  }

  /**
   * How long this loop puts off a step of giving a peer what it lacks. Those that give are the ones
   * that do the peer's work meanwhile, and may not have even the background's share to spare.
   */
  public long catchUpRestMillis() {
    // Even a loop that is nearly full is often on time.
    long lateMillis = Math.max(meter.lastLateMillis(), loopLateMicros() / 1000);
    // It must be over by the next tick, which may be all that wakes the sender.
    long mostMillis = periodMillis * 3 / 4;
    return Math.clamp(REST_PER_LATENESS * (lateMillis - USUAL_LATE_MILLIS), 0, mostMillis);
  }

  private void schedule() {
    if (scheduled || tasks.isEmpty()) return;
    scheduled = true;
    dueMillis = nextBeatMillis(loop, periodMillis);
    detector.expectTick(dueMillis);
    loop.onNextBeat(periodMillis, this::tick);
  }

  private void tick() {
    scheduled = false;
    long lateMillis = Math.max(0, loop.nowMillis() - dueMillis);
    if (lateMillis >= StallLog.STALL_MILLIS)
      LOG.warn(
          "A loop stood still for {} ms: the process was paused, or a turn ran long", lateMillis);
    detector.tick(lateMillis);
    measure(lateMillis);
    schedule();
    tasks.forEach(Runnable::run);
  }

  private void measure(long lateMillis) {
    nodeDelays = meter.tick(lateMillis, latencyProbes.link());
    ownDelays = tasks.isEmpty() ? null : nodeDelays;
    for (var other : ofNode) {
      var delays = other.ownDelays;
      if (delays != null) nodeDelays = nodeDelays.merge(delays);
    }
  }
}
