package com.tidewell.tideq.bench;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * The worst of clients: one nearly unbounded pool for each node, where a call that finds it empty
 * dials, and waits for that dial.
 */
final class DiallingPool implements Pool {
  /** The most connections that are opened at once to follow a leader, while others lie idle. */
  static final int MOST_OPENING = 4;

  /** More than the one that a call brings back, and few enough not to trouble the node. */
  private static final int MOST_TRIMMED_A_CALL = 2;

  private final Nodes nodes;
  private final int maxConnections;
  private final IntSupplier mostIdle;
  private final IntConsumer dialled;
  private final List<ArrayDeque<Lease>> idle;
  private final List<Set<Lease>> opening;

  /**
   * @param maxConnections past this, which must cover all leases, a dial closes an idle connection
   * @param mostIdle how many idle connections to each node are kept just now
   * @param dialled is told the node of each dial
   */
  DiallingPool(Nodes nodes, int maxConnections, IntSupplier mostIdle, IntConsumer dialled) {
    this.nodes = nodes;
    this.maxConnections = maxConnections;
    this.mostIdle = mostIdle;
    this.dialled = dialled;
    idle = Stream.generate(ArrayDeque<Lease>::new).limit(nodes.count()).toList();
    opening = Stream.<Set<Lease>>generate(HashSet::new).limit(nodes.count()).toList();
  }

  @Override
  public void take(int leader, int failedNode, Consumer<Lease> user) {
    int node = nodes.isUp(leader) ? inPlaceOf(leader) : nodes.choose(failedNode, this::hasIdle);
    user.accept(idleOrNew(node).lend());
  }

  /**
   * In a burst an idle connection to another node is better: TLS handshakes for all would slow the
   * calls, so that still more were needed.
   */
  private int inPlaceOf(int leader) {
    if (hasIdle(leader) || opening.get(leader).size() < MOST_OPENING) return leader;
    int other = nodes.next(this::hasIdle);
    return other == Nodes.NONE ? leader : other;
  }

  private boolean hasIdle(int node) {
    return !idle.get(node).isEmpty();
  }

  private Lease idleOrNew(int node) {
    while (hasIdle(node)) {
      Lease lease = idle.get(node).pop();
      if (lease.keepIfOpen()) return lease;
    }
    if (nodes.callsUnderWay() + idle.stream().mapToInt(ArrayDeque::size).sum() >= maxConnections)
      closeOldest(Collections.max(idle, Comparator.comparingInt(ArrayDeque::size)));
    var lease = new Lease(nodes, node, this::takeBack);
    opening.get(node).add(lease);
    lease.onOpen(() -> opening.get(node).remove(lease));
    dialled.accept(node);
    return lease;
  }

  private void takeBack(Lease lease) {
    var spare = idle.get(lease.node());
    opening.get(lease.node()).remove(lease);
    if (lease.keepIfOpen()) spare.push(lease);
    for (int i = 0; i < MOST_TRIMMED_A_CALL && spare.size() > mostIdle.getAsInt(); i++)
      closeOldest(spare);
  }

  private static void closeOldest(ArrayDeque<Lease> spare) {
    spare.removeLast().close();
  }
}
