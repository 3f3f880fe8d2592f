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

  public final FailureDetector detector;
  public final CatchUpBudget catchUpBudget;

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
    catchUpBudget = new CatchUpBudget(periodMillis);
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
    catchUpBudget.tick(meter.lastLateMillis());
    if (latencyProbes.crowding().isSwamped()) catchUpBudget.seekRelief();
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
