package com.tidewell.tideq.queue;

/**
 * How much one shard's engine takes on before it refuses calls.
 *
 * @param receives open at once, waiting ones included
 * @param otherCalls open at once
 * @param bodyBytes held for replies whose claims have not committed
 * @param loadSteps how many records or tags one turn reads to load views
 * @param memory shared with the node's other engines
 */
public record EngineLimits(
    int receives, int otherCalls, long bodyBytes, int loadSteps, QueueMemory memory) {
  /** About what the engine and its host keep for a receive that waits, with room to spare. */
  public static final int WAITING_RECEIVE_BYTES = 1024;
}
