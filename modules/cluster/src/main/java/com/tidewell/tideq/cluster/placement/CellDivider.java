package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides the nodes into cells. The nodes that share most shards form one, so that few replicas
 * have to move. Nodes that hold nothing fill the places that are left, so a replacement lands in
 * the cell of the node that it replaces.
 */
public final class CellDivider {
  private record Link(int low, int high) {}

  private static final class Cell {
    final List<Integer> nodes = new ArrayList<>();
    final Multiset<String> domains = HashMultiset.create();
  }

  private final int size;
  private final Map<Integer, Cell> byNode = new TreeMap<>();

  private CellDivider(int size, List<Member> members) {
    this.size = size;
    var domains = Domains.among(members);
    for (var member : members) {
      var cell = new Cell();
      cell.nodes.add(member.id());
      cell.domains.add(domains.of(member));
      byNode.put(member.id(), cell);
    }
  }

  /**
   * The former cells, unless other nodes may now hold replicas. Cells that were formed anew for
   * each plan would shift with the moves that they cause, and balancing might never end.
   */
  public static Cells divide(
      int size,
      Cells former,
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health) {
    if (size == Cells.UNBOUNDED) return Cells.UNDIVIDED;
    var holding = new HashSet<Integer>();
    placements.values().forEach(placement -> holding.addAll(placement.replicas()));
    // A new leader of the catalog knows of no dead, but it does see who is down and holds nothing.
    var usable =
        members.stream()
            .filter(member ->
                member.role() == Member.Role.ACTIVE && !health.dead().contains(member.id()))
            .filter(member -> holding.contains(member.id()) || !health.isDown(member.id()))
            .toList();
    if (usable.size() <= size) return Cells.UNDIVIDED;
    if (usable.size() == former.byNode().size()
        && usable.stream().map(Member::id).allMatch(former.byNode()::containsKey)) return former;
    return new CellDivider(size, usable)
        .divide(placements.tailMap(Groups.CATALOG_SHARD, false).values(), former);
  }

  private Cells divide(Collection<Placement> shards, Cells former) {
    var links = strongestFirst(shards, former);
    for (var link : links) {
      if (fitTogether(cell(link.low), cell(link.high))) merge(cell(link.low), cell(link.high));
    }
    fillFreePlaces();
    // Nodes that cannot hold a shard between them go with those that they share most with, or else
    // with the smallest cell.
    for (var link : links) {
      if (!spansEnough(cell(link.low)) || !spansEnough(cell(link.high)))
        merge(cell(link.low), cell(link.high));
    }
    for (int node : List.copyOf(byNode.keySet())) {
      if (spansEnough(cell(node))) continue;
      byNode.values().stream()
          .filter(CellDivider::spansEnough)
          .min(Comparator.comparingInt(cell -> cell.nodes.size()))
          .ifPresent(smallest -> merge(smallest, cell(node)));
    }
    var names = new TreeMap<Integer, Integer>();
    byNode.forEach((node, cell) -> names.put(node, Collections.min(cell.nodes)));
    return new Cells(names);
  }

  private List<Link> strongestFirst(Collection<Placement> shards, Cells former) {
    var shared = HashMultiset.<Link>create();
    for (var placement : shards) {
      var replicas = placement.advanced().replicas();
      for (int low : replicas) {
        for (int high : replicas) {
          if (low < high && byNode.containsKey(low) && byNode.containsKey(high))
            shared.add(new Link(low, high));
        }
      }
    }
    return shared.entrySet().stream()
        .sorted(
            Comparator.<Multiset.Entry<Link>>comparingInt(link ->
                    former.of(link.getElement().low) == former.of(link.getElement().high) ? 0 : 1)
                .thenComparingInt(link -> -link.getCount())
                .thenComparingInt(link -> link.getElement().high)
                .thenComparingInt(link -> link.getElement().low))
        .map(Multiset.Entry::getElement)
        .toList();
  }

  /** The fullest cells are completed first. */
  private void fillFreePlaces() {
    var open = new ArrayList<Cell>();
    var fullestFirst = Comparator.<Cell>comparingInt(cell -> -cell.nodes.size());
    for (var cell : byNode.values().stream().distinct().sorted(fullestFirst).toList()) {
      open.stream()
          .filter(other -> fitTogether(other, cell))
          .findFirst()
          .ifPresentOrElse(other -> merge(other, cell), () -> open.add(cell));
      open.removeIf(other -> other.nodes.size() == size);
    }
  }

  private boolean fitTogether(Cell one, Cell other) {
    return one.nodes.size() + other.nodes.size() <= size
        && other.domains.entrySet().stream()
            .allMatch(domain ->
                domain.getCount() + one.domains.count(domain.getElement())
                    <= size / Placement.REPLICAS);
  }

  private static boolean spansEnough(Cell cell) {
    return cell.domains.elementSet().size() >= Placement.REPLICAS;
  }

  private void merge(Cell into, Cell other) {
    if (into.equals(other)) return;
    into.nodes.addAll(other.nodes);
    into.domains.addAll(other.domains);
    other.nodes.forEach(node -> byNode.put(node, into));
  }

  private Cell cell(int node) {
    return Invariant.present(byNode.get(node), "the node's cell");
  }
}
