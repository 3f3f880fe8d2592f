package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.PageReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the bodies that a received snapshot lists and this node lacks. They go straight into the
 * body store, which checkpoints save, so another attempt starts with what this one got. Of a large
 * one it leaves the rest for later, if {@link Pledges} allow.
 */
final class SnapshotBodies {
  private static final long PAUSE_MILLIS = 20;
  private static final long FIRST_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_TIMEOUT_MILLIS = 16_000;

  /**
   * How often the donor must say that it lacks a body, with no other replica giving it, before the
   * snapshot goes on with a recorded gap. One lost body must not keep a replica out for ever.
   */
  private static final int DENIALS_TO_GIVE_UP = 3;

  /** A checkpoint on a busy peer can take longer, and bodies need not wait for that. */
  private static final long PLEDGE_WAIT_MILLIS = 500;

  private static final long ASK_AGAIN_MILLIS = 10_000;

  /** A smaller body takes about as long to fetch. */
  private static final long LEAST_BODY_BYTES = 512;

  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final BodyRepair bodyRepair;
  private final Pledges pledges;
  private final Filling filling;
  private final Pruner pruner;
  private final PageReader snapshot;
  private final long firstAfterLoss;
  private final int donorNode;
  private final SecondDonor second;
  private final FetchWindow window;
  private final Runnable done;
  private final BacklogCursor cursor = BacklogCursor.atStart();
  private @Nullable Bytes prunePosition = RowKind.LOCATIONS.key();

  /** Also those that the donor did not give at once, which have left its window. */
  private long inFlightBytes;

  private boolean stepScheduled;
  private boolean ended;

  /** A batch that waits for the answer to whether it may be left. */
  private List<BodyRef> held = List.of();

  private long heldUntilMillis = Long.MIN_VALUE;

  /** What this node is known to lack: by the size of the stream, and by the walk so far. */
  private final long leastLackingBytes;

  private long listedBytes;
  private long askAgainMillis = Long.MIN_VALUE;
  private boolean leavesRest;

  SnapshotBodies(
      StreamContext context,
      BodyFetcher fetcher,
      BodyRepair bodyRepair,
      Pledges pledges,
      Filling filling,
      Pruner pruner,
      PageReader snapshot,
      int donorNode,
      Runnable done) {
    this.context = context;
    this.fetcher = fetcher;
    this.bodyRepair = bodyRepair;
    this.pledges = pledges;
    this.filling = filling;
    this.pruner = pruner;
    this.snapshot = snapshot;
    firstAfterLoss = MessageIndex.lossesIn(snapshot) << StateMachine.LEAP_BITS;
    this.donorNode = donorNode;
    second = new SecondDonor(context, fetcher, () -> donorNode);
    window = new FetchWindow(context.settings());
    this.done = done;
    leastLackingBytes = MessageIndex.leastHeldBytes(snapshot) - context.storage().retainedBytes();
  }

  void start() {
    context.setPreparingSnapshot(true);
    stepAfter(0);
  }

  void cancel() {
    context.setPreparingSnapshot(false);
    bodyRepair.resume();
    ended = true;
  }

  private void stepAfter(long delayMillis) {
    if (stepScheduled) return;
    stepScheduled = true;
    Runnable step =
        () -> {
          stepScheduled = false;
          if (!ended) step();
        };
    if (delayMillis == 0) context.catchUp(step);
    else context.later(delayMillis, () -> context.catchUp(step));
  }

  private void step() {
    // On a full disk, bodies come no faster than the reserve was sized for.
    if (!leavesRest && isDonorBusy() && (!second.isFree() || context.storage().isFull())) return;
    if (pruner.isRunning()) {
      // It works from the previous snapshot, and would drop what is fetched for this one.
      stepAfter(PAUSE_MILLIS);
    } else if (cursor.isFinished() && held.isEmpty()) {
      if (inFlightBytes > 0 || !second.isIdle()) return;
      ended = true;
      done.run();
    } else if (context.storage().isFull() && prunePosition != null) {
      // What fills the disk may be bodies that only the snapshot knows to be released.
      prunePosition =
          Pruner.pruneSlice(
              context.bodies(), prunePosition, page -> MessageIndex.releasedSlots(snapshot, page));
      stepAfter(1);
    } else if (mustWait()) {
      stepAfter(PAUSE_MILLIS);
    } else if (leavesRest) {
      context.storage().noteBulkPages();
      filling.leave(held);
      held = List.of();
      cursor.skip(snapshot, filling::leave, filling::leave);
      stepAfter(0);
    } else {
      var batch = held.isEmpty() ? nextBatch() : held;
      held = List.of();
      if (!batch.isEmpty()) take(batch);
      stepAfter(0);
    }
  }

