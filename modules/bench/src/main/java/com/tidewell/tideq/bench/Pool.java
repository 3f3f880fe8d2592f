package com.tidewell.tideq.bench;

import java.util.function.Consumer;

/** A caller's connections. The kinds differ in what a call does when none is free. */
sealed interface Pool permits DiallingPool, StandingFleet {
  /**
   * Lends a connection, now or later: to {@code leader} if it can, and else to a node other than
   * {@code failedNode}. Either may be {@link Nodes#NONE}.
   */
  void take(int leader, int failedNode, Consumer<Lease> user);
}
