package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A set of numbers from 0 up, held as an array of runs, and so only for sets that have few. Equal
 * sets have equal encodings, whatever their history, so replicas can be compared by hash.
 */
final class Runs implements Encodable {
  static final long NONE = -1;

  @FunctionalInterface
  interface Visitor {
    /** Both ends are included. */
    void visit(long first, long last);
  }

  /** The first and the last number of each run, in rising order. Runs neither touch nor overlap. */
  private long[] ends = LongArrays.EMPTY_ARRAY;

  private int count;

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
    out.number(count);
    for (int i = 0; i < 2 * count; i++) out.number(ends[i] - (i == 0 ? 0 : ends[i - 1]));
  }

  int count() {
    return count;
  }

  void forEach(Visitor visitor) {
    for (int run = 0; run < count; run++) visitor.visit(firstOf(run), lastOf(run));
  }

  boolean contains(long number) {
    int run = runFrom(number);
    return run < count && firstOf(run) <= number;
  }

  /** The lowest member that is not below the number, or {@link #NONE}. */
  long ceiling(long number) {
    int run = runFrom(number);
    return run == count ? NONE : Math.max(number, firstOf(run));
  }

  /** The highest member, or {@link #NONE}. */
  long last() {
    return count == 0 ? NONE : lastOf(count - 1);
  }

  void add(long number) {
    if (!contains(number)) addAbsent(number, number);
  }

  /** Adds a range of which no number is a member yet. */
  void addAbsent(long first, long last) {
    int next = runFrom(first);
    boolean joinsPrevious = next > 0 && lastOf(next - 1) == first - 1;
    boolean joinsNext = next < count && firstOf(next) == last + 1;
    if (joinsPrevious) {
      set(next - 1, firstOf(next - 1), joinsNext ? lastOf(next) : last);
      if (joinsNext) delete(next, next + 1);
    } else if (joinsNext) {
      set(next, first, lastOf(next));
    } else {
      insert(next, first, last);
    }
  }

  void remove(long number) {
    int run = runFrom(number);
    if (run == count || firstOf(run) > number) return;
    long first = firstOf(run);
    if (number < lastOf(run)) set(run, number + 1, lastOf(run));
    else delete(run, run + 1);
    if (first < number) insert(run, first, number - 1);
  }

  void removeThrough(long number) {
    remove(number);
    delete(0, runFrom(number));
  }

  /** The first run that does not end below the number, or {@link #count}. */
  private int runFrom(long number) {
    int place = Arrays.binarySearch(ends, 0, 2 * count, number);
    return (place < 0 ? -place - 1 : place) / 2;
  }

  private long firstOf(int run) {
    return ends[2 * run];
  }

  private long lastOf(int run) {
    return ends[2 * run + 1];
  }

  private void set(int run, long first, long last) {
    ends[2 * run] = first;
    ends[2 * run + 1] = last;
  }

  private void insert(int run, long first, long last) {
    ends = LongArrays.grow(ends, 2 * count + 2);
    System.arraycopy(ends, 2 * run, ends, 2 * run + 2, 2 * (count - run));
    count++;
    set(run, first, last);
  }

  private void delete(int fromRun, int toRun) {
    System.arraycopy(ends, 2 * toRun, ends, 2 * fromRun, 2 * (count - toRun));
    count -= toRun - fromRun;
  }
}