  private boolean mustWait() {
    if (leavesRest) return context.storage().arePagesBackedUp();
    return context.loop().nowMillis() < heldUntilMillis
        || context.storage().isBackedUp()
        || context.peers().isCongested(donorNode);
  }

  private List<BodyRef> nextBatch() {
    var batch = cursor.next(snapshot, context.settings().requestBytes(), context.bodies()::lacks);
    listedBytes += Math.max(BodyRef.bytesOf(batch), LEAST_BODY_BYTES * batch.size());
    return batch;
  }

  /** A small snapshot is over before anybody could have answered. */
  private void take(List<BodyRef> batch) {
    long nowMillis = context.loop().nowMillis();
    if (Math.max(leastLackingBytes, listedBytes) < context.storage().fileBytes() / 4
        || nowMillis < askAgainMillis) {
      begin(batch);
    } else {
      held = batch;
      if (askAgainMillis == Long.MIN_VALUE) heldUntilMillis = nowMillis + PLEDGE_WAIT_MILLIS;
      askAgainMillis = nowMillis + ASK_AGAIN_MILLIS;
      pledges.ask(this::pledged, () -> heldUntilMillis = Long.MIN_VALUE);
    }
  }

  private void pledged(long streamBytes) {
    heldUntilMillis = Long.MIN_VALUE;
    if (!ended && filling.tryToBegin(streamBytes)) leavesRest = true;
    resume();
  }

  private void begin(List<BodyRef> batch) {
    if (!isDonorBusy()) {
      askDonor(batch);
      if (isDonorBusy() && !context.storage().isFull())
        second.probe(batch.getFirst(), this::resume);
      return;
    }
    second.fetch(
        batch,
        missing -> {
          if (!missing.isEmpty() && !context.isClosed()) askDonor(missing);
          resume();
        });
  }

  private boolean isDonorBusy() {
    return !window.hasRoom() || inFlightBytes >= context.settings().servingBytes();
  }

  private void resume() {
    if (!ended && !context.isClosed()) stepAfter(0);
  }

  private void askDonor(List<BodyRef> batch) {
    long bytes = context.settings().chargeFor(batch);
    inFlightBytes += bytes;
    fetch(batch, bytes, FIRST_TIMEOUT_MILLIS, 0);
  }

  private void fetch(
      List<BodyRef> batch, long chargedBytes, long timeoutMillis, int earlierDenials) {
    if (ended) return;
    if (!context.hasRoomForSnapshot()) {
      context.later(PAUSE_MILLIS, () -> fetch(batch, chargedBytes, timeoutMillis, earlierDenials));
      return;
    }
    long beganMillis = context.loop().nowMillis();
    window.begin(batch);
    fetcher.fetch(
        batch,
        donorNode,
        batch.stream().allMatch(ref -> ref.sequence() < firstAfterLoss),
        timeoutMillis,
        () -> {
          window.end(batch, context.loop().nowMillis() - beganMillis);
          resume();
        },
        result -> {
          if (ended || context.isClosed()) return;
          var missing = result.missing();
          // A donor that is still filling lacks much that a busy or silent replica has.
          boolean isDenied =
              result.lackingNodes().contains(donorNode)
                  && result.showsDamage()
                  && !result.wasTurnedAway();
          int denials = earlierDenials + (isDenied ? 1 : 0);
          if (!missing.isEmpty() && denials < DENIALS_TO_GIVE_UP) {
            // A longer timeout each round, or a slow link would never get a batch through.
            long longer = Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS);
            context.later(PAUSE_MILLIS, () -> fetch(missing, chargedBytes, longer, denials));
            return;
          }
          missing.forEach(bodyRepair::missing);
          inFlightBytes -= chargedBytes;
          stepAfter(0);
        });
  }
}
