package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A few numbers for each of up to 64 consecutive messages. Memory covers only the span of the slots
 * that are filled, so the page of a quiet subject is small.
 */
abstract class SlotPage extends RowCache.Row implements Encodable {
  private static final long[] NO_CELLS = {};

  /** An emptied page keeps this much room, so that a quiet subject's messages allocate nothing. */
  private static final int KEPT_SLOTS = 2;

  private final long subject;
  private final long number;
  private final int columns;
  private long filled;
  private int firstSlot;
  private long[] cells = NO_CELLS;

  SlotPage(PageId id, int columns) {
    this.subject = id.subject();
    this.number = id.number();
    this.columns = columns;
  }

  final PageId id() {
    return new PageId(subject, number);
  }

  final long filled() {
    return filled;
  }

  final boolean isEmpty() {
    return filled == 0;
  }

  final boolean has(int slot) {
    return (filled >>> slot & 1) != 0;
  }

  final int lastSlot() {
    return lastOf(filled);
  }

  final void clear(long slots) {
    filled &= ~slots;
    if (filled == 0 && cells.length > KEPT_SLOTS * columns) cells = NO_CELLS;
  }

  /** The filled slots, then their cells, each as its difference from the slot before. */
  @Override
  public final void encode(Encoder out) {
    out.fixed64(filled);
    int previous = -1;
    for (long rest = filled; rest != 0; rest &= rest - 1) {
      int slot = firstOf(rest);
      for (int column = 0; column < columns; column++) {
        out.signed(cell(slot, column) - (previous < 0 ? 0 : cell(previous, column)));
      }
      previous = slot;
    }
  }

  final void readFrom(Decoder in) {
    long slots = in.fixed64();
    if (slots == 0) return;
    cover(firstOf(slots), lastOf(slots) + 1);
    filled = slots;
    int previous = -1;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      int slot = firstOf(rest);
      for (int column = 0; column < columns; column++) {
        set(slot, column, in.signed() + (previous < 0 ? 0 : cell(previous, column)));
      }
      previous = slot;
    }
  }

  @Override
  final int heapBytes() {
    return cells.length * Long.BYTES;
  }

  /** Makes room for the slot, whose cells must then be set. */
  final void fill(int slot) {
    if (filled == 0) firstSlot = slot;
    long slots = filled | 1L << slot;
    if (slot < firstSlot || (slot - firstSlot) * columns >= cells.length) {
      int first = firstOf(slots);
      cover(first, Math.min(PageId.SLOTS, first + 2 * (lastOf(slots) - first + 1)));
    }
    filled = slots;
  }

  final long cell(int slot, int column) {
    return cells[(slot - firstSlot) * columns + column];
  }

  final void set(int slot, int column, long value) {
    cells[(slot - firstSlot) * columns + column] = value;
  }

  static int firstOf(long slots) {
    return Long.numberOfTrailingZeros(slots);
  }

  private static int lastOf(long slots) {
    return PageId.SLOTS - 1 - Long.numberOfLeadingZeros(slots);
  }

  private void cover(int fromSlot, int toSlot) {
    var wider = new long[(toSlot - fromSlot) * columns];
    if (filled != 0) {
      int first = firstOf(filled);
      int count = (lastSlot() - first + 1) * columns;
      System.arraycopy(
          cells, (first - firstSlot) * columns, wider, (first - fromSlot) * columns, count);
    }
    cells = wider;
    firstSlot = fromSlot;
  }
}
