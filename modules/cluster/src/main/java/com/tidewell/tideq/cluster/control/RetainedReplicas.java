package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.rpc.RpcExchange;

/**
 * Makes up for the {@link CopyGuard}'s check on a node that was replaced while it was dead. Its old
 * replica may hold the last good copy of a body, and so stays until a majority of the shard's
 * replicas are current, have read all their bodies and need none from it. It belongs to the home
 * loop.
 */
final class RetainedReplicas {
  private static final long ANSWER_MILLIS = 2_000;
  private static final long PAUSE_MILLIS = 200;

  private final int self;
  private final Loop home;
  private final RpcExchange exchange;
  private final Topology topology;

  RetainedReplicas(int self, Loop home, RpcExchange exchange, Topology topology) {
    this.self = self;
    this.home = home;
    this.exchange = exchange;
    this.topology = topology;
  }

  /** It also ends if the shard has come back to this node. */
  void settle(int shard, Runnable done) {
    offer(new Orders.CheckBodies(shard, Orders.CheckBodies.newTicket(home)), done);
  }

  private void offer(Orders.CheckBodies order, Runnable done) {
    var placement = topology.placement(order.shard());
    if (placement.hosts().contains(self)) {
      done.run();
      return;
    }
    Gather.<Integer, Boolean>all(
        placement.replicas(),
        (node, spares) ->
            exchange.ask(
                node,
                Orders.OFFER_BODIES,
                order,
                ANSWER_MILLIS,
                answer -> spares.accept(answer != null && answer.canSpare(self))),
        spares -> {
          if (2 * spares.stream().filter(each -> each).count() > spares.size()) done.run();
          else home.schedule(PAUSE_MILLIS, () -> offer(order, done));
        });
  }
}
