package com.tidewell.tideq.base;

/** The times that keep an old call from taking effect. All follow from the first. */
public final class CallLimits {
  /** How long after its arrival a call can take effect. A dedup key is kept that much longer. */
  public static final long UNDER_WAY_MILLIS = 15_000;

  /** What the clocks that measure it may be out by. */
  public static final long SLACK_MILLIS = UNDER_WAY_MILLIS / 15;

  /** From a call's arrival to its deadline. */
  public static final long LIFE_MILLIS = UNDER_WAY_MILLIS - SLACK_MILLIS;

  /**
   * How long a call is held while no majority answers. The rest of its life is for its wait to be
   * read and admitted.
   */
  public static final long PATIENCE_MILLIS = UNDER_WAY_MILLIS * 2 / 3;

  /**
   * A call that seems older has been held up. Its arrival is known only to within two seconds, so a
   * younger one may have come just now.
   */
  public static final long PROMPT_MILLIS = 3_000;

  private CallLimits() {}
}
