package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.queue.cleanup.Retention;
import com.tidewell.tideq.queue.recovery.Recovered;
import com.tidewell.tideq.queue.recovery.StrandedLease;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.state.Change;
import com.tidewell.tideq.state.Revisioned;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the views of a shard's queues in step with the stores, on every replica. After a start or a
 * snapshot they are loaded a few at a time, and sooner for a queue that is needed. No turn takes
 * more than a fixed number of steps for that.
 *
 * <p>From a loss until it is {@link Recovered} there are none, so nothing is delivered, moved or
 * released.
 */
public final class Views implements Stream.Listener, StateStore.Listener {
  /** Called while a store is applying, so it only takes note of work to do. */
  public interface Observer {
    void changed(QueueView view);

    /** The view has been loaded, or this replica has begun to lead. It has changed too. */
    void adopted(QueueView view);

    /** All views have been thrown away, and there are none until {@link #reloading}. */
    void suspended();

    /** All views have been thrown away, and may be loaded again from now on. */
    void reloading();

    /** Calls that wait on the queue must check their routes again. */
    void rerouted(long subject);

    /** The view has been thrown away. */
    void discarded(QueueView view);

    /** A receive has set the message aside, for want of its body. */
    void unreadable(QueueView view, long sequence);
  }

  private static final int LOADS_PER_TURN = 64;
  private static final int SPACES_PER_SCAN = 1024;
  private static final long ALL_LISTED = -1;
  private static final long RECOVERY_POLL_MILLIS = 20;

  private final Stores stores;
  private final Observer observer;
  private final EngineLimits limits;
  private final LongPredicate awaitsCopy;
  private final Long2ObjectMap<QueueView> loaded = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<ViewLoader> partial =
      new Long2ObjectLinkedOpenHashMap<>();
  private final LongArrayFIFOQueue unloaded = new LongArrayFIFOQueue();
  private final ViewContext context;
  private final MessageRecord before = new MessageRecord();
  private final MessageRecord after = new MessageRecord();
  private long unlistedFrom = ALL_LISTED;

  /** Whether a deleted queue has been forgotten here that may not have been archived. */
  private boolean owesArchiving;

  private boolean loading;
  private volatile boolean suspended;
  private boolean closed;

  public Views(Stores stores, Observer observer, EngineLimits limits, LongPredicate awaitsCopy) {
    this.awaitsCopy = awaitsCopy;
    this.limits = limits;
    this.stores = stores;
    this.observer = observer;
    this.context =
        new ViewContext(stores, limits.memory(), limits.caps(), limits.expiresMessages());
  }

  public void start() {
    stores.stream().listen(this);
    stores.state().listen(this);
    reloaded();
  }

  /** Null if the queue was never configured, or {@link #isLoading}. */
  public @Nullable QueueView get(long subject) {
    var view = loaded.get(subject);
    return view != null ? view : beginLoading(subject, new Quota(limits.loadSteps()));
  }

  /** The observer is told when it is over. */
  public boolean isLoading(long subject) {
    return suspended || partial.containsKey(subject);
  }

  public boolean areAllLoaded() {
    return !suspended && !loading;
  }

  public void noticeUnreadable(QueueView view, long sequence) {
    observer.unreadable(view, sequence);
  }

  public boolean areSuspended() {
    return suspended;
  }

  public @Nullable QueueView ifLoaded(long subject) {
    return loaded.get(subject);
  }

  public long[] loadedSubjects() {
    return loaded.keySet().toLongArray();
  }

  boolean isCurrent(QueueView view) {
    return view.equals(loaded.get(view.subject()));
  }

  /** Forgets a deleted queue that has left nothing, and returns whether it did. */
  public boolean forgetIfGone(QueueView view) {
    return view.isDropped() && forgetIfEmpty(view);
  }

  /** The view and its spaces are loaded again if they are ever needed. */
  private boolean forgetIfEmpty(QueueView view) {
    if (view.isRedriving()
        || StrandedLease.isAnyIn(stores, view.subject())
        || stores.entryAfter(view.subject(), 0) != null
        || stores.recordAfter(view.subject(), 0) != SequenceSet.NONE) {
      return false;
    }
    loaded.remove(view.subject());
    view.discard();
    observer.discarded(view);
    if (view.isDropped()) archive(view.subject());
    stores.state().unload(Spaces.profile(view.subject()));
    stores.state().unload(Spaces.messages(view.subject()));
    return true;
  }

