package com.tidewell.tideq.cluster.control;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.math.LongMath;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.control.CapacityWatch.Standing;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Loads;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Planner;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.stream.BodyHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reports of the nodes that answered at about one moment. */
public final class Survey {
  /** Between the nodes with these IDs. */
  record Link(int low, int high) {}

  /** The most that a replica may lag and still make up a majority without a noticeable pause. */
  private static final long CLOSE_ENTRIES = 1_000;

  private static final long STALL_MILLIS = 2_000;

  private final Map<Integer, Report> byNode = new HashMap<>();
  private final Map<Integer, List<Report.Seen>> byGroup = new HashMap<>();

  /** The nodes whose reports came through another node. */
  private final Set<Integer> outOfReach = new HashSet<>();

  public Survey(List<Report> reports) {
    for (var report : reports) {
      byNode.put(report.node(), report);
      report
          .groups()
          .forEach(seen -> byGroup.computeIfAbsent(seen.group(), _ -> new ArrayList<>()).add(seen));
    }
  }

  /** Adds reports that came through other nodes. */
  Survey withRelayed(List<Report> relayed) {
    var whole = new Survey(Stream.concat(byNode.values().stream(), relayed.stream()).toList());
    relayed.forEach(report -> whole.outOfReach.add(report.node()));
    return whole;
  }

  /** For each node that did not answer, one that did and hears it as its leader or follower. */
  Map<Integer, Integer> witnesses() {
    var witnesses = new TreeMap<Integer, Integer>();
    for (var report : byNode.values()) {
      for (var seen : report.groups()) {
        for (var member : seen.status().members()) {
          if (!isUp(member.node()) && (member.active() || member.node() == seen.status().leader()))
            witnesses.put(member.node(), report.node());
        }
      }
    }
    return witnesses;
  }

  public Set<Integer> up() {
    return byNode.keySet();
  }

  public boolean isUp(int node) {
    return byNode.containsKey(node);
  }

  public Moment momentOf(int node) {
    return Invariant.present(byNode.get(node), "the node's report").moment();
  }

  public long catalogLossNumber() {
    return byNode.values().stream().mapToLong(Report::catalogLossNumber).max().orElse(0);
  }

  /** The nodes whose copies of the catalog are whole, and at least that new. */
  List<Integer> withCopyOf(long revision) {
    return byNode.values().stream()
        .filter(report -> report.restorableRevision() >= revision)
        .map(Report::node)
        .toList();
  }

  /** Whether each of the shard's groups has a leader. */
  boolean isLed(int shard) {
    return Groups.of(shard).stream().allMatch(group -> leader(group) != null);
  }

  /** The members of the shard's groups, as their leaders see them. */
  List<ReplicaStatus.Member> members(int shard) {
    return Groups.of(shard).stream()
        .map(this::leader)
        .filter(Objects::nonNull)
        .flatMap(leader -> leader.status().members().stream())
        .toList();
  }

  /** Whether some node has come back, and is still catching up or warming up. */
  boolean isCatchingUp() {
    return ledVoters()
        .anyMatch(voter ->
            voter.active()
                ? isBehind(voter) || says(voter.node(), Report.DECLINES_LEADS)
                : isUp(voter.node()));
  }

  private Stream<ReplicaStatus.Member> ledVoters() {
    return byGroup.keySet().stream()
        .map(this::leader)
        .filter(Objects::nonNull)
        .flatMap(leader -> leader.status().members().stream())
        .filter(ReplicaStatus.Member::voter);
  }

  private static boolean isBehind(ReplicaStatus.Member member) {
    return member.suspect() || member.overdue();
  }

  long vital(int node, String name) {
    var report = byNode.get(node);
    return report == null ? 0 : report.vitals().getOrDefault(name, 0L);
  }

  private boolean says(int node, String vital) {
    var report = byNode.get(node);
    return report != null && report.vitals().containsKey(vital);
  }

  /** The links between followers that the groups which that node leads would need without it. */
  Set<Link> linksToProbe(int node) {
    var links = new LinkedHashSet<Link>();
    for (int group : byGroup.keySet()) {
      var leader = leader(group);
      if (leader == null || leader.node() != node) continue;
      var left = upToDateWithout(node, leader);
      for (int one : left) {
        left.stream()
            .filter(other -> one < other)
            .forEach(other -> links.add(new Link(one, other)));
      }
    }
    return links;
  }

