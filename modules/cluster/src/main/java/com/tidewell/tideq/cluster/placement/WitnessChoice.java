package com.tidewell.tideq.cluster.placement;

import com.tidewell.tideq.api.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/** The nodes that a node tells how far its disk is written, so that they can refute an old one. */
public final class WitnessChoice {
  /** With the node itself that is three in each of three zones, of which five outlast a zone. */
  private static final int MOST = 8;

  private WitnessChoice() {}

  /**
   * All the others, or in a larger cluster some of each failure domain in turn. Nodes of the same
   * rank in their domains choose alike, so each watches about as many as watch it.
   */
  public static List<Integer> of(int self, List<Member> members) {
    var level = Domains.among(members);
    var byDomain = new TreeMap<String, List<Integer>>();
    for (var member : members)
      byDomain.computeIfAbsent(level.of(member), _ -> new ArrayList<>()).add(member.id());
    var domains = new ArrayList<>(byDomain.values());
    var own = domains.stream().filter(nodes -> nodes.contains(self)).findAny().orElse(null);
    if (own == null) return List.of();
    int rank = own.indexOf(self);
    Collections.rotate(domains, -domains.indexOf(own));
    var turns = new ArrayDeque<List<Integer>>();
    for (var nodes : domains) {
      Collections.rotate(nodes, -rank);
      turns.add(nodes);
    }
    var chosen = new ArrayList<Integer>();
    while (chosen.size() < MOST && !turns.isEmpty()) {
      var nodes = turns.remove();
      int node = nodes.removeFirst();
      if (node != self) chosen.add(node);
      if (!nodes.isEmpty()) turns.add(nodes);
    }
    return chosen.stream().sorted().toList();
  }
}
