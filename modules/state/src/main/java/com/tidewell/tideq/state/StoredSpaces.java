package com.tidewell.tideq.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;

/**
 * Which spaces the table may hold although they are not in memory, so that a new or absent space
 * costs no read. It is a Bloom filter of one hash: when it fills up, reads come back, and no answer
 * changes.
 */
final class StoredSpaces {
  private static final int BITS = 1 << 16;

  private final BitSet hashes = new BitSet();

  /** The filter knows every stored space below this, except archived ones. */
  private long listedBefore;

  StoredSpaces(boolean tableIsEmpty) {
    listedBefore = tableIsEmpty ? Long.MAX_VALUE : 0;
  }

  boolean mayContain(long space) {
    return space >= listedBefore || hashes.get(hashOf(space));
  }

  void add(long space) {
    hashes.set(hashOf(space));
  }

  /** Takes the table's next spaces from {@code first} up. */
  void listed(long first, LongList spaces, boolean toTheEnd) {
    if (first > listedBefore || listedBefore == Long.MAX_VALUE) return;
    spaces.forEach(this::add);
    long end = toTheEnd ? Long.MAX_VALUE : spaces.getLong(spaces.size() - 1) + 1;
    listedBefore = Math.max(listedBefore, end);
  }

  private static int hashOf(long space) {
    return (int) HashCommon.mix(space) & (BITS - 1);
  }
}
