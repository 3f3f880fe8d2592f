package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import org.jspecify.annotations.Nullable;

/**
 * Reads every held body now and then, so that damage is repaired while the other copies are good.
 * It walks the index and not the locations, so it also finds bodies that this node never got.
 */
final class Scrubber {
  /** Damage comes in stretches, so after a repair this many batches follow each other closely. */
  private static final int HURRIED_STEPS = 64;

  private static final long HURRIED_PAUSE_MILLIS = 20;

  /** The pauses between two passes, which keep a small backlog from being read over and over. */
  private static final int RESTING_STEPS = 360;

  /** Rarely, since each write makes an idle node take a checkpoint. */
  private static final int STEPS_PER_SAVE = 64;

  private final StreamContext context;
  private final BodyReader reader;
  private BacklogCursor cursor;
  private long seenRepairs;
  private int hurriedSteps;
  private int restingSteps;
  private int unsavedSteps;

  Scrubber(StreamContext context, BodyReader reader) {
    this.context = context;
    this.reader = reader;
    var saved = context.localTable().get(RowKind.SCRUB_CURSOR.key());
    cursor = saved == null ? BacklogCursor.atStart() : new BacklogCursor(saved);
  }

  void start() {
    // Spread out, so that a node's streams do not all read at the same moment.
    long pauseMillis = context.settings().scrubPauseMillis();
    context.later(pauseMillis + context.loop().random().nextLong(pauseMillis), this::step);
  }

  private void step() {
    if (restingSteps > 0) restingSteps--;
    if (restingSteps > 0 || context.storage().isBackedUp()) {
      pause();
      return;
    }
    var batch = cursor.next(context.state().table(), context.settings().batchBytes(), this::isHeld);
    if (cursor.isFinished()) {
      endPass();
    } else if (!batch.isEmpty() && ++unsavedSteps >= STEPS_PER_SAVE) {
      unsavedSteps = 0;
      context.localTable().put(RowKind.SCRUB_CURSOR.key(), cursor.position());
    }
    Gather.<BodyRef, @Nullable Bytes>all(batch, reader::read, _ -> pause());
  }

  private boolean isHeld(BodyRef ref) {
    return context.index().find(ref.subject(), ref.sequence()) != null;
  }

  private void endPass() {
    cursor = BacklogCursor.atStart();
    restingSteps = RESTING_STEPS;
    hurriedSteps = 0;
    unsavedSteps = 0;
    var key = RowKind.SCRUB_CURSOR.key();
    if (context.localTable().get(key) != null) context.localTable().delete(key);
  }

  private void pause() {
    if (reader.repairedCount() > seenRepairs) {
      seenRepairs = reader.repairedCount();
      hurriedSteps = HURRIED_STEPS;
      restingSteps = 0;
    }
    boolean hurried = hurriedSteps > 0;
    if (hurried) hurriedSteps--;
    context.later(
        hurried ? HURRIED_PAUSE_MILLIS : context.settings().scrubPauseMillis(), this::step);
  }
}
