package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.call.LastDeletes;
import com.tidewell.tideq.queue.cleanup.Cleanup;
import com.tidewell.tideq.queue.cleanup.PurgeHolds;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.snapshot.Tap;
import com.tidewell.tideq.stream.HeldBodies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's part in one cut. It belongs to the replica's loop. */
final class Capture {
  final int group;
  final Loop loop;
  final Replica<?> replica;

  /** Null unless the group is a stream. */
  final @Nullable HeldBodies bodies;

  /** Null unless the group is a state store. */
  private final @Nullable Cleanup cleanup;

  final LastDeletes lastDeletes;

  private final Wave wave;
  private PurgeHolds.Listing purges = new PurgeHolds.Listing(List.of(), 0);
  private Tap.@Nullable Still still;
  private Runnable endHold = () -> {};
  private boolean isWatching;
  private boolean isClosed;

  private Capture(
      int group,
      Loop loop,
      Replica<?> replica,
      @Nullable HeldBodies bodies,
      @Nullable Cleanup cleanup,
      Wave wave) {
    this.cleanup = cleanup;
    this.group = group;
    this.loop = loop;
    this.replica = replica;
    this.bodies = bodies;
    this.wave = wave;
    lastDeletes = new LastDeletes(wave::isReady, replica.tap().memory(), wave::spoil);
  }

  /** One for each replica that the node runs now. */
  static List<Capture> allOn(Node node, Wave wave) {
    var all = new ArrayList<Capture>();
    var catalog = node.replicas().get(Groups.CATALOG);
    if (catalog != null)
      all.add(new Capture(Groups.CATALOG, node.backend(0).loop(), catalog, null, null, wave));
    for (var local : node.shards()) {
      var stream = local.stream();
      int shard = local.shard();
      all.add(
          new Capture(
              Groups.stream(shard), local.loop(), stream.replica(), stream.held(), null, wave));
      all.add(
          new Capture(
              Groups.state(shard),
              local.loop(),
              local.state().replica(),
              null,
              local.cleanup(),
              wave));
    }
    return all;
  }

  void arm() {
    isWatching = true;
    replica.tap().watch(this::freezeIfPast);
    if (cleanup == null) return;
    cleanup.sweeper().hurry();
    cleanup.noteDeletesIn().accept(lastDeletes);
  }

  /**
   * Gives whether it is frozen as leader, and a majority has since confirmed that lead. Then no
   * later entry is applied anywhere before word of the cut.
   */
  void confirm(Consumer<Boolean> done) {
    freezeIfPast();
    var frozen = still;
    Consumer<Boolean> told =
        leads -> {
          // Its successor would not know what to undo.
          if (!leads && !lastDeletes.isEmpty()) wave.spoil();
          done.accept(leads);
        };
    if (frozen == null) told.accept(false);
    else
      replica.barrier(
          passed -> told.accept(passed && replica.status().term() == frozen.point().term()));
  }

  /** Null once it may no longer be read. */
  Tap.@Nullable Still still() {
    return isClosed || replica.tap().isClosed() ? null : still;
  }

  /** Any thread may ask once it is confirmed. */
  Kinship kinshipTo(Part earlier) {
    return Kinship.of(earlier, Invariant.present(still, "the still of a confirmed leader"));
  }

  /** Those whose messages its cut has. Any thread may ask once it is confirmed. */
  List<PurgeNote> purges() {
    return purges.notes();
  }

  /** Its cut is in the store. */
  void published() {
    if (cleanup != null) cleanup.purgeHolds().saved(purges.throughKey());
  }

  void letBodiesGo() {
    endHold.run();
  }

  void close() {
    if (isClosed) return;
    isClosed = true;
    stopWatching();
    letBodiesGo();
    lastDeletes.clear();
    if (still != null) still.pages().close();
  }

  private void freezeIfPast() {
    if (!isWatching || !wave.isPast()) return;
    stopWatching();
    still = replica.tap().freezeIfLeader();
    if (still != null && bodies != null) endHold = bodies.hold();
    if (still != null && cleanup != null) purges = cleanup.purgeHolds().list();
    purges
        .notes()
        .forEach(purge -> lastDeletes.forgetThrough(purge.part().subject(), purge.lastSequence()));
  }

  private void stopWatching() {
    if (isWatching) replica.tap().watch(null);
    if (isWatching && cleanup != null) cleanup.noteDeletesIn().accept(null);
    isWatching = false;
  }
}
