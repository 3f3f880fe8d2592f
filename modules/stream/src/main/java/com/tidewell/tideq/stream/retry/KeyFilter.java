package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of dedup keys, charged to the node's {@link DedupBudget}. A key's bits lie in one
 * word, so a test costs one cache miss. Its layout is a wire form.
 */
public final class KeyFilter {
  /** With five bits set for each, one absent key in a hundred is taken for present. */
  private static final int BITS_PER_KEY = 12;

  private static final int BITS_SET = 5;
  private static final int MAX_HEAP_BYTES = 64 << 10;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final DedupBudget budget;
  private final Memory memory;
  private final int bytes;

  private KeyFilter(DedupBudget budget, int bytes) {
    this.budget = budget;
    this.bytes = bytes;
    memory = Memory.allocate(bytes, bytes <= MAX_HEAP_BYTES);
  }

  /** An empty one of that size, or null if the budget cannot spare it. */
  public static @Nullable KeyFilter within(DedupBudget budget, long bytes) {
    return bytes <= Integer.MAX_VALUE && budget.lendToFilter(bytes)
        ? new KeyFilter(budget, (int) bytes)
        : null;
  }

  static long bytesFor(long keys) {
    return Math.ceilDiv(keys * BITS_PER_KEY, Long.SIZE) * Long.BYTES;
  }

  public int bytes() {
    return bytes;
  }

  void add(long key) {
    long hash = HashCommon.murmurHash3(key);
    long offset = offsetOf(hash);
    memory.segment().set(WORD, offset, memory.segment().get(WORD, offset) | bitsOf(hash));
  }

  /** Any thread may ask, once it is filled. One that has been freed rules nothing out. */
  public boolean mayHave(long key) {
    long hash = HashCommon.murmurHash3(key);
    try {
      return (~memory.segment().get(WORD, offsetOf(hash)) & bitsOf(hash)) == 0;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  Bytes read(int fromByte, int mostBytes) {
    int from = Math.min(fromByte, bytes);
    var page = memory.segment().asSlice(from, Math.min(mostBytes, bytes - from));
    return Bytes.wrap(page.toArray(ValueLayout.JAVA_BYTE));
  }

  public void write(int fromByte, Bytes page) {
    MemorySegment.copy(
        page.array(),
        page.offset(),
        memory.segment(),
        ValueLayout.JAVA_BYTE,
        fromByte,
        page.length());
  }

  public void free() {
    memory.free();
    budget.takeBackFromFilter(bytes);
  }

  private long offsetOf(long hash) {
    return (((hash >>> Integer.SIZE) * (bytes / Long.BYTES)) >>> Integer.SIZE) * Long.BYTES;
  }

  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_SET; i++) bits |= 1L << (hash >>> (6 * i));
    return bits;
  }
}
