package com.tidewell.tideq.harness.load;

/** A message that a worker has received. */
public record Held(TestQueue queue, long key, String messageId, String receipt) {}
