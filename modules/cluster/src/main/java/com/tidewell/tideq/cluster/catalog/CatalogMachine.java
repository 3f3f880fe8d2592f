package com.tidewell.tideq.cluster.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's replicated state: keys and values, each with the revision of its last change.
 *
 * <p>A removed key leaves a marker, which tells copies and late writers of the removal. Only the
 * newest markers are kept; whoever is older than the {@code horizon} must start afresh.
 *
 * <p>Entries stay in the pages. The node's own copy has them on the heap already.
 */
final class CatalogMachine implements StateMachine<Outcomes<Answer.Confirmed>> {
  static final int KEPT_REMOVALS = 10_000;

  /** More than the writes that a loss can have taken, so that no revision is used twice. */
  private static final long LEAP = 1L << 32;

  private static final int BITS_PER_MILLI = 6;

  private static final int ROWS_PER_STEP = 128;

  /** Some seconds of the fastest changes. */
  private static final int LATEST_BYTES = 512 << 10;

  private static final int BYTES_PER_LATEST = 200;

  /** Below every key, since tables are numbered from 1. */
  static final Bytes POSITION_KEY = Bytes.wrap(new byte[1]);

  /** When a key last changed. */
  private record Stamp(long revision, Bytes key) {
    static Stamp of(CatalogEntry entry) {
      return new Stamp(entry.revision(), entry.key());
    }
  }

  private static final Comparator<Stamp> BY_REVISION =
      Comparator.comparingLong(Stamp::revision).thenComparing(Stamp::key);

  /** Empty: they only give the forms of entries. */
  private final Tables tables = new Tables();

  private final Executor steps;
  private TreeSet<Stamp> byRevision = new TreeSet<>(BY_REVISION);
  private TreeSet<Stamp> removals = new TreeSet<>(BY_REVISION);
  private Ledger ledger = new Ledger();

  /** By key, the entries that were written last, which every node's poll is about to ask for. */
  private final Cache<Bytes, CatalogEntry> latest =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(LATEST_BYTES)
          .<Bytes, CatalogEntry>weigher((_, entry) -> entry.sizeBytes() + BYTES_PER_LATEST)
          .build();

  private @Nullable Pages pages;
  private long revision;

  /** No removal after this revision has been forgotten. */
  private long horizon;

  /** How many accepted losses the catalog has been restored after. */
  private long losses;

  /** No later write gets a revision below this, so a restored catalog repeats no subject. */
  private long epochStart;

  /** Null unless a loss is still to be mended, and the state is that of its survivor's log. */
  private Command.@Nullable Survived survived;

  /** Holds what has been read of a snapshot that is not loaded yet. */
  private @Nullable CatalogMachine prepared;

  /** The executor runs the steps in which a snapshot is read. */
  CatalogMachine(Executor steps) {
    this.steps = steps;
  }

  long usedBytes(Allowance allowance) {
    return ledger.usedBytes(allowance);
  }

  long losses() {
    return losses;
  }

  Command.@Nullable Survived survived() {
    return survived;
  }

  /** Whether the node has joined, or is a founder whose role has changed. */
  boolean lists(int node) {
    return find(tables.members.remove(node).key()) != null;
  }

  long revision() {
    return revision;
  }

  @Override
  public Runnable prepare(Pages snapshot, int donorNode, Runnable done) {
    prepared = new CatalogMachine(steps);
    readInSteps(prepared, snapshot, Bytes.EMPTY, done);
    return () -> prepared = null;
  }

  private void readInSteps(CatalogMachine into, Pages snapshot, Bytes fromKey, Runnable done) {
    if (!into.equals(prepared)) return;
    var nextKey = into.read(snapshot, fromKey, ROWS_PER_STEP);
    if (nextKey == null) done.run();
    else steps.execute(() -> readInSteps(into, snapshot, nextKey, done));
  }

