package com.tidewell.tideq.bench;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Durations of one kind. Any thread may record, and one reads. */
final class Timer {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Recorder recorder = new Recorder(TimeUnit.HOURS.toMicros(24), SIGNIFICANT_DIGITS);
  private final Histogram lap = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram total = new Histogram(SIGNIFICANT_DIGITS);
  private Histogram recent = recorder.getIntervalHistogram();
  private boolean stepping;

  void record(long nanos) {
    recorder.recordValue(Math.max(0, nanos) / 1000);
  }

  /**
   * What was recorded since the last step. A lap leaves the steps whole once there has been one.
   */
  Percentiles step() {
    stepping = true;
    collect();
    return Percentiles.of(recent);
  }

  /** What was recorded since the last lap. */
  Percentiles lap() {
    if (!stepping) collect();
    var result = Percentiles.of(lap);
    lap.reset();
    return result;
  }

  /** Forgets all that was recorded so far. */
  void reset() {
    collect();
    total.reset();
  }

  /** All since the last reset, or null if nothing was recorded. */
  @Nullable Percentiles total() {
    collect();
    return total.getTotalCount() == 0 ? null : Percentiles.of(total);
  }

  private void collect() {
    recent = recorder.getIntervalHistogram(recent);
    lap.add(recent);
    total.add(recent);
  }
}
