package com.tidewell.tideq.cluster.catalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.base.FairShare;

/**
 * Says whose calls may leave more notes. Notes share the catalog's budget with its entries, and the
 * largest holders are refused first. Safe for any thread.
 *
 * <p>A writer judges by its own copy. The writes that it cannot see yet are few, since a row of
 * notes takes one at a time.
 */
public final class NoteBudget {
  /** Up to 28 bytes, and its part of what its page takes in the tables. */
  private static final long NOTE_BYTES = 40;

  /** Notes count so many times toward their holder's share, so a lone flood stops at 38%. */
  private static final int WEIGHT = 16;

  /** So much is theirs even in a catalog that is over its limit, where queues must still go. */
  private static final int RESERVE_DIVISOR = 16;

  private final Multiset<Long> byAccount = HashMultiset.create();
  private long limitBytes;
  private long entriesBytes;

  NoteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Operators go on to the end, since they must be able to stop a flood. */
  public synchronized boolean admits(long account) {
    long held = NOTE_BYTES * (byAccount.count(account) + 1);
    long used = usedBytes() + NOTE_BYTES;
    if (account == AdminKeys.ACCOUNT) return used <= limitBytes;
    return FairShare.admits(WEIGHT * held, entriesBytes + used, limitBytes)
        || FairShare.admits(held, used, limitBytes / RESERVE_DIVISOR);
  }

  /** Takes the account of each note. */
  public synchronized void charge(long[] accounts) {
    for (long account : accounts) byAccount.add(account);
  }

  public synchronized void refund(long[] accounts) {
    for (long account : accounts) byAccount.remove(account);
  }

  synchronized long usedBytes() {
    return NOTE_BYTES * byAccount.size();
  }

  synchronized void setRoom(long catalogLimitBytes, long catalogEntriesBytes) {
    limitBytes = catalogLimitBytes;
    entriesBytes = catalogEntriesBytes;
  }
}
