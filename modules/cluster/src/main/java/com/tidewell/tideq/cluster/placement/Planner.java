package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Invariant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which replicas and leads should move next. It begins only a few moves per node, so it is
 * run again as they finish. Repairs come first, then the failure domains, then the numbers of
 * replicas, then disks that are filling, then the traffic of the leads, then the {@link Cells}, and
 * last the weights of the replicas within each cell. No step undoes an earlier one, and each ends,
 * so balancing does.
 */
public final class Planner {
  static final int MOVES_PER_NODE = 2;

  /** Weights are hardly as fine as this, and each lead that moves sends its clients elsewhere. */
  private static final int OVERUSED_PERCENT = 107;

  private final NavigableMap<Integer, Member> members = new TreeMap<>();
  private final NavigableMap<Integer, Placement> placements;
  private final Health health;
  private final Loads loads;
  private final Domains domains;
  private final Cells cells;
  private final boolean mayReplaceDead;

  /** 0 unless the cluster has {@link OnlyNode one node}. Its moves all begin at once. */
  private final int onlyNode;

  private final NavigableMap<Integer, Placement> changes = new TreeMap<>();

  /**
   * Per node: the replicas and the traffic as leader that it will have once the moves under way
   * have ended, and those moves.
   */
  private final Multiset<Integer> replicas = HashMultiset.create();

  private final Multiset<Integer> leadTraffic = HashMultiset.create();
  private final Multiset<Integer> moves = HashMultiset.create();
  private final Multiset<List<Integer>> replicaSets = HashMultiset.create();

  /** By node, what this plan sends to it. The loads count only the moves of earlier plans. */
  private final Map<Integer, Long> plannedBytes = new HashMap<>();

  /** The nodes that can take a replica now, the emptiest first. */
  private List<Member> targets = List.of();

  /** The first of those in each failure domain. */
  private List<Member> firstTargets = List.of();

  /** Whether a node is being filled from one that drains, and should get nothing else yet. */
  private boolean successorAwaited;

  private Planner(
      List<Member> current,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads,
      Cells cells) {
    current.forEach(member -> members.put(member.id(), member));
    this.placements = placements;
    this.health = health;
    this.loads = loads;
    this.cells = cells;
    domains =
        Domains.among(
            current.stream().filter(member -> member.role() == Member.Role.ACTIVE).toList());
    mayReplaceDead = !isMassOutage();
    onlyNode = OnlyNode.of(placements);
    placements.forEach((shard, placement) -> count(shard, placement, 1));
    rankTargets();
  }

  /** With no busy wide queue. */
  public static NavigableMap<Integer, Placement> plan(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads,
      Cells cells) {
    return plan(members, placements, health, loads, cells, Siblings.NONE);
  }

  /**
   * The placements that should change, by shard.
   *
   * @param members without those that have been removed
   */
  public static NavigableMap<Integer, Placement> plan(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads,
      Cells cells,
      Siblings siblings) {
    var planner = new Planner(members, placements, health, loads, cells);
    placements.forEach(planner::rescue);
    planner.forEachSettled(planner::repair);
    if (planner.onlyNode != 0) return planner.changes;
    planner.forEachSettled(planner::spread);
    boolean allUp =
        members.stream()
            .map(Member::id)
            .filter(health::isDown)
            .noneMatch(planner::isActiveAndNeeded);
    boolean whole = allUp && !health.catchingUp();
    if (whole && !planner.successorAwaited) planner.balanceReplicas();
    if (allUp && planner.changes.isEmpty()) planner.relieveDisks();
    planner.balanceLeads(siblings);
    if (whole && planner.isAtRest()) planner.exchangeReplicas();
    return planner.changes;
  }

  /** The shards that could not be repaired for lack of room, were the nodes that are down dead. */
  public static Set<Integer> withoutRoom(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Set<Integer> up,
      Loads loads) {
    var health = new Health(up, Set.of(), Set.of());
    var planner = new Planner(members, placements, health, loads, Cells.UNDIVIDED);
    var serving =
        members.stream()
            .filter(member -> planner.isServing(member.id()))
            .collect(Collectors.groupingBy(planner.domains::of))
            .values();
    return placements.keySet().stream()
        .filter(shard -> planner.fitsNowhere(shard, serving))
        .collect(Collectors.toSet());
  }

