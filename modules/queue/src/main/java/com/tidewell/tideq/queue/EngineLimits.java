package com.tidewell.tideq.queue;

/**
 * How much one shard's engine takes on before it refuses calls as overloaded.
 *
 * @param receives open at once, waiting ones included
 * @param otherCalls open at once
 * @param bodyBytes held for replies whose claims have not committed
 */
public record EngineLimits(int receives, int otherCalls, long bodyBytes) {
  public static final EngineLimits DEFAULT = new EngineLimits(200_000, 50_000, 32L << 20);
}
