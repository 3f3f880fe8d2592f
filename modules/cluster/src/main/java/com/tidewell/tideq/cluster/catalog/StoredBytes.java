package com.tidewell.tideq.cluster.catalog;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Map;
import java.util.SortedMap;

/** What one tenant was found to hold, by shard. A shard that held nothing is left out. */
public record StoredBytes(SortedMap<Integer, Long> byShard) implements Encodable {
  public static final StoredBytes NONE = new StoredBytes(ImmutableSortedMap.of());

  public StoredBytes {
    byShard = ImmutableSortedMap.copyOf(Maps.filterValues(byShard, bytes -> bytes > 0));
  }

  public long on(int shard) {
    return byShard.getOrDefault(shard, 0L);
  }

  public long total() {
    return byShard.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The sum of each shard's gain or loss. */
  public long distanceTo(StoredBytes other) {
    return Sets.union(byShard.keySet(), other.byShard.keySet()).stream()
        .mapToLong(shard -> Math.abs(on(shard) - other.on(shard)))
        .sum();
  }

  @Override
  public void encode(Encoder out) {
    out.list(byShard.entrySet(), (to, each) -> to.number(each.getKey()).number(each.getValue()));
  }

  static StoredBytes decode(Decoder in) {
    return new StoredBytes(
        ImmutableSortedMap.copyOf(in.list(from -> Map.entry(from.smallNumber(), from.number()))));
  }
}
