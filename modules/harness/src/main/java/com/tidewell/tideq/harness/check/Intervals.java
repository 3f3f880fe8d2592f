package com.tidewell.tideq.harness.check;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A collection of time intervals, for counting how many of them enclose each of some others. */
final class Intervals {
  private final LongList starts = new LongArrayList();
  private final LongList ends = new LongArrayList();

  void add(long start, long end) {
    starts.add(start);
    ends.add(end);
  }

  /**
   * For each span, in the order added, how many of these intervals start before it starts and end
   * after it ends. Sweeps over the starts, with a Fenwick tree over the ranks of the ends.
   */
  int[] enclosing(Intervals spans) {
    int[] counts = new int[spans.starts.size()];
    if (counts.length == 0) {
      return counts;
    }
    long[] sortedEnds = ends.toLongArray();
    Arrays.sort(sortedEnds);
    int[] tree = new int[sortedEnds.length + 1];
    int[] byStart = inOrderOfStart();
    int started = 0;
    for (int span : spans.inOrderOfStart()) {
      long spanStart = spans.starts.getLong(span);
      while (started < byStart.length && starts.getLong(byStart[started]) < spanStart) {
        int rank = countUpTo(sortedEnds, ends.getLong(byStart[started++]));
        for (; rank < tree.length; rank += rank & -rank) {
          tree[rank]++;
        }
      }
      counts[span] = started;
      for (int rank = countUpTo(sortedEnds, spans.ends.getLong(span)); rank > 0; rank &= rank - 1) {
        counts[span] -= tree[rank];
      }
    }
    return counts;
  }

  private int[] inOrderOfStart() {
    int[] order = IntStream.range(0, starts.size()).toArray();
    IntArrays.mergeSort(order, (a, b) -> Long.compare(starts.getLong(a), starts.getLong(b)));
    return order;
  }

  private static int countUpTo(long[] sorted, long limit) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] <= limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