  private boolean isAtRest() {
    return changes.isEmpty() && moves.isEmpty() && health.leaderless().isEmpty();
  }

  private void forEachSettled(BiConsumer<Integer, Placement> step) {
    placements.forEach((shard, placement) -> {
      if (!placement.isMoving()
          && !changes.containsKey(shard)
          && !health.leaderless().contains(shard)) step.accept(shard, placement);
    });
  }

  /** Turns a move round if the node that it was for has gone, has filled up or has diverged. */
  private void rescue(int shard, Placement placement) {
    if (placement.joining() != 0) {
      if (!isActive(placement.joining())
          || health.isHopeless(shard, placement.joining())
          || health.hasDiverged(shard, placement.joining())
          || (onlyNode != 0 && placement.leaving() != nextToGo(placement)))
        change(shard, placement.abandoned());
    } else if (placement.leaving() != 0 && !health.isDown(placement.leaving())) {
      if (health.hasDiverged(shard, placement.leaving())) return;
      placement.replicas().stream()
          .filter(node ->
              health.isHopeless(shard, node) || (isGone(node) && restsOnLeaver(shard, placement)))
          .findFirst()
          .ifPresent(dead -> change(shard, placement.swapping(dead, placement.leaving())));
    } else if (isGone(placement.leaving())
        && placement.replicas().stream().anyMatch(node -> isGone(node) && mustGo(node))
        && !health.leaderless().contains(shard)) {
      // Neither can hand a vote to the other, so a third node takes over from both.
      repair(shard, placement.advanced());
    }
  }

  /** As after an accepted loss: the shard is led, though most of those that stay are down. */
  private boolean restsOnLeaver(int shard, Placement placement) {
    return !health.leaderless().contains(shard)
        && !health.isHopeless(shard, placement.leaving())
        && 2 * placement.replicas().stream().filter(health::isDown).count()
            > placement.replicas().size();
  }

  private boolean isGone(int node) {
    return node != 0 && health.isDown(node) && (!isActive(node) || health.dead().contains(node));
  }

  private boolean mustGo(int node) {
    return !isActive(node) || (mayReplaceDead && health.dead().contains(node));
  }

  /** 0 if none. An only node with several heirs stays until the shard has a second replica. */
  private int nextToGo(Placement placement) {
    boolean growsFirst =
        placement.replicas().size() == 1
            && members.keySet().stream().filter(this::isActive).count() > 1;
    return growsFirst ? 0 : firstToReplace(placement, this::mustGo);
  }

  /** Replaces a replica that must go, or adds one that is missing. */
  private void repair(int shard, Placement placement) {
    int from = nextToGo(placement);
    if (from == 0 && placement.replicas().size() >= Placement.REPLICAS) return;
    boolean awaits = from != 0 && !health.isDown(from) && hasSuccessor(shard, placement, from);
    successorAwaited |= awaits;
    // A node that is down sends nothing, so its shards are rebuilt side by side.
    if (from == 0 || health.isDown(from) || mayMoveMore(from)) {
      if (move(shard, placement, from, Integer.MAX_VALUE, awaits) || awaits) return;
      targets.stream()
          .filter(target -> inherits(shard, from, target))
          .findFirst()
          .ifPresent(heir -> change(shard, placement.moving(from, heir.id())));
    }
  }

  /**
   * Whether the node steps into the other's place, and can just take the shard. It does so if it
   * could take all that the other has left without passing its share of the replicas. Such a node
   * may get as full as the other was. A rebuild that is spread over many must not fill them, since
   * a shard goes by the room of its majority.
   */
  private boolean inherits(int shard, int from, Member target) {
    long others = members.keySet().stream().filter(node -> node != from && isServing(node)).count();
    return from != 0
        && mayHost(shard, from, target)
        && spareBytes(shard, target.id()) >= 0
        && replicas.count(target.id()) + replicas.count(from)
            <= Math.ceilDiv(replicas.size(), others);
  }