  @Override
  public void load(Pages from) {
    var read = prepared;
    prepared = null;
    if (read == null) {
      read = new CatalogMachine(steps);
      var _ = read.read(from, Bytes.EMPTY, Integer.MAX_VALUE);
    }
    pages = from;
    latest.invalidateAll();
    ledger = read.ledger;
    byRevision = read.byRevision;
    removals = read.removals;
    revision = read.revision;
    horizon = read.horizon;
    losses = read.losses;
    epochStart = read.epochStart;
    survived = read.survived;
  }

  /** Returns the key at which to go on, or null at the end. */
  private @Nullable Bytes read(Pages from, Bytes fromKey, int mostRows) {
    int[] rows = {0};
    var unread = new ArrayList<Bytes>();
    from.scanFrom(
        fromKey,
        (key, value) -> {
          if (rows[0]++ == mostRows) {
            unread.add(key.compact());
            return false;
          }
          var in = new Decoder(value);
          if (key.equals(POSITION_KEY)) {
            revision = in.number();
            horizon = in.number();
            losses = in.number();
            epochStart = in.remaining() == 0 ? 0 : in.number();
            survived = in.remaining() == 0 ? null : Command.Survived.decode(in);
          } else {
            index(null, CatalogEntry.decode(in));
          }
          return true;
        });
    return unread.isEmpty() ? null : unread.getFirst();
  }

  @Override
  public void apply(
      long index,
      long timeMillis,
      Decoder command,
      long address,
      int length,
      @Nullable Outcomes<Answer.Confirmed> waiter) {
    var outcome = apply(Command.decode(command));
    if (waiter != null) waiter.applied(outcome);
  }

  Answer.Confirmed apply(Command command) {
    return switch (command) {
      case Command.Write write -> write(write);
      case Command.Restore restore -> outcome(restore(restore));
      case Command.Leap leap -> outcome(leap(leap));
      case Command.Survived survivor -> outcome(note(survivor));
      case Command.Resume resume -> outcome(resume(resume));
      case Command.Reopen reopen -> outcome(reopen(reopen));
    };
  }

  @Override
  public void begin(Epoch epoch) {
    epochStart = epoch.skipFrom(Math.max(revision, epochStart), BITS_PER_MILLI);
  }

  private Answer.Confirmed outcome(boolean written) {
    return new Answer.Confirmed(revision, written);
  }

  private Answer.Confirmed write(Command.Write write) {
    // A writer that knows a later revision than the catalog has seen writes that were lost.
    if (write.asOf() > revision
        || write.edits().stream().anyMatch(edit -> changedAt(edit.key()) > write.asOf())) {
      return outcome(false);
    }
    for (var growth : growthOf(write)) {
      var fence = fenceOf(growth.owner());
      boolean fenced = changedAt(fence) > write.asOf();
      if (!ledger.hasRoomFor(growth, write.allowance())) {
        if (!fenced) commit(List.of(new Edit(fence, Bytes.EMPTY)));
        return new Answer.Confirmed(revision, Answer.Outcome.OVER_BUDGET);
      }
      if (fenced) return new Answer.Confirmed(revision, Answer.Outcome.FENCED);
      if (write.heedsQuotas() && passesQuota(growth) && createsAQueue(write)) {
        commit(List.of(new Edit(fence, Bytes.EMPTY)));
        return new Answer.Confirmed(revision, Answer.Outcome.FENCED);
      }
    }
    commit(write.edits());
    return outcome(true);
  }

  private boolean passesQuota(Ledger.Charge growth) {
    if (growth.entries() <= 0 || growth.owner() == Ledger.OPERATORS) return false;
    var tenant = find(tables.accounts.remove(growth.owner()).key());
    if (tenant == null || tenant.isRemoval()) return false;
    int quota = Tenant.decode(new Decoder(tenant.value())).quotas().queues();
    return ledger.entriesOf(growth.owner()) + growth.entries() > quota;
  }

