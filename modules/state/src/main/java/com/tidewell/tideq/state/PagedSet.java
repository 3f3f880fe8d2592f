package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.BitSet;

/**
 * A space's set of numbers, which a client can fragment at will. A few runs that lie close together
 * are kept in the space's own row. Any other set is kept in {@link Bitmaps}, and the space's row
 * only lists those that are not empty.
 *
 * <p>After {@link #settle} the form depends on the members alone. So replicas that converted an old
 * row at different points of the log end with the same rows.
 */
final class PagedSet {
  private static final int MOST_INLINE_RUNS = 4;
  private static final Runs NO_RUNS = new Runs();

  private final Bitmaps bitmaps;
  private final Rows.Kind kind;
  private final long space;

  /** The members or, if the set is paged, the numbers of its bitmaps. */
  private Runs runs = new Runs();

  private boolean paged;

  PagedSet(Bitmaps bitmaps, Rows.Kind kind, long space) {
    this.bitmaps = bitmaps;
    this.kind = kind;
    this.space = space;
  }

  boolean isPaged() {
    return paged;
  }

  /** Format 1 had all members here, however many runs they were. */
  void decodeInline(Decoder in) {
    Runs.read(in, this::addAbsent);
  }

  void decodeBitmapNumbers(Decoder in) {
    Runs.read(
        in,
        (first, last) -> {
          paged = true;
          runs.addAbsent(first, last);
        });
  }

  void encodeInline(Encoder out) {
    out.value(paged ? NO_RUNS : runs);
  }

  void encodeBitmapNumbers(Encoder out) {
    out.value(paged ? runs : NO_RUNS);
  }

  boolean contains(long number) {
    if (!paged) return runs.contains(number);
    return runs.contains(bitmapOf(number)) && read(bitmapOf(number)).get(bitOf(number));
  }

  /** The lowest member that is not below the number, or {@link Runs#NONE}. */
  long ceiling(long number) {
    if (!paged) return runs.ceiling(number);
    for (long n = runs.ceiling(bitmapOf(number)); n != Runs.NONE; n = runs.ceiling(n + 1)) {
      int bit = read(n).nextSetBit(n == bitmapOf(number) ? bitOf(number) : 0);
      if (bit >= 0) return n * Bitmaps.BITS + bit;
    }
    return Runs.NONE;
  }

  /** The highest member, or {@link Runs#NONE}. */
  long last() {
    long last = runs.last();
    return !paged || last == Runs.NONE ? last : last * Bitmaps.BITS + read(last).length() - 1;
  }

  void add(long number) {
    if (paged || !runs.contains(number)) addAbsent(number, number);
  }

  void remove(long number) {
    if (paged) clear(bitmapOf(number), bitOf(number), bitOf(number));
    else runs.remove(number);
    pageIfFragmented();
  }

  void removeThrough(long number) {
    if (!paged) {
      runs.removeThrough(number);
      return;
    }
    long last = bitmapOf(number);
    for (long n = runs.ceiling(0); n != Runs.NONE && n < last; n = runs.ceiling(n)) drop(n);
    clear(last, 0, bitOf(number));
  }

  /** Takes the form in which these members are stored. */
  void settle() {
    if (last() - ceiling(0) >= Bitmaps.BITS) {
      if (!paged) page();
    } else if (paged) {
      inlineIfFewRuns();
    }
  }

  private void addAbsent(long first, long last) {
    if (paged) set(first, last);
    else runs.addAbsent(first, last);
    pageIfFragmented();
  }

  private void pageIfFragmented() {
    if (!paged && runs.count() > MOST_INLINE_RUNS) page();
  }

  private void page() {
    var members = runs;
    runs = new Runs();
    paged = true;
    members.forEach(this::set);
  }

  /** The members lie in two bitmaps at most. */
  private void inlineIfFewRuns() {
    var members = new Runs();
    for (long n = runs.ceiling(0); n != Runs.NONE; n = runs.ceiling(n + 1)) {
      long base = n * Bitmaps.BITS;
      Bitmaps.visitRuns(
          read(n),
          MOST_INLINE_RUNS + 1,
          (first, last) -> members.addAbsent(base + first, base + last));
    }
    if (members.count() > MOST_INLINE_RUNS) return;
    while (runs.count() > 0) drop(runs.last());
    runs = members;
    paged = false;
  }

  private void set(long first, long last) {
    for (long n = bitmapOf(first); n <= bitmapOf(last); n++) {
      if (!runs.contains(n)) bitmaps.create(row(n));
      runs.add(n);
      int from = n == bitmapOf(first) ? bitOf(first) : 0;
      bitmaps.change(row(n)).set(from, n == bitmapOf(last) ? bitOf(last) + 1 : Bitmaps.BITS);
    }
  }

  private void clear(long bitmap, int firstBit, int lastBit) {
    if (!runs.contains(bitmap)) return;
    var bits = bitmaps.change(row(bitmap));
    bits.clear(firstBit, lastBit + 1);
    if (bits.isEmpty()) drop(bitmap);
  }

  private void drop(long bitmap) {
    runs.remove(bitmap);
    bitmaps.delete(row(bitmap));
  }

  private BitSet read(long bitmap) {
    return bitmaps.read(row(bitmap));
  }

  private Bytes row(long bitmap) {
    return Rows.of(kind, space, bitmap);
  }

  private static long bitmapOf(long number) {
    return number / Bitmaps.BITS;
  }

  private static int bitOf(long number) {
    return (int) (number % Bitmaps.BITS);
  }
}
