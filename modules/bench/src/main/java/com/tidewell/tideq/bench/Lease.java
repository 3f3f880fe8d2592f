package com.tidewell.tideq.bench;

import com.tidewell.tideq.bench.SlowCalls.Phase;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Outcome;
import java.net.URI;
import java.util.function.Consumer;

/** A connection of a {@link Pool}, which is lent for one call after another. */
final class Lease {
  private final Nodes nodes;
  private final int node;
  private final Connection connection;
  private final Consumer<Lease> pool;
  private Runnable opened = () -> {};

  /** How many calls its node had answered when this one began. */
  private long answersBefore;

  /** {@code pool} gets it back after each call, open or not. */
  Lease(Nodes nodes, int node, Consumer<Lease> pool) {
    this.nodes = nodes;
    this.node = node;
    this.pool = pool;
    connection = nodes.connection(node);
  }

  int node() {
    return node;
  }

  URI endpoint() {
    return connection.endpoint();
  }

  void onOpen(Runnable listener) {
    opened = listener;
  }

  /** Dials first if it must. */
  void call(Call call, Phases phases, Consumer<Outcome> done) {
    if (connection.isOpen()) {
      phases.enter(Phase.NODE);
    } else {
      phases.enter(Phase.DIALLER);
      connection.onDial(() -> phases.enter(Phase.HANDSHAKE));
      connection.onOpen(() -> {
        phases.enter(Phase.NODE);
        opened.run();
      });
    }
    connection.call(call, done);
  }

  Lease lend() {
    answersBefore = nodes.callBegins(node);
    return this;
  }

  void giveBack(boolean answered) {
    nodes.callEnded(node, answersBefore, answered);
    pool.accept(this);
  }

  /** Returns whether it can carry another call. If not, it is closed for good. */
  boolean keepIfOpen() {
    if (!connection.isOpen()) close();
    return connection.isOpen();
  }

  void close() {
    connection.close();
  }
}
