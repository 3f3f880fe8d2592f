package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.Location;

/**
 * A replica's log: which entries it has, and how many are synced and applied.
 *
 * <p>Invariant: base ≤ applied ≤ last. A leader applies an entry as soon as it is committed, so
 * there is no separate commit index.
 */
public final class RaftLog {
  public static final long NO_PIN = Long.MAX_VALUE;

  private final Group group;
  private final Runnable onSynced;
  private final Runnable takeSync = this::takeSync;
  private final WindowLimit limit;
  private LogWindow window;
  private UnappliedEntries unapplied;
  private long appliedIndex;
  private long appliedTimeMillis;
  private long lastTimeMillis;
  private long syncedIndex;
  private Membership appliedMembership;
  private Membership membership;
  private boolean awaitsSync;

  /** What the awaited sync vouches for. It falls if entries are removed meanwhile. */
  private long awaitedIndex;

  /** A follower will go on from here, so the window outgrows its bounds to keep what follows. */
  private long pinnedIndex = NO_PIN;

  /** The most that every member has been known to hold. */
  private long forgottenIndex;

  public RaftLog(Group group, Membership founders, Runnable onSynced) {
    this.group = group;
    this.onSynced = onSynced;
    limit = group.node.newWindowLimit();
    unapplied = new UnappliedEntries(group.node.newPendingQuota());
    window = new LogWindow(0, 0);
    appliedMembership = founders;
    membership = founders;
  }

  public LogWindow window() {
    return window;
  }

  public long baseIndex() {
    return window.baseIndex();
  }

  public long lastIndex() {
    return window.lastIndex();
  }

  public long lastTerm() {
    return window.term(lastIndex());
  }

