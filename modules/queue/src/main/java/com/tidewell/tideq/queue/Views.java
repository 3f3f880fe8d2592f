package com.tidewell.tideq.queue;

import com.tidewell.tideq.state.Revisioned;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the views of a shard's queues in step with the stores, on every replica. After a start or a
 * snapshot they are loaded a few at a time, and at once for a queue that is needed sooner.
 */
final class Views implements Stream.Listener, StateStore.Listener {
  /** Called while a store is applying, so it only takes note of work to do. */
  interface Observer {
    /** Also called when the view is loaded. */
    void changed(QueueView view);

    /** Calls that wait on the queue must check their routes again. */
    void rerouted(long subject);

    /** The view has been thrown away. */
    void discarded(QueueView view);
  }

  private static final int LOADS_PER_TURN = 64;

  private final Stores stores;
  private final Observer observer;
  private final Long2ObjectMap<QueueView> loaded = new Long2ObjectOpenHashMap<>();
  private final LongArrayFIFOQueue unloaded = new LongArrayFIFOQueue();
  private final Reservations reservations = new Reservations();
  private boolean loading;
  private boolean closed;

  Views(Stores stores, Observer observer) {
    this.stores = stores;
    this.observer = observer;
  }

  void start() {
    stores.stream().listen(this);
    stores.state().listen(this);
    reloaded();
  }

  /** Null if the queue was never configured. */
  @Nullable QueueView get(long subject) {
    var view = loaded.get(subject);
    if (view != null || closed) return view;
    var record = stores.state().get(Spaces.profile(subject), Spaces.PROFILE_KEY);
    if (record == null) return null;
    view = ViewLoader.load(stores, reservations, subject, Profile.of(record));
    loaded.put(subject, view);
    observer.changed(view);
    return view;
  }

  @Nullable QueueView ifLoaded(long subject) {
    return loaded.get(subject);
  }

  long[] loadedSubjects() {
    return loaded.keySet().toLongArray();
  }

  boolean isCurrent(QueueView view) {
    return view.equals(loaded.get(view.subject()));
  }

  /** The view and its spaces are loaded again if they are ever needed. */
  void forget(QueueView view) {
    loaded.remove(view.subject());
    observer.discarded(view);
    stores.state().unload(Spaces.profile(view.subject()));
    stores.state().unload(Spaces.messages(view.subject()));
  }

  /** Reports every queue to the observer, which now has a leader's work to do for it. */
  void promoted() {
    loaded.values().forEach(observer::changed);
  }

  void close() {
    closed = true;
    discardAll();
  }

  @Override
  public void appended(long subject, long sequence, long timeMillis, long tag, int bodyBytes) {
    var view = loadedBefore(subject);
    if (view == null) return;
    view.onAppended(sequence, timeMillis, tag);
    observer.changed(view);
  }

  @Override
  public void written(long space, long key, @Nullable Revisioned before, Revisioned after) {
    var view = loadedBefore(Spaces.subject(space));
    if (view == null) return;
    if (Spaces.isProfile(space)) profileWritten(view, Profile.of(after));
    else view.onWritten(key, before, after);
    observer.changed(view);
  }

  @Override
  public void floorRaised(long space, long from, long to) {
    var view = loadedBefore(Spaces.subject(space));
    if (view == null) return;
    view.onFloorRaised(to);
    observer.changed(view);
  }

  @Override
  public void reloaded() {
    if (closed) return;
    discardAll();
    stores
        .state()
        .spaces(space -> {
          if (Spaces.isProfile(space)) unloaded.enqueue(Spaces.subject(space));
        });
    if (!loading) loadLater();
  }

  /** A view that is loaded only now has seen the change already, so it is not returned. */
  private @Nullable QueueView loadedBefore(long subject) {
    var view = loaded.get(subject);
    if (view == null) get(subject);
    return view;
  }

  private void profileWritten(QueueView view, Profile next) {
    var previous = view.profile();
    view.onProfile(next);
    if (next.delaysFrom() != previous.delaysFrom()) ViewLoader.findDelayed(stores, view);
    if (next.version() != previous.version() || next.dropped()) {
      view.chores().expiryMillis = 0;
      observer.rerouted(view.subject());
    }
  }

  private void discardAll() {
    loaded.values().forEach(observer::discarded);
    loaded.clear();
    unloaded.clear();
  }

  private void loadLater() {
    loading = !unloaded.isEmpty();
    if (loading) stores.loop().schedule(1, this::loadSome);
  }

  private void loadSome() {
    for (int i = 0; i < LOADS_PER_TURN && !unloaded.isEmpty(); i++) get(unloaded.dequeueLong());
    loadLater();
  }
}
