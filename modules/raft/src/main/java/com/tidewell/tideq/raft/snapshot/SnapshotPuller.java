package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.raft.message.Message.Offer;
import com.tidewell.tideq.raft.message.Message.Pull;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a snapshot into the spare table, at its own pace, and installs it. The cursor is saved
 * with the pages, so a pull goes on where it was after a restart. Under a new leader it goes on
 * from the same donor, if that leader's log follows on from the snapshot.
 *
 * <pre>
 * IDLE ── an offer ──▶ PULLING ── the last page ──▶ PREPARING ── ready ──▶ INSTALLING
 *  ▲                      │                             │                      │
 *  ├─ paused or needless ─┴─────────────────────────────┘                      │
 *  └─ checkpointed and synced ─────────────────────────────────────────────────┘
 * </pre>
 *
 * <p>Invariant: <b>the live table changes only to a whole snapshot that the log does not reach, and
 * nothing is built on that until it is durable.</b> Otherwise a replica could acknowledge the
 * entries after it, lose power, and come back with neither.
 */
public final class SnapshotPuller {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotPuller.class);

  /** How long a machine without room may use a snapshot to drop what it no longer needs. */
  private static final long STARVED_MILLIS = 10_000;

  /** A former leader that is silent is given as long as its pages took to come, up to this. */
  private static final long MOST_PATIENCE_MILLIS = 10_000;

  /** No sign shows a walk through pages that lack no body, which takes less than they took. */
  private static final int STILL_TIMES_PULL = 4;

  private static final long LEAST_STILL_MILLIS = 20_000;

  /** Who has given the pages so far, and in which term it began to. */
  private record Source(int donor, long term, SnapshotPoint point) {}

  private enum Stage {
    IDLE,
    PULLING,
    /** The machine is fetching what the pages refer to. */
    PREPARING,
    /** Loaded but not yet durable, so nothing may be built on it. */
    INSTALLING
  }

  private final Core<?> core;
  private final Group group;
  private Stage stage = Stage.IDLE;

  /** The snapshot that the spare table holds a part of, or 0. */
  private long snapshotId;

  private Bytes cursor = Bytes.EMPTY;
  private @Nullable Source source;
  private int fruitfulTicks;
  private int ticksSinceChunk;

  /** For how long neither a chunk nor a body has come. */
  private int stillTicks;

  private long retainedBytes;
  private boolean urgent;
  private int ticksSinceOffer;
  private int ticksSincePull;

  /** When the rests for all chunks so far are over. */
  private long restedMillis = Long.MIN_VALUE;

  /** For how long the disk has been exhausted since this snapshot's pages came. */
  private int starvedTicks;

  /** Counts down a rest between snapshots that found no room. */
  private int restTicks;

  private Runnable cancelPreparation = () -> {};

  /** Counts pauses, so that a preparation that ends after one is ignored. */
  private long attempt;

  public SnapshotPuller(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  public boolean isInstalling() {
    return stage == Stage.INSTALLING;
  }

  /** Whether the group's commits wait for the snapshot that is being fetched. */
  public boolean isUrgent() {
    return urgent && holdsSlot();
  }

  /** See {@code Replica.hasRoomForSnapshot}. */
  public boolean hasRoom() {
    if (core.following.waitsForRoom()) return false;
    return urgent ? group.storage.unspentBytes() > 0 : !group.storage.isExhausted();
  }

  public void onOffer(Offer offer) {
    if (core.following.agreedIndex() >= offer.neededIndex()) return;
    if (core.divergence.awaitsTwin() || core.divergence.awaitsVerdict()) return;
    ticksSinceOffer = 0;
    urgent = offer.urgent();
    if (source != null && source.term != core.term() && !leadsToLog(source.point, offer)) discard();
    if (stage != Stage.IDLE || restTicks > 0 || !group.node.snapshotSlots().tryAcquire()) return;
    stage = Stage.PULLING;
    ticksSinceChunk = 0;
    pull();
  }

  private boolean leadsToLog(SnapshotPoint point, Offer offer) {
    return point.index() >= offer.neededIndex() && Terms.sameEra(point.term(), offer.term());
  }

  public void onChunk(int donor, Chunk chunk) {
    if (stage != Stage.PULLING || core.leader() == 0) return;
    if (donor != donor() || !mayTakeFrom(donor)) return;
    if (donor != core.leader() && chunk.snapshotId() != snapshotId) return;
    if (isNeedless(chunk.point())) return;
    var batch = chunk.batch();
    if (chunk.snapshotId() != snapshotId && batch.fromKey().length() == 0) {
      clearSpare();
      snapshotId = chunk.snapshotId();
    }
    if (chunk.snapshotId() != snapshotId || !batch.fromKey().equals(cursor)) return;
    stillTicks = 0;
    if (source == null) {
      source = new Source(donor, core.term(), chunk.point());
      askForLogAfter(source.point);
    }
    if (ticksSinceChunk > 0 || fruitfulTicks == 0) fruitfulTicks++;
    ticksSinceChunk = 0;
    var spare = core.tables.spare();
    group.storage.noteBulkPages();
    batch.pages().forEach(page -> spare.put(page.key(), page.value()));
    var nextKey = batch.nextKey();
    if (nextKey == null) {
      prepare(chunk.point());
    } else {
      cursor = nextKey.compact();
      ticksSincePull = 0;
      pullAfterRest(urgent ? 0 : batch.restMillis(group.settings));
    }
  }

  /** Chunks may come several at a time. Each earns one pull, which names its own end. */
  private void pullAfterRest(long restMillis) {
    long nowMillis = group.loop.nowMillis();
    restedMillis = Math.max(restedMillis, nowMillis) + restMillis;
    long pulledId = snapshotId;
    var fromKey = cursor;
    group.after(
        restedMillis - nowMillis,
        () -> {
          if (snapshotId == pulledId) pull(fromKey);
        });
  }

  public void tick() {
    boolean exhausted = !hasRoom();
    restTicks = exhausted ? Math.max(0, restTicks - 1) : 0;
    starvedTicks = exhausted && stage == Stage.PREPARING ? starvedTicks + 1 : 0;
    if (isInstalling()) askForLogAfter(core.log.appliedPoint());
    if (!holdsSlot()) return;
    if (source != null && !standsStill()) askForLogAfter(source.point);
    if (stage == Stage.PULLING && !group.storage.arePagesBackedUp()) awaitChunk();
    if (core.suspicion.isSuspect()) group.node.noteRebuilding(group.loop.nowMillis());
    if (starvedTicks > group.ticks(STARVED_MILLIS)) giveUp();
    else if (++ticksSinceOffer > group.ticks(group.settings.requestMillis())) pause();
    else if (++ticksSincePull > group.electionTicks() / 2) pull();
  }

  /** The others may refuse sends to keep it, so a replica that cannot get level does not ask. */
  private void askForLogAfter(SnapshotPoint point) {
    if (hasRoom() && core.following.doesSnapshotFit() && !group.isDiskStalled())
      core.logPin.ask(point.membership(), point.index());
  }

  /** Counts one tick. */
  private boolean standsStill() {
    stillTicks = group.storage.retainedBytes() == retainedBytes ? stillTicks + 1 : 0;
    retainedBytes = group.storage.retainedBytes();
    return stillTicks > group.ticks(LEAST_STILL_MILLIS) + STILL_TIMES_PULL * fruitfulTicks;
  }

  private void awaitChunk() {
    int patienceTicks = Math.min(fruitfulTicks, group.ticks(MOST_PATIENCE_MILLIS));
    if (++ticksSinceChunk <= patienceTicks || core.leader() == 0 || donor() == core.leader())
      return;
    LOG.info(
        "Node {} gets no more of group {}'s snapshot from node {}, and begins anew",
        group.self,
        group.id,
        donor());
    clearSpare();
    pull();
  }

  /** Stops fetching, and keeps what has come in case the same snapshot is offered again. */
  public void pause() {
    if (!holdsSlot()) return;
    boolean preparing = stage == Stage.PREPARING;
    attempt++;
    stage = Stage.IDLE;
    group.node.snapshotSlots().release();
    if (preparing) cancelPreparation.run();
  }

  /** Drops what has come, since the log has proved to be enough. */
  public void discard() {
    pause();
    if (snapshotId != 0) clearSpare();
  }

  void saveProgress(Encoder out) {
    out.fixed64(snapshotId).bytes(cursor);
  }

  void restoreProgress(Decoder in) {
    snapshotId = in.fixed64();
    cursor = in.bytes().compact();
  }

  /** Only a newer snapshot can show more that may be dropped, and other groups want the slot. */
  private void giveUp() {
    discard();
    restTicks = group.ticks(STARVED_MILLIS);
  }

  /** Whether a snapshot is being fetched. */
  public boolean holdsSlot() {
    return stage == Stage.PULLING || stage == Stage.PREPARING;
  }

  private void pull() {
    pull(cursor);
  }

  private void pull(Bytes fromKey) {
    // Pages stay on the heap until a checkpoint takes them. The next tick looks again.
    boolean mustWait = group.storage.arePagesBackedUp();
    ticksSincePull = mustWait ? group.electionTicks() : 0;
    if (mustWait || stage != Stage.PULLING || core.leader() == 0) return;
    if (mayTakeFrom(donor())) group.send(donor(), new Pull(core.term(), snapshotId, fromKey));
    else core.rollCall.askForAncestry(core.leader());
  }

  private int donor() {
    return source == null ? core.leader() : source.donor;
  }

  /** The snapshot is loaded with the leader's lineage, which must therefore reach it. */
  private boolean mayTakeFrom(int donor) {
    return donor == core.leader() || (source != null && core.divergence.leaderHas(source.point));
  }

  /** A log that reaches the snapshot must be kept: its later entries may have been promised. */
  private boolean isNeedless(SnapshotPoint point) {
    if (core.suspicion.isOfEarlierEra()) return false;
    if (!core.divergence.admits(point.index(), point.term())) return true;
    if (!core.log.contains(point.index(), point.term())) return false;
    discard();
    core.following.agree(point.index());
    return true;
  }

  private void prepare(SnapshotPoint point) {
    stage = Stage.PREPARING;
    long thisAttempt = attempt;
    // Deferred, so that the machine is never loaded inside its own call.
    cancelPreparation =
        core.machine.prepare(
            core.tables.spare(),
            core.leader(),
            () ->
                group.after(
                    0,
                    () -> {
                      if (attempt == thisAttempt && !isNeedless(point)) install(point);
                    }));
  }

  private void install(SnapshotPoint point) {
    LOG.info("Node {} installs a snapshot of group {} at {}", group.self, group.id, point.index());
    long term = core.term();
    stage = Stage.INSTALLING;
    group.node.snapshotSlots().release();
    forgetProgress();
    // A record in the log, so that witnesses see this node move on.
    core.hardStateLog.saveTime();
    core.loadSnapshot(point);
    if (group.isClosed()) return;
    group.storage.checkpoint(
        group.whileOpen(() ->
            group.whenSynced(() -> {
              stage = Stage.IDLE;
              if (core.term() == term) core.following.agree(point.index());
            })));
  }

  private void clearSpare() {
    core.tables.spare().clear();
    forgetProgress();
  }

  private void forgetProgress() {
    snapshotId = 0;
    cursor = Bytes.EMPTY;
    source = null;
    fruitfulTicks = 0;
  }
}
