package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Peers;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Shows a test every message that a replica sends. */
record Wiretap(Peers peers, Consumer<Message> listener) implements Peers {
  @Override
  public int self() {
    return peers.self();
  }

  @Override
  public void send(int node, int port, Encodable message) {
    listener.accept((Message) message);
    peers.send(node, port, message);
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    listener.accept((Message) message);
    peers.sendUrgent(node, port, message);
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
  public Runnable onLinkLost(IntConsumer watcher) {
    return peers.onLinkLost(watcher);
  }
}
