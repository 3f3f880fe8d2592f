package com.tidewell.tideq.raft;

/**
 * A term's high half is its era, which changes only when an operator accepts a loss. What was
 * committed in one era need not be in the next, so logs of different eras are never compared.
 */
public final class Terms {
  private static final int ERA_SHIFT = 32;

  /** An era names the node that began it, so two survivors can never begin the same one. */
  private static final int NODE_BITS = 16;

  /**
   * The number of a shard's first loss. Lower ones are those of releases that copied messages to
   * new subjects, whose logs must replay as they always did.
   */
  public static final long FIRST_LOSS_IN_PLACE = 1024;

  /** The numbers that carry a count of losses have room for no more. */
  public static final long LAST_LOSS_IN_PLACE = FIRST_LOSS_IN_PLACE + 500;

  private Terms() {}

  public static boolean sameEra(long a, long b) {
    return a >>> ERA_SHIFT == b >>> ERA_SHIFT;
  }

  /** It rises with each accepted loss, and may skip numbers. */
  public static long lossesAccepted(long term) {
    return term >>> (ERA_SHIFT + NODE_BITS);
  }

  /** The same from 1 up, for those that were recovered in place. */
  public static long lossesInPlace(long term) {
    return Math.max(0, lossesAccepted(term) - FIRST_LOSS_IN_PLACE + 1);
  }

  public static long firstOfEra(long term) {
    return term >>> ERA_SHIFT << ERA_SHIFT;
  }

  /** One that nobody leads, after all with as many losses, and before any with more. */
  public static long firstOfInterregnum(long losses) {
    return firstOfEra(losses, (1 << NODE_BITS) - 1);
  }

  public static long firstOfEra(long losses, int node) {
    long era = (losses << NODE_BITS) | (node & ((1 << NODE_BITS) - 1));
    return era << ERA_SHIFT;
  }
}
