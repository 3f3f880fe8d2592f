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
import com.tidewell.tideq.raft.replication.Progress;
import com.tidewell.tideq.raft.replication.Progress.Mode;
import com.tidewell.tideq.storage.Pages;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves snapshots from frozen pages. They are frozen at the first pull, so they are fresh. Only a
 * leader begins one, but it goes on serving that under later leaders.
 *
 * <p>Invariant: <b>a chunk of some term is of a snapshot that lies in the log of that term's
 * leader.</b> A follower knows that once it has applied an entry of the term.
 */
public final class SnapshotDonor {
  /** Long enough for a follower to restart and resume. */
  private static final long IDLE_MILLIS = 60_000;

  private static final class Snapshot {
    private final long id;
    private final SnapshotPoint point;
    private final Pages.Frozen pages;
    private long pulledMillis;
    private boolean isBeingRead;
    private final ChunkWindow window;

    /** Until then a first pull is taken for a repeated one. It starts with the first answer. */
    private long freshUntilMillis = Long.MAX_VALUE;

    Snapshot(Core<?> core) {
      core.machine.save();
      id = Group.randomId(core.group.loop);
      point = core.log.appliedPoint();
      pages = core.tables.live().freeze();
      window = new ChunkWindow(core.group);
    }
  }

  private final Core<?> core;
  private final Group group;
  private final Map<Integer, Snapshot> snapshots = new TreeMap<>();
  private final Map<Integer, Pull> waiting = new TreeMap<>();

  public SnapshotDonor(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  /** A pull is repeated while it has no answer, so only a follower's latest waits. */
  public void onPull(int node, Pull pull) {
    boolean inLine = waiting.put(node, pull) != null;
    var leadership = core.leadership();
    boolean urgent =
        leadership != null && leadership.followers.needCatchUp(core.log.appliedIndex());
    if (urgent || !inLine) group.give(urgent, () -> serveWaiting(node));
  }

  private void serveWaiting(int node) {
    var held = snapshots.get(node);
    if (held != null && held.isBeingRead) return;
    var pull = waiting.remove(node);
    if (pull != null && mayAnswer(node, pull)) serve(node, pull);
  }

  private boolean mayAnswer(int node, Pull pull) {
    if (pull.term() != core.term() || core.divergence.hasDiverged()) return false;
    if (core.leadership() == null) return core.log.appliedTerm() == core.term();
    var follower = follower(node);
    return follower != null
        && follower.mode == Mode.SNAPSHOT
        && Terms.sameEra(core.term(), core.log.appliedTerm());
  }

  private void serve(int node, Pull pull) {
    if (group.peers.isCongested(node)) return;
    var held = snapshots.get(node);
    if (held != null && isSpent(node, held)) {
      drop(node);
      held = null;
    }
    boolean goesOn = held != null && held.id == pull.snapshotId();
    var follower = follower(node);
    var snapshot = goesOn ? held : follower == null ? null : fresh(follower);
    if (snapshot == null) return;
    if (follower != null) follower.snapshotIndex = snapshot.point.index();
    core.logPin.update();
    snapshot.pulledMillis = group.loop.nowMillis();
    var read = snapshot.window.onPull(goesOn ? pull.fromKey().compact() : Bytes.EMPTY);
    if (read == null) return;
    snapshot.isBeingRead = true;
    snapshot.pages.readAside(
        read, batches -> group.whileOpen(() -> answer(node, pull, snapshot, batches)).run());
  }

  private void answer(int node, Pull pull, Snapshot snapshot, List<PageBatch> batches) {
    long nowMillis = group.loop.nowMillis();
    snapshot.isBeingRead = false;
    snapshot.pulledMillis = nowMillis;
    snapshot.freshUntilMillis =
        Math.min(snapshot.freshUntilMillis, nowMillis + group.settings.requestMillis());
    if (mayAnswer(node, pull)) {
      // Only now does the lineage surely reach the snapshot, or the follower would forget its past.
      core.divergence.tell(node);
      for (var batch : batches) {
        group.send(node, new Chunk(core.term(), snapshot.id, snapshot.point, batch));
        snapshot.window.sent(batch);
      }
    }
    waiting.remove(node, pull);
    serveWaiting(node);
  }

  public void tick() {
    if (snapshots.isEmpty()) return;
    for (int node : List.copyOf(snapshots.keySet())) {
      if (isSpent(node, Invariant.present(snapshots.get(node), "a snapshot"))) drop(node);
    }
  }

  private boolean isSpent(int node, Snapshot snapshot) {
    if (group.loop.nowMillis() - snapshot.pulledMillis > IDLE_MILLIS) return true;
    if (!Terms.sameEra(core.term(), snapshot.point.term())) return true;
    if (core.leadership() == null) return core.heldByAll >= snapshot.point.index();
    var follower = follower(node);
    // A new leader takes each follower for level until it has heard otherwise.
    return follower == null || (follower.mode == Mode.STREAMING && follower.syncedIndex > 0);
  }

  private @Nullable Progress follower(int node) {
    var leadership = core.leadership();
    return leadership == null ? null : leadership.followers.find(node);
  }

  public void dropAll() {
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
    return snapshot;
  }

  private void drop(int node) {
    waiting.remove(node);
    var snapshot = snapshots.remove(node);
    if (snapshot != null) snapshot.pages.close();
  }
}
