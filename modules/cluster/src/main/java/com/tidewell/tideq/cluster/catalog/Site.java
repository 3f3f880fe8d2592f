package com.tidewell.tideq.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Where a node's settings say that the founders are. A copy of the cluster has the same secret and
 * IDs, and one of its nodes may even answer at the original's address while that is down. So this
 * must keep such a node from linking with both.
 */
record Site(SortedMap<Integer, Place> founders) implements Encodable {
  /** A hash of each address. */
  record Place(int peer, int endpoint) {}

  private record Views(int founder, Place own, Place told) {
    boolean agreeOnPeer() {
      return own.peer == told.peer;
    }
  }

  /** A greeting is bounded. */
  private static final int MAX_FOUNDERS_TOLD = 64;

  private static final Place NOWHERE = new Place(0, 0);

  static Site of(List<Member> members) {
    var founders = new TreeMap<Integer, Place>();
    members.forEach(
        each -> founders.put(each.id(), new Place(hash(each.peer()), hash(each.endpoint()))));
    return new Site(founders);
  }

  private static int hash(String address) {
    return Hashing.farmHashFingerprint64().hashString(address, UTF_8).asInt();
  }

  boolean hasFounder(int node) {
    return founders.containsKey(node);
  }

  boolean hasNoFounderLeft(IntPredicate isRemoved) {
    return founders.keySet().stream().allMatch(isRemoved::test);
  }

  /** Whether both dial every founder at the same address. */
  boolean agreesWith(Site told, IntPredicate isRemoved) {
    return views(told, isRemoved).allMatch(Views::agreeOnPeer);
  }

  /** Whether both dial over half of the founders at the same addresses. */
  boolean mostlyAgreesWith(Site told, IntPredicate isRemoved) {
    return 2 * views(told, isRemoved).filter(Views::agreeOnPeer).count()
        > views(told, isRemoved).count();
  }

  /** Whether both dial some founder at the same address. */
  boolean overlaps(Site told, IntPredicate isRemoved) {
    return views(told, isRemoved).anyMatch(Views::agreeOnPeer);
  }

  /** Whether no founder has two places. A proxy between nodes changes only where it is dialled. */
  boolean agreesButForProxies(Site told, IntPredicate isRemoved, IntPredicate mayBeProxied) {
    return views(told, isRemoved)
        .allMatch(views ->
            views.agreeOnPeer()
                || (views.own.endpoint == views.told.endpoint && mayBeProxied.test(views.founder)));
  }

  /** Nobody edits the addresses of a removed founder, so those count only if no other is left. */
  Site without(IntPredicate isRemoved) {
    var left = Maps.filterKeys(founders, isRemoved.negate()::test);
    return left.isEmpty() ? this : new Site(left);
  }

  private Stream<Views> views(Site told, IntPredicate isRemoved) {
    return told.without(isRemoved).founders.entrySet().stream()
        .map(each ->
            new Views(
                each.getKey(), founders.getOrDefault(each.getKey(), NOWHERE), each.getValue()));
  }

  @Override
  public void encode(Encoder out) {
    out.list(
        founders.entrySet().stream().limit(MAX_FOUNDERS_TOLD).toList(),
        (to, each) ->
            to.number(each.getKey())
                .fixed32(each.getValue().peer)
                .fixed32(each.getValue().endpoint));
  }

  static Site decode(Decoder in) {
    var founders = new TreeMap<Integer, Place>();
    in.list(from -> Map.entry(from.smallNumber(), new Place(from.fixed32(), from.fixed32())))
        .forEach(founder -> founders.put(founder.getKey(), founder.getValue()));
    return new Site(founders);
  }
}
