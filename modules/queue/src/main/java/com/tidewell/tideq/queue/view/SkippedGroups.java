package com.tidewell.tideq.queue.view;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells when to look again at the FIFO groups that were passed over for their delayed heads. Groups
 * share its bits, so it may say so too often.
 */
final class SkippedGroups {
  private static final int HASH_BITS = 13;

  private @Nullable BitSet hashes;
  private boolean mayBeFree;

  /** The newest of those heads. No message after it holds up a group. */
  private long lastHead;

  void add(long head, long tag) {
    lastHead = Math.max(lastHead, head);
    if (hashes == null) hashes = new BitSet(1 << HASH_BITS);
    hashes.set(hashOf(tag));
  }

  /** A message with that tag is gone. */
  void noteGone(long sequence, long tag) {
    mayBeFree |= sequence <= lastHead && hashes != null && hashes.get(hashOf(tag));
  }

  void noteAnyGone() {
    mayBeFree |= hashes != null;
  }

  boolean mayBeFree() {
    return mayBeFree;
  }

  void clear() {
    hashes = null;
    lastHead = 0;
    mayBeFree = false;
  }

  long heapBytes() {
    return hashes == null ? 0 : hashes.size() / Byte.SIZE;
  }

  private static int hashOf(long tag) {
    return (int) (tag >>> (Long.SIZE - HASH_BITS));
  }
}
