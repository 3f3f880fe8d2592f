package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.NoteBudget;
import com.tidewell.tideq.cluster.catalog.NotePageKey;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.retry.NoteRow.Note;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges the notes of {@link RecentCalls} to this node's {@link NoteBudget}, and gives their room
 * back when they are old. It belongs to the home loop.
 */
public final class NoteMeter {
  private static final long ROUND_MILLIS = 1_000;

  /**
   * The notes of calls in one page, or in one row, which goes by the key that starts its pages.
   *
   * @param revision none of them was written later
   * @param fromSeconds those with an earlier date are not charged
   */
  private record Batch(NotePageKey key, long revision, Bytes stored, long fromSeconds) {
    long[] accounts() {
      var notes = key.isStart() ? NoteRow.decode(stored, 0).calls() : NotePage.decode(stored);
      return notes.stream()
          .filter(note -> note.notedSeconds() >= fromSeconds)
          .mapToLong(Note::account)
          .toArray();
    }
  }

  private final Loop home;
  private final Catalog catalog;
  private final Map<NotePageKey, Batch> charged = new HashMap<>();
  private final TreeSet<Batch> byAge =
      new TreeSet<>(Comparator.comparingLong(Batch::revision).thenComparing(Batch::key));

  public NoteMeter(Loop home, Catalog catalog) {
    this.home = home;
    this.catalog = catalog;
  }

  public void start() {
    var rows = catalog.tables().recentCalls;
    rows.sorted().forEach((row, stored) -> replace(NotePageKey.startOf(row), stored));
    rows.listen((row, _, stored) -> replace(NotePageKey.startOf(row), stored));
    var pages = catalog.tables().notePages;
    pages.sorted().forEach(this::replace);
    pages.listen((key, _, stored) -> replace(key, stored));
    new PeriodicTask<>(home, catalog::isLeader, 0, this::oldPages).start();
    refundOldRows();
  }

  private void replace(NotePageKey key, @Nullable Bytes stored) {
    var before = charged.remove(key);
    if (before != null) {
      byAge.remove(before);
      catalog.notes().refund(before.accounts());
    }
    if (stored == null) return;
    var batch =
        key.isStart() ? ofRow(key, stored) : new Batch(key, key.revision(), stored, Long.MIN_VALUE);
    charged.put(key, batch);
    byAge.add(batch);
    catalog.notes().charge(batch.accounts());
  }

  /**
   * A row that keeps being written keeps calls of any age. Their dates may set the charge, since a
   * wrong one drops nothing, and the rows' size is bounded.
   */
  private Batch ofRow(NotePageKey key, Bytes stored) {
    long revision = catalog.tables().recentCalls.revisionOf(key.row());
    return new Batch(key, revision, stored, home.wallMillis() / 1000 - RecentCalls.KEPT_SECONDS);
  }

  /** Rows are few and short, so their old notes can stay until their next write. */
  private void refundOldRows() {
    home.onNextBeat(ROUND_MILLIS, this::refundOldRows);
    old().filter(batch -> batch.key.isStart()).toList().forEach(row -> replace(row.key, null));
  }

  private Stream<PeriodicTask.Task<Boolean>> oldPages() {
    return old()
        .filter(batch -> !batch.key.isStart())
        .limit(PeriodicTask.MOST_PER_ROUND)
        .map(page -> new PeriodicTask.Task<>(page.key, true, job -> remove(job, page.key)));
  }

  private void remove(Job<Boolean> job, NotePageKey page) {
    var edit = catalog.tables().notePages.remove(page);
    catalog.write(job, catalog.revision(), List.of(edit), _ -> job.succeed(true));
  }

  private Stream<Batch> old() {
    return byAge.stream()
        .takeWhile(batch ->
            catalog.ages().leastAgeMillis(batch.revision, home.nowMillis())
                > 1000 * RecentCalls.KEPT_SECONDS);
  }
}
