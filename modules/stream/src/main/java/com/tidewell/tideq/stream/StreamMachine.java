package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Upcoming;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.retry.DedupRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the replicated state to Raft, and to this node's bodies when a snapshot replaces it. */
final class StreamMachine implements StateMachine<PendingWrite> {
  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final BodyRepair bodyRepair;
  private final Pledges pledges;
  private final Filling filling;
  private final Crowding crowding;
  private final Sleep sleep;
  private final HeldBodies held;
  private final Pruner pruner;
  private final SnapshotKeys keys;
  private final Append append = new Append();
  private final List<Stream.Listener> listeners = new ArrayList<>();

  StreamMachine(
      StreamContext context,
      BodyFetcher fetcher,
      BodyRepair bodyRepair,
      Pledges pledges,
      Filling filling,
      Crowding crowding,
      Sleep sleep,
      HeldBodies held) {
    this.held = held;
    this.sleep = sleep;
    this.bodyRepair = bodyRepair;
    this.pledges = pledges;
    this.filling = filling;
    this.crowding = crowding;
    this.context = context;
    this.fetcher = fetcher;
    this.pruner = new Pruner(context);
    this.keys = new SnapshotKeys(context);
  }

  void listen(Stream.Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void load(Pages pages) {
    boolean isSnapshot = context.isLoaded();
    if (isSnapshot) context.state().close();
    long cacheBytes = context.settings().cacheBytes() * 2 / 3;
    context.setState(
        new StreamState(
            pages, context.bodies(), held::release, listeners, cacheBytes, keys.take(pages)));
    if (isSnapshot) {
      context.setPreparingSnapshot(false);
      context.unreadKeys.applied(context.appliedTimeMillis(), /* isLate= */ true);
      pruner.start();
      bodyRepair.snapshotLoaded();
      listeners.forEach(Stream.Listener::reloaded);
    } else {
      pruner.resume();
    }
  }

  @Override
  public void apply(
      long index,
      long timeMillis,
      Decoder bytes,
      long address,
      int length,
      @Nullable PendingWrite waiter) {
    var command = Command.decode(bytes, append);
    var outcome = context.state().apply(command, index, timeMillis, address, length);
    context.unreadKeys.applied(timeMillis, context.appliesLate());
    crowding.applied(
        index,
        command,
        outcome == null || (outcome instanceof StreamOutcome.Done done && !done.duplicate()));
    append.forgetBody();
    if (command instanceof Command.KeepTime kept) sleep.timeKept(kept, timeMillis);
    if (command instanceof Command.AppendToInbox)
      for (var listener : listeners) listener.arrived(waiter != null);
    if (waiter == null) return;
    if (outcome == null) waiter.stored(context.index().subject(append.subject).last, false);
    else waiter.decided(outcome);
  }

  @Override
  public boolean isHeavy(Decoder command) {
    return Command.isRelease(command);
  }

  @Override
  public long prefetch(Upcoming commands) {
    return context.state().prefetcher().appends(commands, append, listeners);
  }

  @Override
  public boolean retainsCommands() {
    return true;
  }

  /** The index is left out, since it is smaller than the records that it lists. */
  @Override
  public long snapshotBytes() {
    return held.liveBytes() + context.state().keyCount() * DedupRows.ENTRY_BYTES;
  }

  @Override
  public boolean handsOutNumbers() {
    return true;
  }

  @Override
  public int mostUncommitted() {
    return TailKeys.LONGEST_TAIL;
  }

  @Override
  public void begin(Epoch epoch) {
    context.state().begin(epoch);
  }

  @Override
  public void leap(long losses) {
    if (losses <= context.index().losses()) return;
    context.state().leap(losses);
    // Those that pledged the bodies may never answer again.
    if (filling.isUnderWay()) filling.end();
    listeners.forEach(Stream.Listener::reloaded);
  }

  @Override
  public void save() {
    if (context.isClosed()) return;
    context.state().save();
    held.save();
    context.bodies().save();
    context.unreadKeys.save();
  }

  @Override
  public Runnable prepare(Pages snapshot, int donorNode, Runnable done) {
    held.letGo();
    Runnable thenKeys = () -> keys.prepare(snapshot, done);
    var transfer =
        new SnapshotBodies(
            context, fetcher, bodyRepair, pledges, filling, pruner, snapshot, donorNode, thenKeys);
    transfer.start();
    return () -> {
      transfer.cancel();
      keys.cancel();
    };
  }
}
