package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.storage.Pages;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Where a backup reads a replica's state. It does nothing until it is asked to. */
public final class Tap {
  /**
   * The replica at one entry. Whoever took it closes the pages.
   *
   * @param reachedMillis the log time, which runs on after the last entry
   */
  public record Still(
      SnapshotPoint point, long reachedMillis, Lineage lineage, Pages.Frozen pages) {}

  private final Core<?> core;
  private @Nullable Runnable watcher;

  /** Tells the last still that was altered from later ones of the same entry. */
  private long alteredMillis = Long.MIN_VALUE;

  public Tap(Core<?> core) {
    this.core = core;
  }

  /** Sets what runs each time before entries are applied. */
  public void watch(@Nullable Runnable task) {
    watcher = task;
  }

  public void beforeApplying() {
    if (watcher != null) watcher.run();
  }

  /** Null unless it is the established leader. From then on it notes which pages change. */
  public @Nullable Still freezeIfLeader() {
    if (core.group.isClosed() || !core.isEstablishedLeader()) {
      forgetChanges();
      return null;
    }
    core.machine.save();
    core.tables.changed.mark(core.log.appliedIndex());
    return new Still(
        core.log.appliedPoint(),
        core.clock.nowMillis(core.log),
        core.divergence.lineage(),
        core.tables.live().freeze());
  }

  /**
   * The keys in which a still may differ from what a backup has of an earlier one, or null if that
   * is not known.
   */
  public @Nullable SortedSet<Bytes> changedSince(long index, long reachedMillis, Still still) {
    if (index != still.point.index())
      return core.tables.changed.between(index, still.point.index());
    return reachedMillis == alteredMillis ? null : new TreeSet<>();
  }

  /** The backup has that row otherwise than the still, which must be the latest. */
  public void noteAltered(Still still, Bytes key) {
    alteredMillis = still.reachedMillis;
    core.tables.changed.note(key);
  }

  /** What the backup may hold on the heap for this replica. */
  public Quota memory() {
    return core.tables.changed.memory;
  }

  public void forgetChanges() {
    core.tables.changed.forget();
  }

  /** Whether its frozen pages may no longer be read, since the group's data may be dropped. */
  public boolean isClosed() {
    return core.group.isClosed();
  }
}
