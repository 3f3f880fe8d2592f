package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.OldWork;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.move.Move;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Hands each kind of old work to the class that finishes it. */
public final class Finishers implements OldWork {
  private final Shard shard;
  private final LegacyTaskRunner tasks;
  private final FormerCopy copy;
  private final Leftovers leftovers;

  public Finishers(Shard shard) {
    this.shard = shard;
    tasks = new LegacyTaskRunner(shard);
    copy = new FormerCopy(shard, this::maySalvage);
    leftovers = new Leftovers(shard);
  }

  @Override
  public Set<Leftover> left() {
    return leftovers.found();
  }

  @Override
  public void survey() {
    leftovers.survey();
  }

  @Override
  public void restart() {
    leftovers.restart();
  }

  @Override
  public void noticeTask(QueueView view) {
    tasks.notice(view);
  }

  @Override
  public void startTask(ShardExchange exchange, Call.StartRedrive call, Runnable answer) {
    leftovers.restart();
    tasks.start(exchange, call, answer);
  }

  @Override
  public Profile withTaskCancelled(Profile profile, Call.CancelRedrive call) {
    return tasks.cancelled(profile, call);
  }

  @Override
  public void noteArrived(long source, Part target, List<Move> arrived) {
    FormerHandovers.note(shard.stores(), source, target, arrived);
  }

  @Override
  public void repairMoves(long subject, BooleanSupplier isDue, Consumer<Boolean> done) {
    new FormerMoveRepair(isDue, shard, subject, done).start();
  }

  @Override
  public void repeatCopies(List<Copy> copies, BooleanSupplier isDue, Consumer<Boolean> done) {
    new FormerCopy(shard, isDue).repeat(copies.iterator(), done);
  }

  @Override
  public boolean maySalvage() {
    return shard.leads() && !shard.views().areSuspended();
  }

  @Override
  public void salvage(long from, long to, Rules rules, Consumer<Progress> done) {
    leftovers.noteSalvage();
    copy.step(from, to, rules, done);
  }

  @Override
  public void amendProfile(long subject, Consumer<Boolean> done) {
    copy.amendProfile(subject, done);
  }
}
