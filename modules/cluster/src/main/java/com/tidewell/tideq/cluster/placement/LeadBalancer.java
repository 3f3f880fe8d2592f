package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Multiset;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Evens out how many shards each node is meant to lead. A lead can only go to another replica of
 * its shard, so it is passed along a chain of shards, from a busy node to one with two fewer.
 */
final class LeadBalancer {
  /** Each search takes time on the home loop, and each lead that moves pauses its shard. */
  private static final int CHAINS_AT_ONCE = 32;

  /** How a search reached a node: by taking that shard from that node. */
  private record Link(int shard, int from) {}

  private final Map<Integer, Placement> movable;
  private final Multiset<Integer> leads;
  private final IntPredicate mayLead;

  /** Both the placements and the counts are changed in place. */
  LeadBalancer(Map<Integer, Placement> movable, Multiset<Integer> leads, IntPredicate mayLead) {
    this.movable = movable;
    this.leads = leads;
    this.mayLead = mayLead;
  }

  void balance() {
    for (int chains = 0; chains < CHAINS_AT_ONCE && passOneLead(); chains++) {}
  }

  /** Takes the leads of these nodes away, whatever the counts. */
  void relieve(IntPredicate retiring) {
    movable.forEach((shard, placement) -> {
      if (!retiring.test(placement.preferred())) return;
      placement.replicas().stream()
          .filter(mayLead::test)
          .min(Comparator.comparingInt(leads::count))
          .ifPresent(node -> give(shard, node));
    });
  }

  private boolean passOneLead() {
    var led = new TreeMap<Integer, List<Integer>>();
    movable.forEach((shard, placement) ->
        led.computeIfAbsent(placement.preferred(), _ -> new ArrayList<>()).add(shard));
    // What a busier node reached in vain is of no use to the next, so the searches share their
    // marks.
    var reached = new HashMap<Integer, Link>();
    for (int source :
        led.keySet().stream()
            .sorted(Comparator.comparingInt(node -> -leads.count(node)))
            .toList()) {
      if (reached.putIfAbsent(source, new Link(0, 0)) == null && search(source, led, reached))
        return true;
    }
    return false;
  }

  private boolean search(int source, Map<Integer, List<Integer>> led, Map<Integer, Link> reached) {
    var frontier = new ArrayDeque<>(List.of(source));
    while (!frontier.isEmpty()) {
      int from = frontier.remove();
      for (int shard : led.getOrDefault(from, List.of())) {
        for (int node : placement(shard).replicas()) {
          if (!mayLead.test(node) || reached.putIfAbsent(node, new Link(shard, from)) != null)
            continue;
          if (leads.count(node) <= leads.count(source) - 2) {
            passAlong(source, node, reached);
            return true;
          }
          frontier.add(node);
        }
      }
    }
    return false;
  }

  private void passAlong(int source, int end, Map<Integer, Link> reached) {
    for (int node = end; node != source; ) {
      var link = Invariant.present(reached.get(node), "the link");
      give(link.shard, node);
      node = link.from;
    }
  }

  private void give(int shard, int node) {
    leads.remove(placement(shard).preferred());
    leads.add(node);
    movable.put(shard, placement(shard).preferring(node));
  }

  private Placement placement(int shard) {
    return Invariant.present(movable.get(shard), "the placement");
  }
}
