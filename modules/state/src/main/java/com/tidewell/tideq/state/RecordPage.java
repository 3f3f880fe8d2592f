package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The records of 32 neighbouring keys. A page never changes, and has the same form in memory as in
 * a checkpoint, so the collector sees one object for all its records.
 *
 * <pre>for each record, by slot: | slot u8 | length | revision * 2 + pinned | value |</pre>
 */
record RecordPage(Bytes bytes) {
  static final RecordPage EMPTY = new RecordPage(Bytes.EMPTY);

  private static final int SLOT_BITS = 5;

  static long numberOf(long key) {
    return key >>> SLOT_BITS;
  }

  boolean isEmpty() {
    return bytes.length() == 0;
  }

  @Nullable Revisioned get(long key) {
    int start = offsetOf(slotOf(key));
    if (start == bytes.length()) return null;
    var in = new Decoder(bytes.slice(start, bytes.length() - start));
    return in.u8() == slotOf(key) ? decode(in.bytes()) : null;
  }

  /** This page with the key's record replaced, or removed if it is null. */
  RecordPage with(long key, @Nullable Revisioned record) {
    int slot = slotOf(key);
    int start = offsetOf(slot);
    int end = offsetOf(slot + 1);
    var encoded = record == null ? Bytes.EMPTY : encode(record);
    var out = new Encoder(bytes.length() - (end - start) + encoded.length() + 12);
    out.raw(bytes.slice(0, start));
    if (record != null) out.u8(slot).bytes(encoded);
    return new RecordPage(out.raw(bytes.slice(end, bytes.length() - end)).toBytes());
  }

  /** This page, which has that number, without its unpinned records up to the key. */
  RecordPage withoutUnpinned(long number, long throughKey) {
    var out = new Encoder(bytes.length());
    for (var in = new Decoder(bytes); in.remaining() > 0; ) {
      int slot = in.u8();
      var encoded = in.bytes();
      if (keyOf(number, slot) > throughKey || decode(encoded).pinned()) out.u8(slot).bytes(encoded);
    }
    return new RecordPage(out.toBytes());
  }

  /** Returns false if the visitor has had enough. */
  boolean scan(long number, long afterKey, StateStore.Visitor visitor) {
    for (var in = new Decoder(bytes); in.remaining() > 0; ) {
      long key = keyOf(number, in.u8());
      var encoded = in.bytes();
      if (key > afterKey && !visitor.visit(key, decode(encoded))) return false;
    }
    return true;
  }

  /** Where the first record in this slot or a later one starts. */
  private int offsetOf(int slot) {
    for (var in = new Decoder(bytes); in.remaining() > 0; ) {
      int offset = bytes.length() - in.remaining();
      if (in.u8() >= slot) return offset;
      in.skip(in.smallNumber());
    }
    return bytes.length();
  }

  private static int slotOf(long key) {
    return (int) key & ((1 << SLOT_BITS) - 1);
  }

  private static long keyOf(long number, int slot) {
    return number << SLOT_BITS | slot;
  }

  private static Bytes encode(Revisioned record) {
    return new Encoder(record.value().length() + 10)
        .number(record.revision() << 1 | (record.pinned() ? 1 : 0))
        .raw(record.value())
        .toBytes();
  }

  private static Revisioned decode(Bytes encoded) {
    var in = new Decoder(encoded);
    long head = in.number();
    return new Revisioned(head >>> 1, in.rest(), (head & 1) != 0);
  }
}
