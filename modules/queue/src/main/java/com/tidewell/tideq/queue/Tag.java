package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Message;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What the engine keeps in a message's stream tag, where it can be read without the body.
 *
 * <pre>
 * bits 63-24  FIFO group hash, or 0
 * bits 23-12  hash of a dead letter's ID, or 0
 * bit  11     the body begins with an {@link Envelope}: the message was moved here
 * bits 10-0   delay in seconds; for a moved message, which has none, its earlier receives
 * </pre>
 */
final class Tag {
  static final int MAX_DELAY_SECONDS = 900;

  private static final long NUMBER_MASK = 0x7FF;
  private static final long MOVED_BIT = 0x800;
  private static final long ID_MASK = 0xFFF000;

  /** Two groups with the same hash would share one order, which keeps the order of each. */
  private static final long GROUP_MASK = ~0xFFFFFFL;

  private Tag() {}

  static long ofSent(long group, int delaySeconds) {
    return group(HashCommon.murmurHash3(group)) | Math.clamp(delaySeconds, 0, MAX_DELAY_SECONDS);
  }

  static long ofRedriven(long tag) {
    return group(tag) | MOVED_BIT;
  }

  static long ofDeadLetter(long tag, Message.Origin origin, int earlierReceives) {
    long id = idHash(origin.idSubject(), origin.idSequence());
    return group(tag) | id | MOVED_BIT | Math.min(earlierReceives, NUMBER_MASK);
  }

  static boolean isDeadLetter(long tag) {
    return (tag & ID_MASK) != 0;
  }

  /** Only the body can say for sure. */
  static boolean mayHaveId(long tag, long idSubject, long idSequence) {
    return (tag & ID_MASK) == idHash(idSubject, idSequence);
  }

  private static long idHash(long idSubject, long idSequence) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(idSubject) + idSequence) & ID_MASK;
    return hash == 0 ? ID_MASK : hash;
  }

  static long group(long tag) {
    return tag & GROUP_MASK;
  }

  static boolean isMoved(long tag) {
    return (tag & MOVED_BIT) != 0;
  }

  static int delaySeconds(long tag) {
    return isMoved(tag) ? 0 : (int) (tag & NUMBER_MASK);
  }

  static int earlierReceives(long tag) {
    return isMoved(tag) ? (int) (tag & NUMBER_MASK) : 0;
  }
}
