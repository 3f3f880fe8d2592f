package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The records of 32 neighbouring keys, in the same form as in a checkpoint. It is changed in place,
 * so a write leaves nothing behind that the collector must copy. Whatever it gives out is a copy.
 *
 * <pre>for each record, by slot: | slot u8 | length | revision * 2 + pinned | value |</pre>
 */
final class RecordPage {
  private static final int SLOT_BITS = 5;
  private static final int SPARE_BYTES = 64;

  final long space;
  final long number;

  /** Whether it has changed since it was written to the table. */
  boolean unsaved;

  /** Whether it has been asked for since the cache last thought of evicting it. */
  boolean used;

  private byte[] array;
  private int size;

  /** Where the record last written starts. The next one wanted is mostly there, or just after. */
  private int hint;

  RecordPage(long space, long number, Bytes stored) {
    this.space = space;
    this.number = number;
    this.array = stored.toArray();
    this.size = array.length;
  }

  static long numberOf(long key) {
    return key >>> SLOT_BITS;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Bytes toBytes() {
    return Bytes.wrap(Arrays.copyOf(array, size));
  }

  @Nullable Revisioned get(long key) {
    int start = offsetOf(slotOf(key));
    if (start == size || array[start] != slotOf(key)) return null;
    return decode(
        new Decoder(Bytes.wrap(Arrays.copyOfRange(array, start + 1, endOf(start)))).bytes());
  }

  /** Replaces the key's record, or removes it if the new one is null. */
  void put(long key, @Nullable Revisioned record) {
    int slot = slotOf(key);
    int start = offsetOf(slot);
    int end = start < size && array[start] == slot ? endOf(start) : start;
    var encoded = record == null ? Bytes.EMPTY : encode(slot, record);
    int newSize = size - (end - start) + encoded.length();
    if (newSize > array.length) array = Arrays.copyOf(array, 2 * newSize + SPARE_BYTES);
    System.arraycopy(array, end, array, start + encoded.length(), size - end);
    System.arraycopy(encoded.array(), encoded.offset(), array, start, encoded.length());
    size = newSize;
    hint = start;
  }

  void removeUnpinned(long throughKey) {
    int kept = 0;
    for (var in = new Decoder(toBytes()); in.remaining() > 0; ) {
      int start = size - in.remaining();
      long key = keyOf(in.u8());
      if (!decode(in.bytes()).pinned() && key <= throughKey) continue;
      int length = size - in.remaining() - start;
      System.arraycopy(array, start, array, kept, length);
      kept += length;
    }
    size = kept;
    hint = 0;
  }

  /** Returns false if the visitor has had enough. */
  boolean scan(long afterKey, StateStore.Visitor visitor) {
    for (var in = new Decoder(toBytes()); in.remaining() > 0; ) {
      long key = keyOf(in.u8());
      var encoded = in.bytes();
      if (key > afterKey && !visitor.visit(key, decode(encoded))) return false;
    }
    return true;
  }

  /** Where the first record in this slot or a later one starts. */
  private int offsetOf(int slot) {
    int offset = hint < size && array[hint] <= slot ? hint : 0;
    while (offset < size && array[offset] < slot) offset = endOf(offset);
    return offset;
  }

  private int endOf(int start) {
    int shortLength = array[start + 1];
    if (shortLength >= 0) return start + 2 + shortLength;
    var in = new Decoder(Bytes.wrap(array, start + 1, size - start - 1));
    in.skip(in.smallNumber());
    return size - in.remaining();
  }

  private static int slotOf(long key) {
    return (int) key & ((1 << SLOT_BITS) - 1);
  }

  private long keyOf(int slot) {
    return number << SLOT_BITS | slot;
  }

  private static Bytes encode(int slot, Revisioned record) {
    long head = record.revision() << 1 | (record.pinned() ? 1 : 0);
    int headBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(head | 1), 7);
    int length = headBytes + record.value().length();
    return new Encoder(length + 24)
        .u8(slot)
        .number(length)
        .number(head)
        .raw(record.value())
        .toBytes();
  }

  private static Revisioned decode(Bytes encoded) {
    var in = new Decoder(encoded);
    long head = in.number();
    return new Revisioned(head >>> 1, in.rest(), (head & 1) != 0);
  }
}