  /** An orphan's deletion adds an entry too. */
  private boolean createsAQueue(Command.Write write) {
    return write.edits().stream()
        .filter(edit -> tables.queues.holdsKey(edit.key()) && edit.value().length() > 0)
        .map(edit -> QueueEntry.decode(new Decoder(edit.value()), revision))
        .anyMatch(entry -> entry.phase() != QueueEntry.Phase.DELETING);
  }

  /** For each owner that the write would make hold more. */
  private List<Ledger.Charge> growthOf(Command.Write write) {
    if (write.allowance().equals(Allowance.UNLIMITED)) return List.of();
    var byOwner = new TreeMap<Long, Ledger.Charge>();
    for (var edit : write.edits()) {
      var charge =
          ledger.difference(find(edit.key()), new CatalogEntry(edit.key(), revision, edit.value()));
      if (charge != null) byOwner.merge(charge.owner(), charge, Ledger.Charge::plus);
    }
    return byOwner.values().stream().filter(sum -> sum.bytes(write.allowance()) > 0).toList();
  }

  /**
   * A key of no table, which each refusal marks. An older write of that owner must then be made
   * anew, so a late copy of the refused one cannot take effect once there is room.
   */
  private static Bytes fenceOf(long owner) {
    return new Encoder(11).u8(0).signed(owner).toBytes();
  }

  private void commit(List<Edit> edits) {
    revision = Math.max(revision + 1, epochStart);
    for (var edit : edits) store(new CatalogEntry(edit.key(), revision, edit.value()));
    while (removals.size() > KEPT_REMOVALS) forget(removals.first().key());
  }

  private boolean restore(Command.Restore restore) {
    if (restore.losses() <= losses) return false;
    survived = null;
    var last = restore.entries().isEmpty() ? null : restore.entries().getLast().key();
    var replaced = new ArrayList<Bytes>();
    pages()
        .scanFrom(
            restore.afterKey(),
            (key, _) -> {
              if (last != null && key.compareTo(last) > 0) return false;
              if (!key.equals(restore.afterKey()) && !key.equals(POSITION_KEY))
                replaced.add(key.compact());
              return true;
            });
    replaced.forEach(this::forget);
    restore.entries().forEach(this::store);
    return true;
  }

  /** Only a restoration that has not ended leaves entries that are newer than the catalog. */
  boolean isHalfRestored() {
    return !byRevision.isEmpty() && byRevision.last().revision() > revision;
  }

  /** After a loss that was never mended, the state is no longer that of the survivor's log. */
  private boolean note(Command.Survived survivor) {
    if (survivor.end().losses() > losses) return false;
    survived = survivor;
    return true;
  }

  /**
   * The survivor of an earlier acceptance may have gone on alone, from the same revision or in an
   * epoch of its own. So each number of a loss leaps once more.
   */
  private boolean resume(Command.Resume resume) {
    if (resume.losses() <= losses) return false;
    long gapFrom = hasUnrecordedGap() ? 0 : resume.confirmed();
    var unconfirmed =
        List.copyOf(byRevision.tailSet(new Stamp(resume.confirmed() + 1, Bytes.EMPTY)));
    long newest = Math.max(resume.newestKnown(), epochStart);
    leapBeyond(resume.losses(), newest, resume.losses() * LEAP);

    var gap = tables.gaps.put(revision, gapFrom);
    store(new CatalogEntry(gap.key(), revision, gap.value()));
    if (resume.recordsBequests()) {
      var mark = tables.bequests.put(Tables.BEQUESTS_SINCE, List.of(resume.losses()));
      store(new CatalogEntry(mark.key(), ++revision, mark.value()));
    }
    // A pending change takes its version and its new subjects from its entry's revision.
    for (var stamp : unconfirmed) {
      var entry = stored(stamp.key());
      if (!entry.isRemoval() && tables.queues.holds(entry))
        store(new CatalogEntry(entry.key(), ++revision, entry.value()));
    }
    horizon = revision;
    return true;
  }

