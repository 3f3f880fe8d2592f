package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Repack;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.stream.BodyPosition;
import com.tidewell.tideq.stream.BodyRef;
import com.tidewell.tideq.stream.HeldBodies;
import com.tidewell.tideq.stream.IndexRow;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a frozen stream's new bodies, which are held only for a while, and then goes on with its
 * {@link Repack}. It belongs to the stream's loop.
 *
 * <p>A body is new if its message is no older than the previous part's last entry, in log time. So
 * any replica can go on from any other's part.
 *
 * <p>Invariant: <b>a part has every body that its index lists, but those that no replica has.</b>
 * Each step from one part to the next passes an {@link Audit}. Runs that never did are repacked.
 */
final class BodyUpload {
  private static final Logger LOG = LoggerFactory.getLogger(BodyUpload.class);

  /** A part names so many. A repack waits at any other, and stores it if it is repaired. */
  private static final int MOST_LOST = 1_024;

  private final Steps steps;
  private final Task task;
  private final PageReader pages;
  private final HeldBodies held;
  private final RowWalk walk;
  private final long sinceMillis;
  private final SequencedSet<BodyRef> lost = new LinkedHashSet<>();
  private final Audit audit;
  private final BodyCopier fresh;

  /** The runs that the repack stands for. */
  private final List<Run> closed;

  /** As in the previous part's {@link Stock}, or null if another leader made that. */
  private final @Nullable Long2LongMap stored;

  private Long2LongMap through;
  private @Nullable Long2LongMap closedThrough;
  private @Nullable Repack repack;
  private boolean missedSome;
  private boolean lostUnnamed;

  /** With no keys that have changed, it looks at all rows. */
  BodyUpload(
      Steps steps,
      Task task,
      PageReader pages,
      HeldBodies held,
      @Nullable Part offered,
      @Nullable Stock latest,
      @Nullable SortedSet<Bytes> changed) {
    this.steps = steps;
    this.task = task;
    this.pages = pages;
    this.held = held;
    var stock = offered != null && latest != null && latest.isOf(offered) ? latest : null;
    // With no run, nothing shows that it was audited, and nothing is saved by building on it.
    var previous = offered != null && (stock != null || hasRuns(offered)) ? offered : null;
    stored = previous == null ? Long2LongMaps.EMPTY_MAP : stock == null ? null : stock.through();
    if (stock != null && changed != null) {
      walk = RowWalk.of(changed);
      through = stock.through();
    } else {
      walk = RowWalk.over(IndexRow.ALL);
      through = new Long2LongOpenHashMap();
    }
    sinceMillis = previous == null ? Long.MIN_VALUE : previous.point().timeMillis();
    var runs = previous == null ? List.<Run>of() : carryRepack(previous, stock);
    closed = runs.subList(0, repack == null ? 0 : repack.replaces());
    var retried = previous == null ? List.<BodyRef>of() : previous.lost();
    audit = new Audit(scopeBeside(retried));
    var open = runs.subList(closed.size(), runs.size());
    fresh = new BodyCopier(steps, task, held, open, audit, this::mayLeaveOut);
    fresh.unread.addAll(retried);
  }

  /** Begins a repack, takes one up, or lets it take over. Gives the runs that then count. */
  private List<Run> carryRepack(Part previous, @Nullable Stock stock) {
    var runs = previous.bodies();
    var begun = previous.repack();
    if (begun != null && (stock != null || Run.areAudited(begun.runs()))) {
      // Only now, since it may lack bodies that went while it was being finished.
      if (begun.position() == null)
        return joined(begun.runs(), runs.subList(begun.replaces(), runs.size()));
      repack = begun;
      closedThrough = stock == null ? null : stock.closedThrough();
    } else if (task.isBloated(runs, held.liveBytes())
        || previous.lost().size() >= MOST_LOST
        || (hasRuns(previous) && !Run.areAudited(runs))) {
      // The closed runs have that very millisecond's messages too, whose rows may not change again.
      repack = new Repack(runs.size(), sinceMillis + 1, BodyPosition.START, List.of());
      closedThrough = stored;
    }
    return runs;
  }

  private Audit.Scope scopeBeside(List<BodyRef> retried) {
    var marks = stored;
    if (marks != null) return (subject, sequence) -> sequence > marks.get(subject);
    var places = retried.stream().map(BodyPosition::of).collect(Collectors.toSet());
    return (subject, sequence) -> !places.contains(new BodyPosition(subject, sequence));
  }

  void start(Runnable done) {
    fresh.copy(
        this::findNew,
        () -> {
          steps.capture().letBodiesGo();
          if (fresh.obstacle() != null) steps.fail("bodies cannot be read");
          else fresh.writer.flush(() -> steps.soon(() -> repackSome(done)), steps::fail);
        });
  }

  /** None if it has failed its audit, so that the next cut stores all bodies anew. */
  List<Run> runs() {
    return audit.balances() ? joined(closed, fresh.writer.runs()) : List.of();
  }

  List<BodyRef> lost() {
    return List.copyOf(lost);
  }

  @Nullable Repack repack() {
    return repack;
  }

  @Nullable Stock stockOf(Part made) {
    return audit.balances() ? new Stock(made, through, closedThrough) : null;
  }

  /** Why the cut cannot be restored, though the next can build on it. Or empty. */
  String problem() {
    if (!audit.balances()) return "its stored bodies are not those that its index lists";
    return missedSome ? "messages were gone before their upload" : "";
  }

  private boolean mayLeaveOut(BodyRef ref, HeldBodies.Found.None why) {
    missedSome |= why == HeldBodies.Found.None.RELEASED;
    if (why == HeldBodies.Found.None.LOST) {
      if (lost.size() < MOST_LOST) lost.add(ref);
      lostUnnamed |= !lost.contains(ref);
    }
    return why != HeldBodies.Found.None.UNREADABLE;
  }

  private boolean findNew() {
    if (walk.isFinished()) return false;
    walk.step(pages, this::take);
    return true;
  }

  private void take(Bytes key, @Nullable Bytes value) {
    var row = IndexRow.of(key, value);
    if (row == null) return;
    row.forEach((ref, timeMillis) -> {
      if (timeMillis >= sinceMillis) fresh.unread.add(ref);
      if (timeMillis >= sinceMillis || stored != null) audit.listed(ref);
    });
    if (row.isTail()) mark(row.subject(), row.heldThrough());
  }

  @SuppressWarnings("ReferenceEquality") // The earlier stock's map is copied at its first change.
  private void mark(long subject, long sequence) {
    if (through.get(subject) == sequence) return;
    if (through == stored) through = new Long2LongOpenHashMap(through);
    if (sequence == 0) through.remove(subject);
    else through.put(subject, sequence);
  }

  private void repackSome(Runnable done) {
    if (!audit.balances()) {
      LOG.error("Group {} failed its backup's audit, and is stored anew", steps.capture().group);
      repack = null;
    }
    // One that has begun may have passed them. The next cut begins another.
    if (lostUnnamed) repack = null;
    if (repack == null) {
      done.run();
      return;
    }
    new RepackStep(steps, task, pages, held, repack, closedThrough, lost)
        .start(after -> {
          if (after == null)
            LOG.error(
                "A repack of group {} failed its audit, and is given up", steps.capture().group);
          repack = after;
          done.run();
        });
  }

  private static boolean hasRuns(Part part) {
    return !part.bodies().isEmpty();
  }

  private static List<Run> joined(List<Run> first, List<Run> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
