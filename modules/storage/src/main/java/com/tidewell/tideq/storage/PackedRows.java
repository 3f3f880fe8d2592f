package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.PageChange;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keys and their newest values, in a few arrays that can be used again. A checkpoint holds some
 * 200,000 until it is durable, and as objects they would be most of what a node allocates.
 *
 * <p>Rows are numbered as they come, found by hash, and sorted only when a scan asks.
 */
final class PackedRows {
  static final int NO_ROW = -1;

  private static final int DELETED = -1;
  private static final int SPARE_BYTES = 64 << 10;

  /** Up to this many new rows are put in their places one by one. More are sorted with the rest. */
  private static final int MOST_INSERTED = 64;

  /** Each row's key, and then its value. */
  private Encoder bytes = new Encoder(0);

  /** Three numbers for each row: where it starts, its key's length, and its value's or DELETED. */
  private final IntArrayList places = new IntArrayList();

  /**
   * Open addressing, at most half full. A slot has the key's hash in its high half, so that neither
   * a miss nor growing reads any key, and in its low half the row's number plus 1.
   */
  private long[] slots = new long[16];

  /** Tenants choose some keys, and must not be able to make them collide. */
  private long seed = System.identityHashCode(this);

  /** The first rows, by key. */
  private final IntArrayList order = new IntArrayList();

  private int replacedBytes;

  int count() {
    return places.size() / 3;
  }

  int sizeBytes() {
    return bytes.size();
  }

  int capacityBytes() {
    return bytes.array().length;
  }

  void clear() {
    bytes.clear();
    places.clear();
    order.clear();
    Arrays.fill(slots, 0);
    replacedBytes = 0;
  }

  /** Copies what is left in both. A null value stands for a deletion. */
  void put(Decoder key, @Nullable Decoder value) {
    int start = bytes.size();
    int keyBytes = key.remaining();
    int valueBytes = value == null ? DELETED : value.remaining();
    int hash = hash(key.array(), key.position(), keyBytes);
    int slot = slotOf(hash, key.array(), key.position(), keyBytes);
    bytes.raw(key, keyBytes);
    if (value != null) bytes.raw(value, valueBytes);
    int row = (int) slots[slot] - 1;
    if (row == NO_ROW) {
      places.add(start);
      places.add(keyBytes);
      places.add(valueBytes);
      slots[slot] = (long) hash << Integer.SIZE | count();
      if (2 * count() > slots.length) growSlots();
    } else {
      replacedBytes += bytesOf(row);
      places.set(3 * row, start);
      places.set(3 * row + 2, valueBytes);
      if (replacedBytes > bytes.size() / 2 + SPARE_BYTES) compact();
    }
  }

  /** Replaces all rows with the other's, array by array. */
  void copyFrom(PackedRows other) {
    clear();
    seed = other.seed;
    bytes.raw(other.bytes.array(), 0, other.bytes.size());
    places.addAll(other.places);
    order.addAll(other.order);
    replacedBytes = other.replacedBytes;
    if (slots.length < other.slots.length) slots = other.slots.clone();
    else addSlots(other.slots);
  }

  void addAll(PackedRows other, Predicate<Bytes> wantsKey) {
    var key = new Decoder();
    var value = new Decoder();
    for (int row = 0; row < other.count(); row++) {
      if (wantsKey.test(Bytes.wrap(other.bytes.array(), other.startOf(row), other.keyBytes(row))))
        put(other.key(row, key), other.value(row, value));
    }
  }

  int find(Bytes key) {
    int hash = hash(key.array(), key.offset(), key.length());
    return (int) slots[slotOf(hash, key.array(), key.offset(), key.length())] - 1;
  }

  /** In order, from {@code from} up to but not including {@code to}. Add no key meanwhile. */
  IntStream between(Bytes from, Bytes to) {
    sort();
    return IntStream.range(firstNotBelow(from), firstNotBelow(to)).map(order::getInt);
  }

  Bytes copyOfKey(int row) {
    return key(row, new Decoder()).rest();
  }

  /** Null for a deletion. */
  @Nullable Bytes copyOfValue(int row) {
    var value = value(row, new Decoder());
    return value == null ? null : value.rest();
  }

  /** After this, reading changes nothing. */
  void sort() {
    boolean few = count() - order.size() <= MOST_INSERTED;
    for (int row = order.size(); row < count(); row++)
      order.add(few ? firstNotBelow(copyOfKey(row)) : row, row);
    if (!few) IntArrays.stableSort(order.elements(), 0, count(), this::compare);
  }

  /** In order, which a database takes faster. It leaves {@link #order} to the group's loop. */
  void writeTo(PageChange.Sink sink) {
    int[] sorted = new int[count()];
    Arrays.setAll(sorted, row -> row);
    IntArrays.stableSort(sorted, this::compare);
    var key = new Decoder();
    var value = new Decoder();
    for (int row : sorted) sink.write(key(row, key), value(row, value));
  }

  private Decoder key(int row, Decoder into) {
    return into.borrow(bytes.array(), startOf(row), keyBytes(row));
  }

  private @Nullable Decoder value(int row, Decoder into) {
    int length = places.getInt(3 * row + 2);
    return length == DELETED
        ? null
        : into.borrow(bytes.array(), startOf(row) + keyBytes(row), length);
  }

  private int startOf(int row) {
    return places.getInt(3 * row);
  }

  private int keyBytes(int row) {
    return places.getInt(3 * row + 1);
  }

  private int bytesOf(int row) {
    return keyBytes(row) + Math.max(0, places.getInt(3 * row + 2));
  }

  private int compare(int row, int other) {
    return compare(row, bytes.array(), startOf(other), keyBytes(other));
  }

  private int compare(int row, byte[] key, int offset, int length) {
    int start = startOf(row);
    return Arrays.compareUnsigned(
        bytes.array(), start, start + keyBytes(row), key, offset, offset + length);
  }

  private int firstNotBelow(Bytes key) {
    int low = 0;
    for (int high = order.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(order.getInt(middle), key.array(), key.offset(), key.length()) < 0)
        low = middle + 1;
      else high = middle;
    }
    return low;
  }

  private int hash(byte[] key, int offset, int length) {
    long hash = seed;
    for (int i = offset; i < offset + length; i++) hash = HashCommon.mix(hash ^ (key[i] & 0xFF));
    return (int) hash;
  }

  /** The key's slot, or the empty one that it would get. */
  private int slotOf(int hash, byte[] key, int offset, int length) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0
        && (hashIn(slots[slot]) != hash
            || compare((int) slots[slot] - 1, key, offset, length) != 0))
      slot = (slot + 1) & (slots.length - 1);
    return slot;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private void growSlots() {
    long[] former = slots;
    slots = new long[2 * slots.length];
    addSlots(former);
  }

  private void addSlots(long[] others) {
    for (long content : others) {
      if (content == 0) continue;
      int slot = hashIn(content) & (slots.length - 1);
      while (slots[slot] != 0) slot = (slot + 1) & (slots.length - 1);
      slots[slot] = content;
    }
  }

  /** Checkpoints can be held up for long, while the same pages are written again and again. */
  private void compact() {
    var kept = new Encoder(bytes.size() - replacedBytes);
    for (int row = 0; row < count(); row++) {
      int start = kept.size();
      kept.raw(bytes.array(), startOf(row), bytesOf(row));
      places.set(3 * row, start);
    }
    bytes = kept;
    replacedBytes = 0;
  }
}
