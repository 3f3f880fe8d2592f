package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Quota;

/** The parts of one shard's engine, and the wiring by which a committed change reaches them. */
final class Shard implements Views.Observer {
  private final int id;
  private final Stores stores;
  private final Engine.Courier courier;
  private final Engine.Names names;
  private final Quota openReceives;
  private final Quota openOtherCalls;
  private final Views views;
  private final Retention retention;
  private final BodyBudget bodyBytes;
  private final Offers offers;
  private final Admission admission;
  private final WaitingRooms waitingRooms;
  private final Workspace workspace;
  private final Sweeper sweeper;
  private final Waker waker;
  private final DeadLetters deadLetters;
  private final MoveMemory moveMemory;
  private final Mover mover;
  private final Settler settler;
  private final Departed departed;
  private final InboxSweeper inboxSweeper;
  private final Recall recall;
  private final StrandedLeases strandedLeases;
  private final Redriver redriver;
  private final TaskCalls tasks;
  private final Fanouts fanouts;
  private final Sampler sampler;
  private boolean led;
  private boolean closed;

  Shard(
      int id,
      Stores stores,
      Engine.Courier courier,
      Engine.Names names,
      EngineLimits limits,
      Workspace workspace) {
    this.id = id;
    this.workspace = workspace;
    openReceives = new Quota(limits.receives());
    openOtherCalls = limits.otherCalls().newPart();
    this.stores = stores;
    this.courier = courier;
    this.names = names;
    bodyBytes = new BodyBudget(stores.loop(), limits.bodyBytes());
    offers = new Offers(stores.loop());
    admission = new Admission(id, stores.loop(), courier, limits.memory());
    views = new Views(stores, this, limits, subject -> names.awaitsCopy(id, subject));
    retention = new Retention(stores);
    waitingRooms = new WaitingRooms(stores.loop(), retention, bodyBytes, workspace.rooms);
    sweeper =
        new Sweeper(
            stores,
            views,
            retention,
            subject -> missesALoss() || awaitsCopy(subject),
            () -> recall().followedMillis());
    waker = new Waker(stores, views, this::leads);
    deadLetters = new DeadLetters(this);
    moveMemory = limits.bodyBytes().moves;
    var moveCalls = new MoveCalls(id, stores, courier, names, moveMemory);
    mover = new Mover(stores, views, moveCalls, moveMemory, other -> recall().awaitsListOf(other));
    settler = new Settler(stores, views, mover, moveMemory);
    departed = new Departed(stores, mover, moveCalls);
    inboxSweeper = new InboxSweeper(this);
    recall = new Recall(this);
    strandedLeases = new StrandedLeases(this);
    redriver = new Redriver(this, moveMemory);
    tasks = new TaskCalls(this);
    fanouts = new Fanouts(this, moveCalls, moveMemory);
    sampler = new Sampler(this);
  }

  void start() {
    views.start();
    stores.state().replica().onLeaderChange(this::leaderChanged);
    leaderChanged();
  }

  void close() {
    closed = true;
    views.close();
    sweeper.close();
    admission.close();
  }

  boolean leads() {
    return !closed && stores.isLeader();
  }

  /** See {@link Stores#areAheadOf}. */
  boolean missesALoss() {
    return stores.areAheadOf(names, id);
  }

  /** See {@link Engine.Names#awaitsCopy}. */
  boolean awaitsCopy(long subject) {
    return names.awaitsCopy(id, subject);
  }

  Part part(long subject) {
    return new Part(id, subject);
  }

  Stores stores() {
    return stores;
  }

  Engine.Courier courier() {
    return courier;
  }

  Engine.Names names() {
    return names;
  }

  Quota openReceives() {
    return openReceives;
  }

  Quota openOtherCalls() {
    return openOtherCalls;
  }

  Views views() {
    return views;
  }

  Retention retention() {
    return retention;
  }

  Offers offers() {
    return offers;
  }

  BodyBudget bodyBytes() {
    return bodyBytes;
  }

  Admission admission() {
    return admission;
  }

  WaitingRooms waitingRooms() {
    return waitingRooms;
  }

  Workspace workspace() {
    return workspace;
  }

  DeadLetters deadLetters() {
    return deadLetters;
  }

  Waker waker() {
    return waker;
  }

  Redriver redriver() {
    return redriver;
  }

  TaskCalls tasks() {
    return tasks;
  }

  Fanouts fanouts() {
    return fanouts;
  }

  MoveMemory moveMemory() {
    return moveMemory;
  }

  Sampler sampler() {
    return sampler;
  }

  Mover mover() {
    return mover;
  }

  Settler settler() {
    return settler;
  }

  Departed departed() {
    return departed;
  }

  InboxSweeper inboxSweeper() {
    return inboxSweeper;
  }

  Recall recall() {
    return recall;
  }

  StrandedLeases strandedLeases() {
    return strandedLeases;
  }

  /** Ends a reservation. If the message is still visible, a waiting receive can now have it. */
  void unreserve(QueueView view, long sequence) {
    view.unreserve(sequence);
    waitingRooms.stir(view);
  }

  @Override
  public void changed(QueueView view) {
    if (led || Sweeper.followerShouldVisit(view)) sweeper.notice(view);
    if (!led) {
      admission.watch(view);
      return;
    }
    waitingRooms.stir(view);
    waker.notice(view);
    mover.notice(view);
    settler.notice(view);
    if (view.isRedriving()) tasks.notice(view);
    if (view.isTopic()) fanouts.notice(view);
  }

  @Override
  public void adopted(QueueView view) {
    view.resetCounters();
    view.chores().sweptThrough = 0;
    if (led) {
      mover.inherit(view);
      strandedLeases.sweep(view.subject());
    }
    changed(view);
  }

  @Override
  public void reloading() {
    recall.restart();
  }

  @Override
  public void rerouted(long subject) {
    var view = views.ifLoaded(subject);
    if (view != null) waitingRooms.dismiss(view);
  }

  @Override
  public void discarded(QueueView view) {
    stores.mishaps().forget(view.subject());
    fanouts.stop(view);
    waitingRooms.dismiss(view);
  }

  private void leaderChanged() {
    if (led == leads()) return;
    led = !led;
    sampler.leaderChanged();
    if (led) {
      views.promoted();
      inboxSweeper.notice();
    } else {
      waitingRooms.dismissAll();
      fanouts.stopAll();
      stores.mishaps().forgetQueues();
    }
    recall.restart();
  }
}
