package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.task.LegacyTasks;
import com.tidewell.tideq.queue.task.Redriver;
import com.tidewell.tideq.queue.task.TaskPace;
import com.tidewell.tideq.queue.task.TaskPatience;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * Takes the calls of version 6 that change {@link LegacyTasks}, and runs those on the leader. Each
 * part moves its own share. The first sees to it that the others have the task, since the gateway
 * that began it may have stopped halfway, and does not end before they do.
 */
final class LegacyTaskRunner {
  private static final long LONGEST_NAP_MILLIS = 1_000;

  private record Key(long subject, long task) {}

  private final Shard shard;
  private final Stores stores;
  private final Loop loop;
  private final Set<Key> running = new HashSet<>();

  LegacyTaskRunner(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
    loop = stores.loop();
  }

  /** A start that was under way as the upgrade was finalized must not follow a newer task. */
  void start(ShardExchange exchange, Call.StartRedrive call, Runnable answer) {
    exchange.confirmBoth(view -> {
      if (!view.profile().tasks().recent().isEmpty()) {
        exchange.refuse(Refusal.UNAVAILABLE);
        return;
      }
      var task =
          new Redrive(
              call.id(),
              Status.RUNNING,
              call.destination(),
              call.perSecond(),
              0,
              view.visibleCount(),
              call.inAllParts(),
              loop.wallMillis(),
              call.start(),
              view.lastSequence(),
              view.profile().version());
      exchange.markWritten();
      stores.updateProfile(
          view.subject(),
          profile ->
              profile.withTasks(tasks ->
                  tasks.recent().isEmpty() ? tasks.withLegacy(old -> old.started(task)) : tasks),
          exchange.ifSure(answer));
    });
  }

  Profile cancelled(Profile profile, Call.CancelRedrive call) {
    return profile.withTasks(tasks ->
        tasks.withLegacy(old ->
            (call.barsStart() ? old.barring(call.id(), loop.wallMillis()) : old)
                .changing(call.id(), Status.CANCELLING, 0)));
  }

  void notice(QueueView view) {
    var task = view.profile().tasks().legacy().active();
    if (task != null && running.add(new Key(view.subject(), task.id())))
      new Run(view.subject(), task).stepAfter(0);
  }

  private final class Run {
    final long subject;
    final long id;
    final TaskPace pace;
    final TaskPatience patience = new TaskPatience();
    final BitSet partsWithIt = new BitSet();
    long nextTellMillis;

    /** Parts share the rate by what each has to move, and do not all begin at once. */
    Run(long subject, Redrive task) {
      this.subject = subject;
      id = task.id();
      long own = Math.max(1, task.toMove());
      double fraction = (double) own / Math.max(own, task.inAllParts());
      pace = new TaskPace(task.perSecond(), fraction, loop.nowMillis());
      pace.spent((double) task.start().part() / task.start().width());
    }

    void stepAfter(long delayMillis) {
      loop.schedule(delayMillis, () -> stores.barriers(this::step));
    }

    void step(boolean isCurrent) {
      var view = shard.leads() ? shard.views().get(subject) : null;
      var task = view == null ? null : view.profile().tasks().legacy().active();
      if (view == null || task == null || task.id() != id) running.remove(new Key(subject, id));
      else if (!isCurrent || shard.missesALoss()) stepAfter(TaskPatience.BRIEF_MILLIS);
      else goOn(view, task, tellOtherParts(task));
    }

    void goOn(QueueView view, Redrive task, boolean allHaveIt) {
      view.catchUpWithTime();
      long pauseMillis = pace.dueMillis() - loop.nowMillis();
      boolean hasMore = task.moved() < task.toMove() && view.hasVisibleThrough(task.lastSequence());
      if (task.status() == Status.CANCELLING) end(view, Status.CANCELLED, allHaveIt);
      else if (pauseMillis > 0 && hasMore) stepAfter(Math.min(pauseMillis, LONGEST_NAP_MILLIS));
      else move(view, task, allHaveIt);
    }

    void move(QueueView view, Redrive task, boolean allHaveIt) {
      int max = pace.takeAllowance(loop.nowMillis());
      var batch =
          new Redriver.Batch(
              new Call.MoveStep(
                  id, 0, task.destination(), task.lastSequence(), task.toMove(), max, null),
              task.moved(),
              now -> task.equals(now.legacy().active()),
              (now, moves) -> {
                pace.spent(moves);
                return now.withLegacy(old -> old.changing(id, null, moves));
              });
      shard
          .redriver()
          .begin(
              view,
              batch,
              outcome -> {
                var status = patience.statusAfter(outcome);
                if (status.isActive()) stepAfter(TaskPatience.pauseMillis(outcome));
                else end(view, status, allHaveIt);
              });
    }

    void end(QueueView view, Status status, boolean allHaveIt) {
      if (!allHaveIt || view.redrivenCount() > 0) stepAfter(TaskPatience.BRIEF_MILLIS);
      else
        stores.updateProfile(
            subject,
            profile ->
                profile.withTasks(tasks -> tasks.withLegacy(old -> old.changing(id, status, 0))),
            _ -> stepAfter(TaskPatience.BRIEF_MILLIS));
    }

    /**
     * Returns whether all have it. Each leader asks anew, since a repeat changes nothing. But a
     * part that has come through a loss may have forgotten the task, and would begin it anew.
     */
    boolean tellOtherParts(Redrive task) {
      int width = task.start().width();
      if (!task.start().leadsOthers() || partsWithIt.cardinality() == width - 1) return true;
      if (loop.nowMillis() < nextTellMillis) return false;
      nextTellMillis = loop.nowMillis() + LONGEST_NAP_MILLIS;
      var parts = shard.names().partsOf(subject);
      for (int i = 1; i < Math.min(width, parts.size()); i++) {
        if (shard.names().latestLoss(parts.get(i).shard()) > 0) partsWithIt.set(i);
        if (partsWithIt.get(i)) continue;
        int index = i;
        shard
            .courier()
            .call(
                parts.get(index),
                task.status() == Status.CANCELLING
                    ? new Call.CancelRedrive(id, /* barsStart= */ true)
                    : task.startOn(index),
                reply -> {
                  if (reply instanceof Reply.Redrives tasks && tasks.find(id).isPresent())
                    partsWithIt.set(index);
                });
      }
      return false;
    }
  }
}
