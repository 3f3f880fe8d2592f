package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.catalog.PeerAdmission;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.control.Orders;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import com.tidewell.tideq.raft.recovery.DisklessGreeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster whether it can rebuild a node that cannot read its disk. It stands in for that
 * node on the peer port, with no storage, and answers nobody.
 *
 * <p>Invariant: <b>unreadable data is given up only while every group that the node belongs to has
 * a current majority without it.</b> A node that asks is part of no majority, so nodes whose reads
 * fail together keep their data, and wait.
 */
public final class Petition {
  private static final long ANSWER_MILLIS = 5_000;

  /** A first link ends once the versions are known, and the question with it. */
  private static final int ROUNDS = 3;

  private static final long ROUND_GAP_MILLIS = 500;
  private static final int MOST_ASKED = 5;

  private final int self;
  private final Topology topology;
  private final ClusterVersion version = new ClusterVersion(ClusterVersion.NONE);

  public Petition(int self, List<Founder> founders, List<Founder> moved, int shards, int cellSize) {
    this.self = self;
    topology =
        Topology.ofFounders(Node.asMembers(founders), Node.asMembers(moved), shards, cellSize);
  }

  /** For its links. */
  public ClusterVersion version() {
    return version;
  }

  /** It knows the founders, and the nodes that have called it. Safe for any thread. */
  public @Nullable String peerAddress(int node) {
    return topology.peerAddress(node);
  }

  /** Call it once, on that loop. It gives what stands in the way, which is nothing if it may. */
  public void ask(Loop loop, Network network, Consumer<List<String>> done) {
    var admission =
        new PeerAdmission(self, topology.members(), _ -> true, new DisklessGreeter(loop));
    var peers = network.join(new VersionGate(version, this::raiseVersion, admission)).apply(0);
    var exchange = new RpcExchange(loop, peers, Ports.CONTROL, topology);
    exchange.start();
    askRound(loop, exchange, ROUNDS, done);
  }

  private void askRound(Loop loop, RpcExchange exchange, int left, Consumer<List<String>> done) {
    var others = new ArrayList<>(topology.acquaintances().keySet());
    others.remove(Integer.valueOf(self));
    Collections.shuffle(others, loop.random());
    Gather.<Integer, Optional<List<String>>>all(
        others.stream().limit(MOST_ASKED).toList(),
        (node, answered) ->
            exchange.ask(
                node,
                Orders.MAY_REBUILD,
                Orders.NOTHING,
                ANSWER_MILLIS,
                answer ->
                    answered.accept(Optional.ofNullable(answer).map(Orders.Obstacles::texts))),
        answers -> {
          var best =
              answers.stream().flatMap(Optional::stream).min(Comparator.comparingInt(List::size));
          if (best.isPresent() || left == 1)
            done.accept(best.orElse(List.of("No node has answered for the catalog.")));
          else loop.schedule(ROUND_GAP_MILLIS, () -> askRound(loop, exchange, left - 1, done));
        });
  }

  private void raiseVersion(int to, Runnable done) {
    synchronized (this) {
      if (!version.atLeast(to)) version.raiseTo(to);
    }
    done.run();
  }
}
