package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ClusterClock;
import java.util.stream.IntStream;

/**
 * This node's links with one other, and the choice among them. Safe for any thread.
 *
 * <p>A link joins the threads of the same number on both nodes. Only threads that are active on
 * both carry traffic, so no node wakes a thread that the other has put to rest.
 */
final class Peer {
  /** With no more peers than this, or than threads, pooling would only leave some threads idle. */
  private static final int FEW_PEERS = 4;

  private final Mesh mesh;
  private final int node;
  private final OutboundLink[] bulk;
  private final OutboundLink[] urgent;
  private final CallBack callBack;
  private final AddressChoice addressChoice = new AddressChoice();
  private final RedialPace redialPace = new RedialPace();
  private volatile int activeThreads = 1;

  /** The last process that has opened a link as that node. */
  private long process;

  private ClusterClock.Sender clock = new ClusterClock.Sender();

  Peer(Mesh mesh, int node) {
    this.mesh = mesh;
    this.node = node;
    bulk = links(LinkKind.BULK);
    urgent = links(LinkKind.URGENT);
    callBack = new CallBack(mesh, node);
  }

  CallBack callBack() {
    return callBack;
  }

  AddressChoice addressChoice() {
    return addressChoice;
  }

  RedialPace redialPace() {
    return redialPace;
  }

  /** What the links with that process of the node share. */
  synchronized ClusterClock.Sender clockOf(long peersProcess) {
    if (peersProcess != process) clock = clock.next();
    process = peersProcess;
    return clock;
  }

  /** Takes what the last frame from that node said. */
  void hasActiveThreads(int count) {
    if (activeThreads != count) activeThreads = count;
  }

  OutboundLink link(LinkKind kind, int thread) {
    return (kind == LinkKind.BULK ? bulk : urgent)[thread];
  }

  /** The link for a message that is sent on that thread. */
  OutboundLink linkFor(LinkKind kind, int thread, boolean isCall) {
    if (kind == LinkKind.URGENT && isCall) {
      // A probe that passed where calls cannot would keep them from being relayed.
      var forCalls = linkFor(LinkKind.BULK, thread, true);
      if (!forCalls.isOpen()) return forCalls;
    }
    var wanted = link(kind, carrier(kind, thread, isCall));
    var used = orOpen(wanted);
    if (!used.equals(wanted)) wanted.connectSoon();
    return used;
  }

  boolean isCongested(int thread) {
    return isCongested(thread, false) || isCongested(thread, true);
  }

  private boolean isCongested(int thread, boolean isCall) {
    return orOpen(bulk[carrier(LinkKind.BULK, thread, isCall)]).isCongested();
  }

  /** A link that is being opened holds only one batch, and would lose most of a steady flow. */
  private OutboundLink orOpen(OutboundLink wanted) {
    if (wanted.isOpen()) return wanted;
    for (int thread = 0; thread < bulk.length; thread++) {
      var other = link(wanted.kind(), thread);
      if (other.isOpen()) return other;
    }
    return wanted;
  }

  private int carrier(LinkKind kind, int thread, boolean isCall) {
    int width = Math.min(activeThreads, mesh.group().linkThreads());
    if (width == 1) return 0;
    if (kind == LinkKind.URGENT) return thread % width;
    // A thread replicates to a few peers, but calls all. In a large cluster each of its own links
    // would carry one call a frame, so all threads use one, which both nodes pick alike.
    if (isCall && mesh.peerCount() > Math.max(FEW_PEERS, width)) {
      int pooled = Math.floorMod(mesh.self() + node, width);
      if (!mesh.group().isOverworked(pooled)) return pooled;
    }
    return mesh.group().isOverworked(thread)
        ? (thread + 1 + node % (width - 1)) % width
        : thread % width;
  }

  private OutboundLink[] links(LinkKind kind) {
    return IntStream.range(0, mesh.group().size())
        .mapToObj(thread -> new OutboundLink(mesh, mesh.outbox(thread), node, kind))
        .toArray(OutboundLink[]::new);
  }
}
