package com.tidewell.tideq.gateway.filter;

import org.jspecify.annotations.Nullable;

/** What some filters together may spend on one message: a few milliseconds. */
public final class Effort {
  private static final int STEPS = 500_000;
  private static final int CHARACTERS_PER_STEP = 16;

  private final @Nullable Effort common;
  private long stepsLeft;

  public Effort() {
    this(STEPS, null);
  }

  private Effort(long steps, @Nullable Effort common) {
    stepsLeft = steps;
    this.common = common;
  }

  /** For one of so many parties, which has steps of its own before it draws on these. */
  public Effort forOneOf(int parties) {
    return new Effort(STEPS / parties, this);
  }

  void step() {
    spend(1);
  }

  void read(long characters) {
    spend(characters / CHARACTERS_PER_STEP);
  }

  private void spend(long steps) {
    if (steps <= stepsLeft) stepsLeft -= steps;
    else if (common != null) common.spend(steps);
    else
      throw new FilterException(
          "Its arrays or strings are too long: the topic owner's filters may make "
              + STEPS
              + " comparisons.");
  }
}
