package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.SharedQuota;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.queue.view.QueueMemory;

/**
 * How much one shard's engine takes on before it refuses calls.
 *
 * @param receives open at once, waiting ones included
 * @param otherCalls open at once on the node
 * @param bodyBytes held on the node for moves, and for replies whose claims have not committed
 * @param loadSteps how many records or tags one turn reads to load views
 * @param memory shared with the node's other engines
 */
public record EngineLimits(
    int receives,
    SharedQuota otherCalls,
    BodyMemory bodyBytes,
    int loadSteps,
    QueueMemory memory,
    ViewCaps caps,
    boolean expiresMessages) {
  /** About what the engine and its host keep for a receive that waits, with room to spare. */
  public static final int WAITING_RECEIVE_BYTES = 1024;

  /** For an engine that shares its calls and bodies with no other. */
  EngineLimits(
      int receives,
      int otherCalls,
      long bodyBytes,
      int loadSteps,
      QueueMemory memory,
      ViewCaps caps) {
    this(
        receives,
        new SharedQuota(otherCalls, 1),
        new BodyMemory(bodyBytes * 3 / 2, bodyBytes / 2, 1),
        loadSteps,
        memory,
        caps,
        /* expiresMessages= */ true);
  }
}
