package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.wire.Result;

/**
 * One message or receipt of a request, whether it came alone or in a batch.
 *
 * @param <I> what the shard is told of it
 * @param <R> the shard's reply to all the entries that went to it
 */
interface Entry<I, R> {
  record Routed<I>(Part part, I item) {}

  /** What it adds to the size of its batch. */
  default int sizeBytes() {
    return 0;
  }

  /** Throws if it is so wrong for this queue that its whole batch fails. */
  default void checkForBatch(Queue queue) {}

  /** Throws if it fails alone, as {@link #answer} does. */
  Routed<I> route(Queue queue);

  /** Reads its own outcome, which is at {@code index} in the reply. */
  Result answer(Queue queue, Part part, R reply, int index);
}
