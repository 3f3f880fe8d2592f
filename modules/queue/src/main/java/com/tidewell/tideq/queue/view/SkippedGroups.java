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

  void add(long tag) {
    if (hashes == null) hashes = new BitSet(1 << HASH_BITS);
    hashes.set(hashOf(tag));
  }

  /** A message with that tag is gone. */
  void noteGone(long tag) {
    mayBeFree |= hashes != null && hashes.get(hashOf(tag));
  }

  void noteAnyGone() {
    mayBeFree |= hashes != null;
  }

  boolean mayBeFree() {
    return mayBeFree;
  }

  void clear() {
    hashes = null;
    mayBeFree = false;
  }

  long heapBytes() {
    return hashes == null ? 0 : hashes.size() / Byte.SIZE;
  }

  private static int hashOf(long tag) {
    return (int) (tag >>> (Long.SIZE - HASH_BITS));
  }
}
