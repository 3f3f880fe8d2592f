package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Repack;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.stream.BodyPosition;
import com.tidewell.tideq.stream.BodyRef;
import com.tidewell.tideq.stream.HeldBodies;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a frozen stream's new bodies, which are held only for a while, and then goes on with its
 * {@link Repack}. It belongs to the stream's loop.
 *
 * <p>A body is new if its message is no older than the previous part's last entry, in log time. So
 * any replica can go on from any other's part.
 */
final class BodyUpload {
  private final Steps steps;
  private final Task task;
  private final PageReader pages;
  private final HeldBodies held;
  private final RowWalk walk;
  private final long sinceMillis;
  private final SequencedSet<BodyRef> lost = new LinkedHashSet<>();
  private final BodyCopier fresh;

  /** The runs that the repack stands for. */
  private final List<Run> closed;

  private @Nullable Repack repack;

  /** With no keys that have changed, it looks at all rows. */
  BodyUpload(
      Steps steps,
      Task task,
      PageReader pages,
      HeldBodies held,
      @Nullable Part previous,
      @Nullable SortedSet<Bytes> changed) {
    this.steps = steps;
    this.task = task;
    this.pages = pages;
    this.held = held;
    walk = new RowWalk(changed);
    sinceMillis = previous == null ? Long.MIN_VALUE : previous.point().timeMillis();
    var runs = previous == null ? List.<Run>of() : previous.bodies();
    repack = previous == null ? null : previous.repack();
    // Only now, since it may lack bodies that went while it was being finished.
    if (repack != null && repack.position() == null) {
      runs = joined(repack.runs(), runs.subList(repack.replaces(), runs.size()));
      repack = null;
    } else if (repack == null && task.isBloated(runs, held.liveBytes())) {
      // The closed runs have that very millisecond's messages too, whose rows may not change again.
      repack = new Repack(runs.size(), sinceMillis + 1, BodyPosition.START, List.of());
    }
    closed = runs.subList(0, repack == null ? 0 : repack.replaces());
    fresh = copierAfter(runs.subList(closed.size(), runs.size()));
    if (previous != null) fresh.unread.addAll(previous.lost());
  }

  void start(Runnable done) {
    fresh.copy(
        this::findNew,
        () -> {
          steps.capture().letBodiesGo();
          fresh.writer.flush(() -> steps.soon(() -> repackSome(done)), steps::fail);
        });
  }

  List<Run> runs() {
    return joined(closed, fresh.writer.runs());
  }

  List<BodyRef> lost() {
    return List.copyOf(lost);
  }

  @Nullable Repack repack() {
    return repack;
  }

  /** If not, the cut cannot be restored, but the next can build on it. */
  boolean isWhole() {
    return !fresh.missedSome();
  }

  private boolean findNew() {
    if (walk.isFinished()) return false;
    walk.step(
        pages,
        (key, row) -> {
          if (row != null) fresh.unread.addAll(HeldBodies.listedIn(key, row, sinceMillis));
        });
    return true;
  }

  /** It takes an object's worth however late it is, so that it ends. */
  private void repackSome(Runnable done) {
    var before = repack;
    if (before == null) {
      done.run();
      return;
    }
    var old = copierAfter(before.runs());
    var position = new AtomicReference<@Nullable BodyPosition>(before.position());
    old.copy(
        () -> {
          var at = position.get();
          if (at == null || (task.isLate() && !old.writer.runs().equals(before.runs())))
            return false;
          position.set(at.step(pages, before.beforeMillis(), old.unread));
          return true;
        },
        () ->
            old.writer.flush(
                () -> {
                  repack =
                      new Repack(
                          before.replaces(),
                          before.beforeMillis(),
                          position.get(),
                          old.writer.runs());
                  done.run();
                },
                steps::fail));
  }

  private BodyCopier copierAfter(List<Run> runs) {
    return new BodyCopier(steps, held, new RunWriter(task, steps.capture().loop, runs), lost);
  }

  private static List<Run> joined(List<Run> first, List<Run> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