  /**
   * Keeps later starts from reading an empty, deleted queue. Its marker answers as before. Until
   * this replica has the seal, more messages may be on their way here, which need releasing.
   */
  private void archive(long subject) {
    for (long space : new long[] {Spaces.messages(subject), Spaces.profile(subject)}) {
      if (!stores.state().isListed(space)) continue;
      if (stores.isLeader() && stores.stream().isSealed(subject)) {
        stores.archive(
            space,
            WriteListener.of(
                outcome -> owesArchiving |= !(outcome instanceof WriteOutcome.Written)));
      } else {
        owesArchiving = true;
      }
    }
  }

  /** Reports every queue to the observer, which now has a leader's work to do for it. */
  public void promoted() {
    loaded.values().forEach(observer::adopted);
    if (!owesArchiving) return;
    owesArchiving = false;
    unlistedFrom = 0;
    loadLater();
  }

  public void close() {
    closed = true;
    discardAll();
  }

  @Override
  public void appended(long subject, long sequence, long timeMillis, long tag, int bodyBytes) {
    // The tail of a view needs no upkeep, and a follower has nobody to wake.
    boolean isAsleep = SleepTag.isAsleep(tag);
    if (Tag.delaySeconds(tag) == 0
        && !isAsleep
        && !stores.isLeader()
        && loaded.containsKey(subject)) return;
    var loader = isAsleep ? partial.get(subject) : null;
    if (loader != null) loader.onAsleep(sequence, timeMillis, tag);
    var view = loadedBefore(subject);
    if (view == null) return;
    view.onAppended(sequence, timeMillis, tag);
    observer.changed(view);
  }

  @Override
  public void woke(long subject, LongList sequences) {
    var loader = partial.get(subject);
    if (loader != null) sequences.forEach(loader::onWoke);
    var view = loadedBefore(subject);
    if (view == null) return;
    sequences.forEach(view::onWoke);
    view.recharge();
    observer.changed(view);
  }

  @Override
  public long prefetch(long[] subjects, int count) {
    long sum = 0;
    if (!stores.isLeader()) {
      for (int i = 0; i < count; i++) sum += loaded.containsKey(subjects[i]) ? 1 : 0;
      return sum;
    }
    for (int i = 0; i < count; i++) {
      var view = loaded.get(subjects[i]);
      if (view != null) sum += view.prefetch();
    }
    for (int i = 0; i < count; i++) {
      var view = loaded.get(subjects[i]);
      if (view != null && view.room != null) sum += view.room.prefetch();
    }
    return sum;
  }

  @Override
  public long prefetch() {
    return before.revision() + after.revision() + Prefetchable.start(observer);
  }

  @Override
  public void written(Change change) {
    if (!Spaces.isProfile(change.space())) messageWritten(change);
    else if (change.space() == Spaces.SHARD && change.key() == Spaces.RECOVERED_KEY) reloaded();
    else if (change.key() == Spaces.PROFILE_KEY) profileWritten(change);
  }

  @Override
  public void floorRaised(long space, long from, long to) {
    var loader = loaderOf(space);
    if (loader != null) loader.view().onFloorRaised(to);
    var view = loadedBefore(Spaces.subject(space));
    if (view == null) return;
    Retention.floorRaised(view, to);
    observer.changed(view);
  }

  @Override
  public void reloaded() {
    if (closed) return;
    discardAll();
    if (suspended) return;
    suspended = true;
    observer.suspended();
    resumeOnceRecovered();
  }

  private void resumeOnceRecovered() {
    if (closed) return;
    if (!Recovered.holdsFor(stores)) {
      stores.loop().schedule(RECOVERY_POLL_MILLIS, this::resumeOnceRecovered);
      return;
    }
    suspended = false;
    unlistedFrom = 0;
    listSome();
    loadLater();
    observer.reloading();
  }

  private @Nullable ViewLoader loaderOf(long space) {
    return partial.isEmpty() ? null : partial.get(Spaces.subject(space));
  }

