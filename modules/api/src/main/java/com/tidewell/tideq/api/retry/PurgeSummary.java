package com.tidewell.tideq.api.retry;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A Bloom filter over the purges that a shard has recorded by name. Each of the three lowest bytes
 * of a key's high half sets one of 256 bits.
 *
 * @param words those bits, the lowest first, without trailing zeros
 */
public record PurgeSummary(List<Long> words) {
  /** More would set nearly every bit. */
  public static final int MOST_PURGES = 384;

  /** Rules out none. */
  public static final PurgeSummary FULL = new PurgeSummary(List.of(-1L, -1L, -1L, -1L));

  public static PurgeSummary of(List<Long> highHalves) {
    var bits = new BitSet();
    highHalves.forEach(high -> bitsOf(high).forEach(bits::set));
    return new PurgeSummary(LongStream.of(bits.toLongArray()).boxed().toList());
  }

  public boolean mayHave(DedupKey byName) {
    var bits = BitSet.valueOf(words.stream().mapToLong(word -> word).toArray());
    return bitsOf(byName.high()).allMatch(bits::get);
  }

  private static IntStream bitsOf(long high) {
    return IntStream.of(0, 8, 16).map(shift -> (int) (high >>> shift) & 0xFF);
  }
}
