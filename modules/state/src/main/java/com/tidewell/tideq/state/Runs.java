package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A set of numbers from 0 up, held as runs of 64 bytes each, and so only for sets that have few.
 * Equal sets have equal encodings, whatever their history, so replicas can be compared by hash.
 */
final class Runs implements Encodable {
  static final long NONE = -1;

  @FunctionalInterface
  interface Visitor {
    /** Both ends are included. */
    void visit(long first, long last);
  }

  /** The last number of each run, by its first. Runs neither touch nor overlap. */
  private final NavigableMap<Long, Long> runs = new TreeMap<>();

  /** Goes through an encoded set in rising order, without holding it. */
  static void read(Decoder in, Visitor visitor) {
    long last = 0;
    for (long count = in.number(); count > 0; count--) {
      long first = last + in.number();
      last = first + in.number();
      visitor.visit(first, last);
    }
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

  int count() {
    return runs.size();
  }

  void forEach(Visitor visitor) {
    runs.forEach(visitor::visit);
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
    if (!contains(number)) addAbsent(number, number);
  }

  /** Adds a range of which no number is a member yet. */
  void addAbsent(long first, long last) {
    var before = runs.floorEntry(first);
    var lastAfter = runs.remove(last + 1);
    runs.put(
        before != null && before.getValue() == first - 1 ? before.getKey() : first,
        lastAfter == null ? last : lastAfter);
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
