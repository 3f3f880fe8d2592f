package com.tidewell.tideq.base;

/**
 * What stands beside a dedup key's hash, and says which other writes with that hash are attempts at
 * the same call. A tag is one of these:
 *
 * <ul>
 *   <li>{@link #ANY}: all of them.
 *   <li>{@link #RETRY}: all of them, and for longer.
 *   <li>{@link #NAMED}: all whose calls arrive within five minutes, and no others.
 *   <li>{@link #first}: all but a first attempt that was made in another second.
 *   <li>{@link #doubtful}: different calls may have this hash, so the tag also names one request.
 *   <li>{@link #repeatable}: a doubtful tag of a send, whose attempt may come as several requests.
 * </ul>
 */
public final class AttemptTag {
  public static final long ANY = 0;

  /** Of a marked retry under a unique ID. Its call's earlier attempts may still be on their way. */
  public static final long RETRY = Integer.MAX_VALUE;

  /**
   * From version 9, of a send with a dedup ID, which its client may use again for a new message. A
   * stream stores it as {@link #ANY}, which such a send had before.
   */
  public static final long NAMED = RETRY - 1;

  /** The number of an attempt whose hash is made with no ID of its call. */
  public static final int ANONYMOUS = 0;

  /** The same, from a client that waits a minute or more before it retries. */
  public static final int ANONYMOUS_AND_SLOW = 127;

  /** Higher numbers count as this one. */
  public static final int LAST_NUMBER = ANONYMOUS_AND_SLOW - 1;

  /** As in SQS. Any longer would hold up new calls, which all have the same hash. */
  private static final int ANONYMOUS_LOCK_OUT_SECONDS = 60;

  /** A dedup window, which covers an SDK's last retry. */
  public static final int LOCK_OUT_SECONDS = 300 + (int) (CallLimits.UNDER_WAY_MILLIS / 1000);

  private static final int MAX_NUMBER = 127;
  private static final int REQUEST_BITS = 56;

  /**
   * A repeatable tag has no number in the usual place, but: | number 5 | second 12 | request 39 |.
   */
  private static final int SHORT_REQUEST_BITS = 39;

  private static final int SECOND_BITS = 12;
  private static final int LAST_REPEATABLE_NUMBER = 31;

  private AttemptTag() {}

  public static long first(long epochSeconds) {
    return epochSeconds & Integer.MAX_VALUE;
  }

  /**
   * For one request.
   *
   * @param number of this attempt at its call, from 1 to {@link #LAST_NUMBER}, or an anonymous one
   * @param request differs between any two requests, in its low 56 bits
   */
  public static long doubtful(int number, long request) {
    return Long.MIN_VALUE
        | ((long) Math.min(number, MAX_NUMBER) << REQUEST_BITS)
        | (request & ((1L << REQUEST_BITS) - 1));
  }

  /**
   * For one request of a send, from a client that may send the same bytes again. From version 8.
   */
  public static long repeatable(int number, long signedSeconds, long request) {
    long attempt =
        ((long) Math.clamp(number, 1, LAST_REPEATABLE_NUMBER) << SECOND_BITS)
            | (signedSeconds & ((1 << SECOND_BITS) - 1));
    return doubtful(
        ANONYMOUS, (attempt << SHORT_REQUEST_BITS) | (request & ((1L << SHORT_REQUEST_BITS) - 1)));
  }

  /** What a send's tag has in common with that of any other request of the same attempt. */
  public static long attemptOfSend(long tag) {
    return number(tag) == ANONYMOUS ? tag & -(1L << SHORT_REQUEST_BITS) : tag;
  }

  /** Whether a send's tag is that of a marked retry under a doubtful ID. */
  public static boolean isDoubtfulResend(long tag) {
    return numberOfSend(tag) > 1;
  }

  /**
   * Whether two sends under one doubtful ID are surely two calls, as no call has a number twice.
   */
  public static boolean areTwoSends(long tag, long stored) {
    int lastNumber = number(tag) == ANONYMOUS ? LAST_REPEATABLE_NUMBER : LAST_NUMBER;
    return haveOneNumber(tag, stored)
        && numberOfSend(tag) == numberOfSend(stored)
        && numberOfSend(tag) < lastNumber
        && attemptOfSend(tag) != attemptOfSend(stored);
  }

  /** Whether it is of a {@link #first} attempt that was made after that second. */
  public static boolean isFirstAfter(long tag, long epochSeconds) {
    return !isDoubtful(tag) && !matchesAll(tag) && tag > first(epochSeconds);
  }

  public static boolean isDoubtful(long tag) {
    return tag < 0;
  }

  public static boolean isAnonymous(long tag) {
    return number(tag) == ANONYMOUS || number(tag) == ANONYMOUS_AND_SLOW;
  }

  /** Whether it is of a marked retry under a doubtful ID. */
  public static boolean isDoubtfulRetry(long tag) {
    return number(tag) > 1 && !isAnonymous(tag);
  }

  /** Whether an attempt with this tag can be a repeat of one that was stored with the other. */
  public static boolean mayRepeat(long tag, long stored) {
    if (isDoubtful(tag)) return tag == stored || number(tag) > number(stored);
    return tag == stored || matchesAll(tag) || matchesAll(stored);
  }

  /** Whether an attempt with this tag can be one that the stored attempt was made to replace. */
  public static boolean mayPrecede(long tag, long stored) {
    return isDoubtful(tag) && number(tag) < number(stored);
  }

  /** Whether both are doubtful, and are the same attempt of whichever calls they belong to. */
  public static boolean haveOneNumber(long tag, long stored) {
    return isDoubtful(tag) && isDoubtful(stored) && number(tag) == number(stored);
  }

  /**
   * For how long after a destructive call another with its hash and this doubtful tag is refused.
   */
  public static int lockOutSeconds(long tag) {
    return number(tag) == ANONYMOUS ? ANONYMOUS_LOCK_OUT_SECONDS : LOCK_OUT_SECONDS;
  }

  /** Only a doubtful tag takes more than four bytes. */
  public static void encode(Encoder out, long tag) {
    if (isDoubtful(tag)) out.fixed32((int) (tag >> Integer.SIZE));
    out.fixed32((int) tag);
  }

  public static long decode(Decoder in) {
    long head = in.fixed32();
    return isDoubtful(head) ? (head << Integer.SIZE) | Integer.toUnsignedLong(in.fixed32()) : head;
  }

  private static boolean matchesAll(long tag) {
    return tag == ANY || tag == RETRY || tag == NAMED;
  }

  private static int numberOfSend(long tag) {
    return number(tag) == ANONYMOUS
        ? (int) (tag >> (SHORT_REQUEST_BITS + SECOND_BITS)) & LAST_REPEATABLE_NUMBER
        : number(tag);
  }

  private static int number(long tag) {
    return isDoubtful(tag) ? (int) (tag >> REQUEST_BITS) & MAX_NUMBER : 1;
  }
}