  /** Whether a replica is missing, down or drained, and only room keeps others from its place. */
  private boolean fitsNowhere(int shard, Collection<List<Member>> servingByDomain) {
    var placement = placement(shard);
    int from = firstToReplace(placement, node -> !isServing(node));
    if (placement.isMoving() || (from == 0 && placement.replicas().size() >= Placement.REPLICAS))
      return false;
    boolean hasCandidate = false;
    for (var domain : servingByDomain) {
      if (!isAloneInDomain(shard, from, domain.getFirst())) continue;
      for (var target : domain) {
        if (!mayHost(shard, from, target)) continue;
        if (fits(shard, from, target.id()) || inherits(shard, from, target)) return false;
        hasCandidate = true;
      }
    }
    return hasCandidate;
  }

  /** Of the replicas that pass the test, one that is down comes first. 0 if there is none. */
  private int firstToReplace(Placement placement, Predicate<Integer> test) {
    return placement.replicas().stream()
        .filter(test)
        .min(Comparator.comparing(node -> !health.isDown(node)))
        .orElse(0);
  }

  /**
   * Whether the shard's cell has a node that is short of replicas and could take this one. Unless a
   * copy is missing, it is better to wait for that node than to move the replica twice.
   */
  private boolean hasSuccessor(int shard, Placement placement, int from) {
    if (!cells.areSeveral() || shard == Groups.CATALOG_SHARD) return false;
    int usual =
        placement.replicas().stream()
            .filter(node -> node != from)
            .mapToInt(replicas::count)
            .min()
            .orElse(0);
    return members.keySet().stream()
        .anyMatch(node ->
            replicas.count(node) < usual
                && cells.parted(placement.replicas(), from, node) < 0
                && fits(shard, from, node));
  }

  /** Moves one of two replicas that share a failure domain, within its cell if it can. */
  private void spread(int shard, Placement placement) {
    if (!placement.replicas().stream().allMatch(this::isServing)) return;
    var crowded =
        placement.replicas().stream()
            .filter(this::mayMoveMore)
            .filter(node ->
                !isAloneInDomain(shard, node, Invariant.present(members.get(node), "a node")))
            .sorted(Comparator.<Integer>comparingInt(replicas::count).reversed())
            .toList();
    for (boolean together : List.of(true, false)) {
      for (int from : crowded) {
        if (move(shard, placement, from, Integer.MAX_VALUE, together)) return;
      }
    }
  }

  private void balanceReplicas() {
    if (cells.areSeveral()) {
      // A node that is filled past the mean, for its cell's sake, would have to pass replicas on.
      double mean =
          (double) replicas.size() / members.keySet().stream().filter(this::isServing).count();
      // Shards that have begun to change cells go on first, and others are split only at need.
      forEachSettled((shard, placement) -> {
        if (cells.split(placement.replicas())) shed(shard, placement, mean, mean, true);
      });
      forEachSettled((shard, placement) -> shed(shard, placement, mean, mean, true));
      forEachSettled((shard, placement) -> shed(shard, placement, mean, mean, false));
      if (!moves.isEmpty()) return;
      forEachSettled((shard, placement) -> shed(shard, placement, 0, Integer.MAX_VALUE, true));
    }
    forEachSettled((shard, placement) -> shed(shard, placement, 0, Integer.MAX_VALUE, false));
  }

  /** Moves a replica from a node with over so many to one with under so many, and two fewer. */
  private void shed(int shard, Placement placement, double over, double under, boolean together) {
    if (shard == Groups.CATALOG_SHARD || !placement.replicas().stream().allMatch(this::isServing))
      return;
    var fullestFirst = Comparator.<Integer>comparingInt(replicas::count).reversed();
    for (int from : placement.replicas().stream().sorted(fullestFirst).toList()) {
      int most = Math.min(replicas.count(from) - 2, (int) Math.ceil(under) - 1);
      if (replicas.count(from) > over
          && mayMoveMore(from)
          && move(shard, placement, from, most, together)) return;
    }
  }

