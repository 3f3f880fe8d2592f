package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops the local bodies that a newly loaded snapshot does not list, since this replica will never
 * apply their release. It works in slices, and a row in the local table has it start again after a
 * restart.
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
      BodyStore bodies, Bytes from, ToLongFunction<PageId> deadSlots) {
    var pages = bodies.pagesFrom(from, PAGES_PER_SLICE);
    for (var page : pages) bodies.drop(page, deadSlots.applyAsLong(page));
    if (pages.size() < PAGES_PER_SLICE) return null;
    return RowKind.after(RowKind.LOCATIONS.key(pages.getLast()));
  }

  void start() {
    context.localTable().put(RowKind.PRUNING_OWED.key(), Bytes.EMPTY);
    context.bodies().pruningBegins();
    if (position == null) context.cleanUpLater(0, this::step);
    position = RowKind.LOCATIONS.key();
  }

  boolean isRunning() {
    return position != null;
  }

  void resume() {
    if (context.localTable().get(RowKind.PRUNING_OWED.key()) != null) start();
  }

  private void step() {
    var from = Invariant.present(position, "the pruner's position");
    position = pruneSlice(context.bodies(), from, page -> ~context.index().heldSlots(page));
    if (position != null) {
      context.cleanUpLater(1, this::step);
    } else {
      context.localTable().delete(RowKind.PRUNING_OWED.key());
      context.bodies().pruningEnded();
    }
  }
}
