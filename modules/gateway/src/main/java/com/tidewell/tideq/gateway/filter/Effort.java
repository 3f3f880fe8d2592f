package com.tidewell.tideq.gateway.filter;

/** What all filters together may spend on one message: a few milliseconds. */
public final class Effort {
  private static final int CHARACTERS_PER_STEP = 16;

  private long stepsLeft = 500_000;

  void step() {
    spend(1);
  }

  void read(long characters) {
    spend(characters / CHARACTERS_PER_STEP);
  }

  private void spend(long steps) {
    stepsLeft -= steps;
    if (stepsLeft < 0)
      throw new FilterException("Its arrays or strings are too long for the topic's filters.");
  }
}
