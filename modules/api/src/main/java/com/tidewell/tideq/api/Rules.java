package com.tidewell.tideq.api;

import org.jspecify.annotations.Nullable;

/** The settings that a queue's shards enforce. */
public record Rules(
    boolean fifo, int retentionSeconds, int maxInFlight, @Nullable DeadLetter deadLetter) {
  /** A message is delivered {@code maxReceiveCount} times; the next receive moves it. */
  public record DeadLetter(Part target, int maxReceiveCount) {}
}
