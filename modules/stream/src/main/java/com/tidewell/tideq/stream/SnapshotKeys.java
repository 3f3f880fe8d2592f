package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.retry.DedupTable;
import org.jspecify.annotations.Nullable;

/** Indexes a received snapshot's dedup keys a slice at a time, since there may be millions. */
final class SnapshotKeys {
  private static final int ROWS_PER_STEP = 32;

  private final StreamContext context;
  private @Nullable DedupTable table;

  SnapshotKeys(StreamContext context) {
    this.context = context;
  }

  /** With no memory for a second index beside the present one, it is left to {@link #take}. */
  void prepare(Pages snapshot, Runnable done) {
    var begun = DedupTable.toBeLoaded(snapshot, context.dedupShare());
    if (context.dedupShare().canSpare(begun.bytesToLoad())) {
      table = begun;
      step(begun, done);
    } else {
      done.run();
    }
  }

  /** The keys in those pages, which are the snapshot's if one has been prepared. */
  DedupTable take(Pages pages) {
    var prepared = table;
    table = null;
    return prepared != null ? prepared : new DedupTable(pages, context.dedupShare());
  }

  void cancel() {
    if (table != null) table.close();
    table = null;
  }

  private void step(DedupTable loading, Runnable done) {
    if (!loading.equals(table)) return;
    context.storage().noteBulkPages();
    if (loading.load(ROWS_PER_STEP)) done.run();
    else context.catchUp(() -> step(loading, done));
  }
}
