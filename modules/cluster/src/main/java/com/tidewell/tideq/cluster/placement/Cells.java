package com.tidewell.tideq.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Small groups of nodes across failure domains, within which replica sets should stay. {@link
 * CellDivider} forms them.
 *
 * @param byNode each node's cell, named by one of its nodes; empty if the cluster is not divided
 */
public record Cells(Map<Integer, Integer> byNode) {
  /** The size that makes the whole cluster one cell. */
  public static final int UNBOUNDED = 0;

  /** A lead cannot leave its cell, so in smaller ones a few busy queues overload a whole cell. */
  public static final int DEFAULT_SIZE = 27;

  public static final Cells UNDIVIDED = new Cells(Map.of());

  boolean areSeveral() {
    return !byNode.isEmpty();
  }

  /** A node that is on its way out is alone in its own. */
  int of(int node) {
    return areSeveral() ? Objects.requireNonNullElse(byNode.get(node), -node) : 0;
  }

  /** The cell that has most of these replicas, or the first of those that have equally many. */
  int ofMost(List<Integer> replicas) {
    int first = Integer.MAX_VALUE;
    for (int node : replicas) {
      if (sharing(replicas, node, of(node)) > 0) return of(node);
      first = Math.min(first, of(node));
    }
    return first;
  }

  /** Whether these replicas are in more than one cell. */
  boolean split(List<Integer> replicas) {
    return sharing(replicas, 0, of(replicas.getFirst())) < replicas.size();
  }

  /** How many more pairs of these replicas are in different cells, once one of them has moved. */
  int parted(List<Integer> replicas, int from, int to) {
    return sharing(replicas, from, of(from)) - sharing(replicas, from, of(to));
  }

  private int sharing(List<Integer> replicas, int except, int cell) {
    int count = 0;
    for (int node : replicas) {
      if (node != except && of(node) == cell) count++;
    }
    return count;
  }
}
