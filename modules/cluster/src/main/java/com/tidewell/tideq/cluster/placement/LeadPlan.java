package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Who should lead each shard: its preferred node while all its replicas are there, and otherwise
 * whoever loads the survivors by their {@link Capacities} if the absent one's whole failure domain
 * is gone.
 *
 * <p>It is a function of the catalog's copy alone, and a shard needs to know only which of its own
 * replicas are away. So all nodes have the answer before a failure, and ask nobody during one.
 */
public final class LeadPlan {
  public static final LeadPlan NONE = new LeadPlan(Set.of(), Set.of(), Map.of(), List.of());

  /** Survivors have nothing to spare. */
  private static final int OVERUSED_PERCENT = 100;

  private final Set<Integer> nodes;
  private final Set<Integer> shards;

  /** By absent node, and then by shard. */
  private final Map<Integer, Map<Integer, Integer>> leadersWithout;

  private final List<Integer> ownShards;

  private LeadPlan(
      Set<Integer> nodes,
      Set<Integer> shards,
      Map<Integer, Map<Integer, Integer>> leadersWithout,
      List<Integer> ownShards) {
    this.nodes = nodes;
    this.shards = shards;
    this.leadersWithout = leadersWithout;
    this.ownShards = ownShards;
  }

  /** It covers the shards that are linked to that node's by common nodes, as a cell's are. */
  public static LeadPlan around(
      int node,
      Collection<Member> members,
      SortedMap<Integer, Placement> placements,
      Map<Integer, Weight> weights,
      Capacities capacities) {
    var loads = new Loads(weights, capacities, Map.of(), Map.of(), false);
    var linked = linkedTo(node, placements.tailMap(0));
    var heaviestFirst = new ArrayList<>(linked.entrySet());
    heaviestFirst.sort(Comparator.comparingInt(each -> -loads.weight(each.getKey()).traffic()));

    var nodes = new TreeSet<Integer>();
    linked.values().forEach(placement -> nodes.addAll(placement.replicas()));
    var level = Domains.among(members);
    var domains = new TreeMap<String, List<Integer>>();
    var active = new TreeSet<Integer>();
    for (var member : members) {
      if (!nodes.contains(member.id())) continue;
      domains.computeIfAbsent(level.of(member), _ -> new ArrayList<>()).add(member.id());
      if (member.role() == Member.Role.ACTIVE) active.add(member.id());
    }

    var leadersWithout = new HashMap<Integer, Map<Integer, Integer>>();
    for (var absent : domains.values()) {
      var survivors = new TreeSet<>(active);
      absent.forEach(survivors::remove);
      var leaders = share(heaviestFirst, loads, survivors, absent);
      absent.forEach(each -> leadersWithout.put(each, leaders));
    }
    var hosts = new TreeSet<>(List.of(node));
    linked.values().forEach(placement -> hosts.addAll(placement.hosts()));
    var own =
        heaviestFirst.reversed().stream()
            .filter(each -> each.getValue().preferred() == node)
            .map(Map.Entry::getKey)
            .toList();
    return new LeadPlan(hosts, Set.copyOf(linked.keySet()), leadersWithout, own);
  }

  /** The shard's replicas, from the one that should lead it most. Those that are away come last. */
  public List<Integer> ranking(int shard, Placement placement, IntPredicate isAway) {
    var replicas = placement.replicas();
    int planned = 0;
    for (int i = 0; i < replicas.size() && planned == 0; i++) {
      if (isAway.test(replicas.get(i)))
        planned = leadersWithout.getOrDefault(replicas.get(i), Map.of()).getOrDefault(shard, 0);
    }
    // Each replica asks at every tick, so this leaves little garbage.
    var ranking = new ArrayList<>(replicas);
    if (ranking.remove(/* element */ (Integer) placement.preferred()))
      ranking.addFirst(placement.preferred());
    if (ranking.remove(/* element */ (Integer) planned)) ranking.addFirst(planned);
    for (int i = ranking.size() - 1; i >= 0; i--) {
      if (isAway.test(ranking.get(i))) ranking.add(ranking.remove(/* index */ i));
    }
    return ranking;
  }

  /** Whether it rests on that shard's weight and placement. */
  public boolean coversShard(int shard) {
    return shards.contains(shard);
  }

  /** Whether it rests on that node's capacity, and on which shards it has. */
  public boolean coversNode(int node) {
    return nodes.contains(node);
  }

  /** The shards that prefer the node around which it was made, the lightest first. */
  public List<Integer> ownShards() {
    return ownShards;
  }

  private static SortedMap<Integer, Placement> linkedTo(int start, Map<Integer, Placement> all) {
    var byNode = new HashMap<Integer, Map<Integer, Placement>>();
    all.forEach((shard, placement) -> {
      for (int node : placement.hosts())
        byNode.computeIfAbsent(node, _ -> new HashMap<>()).put(shard, placement);
    });
    var linked = new TreeMap<Integer, Placement>();
    var open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      var shards = byNode.remove(open.remove());
      if (shards == null) continue;
      linked.putAll(shards);
      shards.values().forEach(placement -> open.addAll(placement.hosts()));
    }
    return linked;
  }

  /** Each vacant lead goes to its lighter survivor. Others move only if that leaves a clear gap. */
  private static Map<Integer, Integer> share(
      List<Map.Entry<Integer, Placement>> heaviestFirst,
      Loads loads,
      Set<Integer> survivors,
      List<Integer> absent) {
    var movable = new TreeMap<Integer, Placement>();
    Multiset<Integer> traffic = HashMultiset.create();
    for (var each : heaviestFirst)
      traffic.add(each.getValue().preferred(), loads.weight(each.getKey()).traffic());
    loads.capacities().handicap(traffic, survivors, traffic.size());
    for (var each : heaviestFirst) {
      int shard = each.getKey();
      var placement = each.getValue();
      var left = placement.replicas().stream().filter(survivors::contains).toList();
      // A shard that has no replica there would not notice.
      if (left.isEmpty() || placement.replicas().stream().noneMatch(absent::contains)) continue;
      int leader = placement.preferred();
      if (!left.contains(leader)) {
        leader = left.stream().min(Comparator.comparingInt(traffic::count)).orElseThrow();
        traffic.add(leader, loads.weight(shard).traffic());
      }
      movable.put(shard, Placement.settled(left, leader));
    }
    new LeadBalancer(movable, traffic, loads, Siblings.NONE, survivors::contains)
        .balance(survivors, OVERUSED_PERCENT);
    var leaders = new HashMap<Integer, Integer>();
    movable.forEach((shard, placement) -> leaders.put(shard, placement.preferred()));
    return leaders;
  }
}
