package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.PageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Walks all the unreleased messages of a saved index, a batch at a time. */
final class BacklogCursor {
  /** Bounds the reads that a batch of small bodies starts. */
  static final int MAX_BATCH_BODIES = 512;

  private static final int ROWS_PER_SEEK = 64;

  private final ArrayDeque<BodyRef> ahead = new ArrayDeque<>();

  /** Closed pages, or subjects, which hold the tails. The other kind is walked first. */
  private final RowKind lastKind;

  private final long untilMillis;
  private Bytes position;
  private boolean sawLastRow;

  private BacklogCursor(Bytes position, RowKind lastKind, long untilMillis) {
    this.lastKind = lastKind;
    this.position = position;
    this.untilMillis = untilMillis;
  }

  /** For an index that does not change. */
  static BacklogCursor atStart() {
    return new BacklogCursor(RowKind.INDEX_PAGE.key(), RowKind.SUBJECT, Long.MAX_VALUE);
  }

  static BacklogCursor overHeldNow(StreamContext context) {
    return overHeldNow(context, RowKind.SUBJECT.key());
  }

  /**
   * For the live index. It leaves later messages out, so it ends however fast they come. Tails come
   * first, or one that closed meanwhile would be missed in both places.
   */
  static BacklogCursor overHeldNow(StreamContext context, Bytes position) {
    context.index().save();
    return new BacklogCursor(position, RowKind.INDEX_PAGE, context.appliedTimeMillis());
  }

  /** Takes from the front those that pass the filter, until they make a batch. */
  static List<BodyRef> takeBatch(Queue<BodyRef> refs, int batchBytes, Predicate<BodyRef> filter) {
    var batch = new ArrayList<BodyRef>();
    long bytes = 0;
    while (!refs.isEmpty() && bytes < batchBytes && batch.size() < MAX_BATCH_BODIES) {
      var ref = refs.remove();
      if (filter.test(ref)) {
        batch.add(ref);
        bytes += ref.bodyBytes();
      }
    }
    return batch;
  }

  /** The first row that has not been read. */
  Bytes position() {
    return position;
  }

  boolean isFinished() {
    return sawLastRow && ahead.isEmpty();
  }

  /**
   * The next messages that pass the filter. Each call does a bounded amount of work, so a batch may
   * be empty before the walk is finished.
   */
  List<BodyRef> next(PageReader index, int batchBytes, Predicate<BodyRef> filter) {
    if (ahead.isEmpty() && !sawLastRow) readRows(index, this::list);
    return takeBatch(ahead, batchBytes, filter);
  }

  /** Passes over what has been listed already, and then over some whole pages. */
  void skip(PageReader index, Consumer<List<BodyRef>> listed, Consumer<IndexPage> pages) {
    listed.accept(List.copyOf(ahead));
    ahead.clear();
    if (!sawLastRow) readRows(index, pages);
  }

  /** As {@link #next}, for the live index. */
  List<BodyRef> nextHeld(StreamContext context) {
    return next(context.state().table(), context.settings().batchBytes(), context.index()::holds);
  }

  private void list(IndexPage page) {
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      if (page.timeMillis(slot) <= untilMillis) ahead.add(page.ref(slot));
    }
  }

  private void readRows(PageReader index, Consumer<IndexPage> pages) {
    boolean inTails = RowKind.SUBJECT.owns(position);
    var keys = new ArrayList<Bytes>();
    index.scan(
        position,
        (inTails ? RowKind.SUBJECT : RowKind.INDEX_PAGE).end(),
        (key, row) -> {
          var id = RowKind.pageOf(key);
          pages.accept(
              inTails ? Subject.decode(id.subject(), row).tail : IndexPage.decode(id, row));
          keys.add(key);
          return keys.size() < ROWS_PER_SEEK && ahead.size() < MAX_BATCH_BODIES;
        });
    if (!keys.isEmpty()) position = RowKind.after(keys.getLast());
    else if (!lastKind.owns(position)) position = lastKind.key();
    else sawLastRow = true;
  }
}
