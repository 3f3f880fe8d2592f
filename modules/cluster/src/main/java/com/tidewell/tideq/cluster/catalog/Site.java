package com.tidewell.tideq.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Where a node's settings say that the founders are. Nothing else tells a node that has just joined
 * from one that has joined a copy of the cluster, which has the same secret.
 *
 * @param addresses a hash of each, by founder
 */
record Site(SortedMap<Integer, Long> addresses) implements Encodable {
  /** A greeting is bounded. */
  private static final int MAX_FOUNDERS_TOLD = 64;

  static Site of(List<Member> founders) {
    var addresses = new TreeMap<Integer, Long>();
    for (var founder : founders) {
      addresses.put(
          founder.id(), Hashing.farmHashFingerprint64().hashString(founder.peer(), UTF_8).asLong());
    }
    return new Site(addresses);
  }

  /**
   * Whether both have the founders at the same addresses. Nobody edits that of a removed founder,
   * so those count only if no other is left.
   */
  boolean agreesWith(Site told, IntPredicate isRemoved) {
    var left = told.addresses.keySet().stream().filter(id -> !isRemoved.test(id)).toList();
    return (left.isEmpty() ? told.addresses.keySet() : left)
        .stream().allMatch(id -> Objects.equals(told.addresses.get(id), addresses.get(id)));
  }

  @Override
  public void encode(Encoder out) {
    out.list(
        addresses.entrySet().stream().limit(MAX_FOUNDERS_TOLD).toList(),
        (to, founder) -> to.number(founder.getKey()).fixed64(founder.getValue()));
  }

  static Site decode(Decoder in) {
    var addresses = new TreeMap<Integer, Long>();
    in.list(from -> Map.entry(from.smallNumber(), from.fixed64()))
        .forEach(founder -> addresses.put(founder.getKey(), founder.getValue()));
    return new Site(addresses);
  }
}
