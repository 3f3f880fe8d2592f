package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One thread's connections to the nodes, handed out as a load balancer would: to the node with the
 * fewest calls under way. One that has failed a call and answered no other meanwhile, or is
 * stopping, is passed over until it says that it is ready.
 *
 * <p>Each node has a pool of its own, as in an SDK: a call that finds it empty dials.
 */
final class NodePool {
  static final int NO_NODE = -1;

  private static final long CHECK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** For a node that is up, as in deploy/haproxy.cfg. */
  private static final long WATCH_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** As there too. A node that returns would otherwise get every call, and a dial for each. */
  private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The most connections that are opened at once to follow a leader, while others lie idle. */
  static final int MOST_OPENING = 4;

  private static final Call CHECK =
      new Call(new Credentials("", ""), Actions.READY, new byte[0], Duration.ofSeconds(1), null);

  /** A connection that carries a call. */
  final class Lease {
    private final int node;
    private final Connection connection;
    private boolean opening = true;

    /** How many calls its node had answered when this one began. */
    private long answersBefore;

    private Lease(int node) {
      this.node = node;
      nodes.get(node).opening++;
      connection = connect.apply(nodes.get(node).endpoint);
      connection.onOpen(this::endOpening);
    }

    int node() {
      return node;
    }

    Connection connection() {
      return connection;
    }

    /** Whether it has yet to connect and shake hands. */
    boolean isOpening() {
      return opening;
    }

    private void endOpening() {
      if (opening) nodes.get(node).opening--;
      opening = false;
    }
  }

  private static final class Node {
    final URI endpoint;
    final ArrayDeque<Lease> idle = new ArrayDeque<>();
    int busy;
    int opening;
    long answers;
    boolean down;
    boolean beingChecked;
    long checkedNanos = System.nanoTime() - CHECK_EVERY_NANOS;
    long returnedNanos = System.nanoTime() - SLOW_START_NANOS;

    Node(URI endpoint) {
      this.endpoint = endpoint;
    }

    /** Its calls under way, which count for more while it is starting slowly. */
    long weighedCalls(long nowNanos) {
      return busy
          * SLOW_START_NANOS
          / Math.clamp(nowNanos - returnedNanos, CHECK_EVERY_NANOS, SLOW_START_NANOS);
    }
  }

  private final Function<URI, Connection> connect;
  private final List<Node> nodes;
  private final int maxConnections;
  private int turn;

  /** Past {@code maxConnections}, which must cover all leases, a dial closes an idle connection. */
  NodePool(List<URI> endpoints, int maxConnections, Function<URI, Connection> connect) {
    this.connect = connect;
    this.maxConnections = maxConnections;
    this.nodes = endpoints.stream().map(Node::new).toList();
    turn = ThreadLocalRandom.current().nextInt(nodes.size());
  }

  /** Leases a connection, to a node other than {@code failedNode} if there is one. */
  Lease take(int failedNode) {
    return lease(choose(failedNode));
  }

  /**
   * Leases a connection to that node, unless it is {@link #NO_NODE} or has just failed. In a burst
   * it may give an idle one to another: TLS handshakes for all would slow the calls, so that still
   * more were needed.
   */
  Lease takeAt(int index) {
    boolean usable = index != NO_NODE && !nodes.get(index).down;
    if (!usable) return take(NO_NODE);
    if (nodes.get(index).opening >= MOST_OPENING && nodes.get(index).idle.isEmpty()) {
      for (int step = 0; step < nodes.size(); step++) {
        turn = (turn + 1) % nodes.size();
        if (!nodes.get(turn).down && !nodes.get(turn).idle.isEmpty()) return lease(turn);
      }
    }
    return lease(index);
  }

  private Lease lease(int index) {
    Lease lease = idleOrNew(index);
    lease.answersBefore = nodes.get(index).answers;
    return lease;
  }

  private Lease idleOrNew(int index) {
    Node node = nodes.get(index);
    node.busy++;
    if (!node.down) checkIfDue(node);
    while (!node.idle.isEmpty()) {
      Lease lease = node.idle.pop();
      if (lease.connection.isOpen()) return lease;
      lease.connection.close();
    }
    if (nodes.stream().mapToInt(each -> each.busy + each.idle.size()).sum() > maxConnections) {
      var spare = Collections.max(nodes, Comparator.comparingInt(each -> each.idle.size()));
      spare.idle.removeLast().connection.close();
    }
    return new Lease(index);
  }

  void giveBack(Lease lease, boolean answered) {
    Node node = nodes.get(lease.node());
    node.busy--;
    lease.endOpening();
    if (lease.connection.isOpen()) node.idle.push(lease);
    else lease.connection.close();
    if (answered) node.answers++;
    else node.down |= node.answers == lease.answersBefore;
  }

  private void checkIfDue(Node node) {
    long everyNanos = node.down ? CHECK_EVERY_NANOS : WATCH_EVERY_NANOS;
    if (node.beingChecked || System.nanoTime() - node.checkedNanos < everyNanos) return;
    node.beingChecked = true;
    var connection = connect.apply(node.endpoint);
    connection.call(
        CHECK,
        outcome -> {
          connection.close();
          node.beingChecked = false;
          node.checkedNanos = System.nanoTime();
          if (node.down) node.returnedNanos = node.checkedNanos;
          if (outcome instanceof Outcome.Answered answer) node.down = !answer.isSuccess();
        });
  }

  private int choose(int failedNode) {
    turn = (turn + 1) % nodes.size();
    int best = turn;
    long nowNanos = System.nanoTime();
    long bestCost = Long.MAX_VALUE;
    for (int step = 0; step < nodes.size(); step++) {
      int index = (turn + step) % nodes.size();
      Node node = nodes.get(index);
      // Among equally busy nodes, one that needs no new connection wins.
      long cost = 2 * node.weighedCalls(nowNanos) + (node.idle.isEmpty() ? 1 : 0);
      cost += index == failedNode ? 1L << 32 : 0;
      cost += node.down ? 1L << 33 : 0;
      if (node.down) checkIfDue(node);
      if (cost < bestCost) {
        best = index;
        bestCost = cost;
      }
    }
    return best;
  }
}
