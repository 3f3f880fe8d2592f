package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops the local bodies whose release this replica never applied, because a snapshot took it past
 * that entry. It works in slices, and a row in the local table has it start again after a restart.
 */
final class Pruner {
  private static final int PAGES_PER_SLICE = 256;

  private final StreamContext context;
  private @Nullable Bytes position;

  Pruner(StreamContext context) {
    this.context = context;
  }

  /** Prunes some pages from that key on. Returns where to go on, or null at the end. */
  static @Nullable Bytes pruneSlice(
      BodyStore bodies, Bytes from, ToLongFunction<PageId> releasedSlots) {
    var pages = bodies.pagesFrom(from, PAGES_PER_SLICE);
    for (var page : pages) bodies.drop(page, releasedSlots.applyAsLong(page));
    if (pages.size() < PAGES_PER_SLICE) return null;
    return RowKind.after(RowKind.LOCATIONS.key(pages.getLast()));
  }

  void start() {
    context.localTable().put(RowKind.PRUNING_OWED.key(), Bytes.EMPTY);
    if (position == null) context.later(0, this::step);
    position = RowKind.LOCATIONS.key();
  }

  void resume() {
    if (context.localTable().get(RowKind.PRUNING_OWED.key()) != null) start();
  }

  private void step() {
    var from = Invariant.present(position, "the pruner's position");
    position = pruneSlice(context.bodies(), from, context.index()::releasedSlots);
    if (position != null) {
      context.later(1, this::step);
    } else {
      context.localTable().delete(RowKind.PRUNING_OWED.key());
    }
  }
}
