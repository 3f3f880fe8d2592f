package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Repack;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.stream.BodyPosition;
import com.tidewell.tideq.stream.BodyRef;
import com.tidewell.tideq.stream.HeldBodies;
import com.tidewell.tideq.stream.IndexRow;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One cut's work on a {@link Repack}. It belongs to the stream's loop.
 *
 * <p>It waits at a body that cannot be read, since the runs that it replaces may have the last good
 * copy. Its cut does not need it, and goes on.
 */
final class RepackStep {
  private final Steps steps;
  private final Task task;
  private final PageReader pages;
  private final Repack before;
  private final BodyPosition from;
  private final @Nullable Long2LongMap closedThrough;
  private final Audit audit;
  private final BodyCopier copier;
  private @Nullable BodyPosition to;

  /**
   * @param closedThrough as in {@link Stock}
   * @param lost the bodies that the replaced runs never had
   */
  RepackStep(
      Steps steps,
      Task task,
      PageReader pages,
      HeldBodies held,
      Repack before,
      @Nullable Long2LongMap closedThrough,
      Set<BodyRef> lost) {
    this.steps = steps;
    this.task = task;
    this.pages = pages;
    this.before = before;
    this.closedThrough = closedThrough;
    from = Invariant.present(before.position(), "an unfinished repack's position");
    to = from;
    audit =
        new Audit(
            (subject, sequence) -> closedThrough == null || sequence <= closedThrough.get(subject));
    copier =
        new BodyCopier(
            steps,
            task,
            held,
            before.runs(),
            audit,
            (ref, why) -> why == HeldBodies.Found.None.RELEASED || lost.contains(ref));
  }

  /** Gives the repack as it then stands, or null if it has failed its audit. */
  void start(Consumer<@Nullable Repack> done) {
    copier.copy(
        this::findMore,
        () -> {
          var obstacle = copier.obstacle();
          if (obstacle != null) to = new BodyPosition(obstacle.subject(), obstacle.sequence() - 1);
          var walk = RowWalk.over(IndexRow.between(from, to));
          copier.writer.flush(() -> steps.soon(() -> recount(walk, done)), steps::fail);
        });
  }

  /** It takes an object's worth however late it is, so that it ends. */
  private boolean findMore() {
    if (to == null || (task.isLate() && !copier.writer.runs().equals(before.runs()))) return false;
    to = to.step(pages, before.beforeMillis(), copier.unread);
    return true;
  }

  /** By the rows' keys, so that it shares no mistake with the walk that copied them. */
  private void recount(RowWalk walk, Consumer<@Nullable Repack> done) {
    if (walk.isFinished()) {
      var runs = copier.writer.runs();
      done.accept(
          audit.balances() ? new Repack(before.replaces(), before.beforeMillis(), to, runs) : null);
      return;
    }
    walk.step(
        pages,
        (key, row) ->
            Invariant.present(IndexRow.of(key, row), "an index row").forEach(this::count));
    steps.soon(() -> recount(walk, done));
  }

  private void count(BodyRef ref, long timeMillis) {
    boolean isPassed = !from.hasPassed(ref) && (to == null || to.hasPassed(ref));
    if (isPassed && (closedThrough != null || timeMillis < before.beforeMillis()))
      audit.listed(ref);
  }
}
