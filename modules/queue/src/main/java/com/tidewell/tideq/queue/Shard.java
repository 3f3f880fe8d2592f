package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.call.MemoryAdmission;
import com.tidewell.tideq.queue.cleanup.Retention;
import com.tidewell.tideq.queue.cleanup.Sweeper;
import com.tidewell.tideq.queue.lease.BodyBudget;
import com.tidewell.tideq.queue.lease.Deliveries;
import com.tidewell.tideq.queue.lease.Offers;
import com.tidewell.tideq.queue.lease.WaitingRooms;
import com.tidewell.tideq.queue.legacy.Finishers;
import com.tidewell.tideq.queue.metrics.Sampler;
import com.tidewell.tideq.queue.move.DeadLetters;
import com.tidewell.tideq.queue.move.Departed;
import com.tidewell.tideq.queue.move.Doorstep;
import com.tidewell.tideq.queue.move.InboxSweeper;
import com.tidewell.tideq.queue.move.MoveCalls;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.move.Mover;
import com.tidewell.tideq.queue.move.OpenBatches;
import com.tidewell.tideq.queue.move.Settler;
import com.tidewell.tideq.queue.recovery.ArrivalNoter;
import com.tidewell.tideq.queue.recovery.Recall;
import com.tidewell.tideq.queue.recovery.StrandedLeases;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.task.Redriver;
import com.tidewell.tideq.queue.task.TaskCalls;
import com.tidewell.tideq.queue.topic.Fanouts;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.Views;
import com.tidewell.tideq.queue.view.Waker;

/** The parts of one shard's engine, and the wiring by which a committed change reaches them. */
public final class Shard implements Views.Observer {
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
  private final Deliveries deliveries = new Deliveries();
  private final MemoryAdmission admission;
  private final WaitingRooms waitingRooms;
  private final Workspace workspace;
  private final Sweeper sweeper;
  private final Waker waker;
  private final DeadLetters deadLetters;
  private final MoveMemory moveMemory;
  private final OpenBatches openBatches;
  private final Doorstep doorstep;
  private final Mover mover;
  private final Settler settler;
  private final Departed departed;
  private final InboxSweeper inboxSweeper;
  private final Recall recall;
  private final ArrivalNoter arrivalNoter;
  private final StrandedLeases strandedLeases;
  private final Redriver redriver;
  private final TaskCalls tasks;
  private final Fanouts fanouts;
  private final Sampler sampler;
  private final OldWork oldWork;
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
    admission = new MemoryAdmission(id, stores.loop(), courier, limits.memory());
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
    oldWork = new Finishers(this);
    moveMemory = limits.bodyBytes().moves;
    var moveCalls = new MoveCalls(id, stores, courier, names, moveMemory);
    openBatches = moveCalls.batches();
    doorstep = new Doorstep(this);
    mover =
        new Mover(
            stores, views, moveCalls, moveMemory, oldWork, other -> recall().awaitsListOf(other));
    settler = new Settler(stores, views, moveCalls, moveMemory);
    departed = new Departed(stores, mover, moveCalls);
    inboxSweeper = new InboxSweeper(this);
    recall = new Recall(this);
    arrivalNoter = new ArrivalNoter(this);
    strandedLeases = new StrandedLeases(this);
    redriver = new Redriver(this, moveMemory);
    tasks = new TaskCalls(this);
    fanouts = new Fanouts(this, moveCalls, moveMemory);
    sampler = new Sampler(this);
  }

  void start() {
    views.start();
    stores.stream().listen(arrivalNoter);
    stores.state().replica().onLeaderChange(this::leaderChanged);
    leaderChanged();
  }

  void close() {
    closed = true;
    views.close();
    sweeper.close();
    admission.close();
  }

  public boolean leads() {
    return !closed && stores.isLeader();
  }

  /** See {@link Stores#areAheadOf}. */
  public boolean missesALoss() {
    return stores.areAheadOf(names, id);
  }

  /** See {@link Engine.Names#awaitsCopy}. */
  public boolean awaitsCopy(long subject) {
    return names.awaitsCopy(id, subject);
  }

  public Part part(long subject) {
    return new Part(id, subject);
  }

  public Stores stores() {
    return stores;
  }

  public Engine.Courier courier() {
    return courier;
  }

  public Engine.Names names() {
    return names;
  }

  public Quota openReceives() {
    return openReceives;
  }

  Quota openOtherCalls() {
    return openOtherCalls;
  }

  public Views views() {
    return views;
  }

  public Retention retention() {
    return retention;
  }

  public Deliveries deliveries() {
    return deliveries;
  }

  public Offers offers() {
    return offers;
  }

  public BodyBudget bodyBytes() {
    return bodyBytes;
  }

  public MemoryAdmission admission() {
    return admission;
  }

  public WaitingRooms waitingRooms() {
    return waitingRooms;
  }

  public Workspace workspace() {
    return workspace;
  }

  public DeadLetters deadLetters() {
    return deadLetters;
  }

  public Waker waker() {
    return waker;
  }

  public Redriver redriver() {
    return redriver;
  }

  TaskCalls tasks() {
    return tasks;
  }

  public OldWork oldWork() {
    return oldWork;
  }

  public Fanouts fanouts() {
    return fanouts;
  }

  public MoveMemory moveMemory() {
    return moveMemory;
  }

  Sampler sampler() {
    return sampler;
  }

  OpenBatches openBatches() {
    return openBatches;
  }

  public Doorstep doorstep() {
    return doorstep;
  }

  public Mover mover() {
    return mover;
  }

  public Settler settler() {
    return settler;
  }

  public Departed departed() {
    return departed;
  }

  public InboxSweeper inboxSweeper() {
    return inboxSweeper;
  }

  public ArrivalNoter arrivalNoter() {
    return arrivalNoter;
  }

  public Recall recall() {
    return recall;
  }

  public StrandedLeases strandedLeases() {
    return strandedLeases;
  }

  /** Ends a reservation. If the message is still visible, a waiting receive can now have it. */
  public void unreserve(QueueView view, long sequence) {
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
    view.sweepState().sweptThrough = 0;
    if (led) {
      mover.inherit(view);
      strandedLeases.sweep(view.subject());
    }
    changed(view);
  }

  @Override
  public void reloading() {
    oldWork.restart();
    doorstep.restart();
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
    doorstep.restart();
    sampler.leaderChanged();
    oldWork.restart();
    if (led) {
      views.promoted();
      inboxSweeper.notice();
      arrivalNoter.promoted();
    } else {
      waitingRooms.dismissAll();
      fanouts.stopAll();
      stores.mishaps().forgetQueues();
    }
    recall.restart();
  }
}
