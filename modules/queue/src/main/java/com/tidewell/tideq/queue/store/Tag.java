package com.tidewell.tideq.queue.store;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.SleepTag;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What the engine keeps in a message's stream tag, where it can be read without the body. The
 * gateway writes a sent message's, as a {@link SentTag}.
 *
 * <pre>
 * bits 63-24  group hash, or 0
 * bits 23-12  hash of a dead letter's ID, or 0
 * bit  11     the body begins with an {@link Envelope}: the message was moved here
 * bits 10-0   delay in seconds; for a moved message, which has none, its earlier receives
 * </pre>
 *
 * <p>A message with a long delay has a {@code SleepTag} in its low 24 bits instead. From version 8,
 * a topic's copy has bit 23 beside its delay, which is never long, and an envelope too.
 */
public final class Tag {
  public static final int MAX_DELAY_SECONDS = SentTag.MAX_DELAY_SECONDS;

  private static final long NUMBER_MASK = SentTag.DELAY_MASK;
  private static final long MOVED_BIT = 0x800;
  private static final long ID_MASK = 0xFFF000;
  private static final long COPY_BIT = 0x800000;

  private Tag() {}

  public static long ofCopy(long sentTag) {
    return sentTag | COPY_BIT;
  }

  public static boolean isCopy(long tag) {
    return (tag & (ID_MASK | MOVED_BIT)) == COPY_BIT;
  }

  public static boolean hasEnvelope(long tag) {
    return isMoved(tag) || isCopy(tag);
  }

  public static long ofRedriven(long tag) {
    return group(tag) | MOVED_BIT;
  }

  public static long ofDeadLetter(long tag, Message.Origin origin, int earlierReceives) {
    long id = idHash(origin.idSubject(), origin.idSequence());
    return group(tag) | id | MOVED_BIT | Math.min(earlierReceives, NUMBER_MASK);
  }

  /** Of so many earlier receives, those for which a dead letter's tag has no room. */
  static int receivesLeftOut(int earlierReceives) {
    return (int) Math.max(0, earlierReceives - NUMBER_MASK);
  }

  public static boolean isDeadLetter(long tag) {
    return isMoved(tag) && (tag & ID_MASK) != 0;
  }

  /** Only the body can say for sure. */
  public static boolean mayHaveId(long tag, long idSubject, long idSequence) {
    return isMoved(tag) && idHash(tag) == idHash(idSubject, idSequence);
  }

  private static long idHash(long tag) {
    return tag & ID_MASK;
  }

  private static long idHash(long idSubject, long idSequence) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(idSubject) + idSequence) & ID_MASK;
    return hash == 0 ? ID_MASK : hash;
  }

  public static long group(long tag) {
    return tag & SentTag.GROUP_MASK;
  }

  public static boolean isMoved(long tag) {
    return (tag & MOVED_BIT) != 0;
  }

  /** A short delay or a long one. */
  public static long delayMillis(long tag) {
    return (delaySeconds(tag) + SleepTag.seconds(tag)) * 1000L;
  }

  /** 0 for one of the {@code Sleepers}. */
  public static int delaySeconds(long tag) {
    return SentTag.delaySeconds(isCopy(tag) ? tag & ~COPY_BIT : tag);
  }

  public static long delayedAtMost(long tag, long seconds) {
    return delaySeconds(tag) <= seconds ? tag : (tag & ~NUMBER_MASK) | seconds;
  }

  static int earlierReceives(long tag) {
    return isMoved(tag) ? (int) (tag & NUMBER_MASK) : 0;
  }
}
