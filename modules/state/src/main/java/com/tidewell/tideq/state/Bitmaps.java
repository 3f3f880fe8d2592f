package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import java.util.BitSet;
import java.util.LinkedHashMap;

/**
 * The bitmaps of {@link PagedSet}s, one to a row, with a cache of those used lately. Any call may
 * evict any bitmap but the one that it returns.
 *
 * <p>A row is a kind byte and then runs or, if they are many, plain bits. Its bytes depend on its
 * members alone, which RoaringBitmap does not promise, so replicas can be compared by hash.
 */
final class Bitmaps {
  static final int BITS = 1 << 15;

  private static final int AS_RUNS = 0;
  private static final int AS_BITS = 1;

  private static final int MOST_RUNS = 512;

  private static final class Cached {
    final BitSet bits;
    boolean unsaved;

    Cached(BitSet bits) {
      this.bits = bits;
    }
  }

  private final Pages table;
  private final int maxCached;
  private final LinkedHashMap<Bytes, Cached> cache = new LinkedHashMap<>(16, 0.75f, true);

  Bitmaps(Pages table, int maxCached) {
    this.table = table;
    this.maxCached = maxCached;
  }

  /** The row must exist. */
  BitSet read(Bytes row) {
    return find(row).bits;
  }

  /** The row must exist, and must be changed before the next call. */
  BitSet change(Bytes row) {
    var cached = find(row);
    cached.unsaved = true;
    return cached.bits;
  }

  void create(Bytes row) {
    admit(row, new BitSet()).unsaved = true;
  }

  void delete(Bytes row) {
    cache.remove(row);
    table.delete(row);
  }

  void save() {
    cache.forEach(this::writeBack);
  }

  /** Visits at most that many runs, and returns whether they were all. */
  static boolean visitRuns(BitSet bits, int most, Runs.Visitor visitor) {
    int first = bits.nextSetBit(0);
    for (int count = 0; first >= 0 && count < most; count++) {
      int end = bits.nextClearBit(first);
      visitor.visit(first, end - 1);
      first = bits.nextSetBit(end);
    }
    return first < 0;
  }

  private Cached find(Bytes row) {
    var cached = cache.get(row);
    if (cached != null) return cached;
    return admit(row, decode(new Decoder(Invariant.present(table.get(row), "a listed bitmap"))));
  }

  private Cached admit(Bytes row, BitSet bits) {
    if (cache.size() >= maxCached) {
      var oldest = cache.pollFirstEntry();
      writeBack(oldest.getKey(), oldest.getValue());
    }
    var cached = new Cached(bits);
    cache.put(row, cached);
    return cached;
  }

  private void writeBack(Bytes row, Cached cached) {
    if (cached.unsaved) table.put(row, encode(cached.bits));
    cached.unsaved = false;
  }

  private static Bytes encode(BitSet bits) {
    var runs = new Runs();
    var out = new Encoder(64);
    if (visitRuns(bits, MOST_RUNS, runs::addAbsent)) out.u8(AS_RUNS).value(runs);
    else out.u8(AS_BITS).raw(Bytes.wrap(bits.toByteArray()));
    return out.toBytes();
  }

  private static BitSet decode(Decoder in) {
    if (in.u8() == AS_BITS) return BitSet.valueOf(in.rest().toArray());
    var bits = new BitSet();
    Runs.read(in, (first, last) -> bits.set((int) first, (int) last + 1));
    return bits;
  }
}
