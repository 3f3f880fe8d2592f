package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;

/** Joins the replicated state to Raft, and to this node's bodies when a snapshot replaces it. */
final class StreamMachine implements StateMachine<StreamOutcome> {
  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final Mender mender;
  private final Crowding crowding;
  private final Pruner pruner;
  private final List<Stream.Listener> listeners = new ArrayList<>();

  StreamMachine(StreamContext context, BodyFetcher fetcher, Mender mender, Crowding crowding) {
    this.mender = mender;
    this.crowding = crowding;
    this.context = context;
    this.fetcher = fetcher;
    this.pruner = new Pruner(context);
  }

  void listen(Stream.Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void load(Pages pages) {
    boolean isSnapshot = context.isLoaded();
    if (isSnapshot) context.state().dedup().close();
    long cacheBytes = context.settings().cacheBytes() * 2 / 3;
    context.setState(
        new StreamState(pages, context.bodies(), listeners, cacheBytes, context.dedupShare()));
    if (isSnapshot) {
      context.setPreparingSnapshot(false);
      pruner.start();
      listeners.forEach(Stream.Listener::reloaded);
    } else {
      pruner.resume();
    }
  }

  @Override
  public StreamOutcome apply(long index, long timeMillis, Bytes command, Location location) {
    var decoded = Command.decode(new Decoder(command));
    var outcome = context.state().apply(decoded, timeMillis, location);
    crowding.applied(index, decoded, outcome);
    return outcome;
  }

  @Override
  public boolean retainsCommands() {
    return true;
  }

  @Override
  public void begin(Epoch epoch) {
    context.state().begin(epoch);
  }

  @Override
  public void save() {
    if (context.isClosed()) return;
    context.state().save();
    context.bodies().save();
  }

  @Override
  public Runnable prepare(PageReader snapshot, int donorNode, Runnable done) {
    var transfer = new SnapshotBodies(context, fetcher, mender, pruner, snapshot, donorNode, done);
    transfer.start();
    return transfer::cancel;
  }
}
