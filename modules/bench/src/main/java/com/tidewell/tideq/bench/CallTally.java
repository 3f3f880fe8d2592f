package com.tidewell.tideq.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The calls through one set of nodes, for a {@link Timeline}. Any thread may add, and one reads.
 */
final class CallTally {
  enum Kind {
    SEND,
    RECEIVE,
    DELETE,
    OTHER
  }

  record Step(
      Calls send,
      Calls receive,
      Calls delete,
      SortedMap<String, Long> failedAttempts,
      long newConnections,
      SlowCalls.Sums slow) {}

  /**
   * The calls of one kind that ended in a step.
   *
   * @param histogram counts by upper bound in microseconds, which add up as percentiles do not
   */
  record Calls(long calls, @JsonUnwrapped Percentiles millis, SortedMap<Long, Long> histogram) {}

  private static final class Durations {
    /** Only its buckets are used, which are up to 6% wide. */
    private static final Histogram COARSE = new Histogram(1);

    private final Recorder recorder = new Recorder(TimeUnit.HOURS.toMicros(24), 2);
    private Histogram micros = recorder.getIntervalHistogram();

    Calls step() {
      micros = recorder.getIntervalHistogram(micros);
      var buckets = new TreeMap<Long, Long>();
      for (var value : micros.recordedValues()) {
        long bound = COARSE.highestEquivalentValue(value.getValueIteratedTo());
        buckets.merge(bound, value.getCountAtValueIteratedTo(), Long::sum);
      }
      return new Calls(micros.getTotalCount(), Percentiles.of(micros), buckets);
    }
  }

  final SlowCalls slow = new SlowCalls();

  private final Durations sends = new Durations();
  private final Durations receives = new Durations();
  private final Durations deletes = new Durations();
  private final Map<String, LongAdder> failedAttempts = new ConcurrentHashMap<>();
  private final LongAdder newConnections = new LongAdder();

  void ended(Kind kind, long nanos) {
    long micros = Math.max(0, nanos) / 1000;
    switch (kind) {
      case SEND -> sends.recorder.recordValue(micros);
      case RECEIVE -> receives.recorder.recordValue(micros);
      case DELETE -> deletes.recorder.recordValue(micros);
      case OTHER -> {}
    }
  }

  void attemptFailed(String label) {
    failedAttempts.computeIfAbsent(label, _ -> new LongAdder()).increment();
  }

  void dialled() {
    newConnections.increment();
  }

  /** What was added since the last step. */
  Step step() {
    var failures = new TreeMap<String, Long>();
    failedAttempts.forEach((label, count) -> failures.put(label, count.sumThenReset()));
    return new Step(
        sends.step(),
        receives.step(),
        deletes.step(),
        failures,
        newConnections.sumThenReset(),
        slow.take());
  }
}