  /** Whether an earlier release has accepted a loss, which left no row in {@link Tables#gaps}. */
  private boolean hasUnrecordedGap() {
    boolean hasHadLoss = losses > 0 || find(tables.eras.remove(Groups.CATALOG).key()) != null;
    return hasHadLoss && byRevision.stream().noneMatch(stamp -> tables.gaps.holdsKey(stamp.key()));
  }

  private boolean reopen(Command.Reopen reopen) {
    if (reopen.losses() <= losses) return false;
    leapBeyond(reopen.losses(), reopen.newestKnown(), LEAP);
    return true;
  }

  private void leapBeyond(long mendedLosses, long newestKnown, long leap) {
    losses = mendedLosses;
    survived = null;
    long newest = Math.max(revision, newestKnown);
    revision = Math.max(newest, byRevision.isEmpty() ? 0 : byRevision.last().revision()) + leap;
    horizon = revision;
  }

  /** A backup's own cluster may have gone on after it, as a lost catalog may have. */
  private boolean leap(Command.Leap leap) {
    revision = Math.max(revision, leap.backupRevision() + LEAP);
    return true;
  }

  private void store(CatalogEntry entry) {
    index(find(entry.key()), entry);
    var row = entry.toBytes();
    pages().put(entry.key(), row);
    var own = CatalogEntry.decode(new Decoder(row));
    latest.put(own.key(), own);
  }

  @Override
  public void save() {
    var out = new Encoder(20).number(revision).number(horizon).number(losses).number(epochStart);
    if (survived != null) survived.encodeFields(out);
    pages().put(POSITION_KEY, out.toBytes());
  }

  /**
   * The next page for a copy, or the first of a reload if the copy has fallen behind the horizon.
   */
  Answer.Changes changes(Question.Poll poll, int pageBytes) {
    boolean lost = Math.max(poll.since(), poll.reloadAt()) < horizon;
    long since = lost ? 0 : poll.since();
    long reloadAt = lost ? revision : poll.reloadAt();
    var page = new ArrayList<CatalogEntry>();
    long bytes = 0;
    for (var stamp : byRevision.tailSet(new Stamp(since + 1, Bytes.EMPTY))) {
      if (bytes > pageBytes && stamp.revision() != page.getLast().revision()) {
        return new Answer.Changes(since, reloadAt, page.getLast().revision(), false, page);
      }
      var entry = latest.getIfPresent(stamp.key());
      if (entry == null) entry = stored(stamp.key());
      page.add(entry);
      bytes += entry.sizeBytes();
    }
    return new Answer.Changes(since, reloadAt, revision, true, page);
  }

  /** The latest revision at which the key may have changed. */
  private long changedAt(Bytes key) {
    var entry = find(key);
    return entry == null ? horizon : entry.revision();
  }

  private void index(@Nullable CatalogEntry before, @Nullable CatalogEntry after) {
    ledger.replace(before, after);
    if (before != null) {
      byRevision.remove(Stamp.of(before));
      removals.remove(Stamp.of(before));
    }
    if (after == null) return;
    var stamp = Stamp.of(after);
    byRevision.add(stamp);
    if (after.isRemoval()) removals.add(stamp);
  }

  private void forget(Bytes key) {
    var entry = stored(key);
    index(entry, null);
    pages().delete(key);
    latest.invalidate(key);
    if (entry.isRemoval()) horizon = Math.max(horizon, entry.revision());
  }

  private @Nullable CatalogEntry find(Bytes key) {
    var row = pages().get(key);
    return row == null ? null : CatalogEntry.decode(new Decoder(row));
  }

  private CatalogEntry stored(Bytes key) {
    return Invariant.present(find(key), "an entry of the catalog");
  }

  private Pages pages() {
    return Invariant.present(pages, "the catalog's pages");
  }
}
