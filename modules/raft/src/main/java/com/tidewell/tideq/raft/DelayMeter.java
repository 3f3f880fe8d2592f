package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.Storage;
import java.util.Arrays;

/** Samples how late one loop's timers are, and how long the node's log waits for its disk. */
final class DelayMeter {
  private static final int SAMPLES = 12;
  private static final int QUARTER = SAMPLES / 4;

  /**
   * A machine that is throttled in a rhythm may always run at the tick, but not on this beat too.
   */
  private static final long PROBE_BEAT_MILLIS = 73;

  /** An idle machine is this late, and need not tell its peers. */
  private static final long LEAST_LATE_MILLIS = 3;

  private final Loop loop;
  private final Storage storage;
  private final long periodMillis;
  private final long[] loopSamples = new long[SAMPLES];
  private final long[] diskSamples = new long[SAMPLES];
  private final long[] sorted = new long[SAMPLES];
  private final Runnable probe = this::probe;
  private int next;
  private long loopMillis;
  private long diskMillis;
  private long probeDueMillis;
  private long syncedAddress;

  DelayMeter(Loop loop, Storage storage, long periodMillis) {
    this.loop = loop;
    this.storage = storage;
    this.periodMillis = periodMillis;
  }

  Delays tick(long lateMillis) {
    sample(lateMillis);
    // A late tick stands for those that it displaced, but one pause is not slowness.
    for (long n = Math.min(1 + lateMillis / periodMillis, QUARTER); n > 0; n--) {
      loopSamples[next] = loopMillis < LEAST_LATE_MILLIS ? 0 : loopMillis;
      diskSamples[next] = diskMillis;
      next = (next + 1) % SAMPLES;
    }
    loopMillis = 0;
    diskMillis = 0;
    probeIfWriting();
    return new Delays(
        meanMicros(loopSamples, 1),
        meanMicros(loopSamples, SAMPLES / 2),
        meanMicros(diskSamples, 1),
        meanMicros(diskSamples, SAMPLES / 2));
  }

  /** An idle node is spared the wake-up. */
  private void probeIfWriting() {
    if (storage.syncedAddress() == syncedAddress) return;
    syncedAddress = storage.syncedAddress();
    probeDueMillis = Ticker.nextBeatMillis(loop, PROBE_BEAT_MILLIS);
    loop.onNextBeat(PROBE_BEAT_MILLIS, probe);
  }

  private void probe() {
    sample(loop.nowMillis() - probeDueMillis);
  }

  private void sample(long lateMillis) {
    loopMillis = Math.max(loopMillis, lateMillis);
    diskMillis = Math.max(diskMillis, storage.stalledMillis());
  }

  /** Of a quarter of the samples, from that rank up. The clock is too coarse for one alone. */
  private long meanMicros(long[] samples, int rank) {
    System.arraycopy(samples, 0, sorted, 0, SAMPLES);
    Arrays.sort(sorted);
    long sum = 0;
    for (int i = rank; i < rank + QUARTER; i++) sum += sorted[i];
    return 1000 * sum / QUARTER;
  }
}
