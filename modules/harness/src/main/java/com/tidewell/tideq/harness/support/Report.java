package com.tidewell.tideq.harness.support;

import com.google.errorprone.annotations.FormatMethod;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The running commentary on a run, its clock, and what has gone wrong. Safe from any thread. */
public final class Report {
  private static final int MOST_FAILURES = 20;

  private final List<String> failures = new ArrayList<>();
  private final Thread owner = Thread.currentThread();
  private final Consumer<String> out;
  private final long originNanos;

  public Report(Consumer<String> out) {
    this(out, System.nanoTime());
  }

  /** Processes on one machine share a clock if they share its origin. */
  public Report(Consumer<String> out, long originNanos) {
    this.out = out;
    this.originNanos = originNanos;
  }

  public long originNanos() {
    return originNanos;
  }

  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  public double secondsSince(long nanos) {
    return (nowNanos() - nanos) / 1e9;
  }

  /** Each line has the time of day, to match the nodes' logs, and the time in the history. */
  @FormatMethod
  public void say(String format, Object... values) {
    var timeOfDay = LocalTime.now(ZoneId.systemDefault());
    out.accept("%tT %7.2f s  %s".formatted(timeOfDay, secondsSince(0), format.formatted(values)));
  }

  /** Fails the run, which nevertheless goes on. */
  public synchronized void fail(String what) {
    if (failures.size() < MOST_FAILURES && !failures.contains(what)) {
      failures.add(what);
      say("FAILED: %s", what);
    }
  }

  /** Names the exception, and the steps of the harness that led to it. */
  public void fail(Exception e) {
    fail(
        Stream.of(e.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("com.tidewell."))
            .map(frame -> "\n    at " + frame)
            .collect(Collectors.joining("", e.toString(), "")));
  }

  /** Fails the run, and interrupts the thread that made this report, as waiting is now futile. */
  public void abort(String what) {
    fail(what);
    owner.interrupt();
  }

  public void expect(boolean holds, String otherwise) {
    if (!holds) {
      fail(otherwise);
    }
  }

  public synchronized List<String> failures() {
    return List.copyOf(failures);
  }
}
