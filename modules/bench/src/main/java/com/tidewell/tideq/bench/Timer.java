package com.tidewell.tideq.bench;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Durations of one kind. Any thread may record, and one reads. */
final class Timer {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Recorder recorder = new Recorder(TimeUnit.HOURS.toMicros(24), SIGNIFICANT_DIGITS);
  private final Histogram total = new Histogram(SIGNIFICANT_DIGITS);

  void record(long nanos) {
    recorder.recordValue(Math.max(0, nanos) / 1000);
  }

  /** What was recorded since the last lap. */
  Percentiles lap() {
    Histogram lap = recorder.getIntervalHistogram();
    total.add(lap);
    return Percentiles.of(lap);
  }

  /** Forgets all that was recorded so far. */
  void reset() {
    lap();
    total.reset();
  }

  /** All since the last reset, or null if nothing was recorded. */
  @Nullable Percentiles total() {
    lap();
    return total.getTotalCount() == 0 ? null : Percentiles.of(total);
  }
}
