package com.tidewell.tideq.api;

/** Names one attempt at a change of visibility: 25 bits of its call's hash, and its number. */
public final class ChangeStamp {
  /** Of a change that no client repeats. */
  public static final int NONE = 0;

  private static final int NUMBER_MASK = 0x7F;

  private ChangeStamp() {}

  public static int of(int callHash, int number) {
    return (callHash & ~NUMBER_MASK) | Math.clamp(number, 1, NUMBER_MASK);
  }

  /** Of a request with no ID, whose retries cannot be recognised. */
  public static int anonymous(int requestHash) {
    return requestHash & ~NUMBER_MASK;
  }

  public static boolean hasId(int stamp) {
    return number(stamp) > 0;
  }

  public static boolean areOfOneCall(int stamp, int other) {
    return stamp != NONE && other != NONE && ((stamp ^ other) & ~NUMBER_MASK) == 0;
  }

  public static int number(int stamp) {
    return stamp & NUMBER_MASK;
  }
}
