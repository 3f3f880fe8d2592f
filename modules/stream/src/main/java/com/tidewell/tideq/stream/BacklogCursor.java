package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.PageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Walks all the unreleased messages of a saved index, a batch at a time. */
final class BacklogCursor {
  /** Bounds the reads that a batch of small bodies starts. */
  static final int MAX_BATCH_BODIES = 512;

  private static final int ROWS_PER_SEEK = 64;

  private final ArrayDeque<BodyRef> ahead = new ArrayDeque<>();
  private Bytes position;
  private boolean sawLastRow;

  BacklogCursor(Bytes position) {
    this.position = position;
  }

  static BacklogCursor atStart() {
    return new BacklogCursor(RowKind.INDEX_PAGE.key());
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
    if (ahead.isEmpty() && !sawLastRow) readRows(index);
    var batch = new ArrayList<BodyRef>();
    long bytes = 0;
    while (!ahead.isEmpty() && bytes < batchBytes && batch.size() < MAX_BATCH_BODIES) {
      var ref = ahead.removeFirst();
      if (filter.test(ref)) {
        batch.add(ref);
        bytes += ref.bodyBytes();
      }
    }
    return batch;
  }

  /** The rows of closed pages are followed directly by those of subjects, which hold the tails. */
  private void readRows(PageReader index) {
    var keys = new ArrayList<Bytes>();
    index.scan(
        position,
        RowKind.SUBJECT.end(),
        (key, row) -> {
          var id = RowKind.pageOf(key);
          var page =
              RowKind.SUBJECT.owns(key)
                  ? Subject.decode(id.subject(), row).tail
                  : IndexPage.decode(id, row);
          for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
            ahead.add(page.ref(SlotPage.firstOf(rest)));
          }
          keys.add(key);
          return keys.size() < ROWS_PER_SEEK && ahead.size() < MAX_BATCH_BODIES;
        });
    if (keys.isEmpty()) {
      sawLastRow = true;
    } else {
      position = RowKind.after(keys.getLast());
    }
  }
}
