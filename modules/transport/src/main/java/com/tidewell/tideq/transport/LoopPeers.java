package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Switchboard;

/** One loop's view of the network, which is that of whichever thread runs it now. */
final class LoopPeers extends Switchboard.Line<MovableLoop> {
  private final Mesh mesh;
  private final MovableLoop loop;

  LoopPeers(Mesh mesh, MovableLoop loop) {
    super(mesh.switchboard(), loop);
    this.mesh = mesh;
    this.loop = loop;
  }

  @Override
  public int self() {
    return mesh.self();
  }

  @Override
  public void send(int node, int port, Encodable message) {
    outbox().send(LinkKind.BULK, node, port, message);
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    outbox().send(LinkKind.URGENT, node, port, message);
  }

  @Override
  public boolean isCongested(int node) {
    var peer = mesh.knownPeer(node);
    return peer != null && peer.isCongested(loop.host().index());
  }

  private Outbox outbox() {
    var host = loop.host();
    Invariant.check(host.isCurrent(), "a message is sent from outside its loop");
    return mesh.outbox(host.index());
  }
}
