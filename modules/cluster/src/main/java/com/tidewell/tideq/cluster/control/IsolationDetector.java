package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.hosting.Hosting;
import com.tidewell.tideq.cluster.rpc.RpcExchange;

/**
 * Tells a node that holds no replica, and so hears from no leader, whether it is cut off. It keeps
 * to one peer while that answers, and else tries a few at a time. It belongs to the home loop.
 */
final class IsolationDetector {
  private static final long ROUND_MILLIS = 500;
  private static final int SILENT_ROUNDS = 6;
  private static final int PEERS_PER_SEARCH = 3;

  private final int self;
  private final Loop home;
  private final RpcExchange exchange;
  private final Topology topology;
  private final Hosting hosting;
  private int friend;
  private int searched;
  private volatile int silentRounds;

  IsolationDetector(int self, Loop home, RpcExchange exchange, Topology topology, Hosting hosting) {
    this.self = self;
    this.home = home;
    this.exchange = exchange;
    this.topology = topology;
    this.hosting = hosting;
    searched = self;
  }

  void start() {
    home.onNextBeat(ROUND_MILLIS, this::round);
  }

  /** Safe for any thread. */
  boolean isAlone() {
    return silentRounds > SILENT_ROUNDS;
  }

  private void round() {
    start();
    if (hosting.hasReplicas()) {
      silentRounds = 0;
      return;
    }
    if (friend != 0) ping(friend);
    if (friend == 0 || silentRounds > 0) search();
    silentRounds = Math.min(silentRounds, SILENT_ROUNDS) + 1;
  }

  private void search() {
    var members = topology.members();
    for (int i = 0; i < PEERS_PER_SEARCH && !members.isEmpty(); i++) {
      searched = (searched + 1) % members.size();
      int node = members.get(searched).id();
      if (node != self) ping(node);
    }
  }

  private void ping(int node) {
    exchange.ask(
        node,
        Orders.PING,
        Orders.NOTHING,
        SILENT_ROUNDS * ROUND_MILLIS,
        answer -> {
          if (answer == null) return;
          friend = node;
          silentRounds = 0;
        });
  }
}
