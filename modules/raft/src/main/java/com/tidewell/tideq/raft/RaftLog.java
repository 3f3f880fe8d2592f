package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Location;

/**
 * A replica's log: which entries it has, and how many are synced and applied.
 *
 * <p>Invariant: base ≤ applied ≤ last. An entry is applied as soon as it is known to be committed,
 * so there is no separate commit index.
 */
final class RaftLog {
  static final long NO_PIN = Long.MAX_VALUE;

  private final Group group;
  private final Runnable onSynced;
  private final Runnable syncSoon;
  private final WindowLimit limit;
  private LogWindow window;
  private long appliedIndex;
  private long appliedTimeMillis;
  private long syncedIndex;
  private long unappliedBytes;
  private Membership appliedMembership;
  private Membership membership;

  /** Counts removals of entries, so that a sync asked for before one vouches for nothing. */
  private long rewrites;

  /** A follower will go on from here, so the window outgrows its bounds to keep what follows. */
  private long pinnedIndex = NO_PIN;

  RaftLog(Group group, Membership founders, Runnable onSynced) {
    this.group = group;
    this.onSynced = onSynced;
    syncSoon = group.oncePerTurn(this::awaitSync);
    limit = group.node.newWindowLimit();
    window = new LogWindow(0, 0);
    appliedMembership = founders;
    membership = founders;
  }

  LogWindow window() {
    return window;
  }

  long baseIndex() {
    return window.baseIndex();
  }

  long lastIndex() {
    return window.lastIndex();
  }

  long lastTerm() {
    return window.term(lastIndex());
  }

  long lastTimeMillis() {
    return lastIndex() == appliedIndex ? appliedTimeMillis : unapplied(lastIndex()).timeMillis();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  long appliedTimeMillis() {
    return appliedTimeMillis;
  }

  Point appliedPoint() {
    return new Point(appliedIndex, window.term(appliedIndex), appliedTimeMillis, appliedMembership);
  }

  long syncedIndex() {
    return syncedIndex;
  }

  long unappliedBytes() {
    return unappliedBytes;
  }

  /** The newest in the log, committed or not. */
  Membership membership() {
    return membership;
  }

  boolean isMembershipCommitted() {
    return membership.equals(appliedMembership);
  }

  Entry unapplied(long index) {
    return Invariant.present(window.held(index), "an unapplied entry");
  }

  /** Whether this log has the leader's entry. Those below the base are committed, so it had. */
  boolean contains(long index, long term) {
    return index <= lastIndex() && (index < baseIndex() || window.term(index) == term);
  }

  /** Writes the entry, in place of any that this log has from its index on. */
  void append(Entry entry, long commit) {
    var stored = new StoredEntry(window.term(entry.index() - 1), commit, entry);
    add(entry, stored.appendTo(group.storage));
    syncSoon.run();
  }

  /** Takes an entry that was on disk at the start. */
  void restore(Entry entry, Location location) {
    add(entry, location);
    syncedIndex = entry.index();
  }

  /** Drops every entry, and goes on from a checkpoint or a snapshot. */
  void reset(Point point) {
    rewrites++;
    window = new LogWindow(point.index(), point.term());
    appliedIndex = point.index();
    appliedTimeMillis = point.timeMillis();
    syncedIndex = point.index();
    unappliedBytes = 0;
    appliedMembership = point.membership();
    membership = appliedMembership;
  }

  void markApplied(Entry entry) {
    appliedIndex = entry.index();
    appliedTimeMillis = entry.timeMillis();
    unappliedBytes -= entry.weightBytes();
    appliedMembership = after(appliedMembership, entry);
    window.letGo(appliedIndex);
    long base = usualBase();
    if (base > pinnedIndex && !limit.stretchTo(lastIndex() - pinnedIndex)) pin(NO_PIN);
    window.moveBase(Math.min(base, pinnedIndex));
  }

  /** Keeps the entries after that index, which is in the window, while the node can spare room. */
  void pin(long index) {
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
  void forgetUpTo(long index) {
    window.moveBase(Math.min(index, appliedIndex));
  }

  /** Keeps the window within its bytes, and asks storage to keep its records. */
  void boundWindow() {

    long highestBase = Math.min(appliedIndex, pinnedIndex);
    while (baseIndex() < highestBase && window.bytes() > group.settings.windowBytes()) {
      window.moveBase(baseIndex() + 1);
    }
    window.shrinkIfSparse();
    group.storage.keepFrom(addressAfter(baseIndex()));
    group.storage.pinFrom(addressAfter(Math.max(baseIndex(), pinnedIndex)));
  }

  private long usualBase() {
    return Math.min(appliedIndex, lastIndex() - group.settings.windowEntries() + 1);
  }

  private long addressAfter(long index) {
    return index < lastIndex() ? window.location(index + 1).address() : Long.MAX_VALUE;
  }

  private void add(Entry entry, Location location) {
    if (entry.index() <= lastIndex()) removeFrom(entry.index());
    Invariant.check(
        entry.timeMillis() >= lastTimeMillis(),
        "log time would fall from %d to %d",
        lastTimeMillis(),
        entry.timeMillis());
    window.add(entry, location);
    unappliedBytes += entry.weightBytes();
    membership = after(membership, entry);
  }

  private void removeFrom(long index) {
    Invariant.check(
        index > appliedIndex, "entry %d would be replaced, but %d is applied", index, appliedIndex);
    rewrites++;
    syncedIndex = Math.min(syncedIndex, index - 1);
    while (lastIndex() >= index) {
      unappliedBytes -= unapplied(lastIndex()).weightBytes();
      window.removeLast();
    }
    membership = appliedMembership;
    for (long i = appliedIndex + 1; i < index; i++) membership = after(membership, unapplied(i));
  }

  private void awaitSync() {
    long index = lastIndex();
    long rewritesBefore = rewrites;
    group.whenSynced(() -> {
      if (rewrites != rewritesBefore) return;
      syncedIndex = index;
      onSynced.run();
    });
  }

  private static Membership after(Membership before, Entry entry) {
    if (entry.kind() != Entry.Kind.MEMBERSHIP) return before;
    return Membership.decode(new Decoder(entry.command()));
  }
}
