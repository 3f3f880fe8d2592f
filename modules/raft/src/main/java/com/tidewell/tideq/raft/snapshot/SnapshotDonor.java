package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.raft.message.Message.Pull;
import com.tidewell.tideq.raft.message.PageBatch;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.raft.replication.Followers;
import com.tidewell.tideq.raft.replication.Progress;
import com.tidewell.tideq.raft.replication.Progress.Mode;
import com.tidewell.tideq.storage.Pages;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Serves snapshots from frozen pages. They are frozen at the first pull, so they are fresh. */
public final class SnapshotDonor {
  /** Long enough for a follower to restart and resume. */
  private static final long IDLE_MILLIS = 60_000;

  private static final class Snapshot {
    private final long id;
    private final SnapshotPoint point;
    private final Pages.Frozen pages;
    private long pulledMillis;
    private boolean isBeingRead;

    /** Until then a first pull is taken for a repeated one. It starts with the first answer. */
    private long freshUntilMillis = Long.MAX_VALUE;

    Snapshot(Core<?> core) {
      core.machine.save();
      id = Group.randomId(core.group.loop);
      point = core.log.appliedPoint();
      pages = core.tables.live().freeze();
    }
  }

  private final Core<?> core;
  private final Group group;
  private final Followers followers;
  private final Map<Integer, Snapshot> snapshots = new TreeMap<>();
  private final Map<Integer, Pull> waiting = new TreeMap<>();

  public SnapshotDonor(Core<?> core, Followers followers) {
    this.core = core;
    group = core.group;
    this.followers = followers;
  }

  /** A pull is repeated while it has no answer, so only a follower's latest waits. */
  public void onPull(Progress follower, Pull pull) {
    boolean inLine = waiting.put(follower.node, pull) != null;
    boolean urgent = followers.needCatchUp(core.log.appliedIndex());
    if (urgent || !inLine) group.give(urgent, () -> serveWaiting(follower.node));
  }

  private void serveWaiting(int node) {
    var held = snapshots.get(node);
    if (held != null && held.isBeingRead) return;
    var pull = waiting.remove(node);
    var follower = followers.find(node);
    if (pull != null && follower != null) serve(follower, pull);
  }

  private void serve(Progress follower, Pull pull) {
    if (follower.mode != Mode.SNAPSHOT || group.peers.isCongested(follower.node)) return;
    if (!Terms.sameEra(core.term(), core.log.appliedPoint().term())) return;
    var held = snapshots.get(follower.node);
    boolean goesOn = held != null && held.id == pull.snapshotId();
    var snapshot = goesOn ? Invariant.present(held, "a snapshot") : fresh(follower);
    var fromKey = goesOn ? pull.fromKey().compact() : Bytes.EMPTY;
    int batchBytes = group.settings.batchBytes();
    snapshot.pulledMillis = group.loop.nowMillis();
    snapshot.isBeingRead = true;
    snapshot.pages.readAside(
        pages -> PageBatch.read(pages, fromKey, batchBytes),
        batch -> group.whileOpen(() -> answer(follower.node, pull, snapshot, batch)).run());
  }

  private void answer(int node, Pull pull, Snapshot snapshot, PageBatch batch) {
    long nowMillis = group.loop.nowMillis();
    snapshot.isBeingRead = false;
    snapshot.pulledMillis = nowMillis;
    snapshot.freshUntilMillis =
        Math.min(snapshot.freshUntilMillis, nowMillis + group.settings.requestMillis());
    // Only now does the lineage surely reach the snapshot, or the follower would forget its past.
    core.divergence.tell(node);
    group.send(node, new Chunk(core.term(), snapshot.id, snapshot.point, batch));
    waiting.remove(node, pull);
    serveWaiting(node);
  }

  public void tick() {
    for (var held : List.copyOf(snapshots.keySet())) {
      var follower = followers.find(held);
      var snapshot = Invariant.present(snapshots.get(held), "a snapshot");
      boolean idle = group.loop.nowMillis() - snapshot.pulledMillis > IDLE_MILLIS;
      if (idle || follower == null || follower.mode == Mode.STREAMING) drop(held);
    }
  }

  public void end() {
    waiting.clear();
    List.copyOf(snapshots.keySet()).forEach(this::drop);
  }

  /**
   * A repeated first pull must get the same snapshot, or the follower would start over and over.
   */
  private Snapshot fresh(Progress follower) {
    var held = snapshots.get(follower.node);
    if (held != null
        && held.point.index() >= follower.neededIndex
        && group.loop.nowMillis() < held.freshUntilMillis) {
      return held;
    }
    drop(follower.node);
    var snapshot = new Snapshot(core);
    snapshots.put(follower.node, snapshot);
    follower.snapshotIndex = snapshot.point.index();
    core.log.pin(followers.awaitedAfter(core.log.baseIndex()));
    return snapshot;
  }

  private void drop(int node) {
    waiting.remove(node);
    var snapshot = snapshots.remove(node);
    if (snapshot != null) snapshot.pages.close();
  }
}
