package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.snapshot.Tap;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores what a frozen group has beyond its previous part: first the bodies, and then the changed
 * rows. Only a replica that froze both knows which those are. It belongs to the group's loop.
 */
final class Upload {
  /**
   * How it ended.
   *
   * @param part null unless the next cut can build on it
   * @param problem why it cannot be restored, or empty
   * @param stock for a stream's part that has passed its audit
   */
  record Outcome(@Nullable Part part, String problem, @Nullable Stock stock) {
    static Outcome failed(String problem) {
      return new Outcome(null, problem, null);
    }
  }

  private static final int UNDONE_ROWS_PER_STEP = 64;

  private final Capture capture;
  private final Steps steps;
  private final Tap.Still still;
  private final Consumer<Outcome> done;
  private final RunWriter rows;
  private final RowWalk rowWalk;
  private final @Nullable BodyUpload bodies;

  /** That of the base which it adds to, or -1 if it writes one. */
  private final long baseBytes;

  Upload(
      Task task,
      Capture capture,
      Tap.Still still,
      @Nullable Part offered,
      @Nullable Stock stock,
      Consumer<Outcome> done) {
    this.capture = capture;
    this.still = still;
    this.done = done;
    steps = new Steps(capture, why -> done.accept(Outcome.failed(why)));
    var previous = offered != null && Kinship.mayBuildOn(offered, still) ? offered : null;
    var changed = previous == null ? null : changedSince(previous);
    var ofRows =
        previous == null || changed == null || task.isBloated(previous.rows(), previous.baseBytes())
            ? null
            : previous;
    rows = new RunWriter(task, capture.loop, ofRows == null ? List.of() : ofRows.rows(), _ -> {});
    rowWalk = RowWalk.of(ofRows == null ? null : changed);
    baseBytes = ofRows == null ? -1 : ofRows.baseBytes();
    var held = capture.bodies;
    bodies =
        held == null
            ? null
            : new BodyUpload(steps, task, still.pages(), held, previous, stock, changed);
  }

  void start() {
    Runnable next = () -> steps.soon(this::copyRows);
    var first = bodies;
    if (first == null) next.run();
    else steps.soon(() -> first.start(next));
  }

  private @Nullable SortedSet<Bytes> changedSince(Part previous) {
    return capture
        .replica
        .tap()
        .changedSince(previous.point().index(), previous.reachedMillis(), still);
  }

  private void copyRows() {
    if (rows.isFull()) {
      rows.flush(() -> steps.soon(this::copyRows), steps::fail);
    } else if (!rowWalk.isFinished()) {
      rowWalk.step(still.pages(), (key, value) -> Records.writeRow(rows.out, key, value));
      steps.soon(this::copyRows);
    } else if (!capture.lastDeletes.isEmpty()) {
      for (int i = 0; i < UNDONE_ROWS_PER_STEP && !capture.lastDeletes.isEmpty(); i++)
        capture.lastDeletes.undoNext(still.pages()::get, this::alter);
      steps.soon(this::copyRows);
    } else {
      rows.flush(this::finish, steps::fail);
    }
  }

  private void alter(Bytes key, Bytes row) {
    Records.writeRow(rows.out, key, row);
    capture.replica.tap().noteAltered(still, key);
  }

  private void finish() {
    var part =
        new Part(
            capture.group,
            still.point(),
            still.reachedMillis(),
            new Lineage(List.of(still.lineage().reigns().getLast())),
            rows.runs(),
            baseBytes < 0 ? Run.bytesOf(rows.runs()) : baseBytes,
            bodies == null ? List.of() : bodies.runs(),
            bodies == null ? List.of() : bodies.lost(),
            bodies == null ? null : bodies.repack());
    done.accept(
        bodies == null
            ? new Outcome(part, "", null)
            : new Outcome(part, bodies.problem(), bodies.stockOf(part)));
  }
}
