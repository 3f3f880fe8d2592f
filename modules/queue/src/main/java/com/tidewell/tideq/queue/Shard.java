package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.call.MemoryAdmission;
import com.tidewell.tideq.queue.call.ShardCore;
import com.tidewell.tideq.queue.cleanup.PurgeHolds;
import com.tidewell.tideq.queue.cleanup.Retention;
import com.tidewell.tideq.queue.cleanup.Sweeper;
import com.tidewell.tideq.queue.lease.BodyBudget;
import com.tidewell.tideq.queue.lease.Leases;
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
import com.tidewell.tideq.queue.recovery.ShardGate;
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
  private final Quota openOtherCalls;
  private final Views views;
  private final ShardGate gate = new ShardGate(this);
  private final ShardCore core;
  private final Leases leases;
  private final Workspace workspace;
  private final Sweeper sweeper;
  private final PurgeHolds purgeHolds;
  private final Waker waker;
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

  Shard(
      int id,
      Stores stores,
      Engine.Courier courier,
      Engine.Names names,
      EngineLimits limits,
      Workspace workspace) {
    this.id = id;
    this.workspace = workspace;
    openOtherCalls = limits.otherCalls().newPart();
    this.stores = stores;
    this.courier = courier;
    this.names = names;
    var admission = new MemoryAdmission(id, stores.loop(), courier, limits.memory());
    views = new Views(stores, this, limits, subject -> names.awaitsCopy(id, subject));
    var retention = new Retention(stores);
    doorstep = new Doorstep(this);
    core = new ShardCore(stores, views, retention, admission, doorstep, gate);
    purgeHolds = new PurgeHolds(id, stores, views, this::leads, names::isBackedUp);
    sweeper =
        new Sweeper(
            stores,
            views,
            retention,
            subject ->
                missesALoss()
                    || awaitsCopy(subject)
                    || purgeHolds.holds(subject)
                    || core.keepsForACut(subject),
            () -> recall().followedMillis());
    waker = new Waker(stores, views, this::leads);
    oldWork = new Finishers(this);
    moveMemory = limits.bodyBytes().moves;
    var moveCalls = new MoveCalls(id, stores, courier, names, moveMemory);
    openBatches = moveCalls.batches();
    mover =
        new Mover(
            stores, views, moveCalls, moveMemory, oldWork, other -> recall().awaitsListOf(other));
    settler = new Settler(stores, views, moveCalls, moveMemory);
    departed = new Departed(stores, mover, moveCalls);
    inboxSweeper = new InboxSweeper(this);
    recall = new Recall(this);
    arrivalNoter = new ArrivalNoter(this);
    strandedLeases = new StrandedLeases(this);
    leases =
        new Leases(
            core,
            workspace.leases,
            new DeadLetters(this),
            strandedLeases,
            limits.receives(),
            limits.bodyBytes().replies);
    redriver = new Redriver(this, moveMemory);
    tasks = new TaskCalls(this);
    fanouts = new Fanouts(this, moveCalls, moveMemory);
    sampler = new Sampler(this);
  }

  void start() {
    views.start();
    stores.stream().listen(arrivalNoter);
    stores.stream().replica().onLeaderChange(gate::review);
    stores.state().replica().onLeaderChange(this::leaderChanged);
    leaderChanged();
  }

  void close() {
    core.close();
    sweeper.close();
  }

  public boolean leads() {
    return core.leads();
  }

  /** See {@link Stores#areAheadOf}. */
  public boolean missesALoss() {
    return stores.areAheadOf(names, id);
  }

  /** Whether {@link #missesALoss} or {@link #awaitsCopy} can be true before the lead changes. */
  public boolean mayHaveOldLoss() {
    return names.hasLossAfter(id, 0) || stores.mayHaveOldLoss();
  }

  public ShardGate gate() {
    return gate;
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

  Quota openOtherCalls() {
    return openOtherCalls;
  }

  public BodyBudget bodyBytes() {
    return leases.bodyBytes();
  }

  ShardCore core() {
    return core;
  }

  public Leases leases() {
    return leases;
  }

  public Views views() {
    return views;
  }

  public Retention retention() {
    return core.retention();
  }

  public MemoryAdmission admission() {
    return core.admission();
  }

  public Workspace workspace() {
    return workspace;
  }

  Sweeper sweeper() {
    return sweeper;
  }

  PurgeHolds purgeHolds() {
    return purgeHolds;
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

  /** See {@link Leases#unreserve}. */
  public void unreserve(QueueView view, long sequence) {
    leases.unreserve(view, sequence);
  }

  @Override
  public void changed(QueueView view) {
    if (led || Sweeper.followerShouldVisit(view)) sweeper.notice(view);
    if (!led) {
      core.admission().watch(view);
      return;
    }
    leases.waitingRooms().stir(view);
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
  public void suspended() {
    gate.review();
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
    if (view != null) leases.waitingRooms().dismiss(view);
  }

  @Override
  public void discarded(QueueView view) {
    stores.mishaps().forget(view.subject());
    fanouts.stop(view);
    leases.waitingRooms().dismiss(view);
  }

  @Override
  public void unreadable(QueueView view, long sequence) {
    redriver.noticeUnreadable(view, sequence);
  }

  private void leaderChanged() {
    if (led == leads()) return;
    led = !led;
    doorstep.restart();
    sampler.leaderChanged();
    purgeHolds.reload();
    oldWork.restart();
    if (led) {
      views.promoted();
      inboxSweeper.notice();
      arrivalNoter.promoted();
    } else {
      leases.waitingRooms().dismissAll();
      fanouts.stopAll();
      stores.mishaps().forgetQueues();
    }
    recall.restart();
  }
}
