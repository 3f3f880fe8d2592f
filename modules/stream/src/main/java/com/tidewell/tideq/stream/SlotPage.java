package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A few numbers for each of up to 64 consecutive messages. Memory covers only the span of the slots
 * that are filled, so the page of a quiet subject is small. An emptied page keeps the smallest
 * array for its next message, and gives any larger one to a pool.
 */
abstract class SlotPage extends RowCache.Row implements Encodable {
  private static final VarHandle CELLS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final byte[] NO_CELLS = {};
  private static final int KEPT_BYTES = ArrayPool.capacityFor(1);

  final long subject;
  final long number;
  private final int columns;
  private long filled;
  private int firstSlot;
  private byte[] cells = NO_CELLS;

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

  /** See {@link Prefetcher}. */
  final long prefetch() {
    return cells.length == 0 ? 0 : cells[cells.length / 4];
  }

  final int lastSlot() {
    return lastOf(filled);
  }

  final void clear(long slots, ArrayPool pool) {
    filled &= ~slots;
    if (filled == 0 && cells.length > KEPT_BYTES) replaceCells(NO_CELLS, pool);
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
    firstSlot = firstOf(slots);
    cells = new byte[ArrayPool.capacityFor(offset(lastOf(slots) + 1, 0))];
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
    return cells.length;
  }

  /** Makes room for the slot, whose cells must then be set. */
  final void fill(int slot, ArrayPool pool) {
    if (filled == 0) firstSlot = slot;
    long slots = filled | 1L << slot;
    if (slot < firstSlot || offset(slot, 0) >= cells.length) cover(slots, pool);
    filled = slots;
  }

  final long cell(int slot, int column) {
    return (long) CELLS.get(cells, offset(slot, column));
  }

  final void set(int slot, int column, long value) {
    CELLS.set(cells, offset(slot, column), value);
  }

  static int firstOf(long slots) {
    return Long.numberOfTrailingZeros(slots);
  }

  private static int lastOf(long slots) {
    return PageId.SLOTS - 1 - Long.numberOfLeadingZeros(slots);
  }

  private int offset(int slot, int column) {
    return ((slot - firstSlot) * columns + column) * Long.BYTES;
  }

  /** Sizes are powers of two, so a page that grows slot by slot is copied only a few times. */
  private void cover(long slots, ArrayPool pool) {
    int slotBytes = columns * Long.BYTES;
    byte[] wider = pool.take((lastOf(slots) - firstOf(slots) + 1) * slotBytes);
    if (filled != 0) {
      int first = firstOf(filled);
      int count = (lastSlot() - first + 1) * slotBytes;
      System.arraycopy(cells, offset(first, 0), wider, (first - firstOf(slots)) * slotBytes, count);
    }
    replaceCells(wider, pool);
    firstSlot = firstOf(slots);
  }

  private void replaceCells(byte[] next, ArrayPool pool) {
    if (cells.length > 0) pool.giveBack(cells);
    cells = next;
  }
}
