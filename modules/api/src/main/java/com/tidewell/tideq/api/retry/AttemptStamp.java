package com.tidewell.tideq.api.retry;

/**
 * Names one attempt at a change of visibility or a receive: 57 bits of its call's hash, and its
 * number.
 */
public final class AttemptStamp {
  /** Of an attempt that has no order among others. */
  public static final long NONE = 0;

  /** Later attempts cannot be told from this one. */
  public static final int LAST_NUMBER = 0x7F;

  private static final long NUMBER_MASK = LAST_NUMBER;

  /** Of the change by which a receive sets its own timeout. Its retry still gets the messages. */
  public static final long OF_ITS_RECEIVE = ~NUMBER_MASK;

  private AttemptStamp() {}

  public static long of(long callHash, int number) {
    return call(callHash) | Math.clamp(number, 1, NUMBER_MASK);
  }

  /** Of a request with no ID, whose retries cannot be recognised. */
  public static long anonymous(long requestHash) {
    return call(requestHash);
  }

  /** The same attempt, of a call that is told from those with another scope. */
  public static long within(long scope, long stamp) {
    return stamp == NONE ? NONE : stamp ^ call(scope * 0x9E3779B97F4A7C15L);
  }

  public static boolean hasId(long stamp) {
    return number(stamp) > 0;
  }

  public static boolean areOfOneCall(long stamp, long other) {
    return stamp != NONE && other != NONE && call(stamp) == call(other);
  }

  /** Whether it is an earlier attempt at the other's call. */
  public static boolean precedes(long stamp, long other) {
    return areOfOneCall(stamp, other) && number(stamp) < number(other);
  }

  /** What all attempts at its call share. */
  public static long call(long stamp) {
    return stamp & ~NUMBER_MASK;
  }

  public static int number(long stamp) {
    return (int) (stamp & NUMBER_MASK);
  }
}
