package com.tidewell.tideq.cluster.hosting;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.tidewell.tideq.raft.Replica;
import java.util.HashMap;
import java.util.Map;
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

  /**
   * So many take a batch whenever they have got rid of the last, if need be from the reserve. Those
   * that began empty are counted apart, so that neglected queues do not shut them out.
   */
  private static final int ALWAYS_SERVED = 16;

  private static final long BATCH_BYTES = 1 << 20;

  /** By account and subject, what each held when it first borrowed. */
  private final Table<Long, Long, Long> ownBytes = HashBasedTable.create();

  synchronized boolean lendsTo(long account, long subject, long heldBytes, Replica<?> stream) {
    var all = ownBytes.row(account);
    int joining = all.containsKey(subject) ? 0 : 1;
    long own = all.getOrDefault(subject, heldBytes);
    long alike = all.values().stream().filter(each -> (each == 0) == (own == 0)).count();
    long shareBytes = stream.roomBytes() / ROOM_DIVISOR / (all.size() + joining);
    boolean lends =
        alike + joining > ALWAYS_SERVED
            ? heldBytes + BATCH_BYTES < shareBytes
            : heldBytes < shareBytes || (heldBytes <= own && stream.hasReserveToLend());
    if (lends) all.put(subject, Math.min(own, heldBytes));
    return lends;
  }

  /** By subject, what each may hold and owe nothing. */
  synchronized Map<Long, Long> ownBytes() {
    var bySubject = new HashMap<Long, Long>();
    ownBytes.rowMap().values().forEach(bySubject::putAll);
    return bySubject;
  }

  /** They owe nothing, or are no longer here. */
  synchronized void forget(Set<Long> subjects) {
    ownBytes.columnKeySet().removeAll(subjects);
  }
}
