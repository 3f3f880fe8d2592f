package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The nodes as one caller sees them, chosen as a load balancer would: by the fewest calls under
 * way. One that has failed a call and answered no other meanwhile, or is stopping, is passed over
 * until it says that it is ready. A node is known by its index.
 */
final class Nodes {
  static final int NONE = -1;

  static final Call CHECK =
      new Call(new Credentials("", ""), Actions.READY, new byte[0], Duration.ofSeconds(1), null);

  private static final long CHECK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** For a node that is up, as in deploy/haproxy.cfg. */
  private static final long WATCH_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** As there too. A node that returns would otherwise get every call, and a dial for each. */
  private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Node {
    final URI endpoint;
    int busy;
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
  private int turn;

  Nodes(List<URI> endpoints, Function<URI, Connection> connect) {
    this.connect = connect;
    nodes = endpoints.stream().map(Node::new).toList();
    turn = ThreadLocalRandom.current().nextInt(nodes.size());
  }

  int count() {
    return nodes.size();
  }

  /** False for {@link #NONE}. */
  boolean isUp(int node) {
    return node != NONE && !nodes.get(node).down;
  }

  int callsUnderWay() {
    return nodes.stream().mapToInt(node -> node.busy).sum();
  }

  /** It dials at its first call. */
  Connection connection(int node) {
    return connect.apply(nodes.get(node).endpoint);
  }

  /** Returns what {@link #callEnded} needs. */
  long callBegins(int index) {
    Node node = nodes.get(index);
    node.busy++;
    if (!node.down) checkIfDue(node);
    return node.answers;
  }

  void callEnded(int index, long answersBefore, boolean answered) {
    Node node = nodes.get(index);
    node.busy--;
    if (answered) node.answers++;
    else node.down |= node.answers == answersBefore;
  }

  /** The next in turn that is up and suits, or {@link #NONE}. */
  int next(IntPredicate suits) {
    for (int step = 0; step < nodes.size(); step++) {
      turn = (turn + 1) % nodes.size();
      if (isUp(turn) && suits.test(turn)) return turn;
    }
    return NONE;
  }

  /** The least busy, and other than {@code failedNode} if there is another. */
  int choose(int failedNode, IntPredicate hasIdleConnection) {
    turn = (turn + 1) % nodes.size();
    int best = turn;
    long nowNanos = System.nanoTime();
    long bestCost = Long.MAX_VALUE;
    for (int step = 0; step < nodes.size(); step++) {
      int index = (turn + step) % nodes.size();
      Node node = nodes.get(index);
      // Among equally busy nodes, one that needs no new connection wins.
      long cost = 2 * node.weighedCalls(nowNanos) + (hasIdleConnection.test(index) ? 0 : 1);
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
}