  long lastTimeMillis() {
    return lastTimeMillis;
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  public long appliedTimeMillis() {
    return appliedTimeMillis;
  }

  public long appliedTerm() {
    return window.term(appliedIndex);
  }

  public SnapshotPoint appliedPoint() {
    return new SnapshotPoint(appliedIndex, appliedTerm(), appliedTimeMillis, appliedMembership);
  }

  public long syncedIndex() {
    return syncedIndex;
  }

  public long unappliedBytes() {
    return unapplied.bytes();
  }

  /** Whether a leader may add to what is unapplied. A follower takes what it is sent. */
  public boolean hasRoom() {
    return unapplied.bytes() < group.settings.pendingBytes() && !unapplied.isQuotaSpent();
  }

  public void close() {
    unapplied.abandon();
    limit.giveBack();
  }

  /** The newest in the log, committed or not. */
  public Membership membership() {
    return membership;
  }

  public boolean isMembershipCommitted() {
    return membership.equals(appliedMembership);
  }

  /** The encoded entry. Its array is reused once it has been applied or replaced. */
  public byte[] unapplied(long index) {
    return unapplied.get((int) (index - appliedIndex - 1));
  }

  /**
   * Whether this log has the leader's entry. Those below the base are committed, so it had, unless
   * a majority has forgotten them. Their terms are gone, but none was above the base's.
   */
  public boolean contains(long index, long term) {
    if (index >= baseIndex()) return index <= lastIndex() && window.term(index) == term;
    if (term > window.term(baseIndex())) throw diverged(index);
    return true;
  }

  /** Whether another entry than that one is known to have been applied at its index. */
  public boolean contradicts(long index, long term) {
    if (index > appliedIndex) return false;
    return index >= baseIndex() ? window.term(index) != term : term > window.term(baseIndex());
  }

  /** Writes the entry, in place of any that this log has from its index on. It keeps the array. */
  public void append(LogEntry entry) {
    add(entry, entry.appendTo(group.storage), entry.recordBytes());
    awaitSync();
  }

  /** Removes the entries that a leader with that past has replaced. Returns whether any were. */
  public boolean removeReplacedBy(Lineage leaders) {
    if (lastTerm() >= leaders.lastTerm()) return false;
    long first = lastIndex() + 1;
    while (first - 1 > appliedIndex && leaders.hasReplaced(first - 1, window.term(first - 1)))
      first--;
    if (first > lastIndex()) return false;
    removeFrom(first);
    return true;
  }

  /** Takes an entry that was on disk at the start. */
  public void restore(LogEntry entry, Location location) {
    add(entry, location.address(), location.length());
    syncedIndex = entry.index;
  }

  /** Drops every entry, and goes on from a checkpoint or a snapshot. */
  public void reset(SnapshotPoint point) {
    awaitedIndex = 0;
    forgottenIndex = 0;
    unapplied.abandon();
    unapplied = new UnappliedEntries(group.node.newPendingQuota());
    window = new LogWindow(point.index(), point.term());
    appliedIndex = point.index();
    appliedTimeMillis = point.timeMillis();
    syncedIndex = point.index();
    lastTimeMillis = appliedTimeMillis;
    appliedMembership = point.membership();
    membership = appliedMembership;
  }

  public long prefetch() {
    return syncedIndex + window.prefetch() + unapplied.prefetch();
  }

  /** Reads ahead what applying that many entries needs of this log. */
  public long prefetchUnapplied(int entries) {
    long sum = 0;
    for (int i = 0; i < entries; i++)
      sum += unapplied.prefetch(i) + window.address(appliedIndex + 1 + i);
    return sum;
  }

  /** Points the view at the next entry, and counts that as applied. The caller owns its array. */
  public void takeNextToApply(LogEntry entry) {
    entry.read(unapplied.removeFirst());
    appliedIndex = entry.index;
    appliedTimeMillis = entry.timeMillis;
    appliedMembership = after(appliedMembership, entry);
    long base = usualBase();
    if (base > pinnedIndex && !limit.stretchTo(lastIndex() - pinnedIndex)) pin(NO_PIN);
    window.moveBase(Math.min(base, pinnedIndex));
  }

  /** Keeps the entries after that index, which is in the window, while the node can spare room. */
  public void pin(long index) {
    pinnedIndex = index;
    long base = usualBase();
    if (base > index) return;
    window.moveBase(base);
    if (limit.isStretched()) {
      window.shrinkToFit();
      limit.giveBack();
    }
  }

  /** Forgets applied entries that no member will ask for. */
  public void forgetUpTo(long index) {
    forgottenIndex = Math.max(forgottenIndex, Math.min(index, appliedIndex));
    window.moveBase(Math.min(index, appliedIndex));
  }

  /** The pin for a member that has lately held that index, or none if it comes too late. */
  public long pinFor(long index) {
    long heldIndex = Math.max(index, forgottenIndex);
    return heldIndex >= baseIndex() ? heldIndex : NO_PIN;
  }

  /** Keeps the window within its bytes, and asks storage to keep its records. */
  public void boundWindow() {
    long highestBase = Math.min(appliedIndex, pinnedIndex);
    while (baseIndex() < highestBase
        && window.bytesBetween(baseIndex(), lastIndex()) > group.settings.windowBytes()) {
      window.moveBase(baseIndex() + 1);
    }
    window.shrinkIfSparse();
    unapplied.shrinkIfSparse();
    group.storage.keepFrom(addressAfter(baseIndex()));
    group.storage.pinFrom(addressAfter(Math.max(baseIndex(), pinnedIndex)));
  }

  private long usualBase() {
    return Math.min(appliedIndex, lastIndex() - group.settings.windowEntries() + 1);
  }

  /** Where the entries after that index begin. It is in the window, or past it. */
  public long addressAfter(long index) {
    return index < lastIndex() ? window.address(index + 1) : Long.MAX_VALUE;
  }

  private void add(LogEntry entry, long address, int length) {
    if (entry.index <= lastIndex()) removeFrom(entry.index);
    Invariant.check(
        entry.timeMillis >= lastTimeMillis,
        "log time would fall from %d to %d",
        lastTimeMillis,
        entry.timeMillis);
    window.add(entry.index, entry.term, address, length);
    unapplied.add(entry.encoded());
    lastTimeMillis = entry.timeMillis;
    membership = after(membership, entry);
  }

  private void removeFrom(long index) {
    if (index <= appliedIndex) throw diverged(index);
    syncedIndex = Math.min(syncedIndex, index - 1);
    awaitedIndex = Math.min(awaitedIndex, index - 1);
    while (lastIndex() >= index) {
      group.scratch.entryArrays.giveBack(unapplied.removeLast());
      window.removeLast();
    }
    membership = appliedMembership;
    lastTimeMillis = appliedTimeMillis;
    var entry = new LogEntry();
    for (long i = appliedIndex + 1; i < index; i++) {
      membership = after(membership, entry.read(unapplied(i)));
      lastTimeMillis = entry.timeMillis;
    }
  }

  private Invariant.Broken diverged(long index) {
    return Invariant.broken(
        "entry %d of group %d would be replaced, but %d is applied: the other replicas have lost entries that only this one holds",
        index, group.id, appliedIndex);
  }

  /** Waits for the oldest unsynced entry only. The addresses then tell how many came with it. */
  private void awaitSync() {
    if (awaitsSync || syncedIndex == lastIndex()) return;
    awaitsSync = true;
    awaitedIndex = Math.min(Math.max(syncedIndex, baseIndex()) + 1, lastIndex());
    if (awaitedIndex == baseIndex()) group.storage.whenSynced(takeSync);
    else group.storage.whenSynced(endAddress(awaitedIndex), takeSync);
  }

  private void takeSync() {
    if (group.isClosed()) return;
    long syncedAddress = group.storage.syncedAddress();
    long index = Math.max(syncedIndex, awaitedIndex);
    for (long next = Math.max(index, baseIndex()) + 1;
        next <= lastIndex() && endAddress(next) <= syncedAddress;
        next++) {
      index = next;
    }
    boolean gained = index > syncedIndex;
    syncedIndex = index;
    awaitsSync = false;
    awaitSync();
    if (!gained) return;
    group.rollbackDetector.promise();
    onSynced.run();
  }

  private long endAddress(long index) {
    return window.address(index) + window.length(index);
  }

  private static Membership after(Membership before, LogEntry entry) {
    return entry.kind == LogEntry.Kind.MEMBERSHIP ? Membership.decode(entry.command()) : before;
  }
}
