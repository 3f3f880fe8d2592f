package com.tidewell.tideq.server.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells an edited file from another, whose equal lines are other messages. The rule: a line that
 * was not sent may have become any number of lines, and nothing else has changed but at the end.
 */
final class SentLines<T> {
  private final long firstLine;
  private final NavigableMap<Long, T> byLine = new TreeMap<>();

  SentLines(long firstLine) {
    this.firstLine = firstLine;
  }

  void add(long line, T content) {
    byLine.put(line, content);
  }

  /** Takes what the file has now, from the first line on. */
  boolean areKeptIn(List<T> lines) {
    var rest = List.copyOf(lines);
    for (long line : byLine.keySet()) {
      if (byLine.containsKey(line - 1)) continue;
      var run = runFrom(line);
      // Its earliest place leaves the most room for the later runs.
      int place = Collections.indexOfSubList(rest, run);
      if (place < 0 || (line == firstLine && place > 0)) return false;
      rest = rest.subList(place + run.size(), rest.size());
    }
    return true;
  }

  private List<T> runFrom(long first) {
    var run = new ArrayList<T>();
    for (long line = first; byLine.containsKey(line); line++) run.add(byLine.get(line));
    return run;
  }
}