  /** A view that is loaded only now has seen the change already, so it is not returned. */
  private @Nullable QueueView loadedBefore(long subject) {
    var view = loaded.get(subject);
    if (view == null) get(subject);
    return view;
  }

  private void messageWritten(Change change) {
    if (change.revisionBefore() == 0) before.clear(0);
    else before.decode(change.revisionBefore(), change.valueBefore());
    after.decode(change.revision(), change.value());
    var view = (QueueView) change.attachment();
    if (view == null) {
      var loader = loaderOf(change.space());
      if (loader != null) loader.onWritten(change.key(), before, after);
      view = loadedBefore(Spaces.subject(change.space()));
      if (view == null) return;
      stores.state().attach(change.space(), view);
    }
    view.onWritten(change.key(), before, after);
    observer.changed(view);
  }

  private void profileWritten(Change change) {
    var next = Profile.of(new Revisioned(change.revision(), change.value().rest()));
    var loader = loaderOf(change.space());
    if (loader != null) loader.view().onProfile(next);
    var view = loadedBefore(Spaces.subject(change.space()));
    if (view == null) return;
    var previous = view.profile();
    view.onProfile(next);
    if (next.delaysFrom() != previous.delaysFrom())
      ViewLoader.findDelayed(stores, view, 0, new Quota(Long.MAX_VALUE));
    if (next.version() != previous.version() || next.dropped()) {
      view.expiryMillis = 0;
      observer.rerouted(view.subject());
    }
    observer.changed(view);
  }

  private void discardAll() {
    for (var view : loaded.values()) {
      view.discard();
      stores.state().attach(Spaces.messages(view.subject()), null);
    }
    loaded.values().forEach(observer::discarded);
    loaded.clear();
    partial.values().forEach(loader -> loader.view().discard());
    partial.clear();
    unloaded.clear();
    unlistedFrom = ALL_LISTED;
  }

  private @Nullable QueueView beginLoading(long subject, Quota steps) {
    if (closed || isLoading(subject)) return null;
    var record = stores.state().get(Spaces.profile(subject), Spaces.PROFILE_KEY);
    if (record == null) return null;
    var profile = Profile.of(record);
    if (!profile.dropped() && awaitsCopy.test(subject)) return null;
    var view = new QueueView(context, subject, profile);
    return load(new ViewLoader(stores, view), steps);
  }

  /** A loader that runs out of steps goes behind the others. */
  private @Nullable QueueView load(ViewLoader loader, Quota steps) {
    var view = loader.view();
    if (!loader.proceed(steps)) {
      partial.put(view.subject(), loader);
      loadLater();
      return null;
    }
    loaded.put(view.subject(), view);
    observer.adopted(view);
    return view;
  }

  private void loadLater() {
    if (loading || (unloaded.isEmpty() && partial.isEmpty() && unlistedFrom == ALL_LISTED)) return;
    loading = true;
    // A call may wait for a view that is partly loaded.
    if (partial.isEmpty()) stores.loop().inBackground(this::loadSome);
    else stores.loop().schedule(1, this::loadSome);
  }

  private void loadSome() {
    var steps = new Quota(limits.loadSteps());
    while (!partial.isEmpty() && !steps.isSpent()) load(partial.removeFirst(), steps);
    if (unloaded.isEmpty()) listSome();
    for (int i = 0; i < LOADS_PER_TURN && !unloaded.isEmpty() && !steps.isSpent(); i++) {
      long subject = unloaded.dequeueLong();
      var view = loaded.containsKey(subject) ? null : beginLoading(subject, steps);
      // Views are half of an empty queue's cost, and a node may start on more queues than its
      // budget.
      if (view != null) forgetIfEmpty(view);
    }
    loading = false;
    loadLater();
  }

  /** Deleted queues are listed until they are archived, and 0.1.0 may have left any number. */
  private void listSome() {
    if (unlistedFrom == ALL_LISTED) return;
    var spaces = stores.state().spacesFrom(unlistedFrom, SPACES_PER_SCAN);
    for (long space : spaces) {
      if (Spaces.isProfile(space)) unloaded.enqueue(Spaces.subject(space));
    }
    unlistedFrom =
        spaces.size() < SPACES_PER_SCAN ? ALL_LISTED : spaces.getLong(spaces.size() - 1) + 1;
  }
}
