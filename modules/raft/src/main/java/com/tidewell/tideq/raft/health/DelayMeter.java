package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.Storage;
import java.util.Arrays;

/** Samples how late one loop's timers are, and how long the node's log waits for its disk. */
final class DelayMeter {
  private static final int TICKS = 12;

  /** A machine that is throttled in a rhythm may always run at the tick, but not on this beat. */
  private static final long PROBE_BEAT_MILLIS = 31;

  /** A healthy machine has such delays, and need not tell its peers. */
  private static final long LEAST_LATE_MICROS = 2_000;

  private static final long LEAST_SYNC_MICROS = 1_100;

  /** Above this, two loops could not take on the work of a third and keep any slack. */
  private static final double NO_SLACK_LOAD = 0.6;

  /** A loop that is late, and yet runs less than this, is not late because of its work. */
  private static final long STARVED_PERCENT = 30;

  private final Loop loop;
  private final Storage storage;
  private final long periodMillis;
  private final long[] loopMicros = new long[TICKS];
  private final long[] diskMicros = new long[TICKS];
  private final long[] cpuPercent = new long[TICKS];
  private final long[] sorted = new long[TICKS];
  private final Runnable probe = this::probe;
  private int next;
  private int busyTicks;
  private long recordedMillis;
  private long recordedCpuMillis;

  // The samples since then.
  private int samples;
  private int diskSamples;
  private long loopSumMillis;
  private long diskSumMillis;

  private long lastLateMillis;
  private long sampledAddress;
  private long syncedAddress;
  private boolean probing;
  private boolean probed;
  private long probeDueMillis;
  private long probeUntilMillis;

  DelayMeter(Loop loop, Storage storage, long periodMillis) {
    this.loop = loop;
    this.storage = storage;
    this.periodMillis = periodMillis;
  }

  Delays tick(long lateMillis, RoundTrip link) {
    // A tick that is on time may owe that to a rhythm, but one that is late is news.
    if (!probed || lateMillis >= PROBE_BEAT_MILLIS) sample(lateMillis);
    probed = false;
    // A late tick stands for those that it displaced, and one just after it for none.
    long periods = Math.round((double) (loop.nowMillis() - recordedMillis) / periodMillis);
    // One pause is not slowness.
    if (periods > 0) record(Math.min(periods, TICKS / 4));
    busyTicks = loop.load() > NO_SLACK_LOAD ? TICKS : Math.max(0, busyTicks - 1);
    probeUnlessIdle();
    long loopLowMicros = quartile(loopMicros, 1);
    return new Delays(
        loopLowMicros,
        quartile(loopMicros, 3),
        quartile(diskMicros, 1),
        quartile(diskMicros, 3),
        link,
        busyTicks > 0,
        loopLowMicros > 0 && quartile(cpuPercent, 2) < STARVED_PERCENT);
  }

  private void record(long periods) {
    long lateMicros = 1000 * loopSumMillis / samples;
    long syncMicros = 1000 * diskSumMillis / Math.max(1, diskSamples);
    long cpuMillis = loop.cpuMillis();
    long percent = 100 * (cpuMillis - recordedCpuMillis) / (loop.nowMillis() - recordedMillis);
    recordedCpuMillis = cpuMillis;
    for (long n = 0; n < periods; n++) {
      loopMicros[next] = lateMicros < LEAST_LATE_MICROS ? 0 : lateMicros;
      diskMicros[next] = syncMicros < LEAST_SYNC_MICROS ? 0 : syncMicros;
      cpuPercent[next] = percent;
      next = (next + 1) % TICKS;
    }
    recordedMillis = loop.nowMillis();
    samples = 0;
    diskSamples = 0;
    loopSumMillis = 0;
    diskSumMillis = 0;
  }

  /** The latest sample, which is about how long a call now waits for each turn. */
  long lastLateMillis() {
    return lastLateMillis;
  }

  /**
   * An idle node is spared the wake-ups. A late one may write nothing because all are overloaded.
   */
  private void probeUnlessIdle() {
    if (storage.syncedAddress() == syncedAddress && quartile(loopMicros, 3) == 0) return;
    syncedAddress = storage.syncedAddress();
    probeUntilMillis = loop.nowMillis() + periodMillis;
    if (!probing) scheduleProbe();
  }

  private void scheduleProbe() {
    probeDueMillis = Ticker.nextBeatMillis(loop, PROBE_BEAT_MILLIS);
    probing = probeDueMillis < probeUntilMillis;
    if (probing) loop.onNextBeat(PROBE_BEAT_MILLIS, probe);
  }

  private void probe() {
    probed = true;
    sample(Math.max(0, loop.nowMillis() - probeDueMillis));
    scheduleProbe();
  }

  private void sample(long lateMillis) {
    samples++;
    loopSumMillis += lateMillis;
    lastLateMillis = lateMillis;
    boolean synced = storage.syncedAddress() != sampledAddress;
    sampledAddress = storage.syncedAddress();
    long waitMillis = Math.max(storage.stalledMillis(), synced ? storage.lastSyncMillis() : 0);
    // An idle disk is not a quick one.
    if (synced || waitMillis > 0) diskSamples++;
    diskSumMillis += waitMillis;
  }

  private long quartile(long[] values, int which) {
    System.arraycopy(values, 0, sorted, 0, TICKS);
    Arrays.sort(sorted);
    return sorted[Math.round(which * (TICKS - 1) / 4f)];
  }
}
