package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * The records of 32 neighbouring keys, in the same form as in a checkpoint. It is read and changed
 * in place. Keys mostly come in order, so a create and the swap after it touch only the end.
 *
 * <pre>for each record, by slot: | slot u8 | length | head: revision * 2 + pinned | value |</pre>
 */
sealed class RecordPage permits Space {
  /** The number of a page that holds nothing and is in no cache. */
  static final long NO_PAGE = -1;

  private static final int SLOT_BITS = 5;
  private static final int USUAL_BYTES = 32;
  private static final byte[] NO_BYTES = {};

  long space;
  long number = NO_PAGE;

  /** Whether it has changed since it was written to the table. */
  boolean unsaved;

  /** Whether it has been asked for since the cache last thought of evicting it. */
  boolean used;

  private byte[] array = NO_BYTES;
  private int size;

  /** A bit for each slot that has a record. */
  private int slots;

  /** Where the record last looked for starts. The next one wanted is mostly that, or just after. */
  private int hint;

  RecordPage(long space) {
    this.space = space;
  }

  static long numberOf(long key) {
    return key >>> SLOT_BITS;
  }

  static long revisionOf(long head) {
    return head >>> 1;
  }

  static boolean isPinned(long head) {
    return (head & 1) != 0;
  }

  /** Gives a record in the form that {@link #replace} takes. */
  static void encodeRecord(Encoder out, long key, long revision, boolean pinned, Decoder value) {
    long head = revision << 1 | (pinned ? 1 : 0);
    int headBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(head | 1), 7);
    int valueBytes = value.remaining();
    out.u8(slotOf(key)).number(headBytes + valueBytes).number(head).raw(value, valueBytes);
  }

  /** Fills a page that holds nothing. */
  final void open(long newNumber, Bytes stored, PageArrays arrays) {
    number = newNumber;
    reserve(stored.length(), arrays);
    size = stored.length();
    System.arraycopy(stored.array(), stored.offset(), array, 0, size);
    for (int start = 0; start < size; start = endOf(start)) slots |= 1 << array[start];
  }

  final void close(PageArrays arrays) {
    if (array.length > 0) arrays.giveBack(array);
    forget();
  }

  /** Leaves this one holding nothing. */
  final RecordPage moveToNewPage() {
    var page = new RecordPage(space);
    page.number = number;
    page.array = array;
    page.size = size;
    page.slots = slots;
    page.hint = hint;
    forget();
    return page;
  }

  final boolean isEmpty() {
    return slots == 0;
  }

  final Decoder stored(Decoder into) {
    return into.borrow(array, 0, size);
  }

  /** Reads where the next write will probably be. */
  final int prefetchRecords() {
    int last = array.length - 1;
    return last < 0 ? 0 : array[Math.min(hint, last)] + array[Math.min(size + USUAL_BYTES, last)];
  }

  final boolean contains(long key) {
    return (slots & 1 << slotOf(key)) != 0;
  }

  /** The lowest key with a record that is not below that one, or {@link StateStore#NO_KEY}. */
  final long ceiling(long key) {
    int candidates = numberOf(key) < number ? slots : slots & -1 << slotOf(key);
    return candidates == 0
        ? StateStore.NO_KEY
        : number << SLOT_BITS | Integer.numberOfTrailingZeros(candidates);
  }

  /** Points the decoder at the record's value, and returns its head, or 0 if there is none. */
  final long read(long key, Decoder value) {
    if (!contains(key)) return 0;
    int start = offsetOf(slotOf(key)) + 1;
    int length = value.borrow(array, start, size - start).smallNumber();
    return value.view(length, value).number();
  }

  /** Replaces the key's record, or removes it if the new one is empty. */
  final void replace(long key, Encoder record, PageArrays arrays) {
    int slot = slotOf(key);
    int start = offsetOf(slot);
    int end = contains(key) ? endOf(start) : start;
    int newEnd = start + record.size();
    reserve(size + newEnd - end, arrays);
    if (end < size && newEnd != end) System.arraycopy(array, end, array, newEnd, size - end);
    System.arraycopy(record.array(), 0, array, start, record.size());
    size += newEnd - end;
    slots = record.size() == 0 ? slots & ~(1 << slot) : slots | 1 << slot;
  }

  /** It uses the decoder as it goes. */
  final void removeUnpinned(long throughKey, Decoder in) {
    int kept = 0;
    for (int start = 0, end; start < size; start = end) {
      end = endOf(start);
      int slot = array[start];
      in.borrow(array, start + 1, end - start - 1).smallNumber();
      if (!isPinned(in.number()) && (number << SLOT_BITS | slot) <= throughKey) {
        slots &= ~(1 << slot);
      } else {
        System.arraycopy(array, start, array, kept, end - start);
        kept += end - start;
      }
    }
    size = kept;
    hint = 0;
  }

  /** Where the first record in this slot or a later one starts. */
  private int offsetOf(int slot) {
    if (slots >>> slot == 0) return size;
    int offset = hint < size && array[hint] <= slot ? hint : 0;
    while (array[offset] < slot) offset = endOf(offset);
    hint = offset;
    return offset;
  }

  private int endOf(int start) {
    int position = start + 1;
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      int next = array[position++];
      length |= (next & 0x7F) << shift;
      if (next >= 0) return position + length;
    }
  }

  private void reserve(int bytes, PageArrays arrays) {
    if (bytes <= array.length) return;
    byte[] larger = arrays.take(bytes);
    System.arraycopy(array, 0, larger, 0, size);
    if (array.length > 0) arrays.giveBack(array);
    array = larger;
  }

  private void forget() {
    number = NO_PAGE;
    unsaved = false;
    used = false;
    array = NO_BYTES;
    size = 0;
    slots = 0;
    hint = 0;
  }

  private static int slotOf(long key) {
    return (int) key & ((1 << SLOT_BITS) - 1);
  }
}