  /** A node that is merely down keeps its leads, since steering passes it over anyway. */
  private void balanceLeads(Siblings siblings) {
    var movable = new TreeMap<Integer, Placement>();
    forEachSettled(movable::put);
    movable.remove(Groups.CATALOG_SHARD);
    var serving =
        Sets.filter(members.keySet(), node -> isActive(node) && !health.dead().contains(node));
    long total = serving.stream().mapToLong(leadTraffic::count).sum();
    var traffic = HashMultiset.create(leadTraffic);
    loads.capacities().handicap(traffic, serving, total);
    var balancer = new LeadBalancer(movable, traffic, loads, siblings, this::isServing);
    balancer.relieve(node -> !isActive(node));
    // While a node's replicas move, its traffic is not final, and a lead could be passed to and
    // fro.
    balancer.balance(Sets.filter(serving, node -> !moves.contains(node)), OVERUSED_PERCENT);
    movable.forEach((shard, placement) -> {
      if (!placement.equals(placements.get(shard))) changes.put(shard, placement);
    });
  }

  private void exchangeReplicas() {
    List<Trade> trades =
        cells.areSeveral()
            ? new CellExchange(shards(), cells, loads, this::fits).trades()
            : List.of();
    if (trades.isEmpty() && loads.mayExchange())
      trades = new ReplicaExchange(shards(), loads, this::fitsInCell, disks()::bears).trades();
    trades.forEach(this::begin);
  }

  private void relieveDisks() {
    var movable = new HashSet<Integer>();
    forEachSettled((shard, placement) -> {
      if (placement.replicas().stream().allMatch(this::isServing)) movable.add(shard);
    });
    disks().trades(moves.elementSet(), movable::contains).forEach(this::begin);
  }

  private DiskRelief disks() {
    return new DiskRelief(shards(), loads, this::fitsInCell);
  }

  private boolean fitsInCell(int shard, int from, int to) {
    return cells.of(from) == cells.of(to) && fits(shard, from, to);
  }

  private void begin(Trade trade) {
    change(trade.given(), placement(trade.given()).moving(trade.heavy(), trade.light()));
    change(trade.taken(), placement(trade.taken()).moving(trade.light(), trade.heavy()));
  }

  /** Without the catalog. */
  private NavigableMap<Integer, Placement> shards() {
    return placements.tailMap(Groups.CATALOG_SHARD, false);
  }

  /**
   * Moves a replica to the emptiest node that may have it, and holds at most so many.
   *
   * @param together whether it must stay in its cell, or go to that of another replica
   */
  @CanIgnoreReturnValue
  private boolean move(
      int shard, Placement placement, int from, int mostReplicas, boolean together) {
    // Where zones differ in size, the emptiest nodes are in one that has a replica of every shard.
    if (firstTargets.stream()
        .takeWhile(target -> replicas.count(target.id()) <= mostReplicas)
        .noneMatch(target -> isAloneInDomain(shard, from, target))) return false;
    Placement best = null;
    for (var target : targets) {
      int load = replicas.count(target.id());
      if (load > (best == null ? mostReplicas : replicas.count(best.joining()))) break;
      if (together && !isInCellOfAny(placement, target.id())) continue;
      if (together && cells.parted(placement.replicas(), from, target.id()) > 0) continue;
      if (!fits(shard, from, target.id())) continue;
      var candidate = placement.moving(from, target.id());
      if (best == null || isCloser(candidate, best)) best = candidate;
    }
    if (best != null) change(shard, best);
    return best != null;
  }

  private boolean isInCellOfAny(Placement placement, int node) {
    return placement.replicas().stream().anyMatch(replica -> cells.of(replica) == cells.of(node));
  }

  /** A set of nodes that already shares a shard adds no link, and no new way to lose a majority. */
  private boolean isCloser(Placement move, Placement other) {
    int parted =
        cells.parted(move.replicas(), move.leaving(), move.joining())
            - cells.parted(other.replicas(), other.leaving(), other.joining());
    return parted != 0 ? parted < 0 : sharers(move) > sharers(other);
  }

