package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A set of numbers from 0 up, held as runs. Keys are retired nearly in order, so a space has about
 * one run for each record that is stuck. Equal sets have equal encodings, whatever their history,
 * so replicas can be compared by hash. A RoaringBitmap, which the queue engine uses for sets that
 * it never stores, does not promise that.
 */
final class Runs implements Encodable {
  static final long NONE = -1;

  /** The last number of each run, by its first. Runs neither touch nor overlap. */
  private final NavigableMap<Long, Long> runs = new TreeMap<>();

  static Runs decode(Decoder in) {
    var decoded = new Runs();
    long last = 0;
    for (long count = in.number(); count > 0; count--) {
      long first = last + in.number();
      last = first + in.number();
      decoded.runs.put(first, last);
    }
    return decoded;
  }

  @Override
  public void encode(Encoder out) {
    out.number(runs.size());
    long last = 0;
    for (var run : runs.entrySet()) {
      out.number(run.getKey() - last).number(run.getValue() - run.getKey());
      last = run.getValue();
    }
  }

  boolean contains(long number) {
    var run = runs.floorEntry(number);
    return run != null && run.getValue() >= number;
  }

  /** The lowest member that is not below the number, or {@link #NONE}. */
  long ceiling(long number) {
    if (contains(number)) return number;
    var first = runs.higherKey(number);
    return first == null ? NONE : first;
  }

  /** The highest member, or {@link #NONE}. */
  long last() {
    return runs.isEmpty() ? NONE : runs.lastEntry().getValue();
  }

  void add(long number) {
    var before = runs.floorEntry(number);
    if (before != null && before.getValue() >= number) return;
    var lastAfter = runs.remove(number + 1);
    long first = before != null && before.getValue() == number - 1 ? before.getKey() : number;
    runs.put(first, lastAfter == null ? number : lastAfter);
  }

  void remove(long number) {
    var run = runs.floorEntry(number);
    if (run == null || run.getValue() < number) return;
    if (run.getKey() == number) runs.remove(number);
    else runs.put(run.getKey(), number - 1);
    if (run.getValue() > number) runs.put(number + 1, run.getValue());
  }

  void removeThrough(long number) {
    remove(number);
    runs.headMap(number, true).clear();
  }
}
