package com.tidewell.tideq.client;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What an AWS SDK says about its retries: an ID that all attempts of one call share, and the number
 * of this attempt, from 1. The server uses them to recognise a retried send, receive or purge.
 */
public record Invocation(UUID id, int attempt) {
  /** The first attempt of a new call. */
  public static Invocation first() {
    var random = ThreadLocalRandom.current();
    return new Invocation(new UUID(random.nextLong(), random.nextLong()), 1);
  }

  /** The attempt after this one. */
  public Invocation next() {
    return new Invocation(id, attempt + 1);
  }
}
