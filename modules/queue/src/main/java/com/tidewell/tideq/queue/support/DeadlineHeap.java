package com.tidewell.tideq.queue.support;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Numbers by deadline, the earliest first, at 16 bytes each. */
public final class DeadlineHeap {
  @FunctionalInterface
  public interface Filter {
    boolean keeps(long deadlineMillis, long number);
  }

  @FunctionalInterface
  interface Visitor {
    void visit(long deadlineMillis, long number);
  }

  private static final int OBJECT_BYTES = 48;

  /** A binary heap of pairs: a deadline, then its number. */
  private final LongArrayList pairs = new LongArrayList(2);

  public int size() {
    return pairs.size() / 2;
  }

  /** It allows for the array's next growth, so that a charge never leaps past a budget. */
  long heapBytes() {
    return OBJECT_BYTES + 2L * pairs.size() * Long.BYTES;
  }

  /** {@link Long#MAX_VALUE} if the heap is empty. */
  public long firstDeadlineMillis() {
    return pairs.isEmpty() ? Long.MAX_VALUE : deadline(0);
  }

  public void add(long deadlineMillis, long number) {
    int place = size();
    pairs.add(deadlineMillis);
    pairs.add(number);
    while (place > 0 && deadline((place - 1) / 2) > deadlineMillis) {
      swap(place, (place - 1) / 2);
      place = (place - 1) / 2;
    }
  }

  public long removeFirst() {
    long first = number(0);
    swap(0, size() - 1);
    pairs.size(pairs.size() - 2);
    if (pairs.size() < pairs.elements().length / 2) pairs.trim(pairs.size() * 3 / 2);
    for (int place = 0, child = 1; child < size(); place = child, child = 2 * child + 1) {
      if (child + 1 < size() && deadline(child + 1) < deadline(child)) child++;
      if (deadline(place) <= deadline(child)) break;
      swap(place, child);
    }
    return first;
  }

  public DeadlineHeap filtered(Filter filter) {
    var kept = new DeadlineHeap();
    forEach((deadlineMillis, number) -> {
      if (filter.keeps(deadlineMillis, number)) kept.add(deadlineMillis, number);
    });
    return kept;
  }

  void forEach(Visitor visitor) {
    for (int place = 0; place < size(); place++) visitor.visit(deadline(place), number(place));
  }

  private long deadline(int place) {
    return pairs.getLong(2 * place);
  }

  private long number(int place) {
    return pairs.getLong(2 * place + 1);
  }

  private void swap(int a, int b) {
    for (int field = 0; field < 2; field++) {
      pairs.set(2 * a + field, pairs.set(2 * b + field, pairs.getLong(2 * a + field)));
    }
  }
}