  /**
   * The groups on that node which would have no working majority without it.
   *
   * @param working those of the {@link #linksToProbe} that work
   */
  List<String> obstaclesToStop(int node, Topology topology, Set<Link> working) {
    var obstacles = new ArrayList<String>();
    for (int shard : topology.shardsOn(node)) {
      for (int group : Groups.of(shard)) {
        var name =
            group == Groups.CATALOG
                ? "The catalog"
                : "The %s of shard %d".formatted(Groups.kind(group), shard);
        var leader = leader(group);
        if (leader == null) {
          obstacles.add(name + " has no leader.");
          continue;
        }
        var left = upToDateWithout(node, leader);
        if (!leader.status().hasMajority(left::contains)) {
          obstacles.add(
              "%s would have %d of its %d replicas up to date."
                  .formatted(
                      name,
                      left.size(),
                      leader.status().members().stream().filter(member -> member.voter()).count()));
        } else if (leader.node() == node && !hasSuccessor(leader, left, working)) {
          obstacles.add(
              "%s would be left to nodes %s, which cannot reach each other.".formatted(name, left));
        } else if (group == Groups.stream(shard) && sendsDependOn(node, leader, left)) {
          obstacles.add(
              "%s would refuse sends, for lack of room on nodes %s."
                  .formatted(name, left.stream().filter(this::isFull).toList()));
        }
      }
    }
    return obstacles;
  }

  /**
   * Its partners that could not take its leads yet. One that declines leads itself has few to give,
   * and two of them must not wait for each other.
   */
  List<String> unreadyHeirs(int node, Topology topology) {
    if (says(node, Report.DECLINES_LEADS)) return List.of();
    return topology.shardsOn(node).stream()
        .flatMap(shard -> topology.placement(shard).replicas().stream())
        .distinct()
        .sorted()
        .filter(partner -> says(partner, Report.DECLINES_LEADS))
        .map("Node %d is stopping, warming up, or still taking its leads back."::formatted)
        .toList();
  }

  /** A shard that refuses sends already bars no stop, which a larger disk may need. */
  private boolean sendsDependOn(int node, Report.Seen leader, List<Integer> left) {
    return leader
            .status()
            .hasMajority(voter -> (voter == node || left.contains(voter)) && !isFull(voter))
        && !leader.status().hasMajority(voter -> left.contains(voter) && !isFull(voter));
  }

  List<Integer> ejected() {
    return up().stream().filter(node -> says(node, NodeStatus.SLOW)).toList();
  }

  Standing standing(int node) {
    // A warm-up makes any node slow.
    if (says(node, Report.DECLINES_LEADS)) return Standing.WELL;
    if (says(node, NodeStatus.SLOW)) return Standing.EJECTED;
    var report = byNode.get(node);
    if (report == null
        || report.groups().stream()
            .noneMatch(seen -> seen.leads() && seen.group() != Groups.CATALOG))
      return Standing.WELL;
    if (says(node, Report.STRAINED)) return Standing.STRAINED;
    return says(node, Report.LAGGING) ? Standing.LAGGING : Standing.WELL;
  }

  /** Whether its loops, disk or links have no time to spare. */
  boolean isSaturated(int node) {
    return says(node, Report.SATURATED);
  }

  /** On a node that has just served the shard. It may have passed the lead on. */
  Pressure pressure(int node, int shard) {
    return Pressure.fromVital(vital(node, Report.pressure(shard)));
  }

  /** Whether it is led, and a majority of its disks work and have room. */
  boolean takesSends(int shard) {
    var leader = leader(Groups.stream(shard));
    return leader != null
        && isLed(shard)
        && leader.status().hasMajority(voter -> canWrite(voter) && !isFull(voter));
  }

  private boolean isRecovering(int shard) {
    var leader = leader(Groups.state(shard));
    return leader != null && says(leader.node(), Report.recovering(shard));
  }

  private boolean isFull(int node) {
    var report = byNode.get(node);
    return report != null && report.vitals().getOrDefault("diskFull", 0L) > 0;
  }

  private List<Integer> upToDateWithout(int node, Report.Seen leader) {
    return leader.status().members().stream()
        .filter(member -> member.voter() && member.node() != node)
        .filter(member -> canWrite(member.node()) && keepsUp(member))
        .map(member -> member.node())
        .filter(voter -> bodies(leader.group(), voter).isFullCopy())
        .sorted()
        .toList();
  }