  /** Whether the node has room for the shard, and may host it. */
  private boolean fits(int shard, int from, int to) {
    var target = members.get(to);
    return target != null
        && isServing(to)
        && hasRoom(shard, from, to)
        && to != from
        && mayHost(shard, from, target);
  }

  private boolean mayHost(int shard, int from, Member target) {
    return !health.hasDiverged(shard, target.id()) && isAloneInDomain(shard, from, target);
  }

  /**
   * The node keeps room for the shard to double. For a repair, half of what the fullest replica
   * that stays has left will do.
   */
  private boolean hasRoom(int shard, int from, int to) {
    long slackBytes = loads.heldBytes(shard);
    if (!isServing(from)) {
      for (int node : placement(shard).replicas()) {
        if (node != from) slackBytes = Math.min(slackBytes, loads.roomBytes(node) / 2);
      }
    }
    return spareBytes(shard, to) >= slackBytes;
  }

  /** The room that the node would have left with that shard. */
  private long spareBytes(int shard, int node) {
    return loads.roomBytes(node) - plannedBytes.getOrDefault(node, 0L) - loads.heldBytes(shard);
  }

  private boolean isAloneInDomain(int shard, int from, Member target) {
    for (int node : placement(shard).replicas()) {
      var other = members.get(node);
      if (node != from && other != null && domains.of(other).equals(domains.of(target)))
        return false;
    }
    return true;
  }

  private Placement placement(int shard) {
    return Invariant.present(placements.get(shard), "the placement");
  }

  private int sharers(Placement move) {
    return replicaSets.count(move.advanced().replicas());
  }

  private void change(int shard, Placement next) {
    count(shard, placement(shard), -1);
    count(shard, next, 1);
    changes.put(shard, next);
    if (next.joining() != 0) plannedBytes.merge(next.joining(), loads.heldBytes(shard), Long::sum);
    rankTargets();
  }

  private void count(int shard, Placement placement, int sign) {
    for (int node : List.of(placement.joining(), placement.leaving())) {
      if (node != 0) add(moves, node, sign);
    }
    if (shard == Groups.CATALOG_SHARD) return;
    var goal = placement.advanced();
    goal.replicas().forEach(node -> add(replicas, node, sign));
    add(leadTraffic, goal.preferred(), sign * loads.weight(shard).traffic());
    add(replicaSets, goal.replicas(), sign);
  }

  private static <T> void add(Multiset<T> counts, T key, int amount) {
    counts.setCount(key, counts.count(key) + amount);
  }

  private boolean mayMoveMore(int node) {
    return onlyNode != 0 || moves.count(node) < MOVES_PER_NODE;
  }

  private void rankTargets() {
    targets =
        members.values().stream()
            .filter(member -> isServing(member.id()) && mayMoveMore(member.id()))
            .sorted(Comparator.comparingInt(member -> replicas.count(member.id())))
            .toList();
    var seen = new HashSet<String>();
    firstTargets = targets.stream().filter(target -> seen.add(domains.of(target))).toList();
  }

  /** Many nodes at once, or a whole zone, are likelier to come back than to be gone. */
  private boolean isMassOutage() {
    var needed =
        members.values().stream().filter(member -> isActiveAndNeeded(member.id())).toList();
    var zones =
        needed.stream()
            .filter(member -> !member.zone().isEmpty())
            .collect(
                Collectors.groupingBy(
                    Member::zone, Collectors.mapping(Member::id, Collectors.toList())));
    long down = needed.stream().filter(member -> health.isDown(member.id())).count();
    return down > Math.max(1, members.size() / 10)
        || zones.values().stream()
            .anyMatch(zone -> zone.size() > 1 && zone.stream().allMatch(health::isDown));
  }

  /** A dead node that has been replaced, or a new one that has not started, holds nothing up. */
  private boolean isActiveAndNeeded(int node) {
    return isActive(node)
        && (!health.isDown(node)
            || placements.values().stream()
                .anyMatch(placement -> placement.replicas().contains(node)));
  }

  private boolean isServing(int node) {
    return isActive(node) && !health.isDown(node);
  }

  private boolean isActive(int node) {
    var member = members.get(node);
    return member != null && member.role() == Member.Role.ACTIVE;
  }
}
