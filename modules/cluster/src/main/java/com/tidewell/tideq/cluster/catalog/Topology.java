package com.tidewell.tideq.cluster.catalog;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.placement.Capacities;
import com.tidewell.tideq.cluster.placement.FirstPlacement;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Weight;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import com.tidewell.tideq.raft.Founders;
import com.tidewell.tideq.raft.recovery.Doubts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and the placement as this node knows them: the founding ones, under the catalog's
 * changes. Any thread may read it.
 */
public final class Topology implements RpcExchange.AddressBook {
  private final NavigableMap<Integer, Member> founders = new TreeMap<>();

  /** The nodes whose addresses this node's own settings give. They may differ from node to node. */
  private volatile Map<Integer, Member> located;

  private final List<Placement> founding;

  /** Where each shard began: the founding ones, and then those that were added. */
  private volatile List<Placement> first;

  private final int cellSize;
  private final Tables tables;
  private final long fingerprint;

  /** The addresses of nodes that the copy was too old to know when they called, or were named. */
  private final Map<Integer, String> hearsay = new ConcurrentSkipListMap<>();

  Topology(List<Member> founders, List<Member> moved, int shards, int cellSize, Tables tables) {
    founders.forEach(founder -> this.founders.put(founder.id(), founder));
    located = byId(founders, moved);
    founding = FirstPlacement.of(founders, shards, cellSize);
    first = founding;
    tables.addedShards.listen((_, _, _) ->
        first =
            Stream.concat(
                    founding.stream(), additions().stream().flatMap(each -> each.shards().stream()))
                .toList());
    this.cellSize = cellSize;
    this.tables = tables;
    fingerprint =
        Hashing.farmHashFingerprint64()
            .hashBytes(new Encoder(64).list(founding).toBytes().asBuffer())
            .asLong();
  }

  /** What a node knows that has no copy of the catalog, and gets none. */
  public static Topology ofFounders(
      List<Member> founders, List<Member> moved, int shards, int cellSize) {
    return new Topology(founders, moved, shards, cellSize, new Tables());
  }

  /** Takes only their addresses. */
  public void relocate(List<Member> founders, List<Member> moved) {
    located = byId(founders, moved);
  }

  private static Map<Integer, Member> byId(List<Member> founders, List<Member> moved) {
    var nodes = new HashMap<Integer, Member>();
    moved.forEach(node -> nodes.put(node.id(), node));
    founders.forEach(node -> nodes.put(node.id(), node));
    return nodes;
  }

  /** As they were at the founding, but where they are now. */
  List<Member> founders() {
    return founders.values().stream().map(this::located).toList();
  }

  @Override
  public long fingerprint() {
    return fingerprint;
  }

  /** A copy that lags may not know the latest ones. */
  public int shards() {
    return first.size();
  }

  public List<Addition> additions() {
    return Objects.requireNonNullElse(tables.addedShards.get(Tables.ALL_ADDED), List.of());
  }

  /** For a node's replica of a shard. The preferred leader comes first, for a head start. */
  public Founders foundersOf(int shard, int node) {
    if (tables.placements.get(shard) != null) return Founders.NONE;
    var doubts = Doubts.NONE;
    int next = founding.size();
    for (var addition : additions()) {
      if (shard >= next) doubts = addition.doubts().getOrDefault(node, Doubts.NEVER_TRUSTED);
      next += addition.shards().size();
    }
    var placement = placement(shard);
    return new Founders(
        placement.replicas().stream()
            .sorted(Comparator.comparing(each -> each != placement.preferred()))
            .toList(),
        doubts);
  }

  /** By shard. */
  public List<Placement> firstPlacements() {
    return first;
  }

  /** How many replicas of shards each founder began with. Every node divides its memory by it. */
  public int replicasPerFounder() {
    return FirstPlacement.replicasPerNode(founding.size(), founders.size());
  }

  public int cellSize() {
    return cellSize;
  }

  /** Every shard's number, after that which stands for the catalog. */
  private IntStream catalogAndShards() {
    return IntStream.range(Groups.CATALOG_SHARD, shards());
  }

  /** The shards that a node holds a replica of, the catalog among them. */
  public List<Integer> shardsOn(int node) {
    return catalogAndShards()
        .filter(shard -> placement(shard).hosts().contains(node))
        .boxed()
        .toList();
  }

  public NavigableMap<Integer, Placement> placements() {
    var placements = new TreeMap<Integer, Placement>();
    catalogAndShards().forEach(shard -> placements.put(shard, placement(shard)));
    return placements;
  }

