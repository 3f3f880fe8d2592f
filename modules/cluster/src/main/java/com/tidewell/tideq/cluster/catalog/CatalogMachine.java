package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's replicated state: keys and values, each with the revision of its last change.
 *
 * <p>A removed key leaves a marker, which tells copies and late writers of the removal. Only the
 * newest markers are kept; whoever is older than the {@code horizon} must start afresh.
 */
final class CatalogMachine implements StateMachine<Answer.Confirmed> {
  static final int KEPT_REMOVALS = 10_000;
  static final int PAGE_BYTES = 256 << 10;

  /** More than the writes that a loss can have taken, so that no revision is used twice. */
  private static final long LEAP = 1L << 32;

  /** Below every key, since tables are numbered from 1. */
  private static final Bytes POSITION_KEY = Bytes.wrap(new byte[1]);

  private static final Comparator<Entry> BY_REVISION =
      Comparator.comparingLong(Entry::revision).thenComparing(Entry::key);

  private final NavigableMap<Bytes, Entry> byKey = new TreeMap<>();
  private final TreeSet<Entry> byRevision = new TreeSet<>(BY_REVISION);
  private final TreeSet<Entry> removals = new TreeSet<>(BY_REVISION);
  private @Nullable Pages pages;
  private long revision;

  /** No removal after this revision has been forgotten. */
  private long horizon;

  /** How many accepted losses the catalog has been restored after. */
  private long losses;

  long losses() {
    return losses;
  }

  long revision() {
    return revision;
  }

  @Override
  public void load(Pages from) {
    pages = from;
    byKey.clear();
    byRevision.clear();
    removals.clear();
    revision = 0;
    horizon = 0;
    losses = 0;
    from.scanFrom(
        Bytes.EMPTY,
        (key, value) -> {
          var in = new Decoder(value);
          if (key.equals(POSITION_KEY)) {
            revision = in.number();
            horizon = in.number();
            losses = in.number();
          } else {
            remember(Entry.decode(in));
          }
          return true;
        });
  }

  @Override
  public Answer.Confirmed apply(long index, long timeMillis, Bytes command, Location location) {
    boolean written =
        switch (Command.decode(new Decoder(command))) {
          case Command.Write write -> write(write);
          case Command.Restore restore -> restore(restore);
          case Command.Leap leap -> leap(leap);
          case Command.Reopen reopen -> reopen(reopen);
        };
    return new Answer.Confirmed(revision, written);
  }

  private boolean write(Command.Write write) {
    // A writer that knows a later revision than the catalog has seen writes that were lost.
    if (write.asOf() > revision
        || write.edits().stream().anyMatch(edit -> changedAt(edit.key()) > write.asOf())) {
      return false;
    }
    revision++;
    for (var edit : write.edits()) store(new Entry(edit.key(), revision, edit.value()));
    while (removals.size() > KEPT_REMOVALS) forget(removals.first());
    return true;
  }

  private boolean restore(Command.Restore restore) {
    if (restore.losses() <= losses) return false;
    var replaced = byKey.tailMap(restore.afterKey(), false);
    if (!restore.entries().isEmpty())
      replaced = replaced.headMap(restore.entries().getLast().key(), true);
    List.copyOf(replaced.values()).forEach(this::forget);
    restore.entries().forEach(this::store);
    return true;
  }

  private boolean reopen(Command.Reopen reopen) {
    if (reopen.losses() <= losses) return false;
    losses = reopen.losses();
    long newest = Math.max(revision, reopen.newestKnown());
    revision = Math.max(newest, byRevision.isEmpty() ? 0 : byRevision.last().revision()) + LEAP;
    horizon = revision;
    return true;
  }

  /** A backup's own cluster may have gone on after it, as a lost catalog may have. */
  private boolean leap(Command.Leap leap) {
    revision = Math.max(revision, leap.backupRevision() + LEAP);
    return true;
  }

  private void store(Entry entry) {
    remember(entry);
    pages().put(entry.key(), entry.toBytes());
  }

  @Override
  public void save() {
    pages()
        .put(
            POSITION_KEY,
            new Encoder(20).number(revision).number(horizon).number(losses).toBytes());
  }

  /**
   * The next page for a copy, or the first of a reload if the copy has fallen behind the horizon.
   */
  Answer.Changes changes(Question.Poll poll, int pageBytes) {
    boolean lost = Math.max(poll.since(), poll.reloadAt()) < horizon;
    long since = lost ? 0 : poll.since();
    long reloadAt = lost ? revision : poll.reloadAt();
    var page = new ArrayList<Entry>();
    long bytes = 0;
    for (var entry : byRevision.tailSet(new Entry(Bytes.EMPTY, since + 1, Bytes.EMPTY))) {
      if (bytes > pageBytes && entry.revision() != page.getLast().revision()) {
        return new Answer.Changes(since, reloadAt, page.getLast().revision(), false, page);
      }
      page.add(entry);
      bytes += entry.key().length() + entry.value().length();
    }
    return new Answer.Changes(since, reloadAt, revision, true, page);
  }

  /** The latest revision at which the key may have changed. */
  private long changedAt(Bytes key) {
    var entry = byKey.get(key);
    return entry == null ? horizon : entry.revision();
  }

  private void remember(Entry entry) {
    var before = byKey.put(entry.key(), entry);
    if (before != null) {
      byRevision.remove(before);
      removals.remove(before);
    }
    byRevision.add(entry);
    if (entry.isRemoval()) removals.add(entry);
  }

  private void forget(Entry entry) {
    byKey.remove(entry.key());
    byRevision.remove(entry);
    pages().delete(entry.key());
    if (removals.remove(entry)) horizon = Math.max(horizon, entry.revision());
  }

  private Pages pages() {
    return Invariant.present(pages, "the catalog's pages");
  }
}
