package com.tidewell.tideq.storage;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.PageChange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are final, in two arrays. A checkpoint holds some 200,000 until it is durable. As
 * objects they would make a million survivors, and treble the collector's next pauses.
 */
final class PackedChanges implements Changes {
  /** Two lengths and a flag, and the room that the encoder asks for before a number. */
  private static final int OVERHEAD_BYTES = 12;

  private final int group;
  private final BitSet clearedTables;

  /** For each change: its key, whether it has a value, and that value. */
  private final Bytes packed;

  private final int[] starts;

  private final List<Change> changes =
      new AbstractList<>() {
        @Override
        public Change get(int index) {
          var in = decoderAt(index);
          return new Change(in.bytes(), in.bool() ? in.bytes() : null);
        }

        @Override
        public int size() {
          return starts.length;
        }
      };

  PackedChanges(int group, BitSet clearedTables, Collection<Change> sorted) {
    this.group = group;
    this.clearedTables = clearedTables;
    starts = new int[sorted.size()];
    var out = new Encoder(sorted.stream().mapToInt(PackedChanges::bytesOf).sum());
    int index = 0;
    for (var change : sorted) {
      starts[index++] = out.size();
      out.bytes(change.key()).bool(change.value() != null);
      if (change.value() != null) out.bytes(change.value());
    }
    packed = out.toBytes();
  }

  boolean isEmpty() {
    return starts.length == 0 && clearedTables.isEmpty();
  }

  /** Each step is made as it is asked for. */
  Iterable<PageChange> toBatch() {
    var clearings = new ArrayList<PageChange>();
    for (int from = clearedTables.nextSetBit(0); from >= 0; ) {
      int to = clearedTables.nextClearBit(from);
      clearings.add(new PageChange.DeleteRange(Keys.table(group, from), Keys.table(group, to)));
      from = clearedTables.nextSetBit(to);
    }
    return Iterables.concat(clearings, Iterables.transform(changes, PackedChanges::toStep));
  }

  @Override
  public @Nullable Change find(Bytes key) {
    int index = firstNotBelow(key);
    return index < starts.length && keyAt(index).equals(key) ? changes.get(index) : null;
  }

  @Override
  public Iterator<Change> between(Bytes from, Bytes to) {
    return changes.subList(firstNotBelow(from), firstNotBelow(to)).iterator();
  }

  @Override
  public boolean isCleared(int table) {
    return clearedTables.get(table);
  }

  private int firstNotBelow(Bytes key) {
    int low = 0;
    for (int high = starts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keyAt(middle).compareTo(key) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  private Bytes keyAt(int index) {
    return decoderAt(index).bytes();
  }

  private Decoder decoderAt(int index) {
    var in = new Decoder(packed);
    in.skip(starts[index]);
    return in;
  }

  private static int bytesOf(Change change) {
    var value = change.value();
    return OVERHEAD_BYTES + change.key().length() + (value == null ? 0 : value.length());
  }

  private static PageChange toStep(Change change) {
    var value = change.value();
    return value == null
        ? new PageChange.Delete(change.key())
        : new PageChange.Put(change.key(), value);
  }
}