  /** A shard that the copy has yet to hear of is {@link Placement#NOWHERE}. */
  public Placement placement(int shard) {
    var known = first;
    if (shard >= known.size()) return Placement.NOWHERE;
    var changed = tables.placements.get(shard);
    return changed != null ? changed : known.get(shard == Groups.CATALOG_SHARD ? 0 : shard);
  }

  /** The nodes whose addresses this node's settings give, by ID. */
  public List<Member> locatedNodes() {
    return List.copyOf(new TreeMap<>(located).values());
  }

  /** False for the newcomers to a cluster of one node, until they have copied every shard. */
  public boolean hasJoined(int node) {
    var replicas = placement(Groups.CATALOG_SHARD).replicas();
    return replicas.size() > 1 || replicas.contains(node);
  }

  /**
   * Whether a second node has joined. All shards gain their second replica in one write, but 0.2.0
   * gave it to a few at a time, in any order.
   */
  public boolean needsTwoDisks(int shard) {
    return placement(shard).replicas().size() > 1
        || placement(Groups.CATALOG_SHARD).replicas().size() > 1;
  }

  public Weight weight(int shard) {
    return Objects.requireNonNullElse(tables.weights.get(shard), Weight.AVERAGE);
  }

  public Capacities capacities() {
    return new Capacities(tables.capacities.sorted());
  }

  /**
   * Whether the subject is older than a loss that an earlier release accepted on its shard. Its
   * numbers did not leap, so it takes no more calls, and its messages are copied to a new one.
   */
  public boolean isClosed(int shard, long subject) {
    var lostAt = tables.losses.get(shard);
    return lostAt != null && QueueEntry.revisionOf(subject) < lostAt;
  }

  public boolean isClosed(Part part) {
    return isClosed(part.shard(), part.subject());
  }

  /** The latest that a survivor of that group is known to have begun, or 0. */
  public long era(int group) {
    return Objects.requireNonNullElse(tables.eras.get(group), 0L);
  }

  /** The shard of each part that a loss keeps from taking calls. */
  public Multiset<Integer> closedParts(IntPredicate isRecovering) {
    if (tables.losses.sorted().isEmpty() && IntStream.range(0, shards()).noneMatch(isRecovering))
      return ImmutableMultiset.of();
    return tables.queues.sorted().values().stream()
        .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
        .flatMap(entry -> entry.queue().parts().stream())
        .filter(part -> isClosed(part) || isRecovering.test(part.shard()))
        .map(Part::shard)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  /** Whether a loss of the catalog has ever been accepted. */
  public boolean hasGaps() {
    return !tables.gaps.sorted().isEmpty() || era(Groups.CATALOG) != 0;
  }

  /**
   * Whether a loss of the catalog may have taken the write that made the subject. If not, and no
   * queue has it, its queue was deleted. Earlier releases did not record what a loss took.
   */
  public boolean mayBeForgotten(long subject) {
    if (tables.gaps.sorted().isEmpty()) return hasGaps();
    long revision = QueueEntry.revisionOf(subject);
    return tables.gaps.sorted().tailMap(revision).values().stream()
        .anyMatch(from -> from < revision);
  }

  /** Removed nodes too. */
  public @Nullable Member member(int node) {
    var changed = tables.members.get(node);
    var member = changed != null ? changed : founders.get(node);
    return member == null ? null : located(member);
  }

  private Member located(Member member) {
    return member.atAddressesOf(located.getOrDefault(member.id(), member));
  }

  /** Removed nodes count. */
  public int highestId() {
    var changed = tables.members.sorted().lastEntry();
    return Math.max(founders.lastKey(), changed == null ? 0 : changed.getKey());
  }

  /** By ID, without those that have been removed. A copy that is still loading may know none. */
  public List<Member> members() {
    var members = new TreeMap<>(founders);
    members.putAll(tables.members.sorted());
    return members.values().stream()
        .filter(member -> member.role() != Member.Role.REMOVED)
        .map(this::located)
        .toList();
  }

  @Override
  public @Nullable String peerAddress(int node) {
    var member = located.get(node);
    if (member == null) member = tables.members.get(node);
    return member == null ? hearsay.get(node) : member.peer();
  }

  @Override
  public void hearOf(int node, String address) {
    if (member(node) == null) hearsay.put(node, address);
  }

  /** The members and the strangers, with their addresses. */
  public NavigableMap<Integer, String> acquaintances() {
    var nodes = new TreeMap<Integer, String>();
    strangers().forEach(node -> nodes.put(node, hearsay.get(node)));
    members().forEach(member -> nodes.put(member.id(), member.peer()));
    return nodes;
  }

  /** The nodes that have been heard of, and that the copy still does not know. */
  public List<Integer> strangers() {
    return hearsay.keySet().stream().filter(node -> member(node) == null).toList();
  }
}
