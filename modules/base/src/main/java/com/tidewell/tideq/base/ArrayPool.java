package com.tidewell.tideq.base;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte arrays that one loop uses again and again, in sizes that are powers of two. The sizes of
 * usual bodies have four steps to each doubling, so that one of 4 KiB with its head takes 5 and not
 * 8. Larger ones than {@link #MAX_POOLED_BYTES} are made to measure and not kept: beside the work
 * of filling one, its allocation is cheap.
 */
public final class ArrayPool {
  public static final int MAX_POOLED_BYTES = 256 << 10;

  private static final int MIN_BYTES = 128;
  private static final int MIN_FINE_BYTES = 2 << 10;
  private static final int MAX_FINE_BYTES = 16 << 10;
  private static final int SIZES = sizeClass(MAX_POOLED_BYTES) + 1;

  /** By size class, the most recently used last. */
  private final byte[][] @Nullable [] spares = new byte[SIZES][1][];

  private final int[] counts = new int[SIZES];

  private long roomBytes;
  private int evictedSize;

  /** Past {@code maxSpareBytes}, what is given back is left to the collector. */
  public ArrayPool(long maxSpareBytes) {
    roomBytes = maxSpareBytes;
  }

  /** The length of the array that {@link #take} gives, which is what a budget must be charged. */
  public static int capacityFor(int minBytes) {
    return minBytes > MAX_POOLED_BYTES ? minBytes : bytesOf(sizeClass(minBytes));
  }

  /** It still holds whatever its last user wrote. */
  public byte[] take(int minBytes) {
    if (minBytes > MAX_POOLED_BYTES) return new byte[minBytes];
    int size = sizeClass(minBytes);
    return counts[size] == 0 ? new byte[bytesOf(size)] : takeSpare(size);
  }

  private byte[] takeSpare(int size) {
    int last = --counts[size];
    byte[] array = Invariant.present(spares[size][last], "a spare array");
    spares[size][last] = null;
    // To ask the array for its length would be a cache miss.
    roomBytes += bytesOf(size);
    return array;
  }

  /** Takes an array that some pool gave out, and that nothing refers to any more. */
  public void giveBack(byte[] array) {
    if (array.length > MAX_POOLED_BYTES) return;
    int size = sizeClass(array.length);
    if (array.length > roomBytes) {
      // Otherwise the sizes of some past burst would fill the pool for good.
      evictedSize = (evictedSize + 1) % SIZES;
      if (evictedSize != size && counts[evictedSize] > 0) {
        var _ = takeSpare(evictedSize);
      }
      return;
    }
    roomBytes -= array.length;
    int count = counts[size]++;
    if (count == spares[size].length) spares[size] = Arrays.copyOf(spares[size], 2 * count);
    spares[size][count] = array;
  }

  /** The place of the highest bit of the array's last index, and then its next two bits. */
  private static int sizeClass(int bytes) {
    int last = Math.max(bytes, MIN_BYTES) - 1;
    int highest = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(last);
    boolean fine = last >= MIN_FINE_BYTES && last < MAX_FINE_BYTES;
    return highest << 2 | (fine ? (last >> (highest - 2)) & 3 : 3);
  }

  private static int bytesOf(int sizeClass) {
    return (5 + (sizeClass & 3)) << ((sizeClass >> 2) - 2);
  }
}
