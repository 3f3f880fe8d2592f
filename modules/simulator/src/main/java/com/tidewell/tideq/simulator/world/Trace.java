package com.tidewell.tideq.simulator.world;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import com.tidewell.tideq.simkit.Simulation;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The story of a run, a line at a time, and a tally of the kinds of thing that happened. */
public final class Trace {
  private final Simulation simulation;
  private final @Nullable Consumer<String> reader;
  private final SortedMap<String, Long> tally = new TreeMap<>();

  /** Without a reader, no line is formatted. */
  public Trace(Simulation simulation, @Nullable Consumer<String> reader) {
    this.simulation = simulation;
    this.reader = reader;
  }

  @FormatMethod
  public void say(String topic, @FormatString String format, @Nullable Object... values) {
    if (reader == null) return;
    double seconds = simulation.nowMicros() / 1e6;
    reader.accept("%11.6f %-6s %s".formatted(seconds, topic, String.format(format, values)));
  }

  public void count(String what, long times) {
    if (times > 0) tally.merge(what, times, Long::sum);
  }

  public SortedMap<String, Long> tally() {
    return tally;
  }
}
