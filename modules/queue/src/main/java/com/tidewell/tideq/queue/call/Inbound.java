package com.tidewell.tideq.queue.call;

import java.util.function.Consumer;

/** Messages on their way here from other queues, which a confirmed view must have met. */
public interface Inbound {
  /** Gives true once every batch that has been confirmed so far is applied, or never will be. */
  void settle(long subject, Consumer<Boolean> done);

  /** Whether no earlier leader can still append a batch. */
  boolean isFenced();
}