  private static boolean hasSuccessor(Report.Seen leader, List<Integer> left, Set<Link> working) {
    for (int heir : left) {
      IntPredicate joins =
          voter ->
              voter == heir
                  || (left.contains(voter)
                      && working.contains(new Link(Math.min(heir, voter), Math.max(heir, voter))));
      if (leader.status().hasMajority(joins::test)) return true;
    }
    return false;
  }

  public List<Report.Seen> replicas(int group) {
    return byGroup.getOrDefault(group, List.of());
  }

  /** The view of the group's leader, unless some replica knows a later term. */
  public Report.@Nullable Seen leader(int group) {
    long term = liveTerm(group);
    return replicas(group).stream()
        .filter(seen -> seen.leads() && seen.status().term() == term)
        .findFirst()
        .orElse(null);
  }

  List<Report.Usage> usage() {
    return byNode.values().stream().flatMap(report -> report.shards().stream()).toList();
  }

  /** By shard, on the replica that holds most. */
  Map<Integer, Long> heldBytes() {
    return usage().stream()
        .collect(Collectors.toMap(Report.Usage::shard, Report.Usage::heldBytes, Math::max));
  }

  /** By node, what its replicas hold or are fetching, and the room for more. */
  Map<Integer, Long> capacityBytes() {
    var capacities = new TreeMap<Integer, Long>();
    byNode.forEach((node, report) ->
        capacities.put(
            node,
            LongMath.saturatedAdd(report.roomBytes(), vital(node, NodeStatus.FILL_BYTES_LEFT))));
    usage()
        .forEach(each -> capacities.merge(each.node(), each.heldBytes(), LongMath::saturatedAdd));
    return capacities;
  }

  /** By node, what is left for moves once it holds all that these placements give it. */
  Map<Integer, Long> roomBytes(Map<Integer, Placement> placements) {
    var held = heldBytes();
    var room = new HashMap<Integer, Long>();
    byNode.forEach((node, report) -> room.put(node, report.roomBytes()));
    placements.forEach((shard, placement) -> {
      for (int node : placement.advanced().replicas()) {
        long lacked = Math.max(0, held.getOrDefault(shard, 0L) - heldBytes(node, shard));
        room.computeIfPresent(node, (_, bytes) -> Math.max(0, bytes - lacked));
      }
    });
    return room;
  }

  private long heldBytes(int node, int shard) {
    var report = byNode.get(node);
    if (report == null) return 0;
    return report.shards().stream()
        .filter(usage -> usage.shard() == shard)
        .mapToLong(Report.Usage::heldBytes)
        .sum();
  }

  /** By shard with bodies, the node that has no vote in it yet, and no room to earn one. */
  Map<Integer, Integer> stranded() {
    var stranded = new HashMap<Integer, Integer>();
    heldBytes()
        .forEach((shard, bytes) -> {
          for (var member : bytes == 0 ? List.<ReplicaStatus.Member>of() : members(shard)) {
            var report = byNode.get(member.node());
            if (!member.voter() && report != null && report.exhausted())
              stranded.put(shard, member.node());
          }
        });
    return stranded;
  }

  /** By shard, the nodes that keep a diverged replica of it, whether or not it is placed there. */
  SetMultimap<Integer, Integer> diverged() {
    var diverged = TreeMultimap.<Integer, Integer>create();
    byGroup.forEach((group, replicas) -> {
      int shard = Groups.shardOf(group);
      String vital = Report.diverged(shard);
      for (var seen : replicas) {
        if (says(seen.node(), vital)) diverged.put(shard, seen.node());
      }
    });
    return diverged;
  }

  List<ClusterStatus.NodeStatus> nodes(Topology topology) {
    return topology.members().stream()
        .map(member -> {
          var report = byNode.get(member.id());
          return new ClusterStatus.NodeStatus(
              member.id(),
              member.endpoint(),
              report != null,
              outOfReach.contains(member.id()),
              report == null ? 0 : report.cpuMillis(),
              report == null ? Map.of() : report.vitals());
        })
        .toList();
  }

