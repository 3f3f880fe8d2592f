package com.tidewell.tideq.cluster.routing;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;

/** Passes calls and answers on between nodes that cannot reach each other. */
final class Relay {
  private record Replica(int node, int port) {}

  private final Peers peers;

  /** Whom each node has called this way since its link was last lost. */
  private final SetMultimap<Integer, Replica> called = LinkedHashMultimap.create();

  Relay(Peers peers) {
    this.peers = peers;
  }

  void start() {
    peers.listen(Ports.RELAY, this::pass);
    peers.onLinkLost(this::linkLost);
  }

  private void pass(int from, Decoder in) {
    int node = in.smallNumber();
    int port = in.smallNumber();
    if (peers.isCongested(node)) return;
    if (Ports.isOfShard(port)) called.put(from, new Replica(node, port));
    peers.send(node, port, out -> out.raw(in, in.remaining()));
  }

  /** Those replicas have no link with the caller, so they would not notice its death. */
  private void linkLost(int caller) {
    for (var to : called.removeAll(caller))
      peers.send(to.node, to.port, out -> out.choice(ToShard.CALLER_LOST).number(caller));
  }
}
