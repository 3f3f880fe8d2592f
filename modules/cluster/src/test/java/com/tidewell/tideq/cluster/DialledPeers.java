package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Peers;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** As on a real network, a node can send only to those whose address it knows. */
record DialledPeers(Peers peers, IntPredicate hasAddress) implements Peers {
  @Override
  public int self() {
    return peers.self();
  }

  @Override
  public void send(int node, int port, Encodable message) {
    if (node == self() || hasAddress.test(node)) peers.send(node, port, message);
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    if (node == self() || hasAddress.test(node)) peers.sendUrgent(node, port, message);
  }

  @Override
  public boolean isCongested(int node) {
    return peers.isCongested(node);
  }

  @Override
  public void listen(int port, Receiver receiver) {
    peers.listen(port, receiver);
  }

  @Override
  public void stopListening(int port) {
    peers.stopListening(port);
  }

  @Override
  public Runnable onLinkLost(IntConsumer listener) {
    return peers.onLinkLost(listener);
  }
}