  ClusterStatus status(Topology topology, List<ClusterStatus.BusyQueue> busyQueues) {
    var closed = topology.closedParts(this::isRecovering);
    var placements = topology.placements();
    var loads = new Loads(Map.of(), heldBytes(), roomBytes(placements), false);
    var withoutRoom = Planner.withoutRoom(topology.members(), placements, up(), loads);
    var shards =
        IntStream.range(0, topology.shards())
            .mapToObj(shard ->
                new ClusterStatus.ShardStatus(
                    shard,
                    status(Groups.stream(shard), topology),
                    status(Groups.state(shard), topology),
                    topology.placement(shard).joining(),
                    topology.placement(shard).leaving(),
                    closed.count(shard),
                    withoutRoom.contains(shard)))
            .toList();
    return new ClusterStatus(nodes(topology), status(Groups.CATALOG, topology), shards, busyQueues);
  }

  private ClusterStatus.GroupStatus status(int group, Topology topology) {
    var leader = leader(group);
    var replicas = new ArrayList<ClusterStatus.ReplicaStatus>();
    if (leader != null) {
      for (var member : leader.status().members()) {
        var own = view(group, member.node());
        replicas.add(
            replica(
                group,
                member.node(),
                member.lagEntries(),
                !member.voter(),
                member.suspect() || (own != null && own.status().suspect()),
                !member.active(),
                member.overdue()));
      }
    } else {
      long newest =
          replicas(group).stream().mapToLong(seen -> seen.status().commitIndex()).max().orElse(0);
      var voters = voters(group);
      for (int node : topology.placement(Groups.shardOf(group)).hosts()) {
        var own = view(group, node);
        replicas.add(
            replica(
                group,
                node,
                newest - (own == null ? 0 : own.status().commitIndex()),
                !voters.isEmpty() && !voters.contains(node),
                own != null && own.status().suspect(),
                false,
                false));
      }
    }
    replicas.sort(Comparator.comparingInt(ClusterStatus.ReplicaStatus::node));
    return new ClusterStatus.GroupStatus(
        leader == null ? 0 : leader.node(), liveTerm(group), replicas);
  }

  /** By the replica with the newest log. Empty if that one knows of none. */
  private List<Integer> voters(int group) {
    return replicas(group).stream()
        .map(Report.Seen::status)
        .max(
            Comparator.comparingLong(ReplicaStatus::lastTerm)
                .thenComparingLong(ReplicaStatus::lastIndex))
        .stream()
        .flatMap(newest -> newest.electorates().stream().flatMap(List::stream))
        .toList();
  }

  private ClusterStatus.ReplicaStatus replica(
      int group,
      int node,
      long lag,
      boolean learner,
      boolean suspect,
      boolean cutOff,
      boolean overdue) {
    var bodies = bodies(group, node);
    return new ClusterStatus.ReplicaStatus(
        node, lag, learner, suspect, cutOff, overdue, bodies.missing(), bodies.lost());
  }

  /** Only a stream has bodies. */
  public BodyHealth bodies(int group, int node) {
    var report = byNode.get(node);
    if (report == null) return BodyHealth.WHOLE;
    return report.shards().stream()
        .filter(usage -> Groups.stream(usage.shard()) == group)
        .map(Report.Usage::bodies)
        .findFirst()
        .orElse(BodyHealth.WHOLE);
  }

  public Report.@Nullable Seen view(int group, int node) {
    return replicas(group).stream().filter(seen -> seen.node() == node).findFirst().orElse(null);
  }

  /** The latest of any replica, though it has diverged. */
  public long term(int group) {
    return latestTerm(replicas(group).stream());
  }

  /** A replica that has diverged takes no part, so its term deposes nobody. */
  private long liveTerm(int group) {
    String diverged = Report.diverged(Groups.shardOf(group));
    return latestTerm(replicas(group).stream().filter(seen -> !says(seen.node(), diverged)));
  }

  private static long latestTerm(Stream<Report.Seen> replicas) {
    return replicas.mapToLong(seen -> seen.status().term()).max().orElse(0);
  }

  /** A stalled disk shows in no lag while its shard is idle, or while its node leads. */
  private boolean canWrite(int node) {
    var report = byNode.get(node);
    return report != null && report.vitals().getOrDefault("diskStalledMillis", 0L) < STALL_MILLIS;
  }

  private static boolean keepsUp(ReplicaStatus.Member member) {
    return member.active()
        && !member.suspect()
        && !member.overdue()
        && member.lagEntries() <= CLOSE_ENTRIES;
  }
}
