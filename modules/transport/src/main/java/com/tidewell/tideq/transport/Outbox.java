package com.tidewell.tideq.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.base.Ports;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What one thread's turn has for other nodes and for this node's loops. All loops on the thread
 * share it, so a turn makes one write for each peer, and two {@link Handoff}s for each thread.
 */
final class Outbox {
  private static final int MAX_SPARE_HANDOFFS = 64;
  private static final long MAX_SPARE_BYTES = 2 << 20;

  /** Writes a message that has been read, as it is. */
  private static final class Copy implements Encodable {
    private Decoder message = new Decoder();

    Copy of(Decoder read) {
      message = read;
      return this;
    }

    @Override
    public void encode(Encoder out) {
      out.raw(message, message.remaining());
    }
  }

  private final Mesh mesh;
  private final LoopThread thread;
  private final ArrayPool arrays = new ArrayPool(MAX_SPARE_BYTES);
  private final Copy copy = new Copy();

  /** Those being filled, by their target. This thread's own is already among its tasks. */
  private final @Nullable Handoff[] handoffs;

  private final Pool<Handoff> spares = new Pool<>(MAX_SPARE_HANDOFFS, () -> new Handoff(this));
  private final Queue<Handoff> returned = PlatformDependent.newFixedMpscQueue(MAX_SPARE_HANDOFFS);
  private final List<OutboundLink> waitingLinks = new ArrayList<>();
  private final Runnable flush = this::flush;
  private final Runnable flushAfterTurn = this::flushAfterTurn;
  private boolean flushDue;

  Outbox(Mesh mesh, LoopThread thread, int threads) {
    this.mesh = mesh;
    this.thread = thread;
    handoffs = new Handoff[threads];
    // Most replies come of a turn's frames, and need not wait for the rest of it.
    thread.afterLinks(this::handOver);
  }

  LoopThread thread() {
    return thread;
  }

  /** For this thread's runs, and for the frames of its links, both ways. */
  ArrayPool arrays() {
    return arrays;
  }

  void send(LinkKind kind, int node, int port, Encodable message) {
    if (node == mesh.self()) {
      var listener = mesh.switchboard().listener(port);
      var target = listener == null ? thread : listener.loop().host();
      pass(target, Handoff.Purpose.DELIVER, node, port, message);
      return;
    }
    var link = mesh.peer(node).linkFor(kind, thread.index(), Ports.isForCalls(port));
    if (link.thread().equals(thread)) {
      link.send(port, message);
    } else {
      var purpose =
          link.kind() == LinkKind.BULK ? Handoff.Purpose.SEND_BULK : Handoff.Purpose.SEND_URGENT;
      pass(link.thread(), purpose, node, port, message);
    }
  }

  void sendOnOwnLink(LinkKind kind, int node, int port, Decoder message) {
    mesh.peer(node).link(kind, thread.index()).send(port, copy.of(message));
  }

  /**
   * Delivers in place if this thread runs the loop that listens.
   *
   * @return whether the message now waits for another thread
   */
  @CanIgnoreReturnValue
  boolean deliver(int fromNode, int port, Decoder message) {
    var listener = mesh.switchboard().listener(port);
    if (listener == null) return false;
    var host = listener.loop().host();
    if (host.equals(thread)) {
      listener.loop().receives(port, message.remaining());
      listener.receiver().receive(fromNode, message);
      return false;
    }
    pass(host, Handoff.Purpose.DELIVER, fromNode, port, copy.of(message));
    return true;
  }

  /** Has the link's batch leave after this turn, or after a later one if it may linger. */
  void book(OutboundLink link) {
    waitingLinks.add(link);
    flushAfterTurn();
  }

  /** Passes on all that waits for other threads. */
  void handOver() {
    for (int target = 0; target < handoffs.length; target++) {
      if (target != thread.index()) handOver(target);
    }
  }

  /** Adds no more to a run for this thread. */
  void seal(Handoff own) {
    if (own.equals(handoffs[thread.index()])) handoffs[thread.index()] = null;
  }

  /** Safe for any thread. */
  void giveBack(Handoff done) {
    var _ = returned.offer(done);
  }

  private void pass(
      LoopThread target, Handoff.Purpose purpose, int node, int port, Encodable message) {
    var handoff = handoffs[target.index()];
    if (handoff == null) handoff = begin(target);
    handoff.add(purpose, node, port, message);
    if (!handoff.isFull()) return;
    if (target.equals(thread)) seal(handoff);
    else handOver(target.index());
  }

  private Handoff begin(LoopThread target) {
    takeBack();
    var handoff = spares.take();
    handoff.begin(mesh.outbox(target.index()));
    handoffs[target.index()] = handoff;
    if (target.equals(thread)) thread.execute(handoff);
    else flushAfterTurn();
    return handoff;
  }

  private void takeBack() {
    for (var done = returned.poll(); done != null; done = returned.poll()) {
      done.release();
      spares.giveBack(done);
    }
  }

  private void handOver(int target) {
    var handoff = handoffs[target];
    if (handoff == null) return;
    handoffs[target] = null;
    mesh.outbox(target).thread.execute(handoff);
  }

  private void flushAfterTurn() {
    if (flushDue) return;
    flushDue = true;
    thread.afterTurn(flush);
  }

  private void flush() {
    flushDue = false;
    handOver();
    departAllBut(Long.MAX_VALUE);
    if (waitingLinks.isEmpty()) return;
    departAllBut(thread.linger().holdNanos(waitingLinks.size()));
    // Only a thread that lingers holds frames, so this makes it look again after its rest.
    if (!waitingLinks.isEmpty()) thread.execute(flushAfterTurn);
  }

  /** Keeps the links that have only calls, and have waited for less than that. */
  private void departAllBut(long holdNanos) {
    long nowNanos = System.nanoTime();
    int kept = 0;
    for (int i = 0; i < waitingLinks.size(); i++) {
      var link = waitingLinks.get(i);
      if (link.mayWait(nowNanos, holdNanos)) waitingLinks.set(kept++, link);
      else link.depart();
    }
    while (waitingLinks.size() > kept) waitingLinks.removeLast();
  }
}
