package com.tidewell.tideq.cluster.hosting;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.tidewell.tideq.raft.Replica;
import java.util.HashSet;
import java.util.Set;

/**
 * The queues that take moves and copies though their tenant may send no more. Its backlog could
 * otherwise wait for room that only its own delivery frees. Any loop may ask, but only near a full
 * disk.
 *
 * <p>Invariant: if an arrival is refused, its tenant has a queue that it can drain to let it in.
 */
final class Borrowers {
  /** A tenant's borrowers share this fraction of the room that is left, equally. */
  private static final int ROOM_DIVISOR = 4;

  /** So many take a batch whenever they are empty, if need be from the reserve. */
  private static final int ALWAYS_SERVED = 16;

  private static final long BATCH_BYTES = 1 << 20;

  private final SetMultimap<Long, Long> subjectsByAccount = HashMultimap.create();

  synchronized boolean lendsTo(long account, long subject, long heldBytes, Replica<?> stream) {
    var subjects = subjectsByAccount.get(account);
    int count = subjects.size() + (subjects.contains(subject) ? 0 : 1);
    long shareBytes = stream.roomBytes() / ROOM_DIVISOR / count;
    boolean lends =
        count > ALWAYS_SERVED
            ? heldBytes + BATCH_BYTES < shareBytes
            : heldBytes < shareBytes || (heldBytes == 0 && stream.hasReserveToLend());
    if (lends) subjects.add(subject);
    return lends;
  }

  synchronized Set<Long> subjects() {
    return new HashSet<>(subjectsByAccount.values());
  }

  /** They are empty, or no longer here. */
  synchronized void forget(Set<Long> subjects) {
    subjectsByAccount.values().removeIf(subjects::contains);
  }
}
