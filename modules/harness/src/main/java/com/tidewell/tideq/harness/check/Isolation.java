package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A time in which one node of a sound cluster could reach no other, in a history's seconds. */
public record Isolation(int node, int fromSeconds, int toSeconds) {
  /** A majority has this long to notice a failure and elect leaders, before it must serve. */
  public static final int FAILOVER_SECONDS = 5;

  private static final Pattern FORM = Pattern.compile("(\\d+):(\\d+)-(\\d+)");

  public static Isolation parse(String text) {
    var parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("write it as NODE:FROM-TO, such as 2:50-62");
    }
    return new Isolation(
        Integer.parseInt(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        Integer.parseInt(parts.group(3)));
  }

  /** What follows for each queue that was drained, and each node that was called. */
  List<Event> statementsOn(List<Event> events) {
    long from = TimeUnit.SECONDS.toNanos(fromSeconds);
    long servingFrom = TimeUnit.SECONDS.toNanos((long) fromSeconds + FAILOVER_SECONDS);
    long to = TimeUnit.SECONDS.toNanos(toSeconds);
    List<Integer> others =
        events.stream()
            .map(event -> event instanceof Event.Count count ? count.call().node() : node)
            .filter(other -> other != node)
            .distinct()
            .toList();
    List<Event> statements = new ArrayList<>();
    for (Event event : events) {
      if (event instanceof Event.Drained(int queue)) {
        statements.add(new Event.NoMajority(queue, node, from, to));
        others.forEach(other -> statements.add(new Event.Healthy(queue, other, servingFrom, to)));
      }
    }
    return statements;
  }
}
