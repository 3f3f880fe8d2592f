package com.tidewell.tideq.queue.task;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Started.Decision;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts, lists and cancels move tasks, and gives each active one a driver on the leader. */
public final class TaskCalls {
  private static final long STOP_POLL_MILLIS = 10;
  private static final int STOP_POLLS = 100;

  private record Key(long subject, long task) {}

  private final Shard shard;
  private final Stores stores;
  private final Map<Key, TaskDriver> drivers = new HashMap<>();

  public TaskCalls(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  /** Takes a queue that has an active task. */
  public void notice(QueueView view) {
    shard.oldWork().noticeTask(view);
    var task = view.profile().tasks().active();
    if (task == null) return;
    drivers
        .computeIfAbsent(
            new Key(view.subject(), task.id()),
            key -> new TaskDriver(shard, key.subject, task, () -> drivers.remove(key)))
        .notice(task.status());
  }

  public void measure(ShardExchange exchange) {
    exchange.confirmBoth(view -> exchange.answer(extentOf(view)));
  }

  public void start(ShardExchange exchange, Call.StartTask call) {
    exchange.confirmBoth(view -> {
      var extents = Lists.newArrayList(extentOf(view));
      extents.addAll(call.otherParts());
      var settled = judge(view.profile().tasks(), call, extents);
      if (settled == null) begin(exchange, call, extents);
      else if (settled.decision() == Decision.STARTED) announce(exchange, settled.task());
      else exchange.answer(settled);
    });
  }

  public void startLegacy(ShardExchange exchange, Call.StartRedrive call) {
    shard.oldWork().startTask(exchange, call, () -> list(exchange));
  }

  public void cancel(ShardExchange exchange, Call.CancelRedrive call) {
    exchange.confirmState(_ -> {
      exchange.markWritten();
      stores.updateProfile(
          exchange.subject(),
          profile ->
              shard
                  .oldWork()
                  .withTaskCancelled(profile, call)
                  .withTasks(tasks -> tasks.changing(call.id(), MoveTask::cancelled)),
          exchange.ifSure(() -> awaitStop(exchange, call.id(), STOP_POLLS)));
    });
  }

  public void list(ShardExchange exchange) {
    exchange.confirmState(
        view -> exchange.answer(new Reply.Redrives(view.profile().tasks().listed())));
  }

  private Reply.Extent extentOf(QueueView view) {
    return new Reply.Extent(
        shard.part(view.subject()),
        view.lastSequence(),
        view.visibleCount(),
        view.profile().tasks().hasActive(),
        TaskScope.hiddenNow(view));
  }

  /** Null if the task may begin. With nothing to move, it does not matter whether a call is new. */
  private Reply.@Nullable Started judge(
      Tasks tasks, Call.StartTask call, List<Reply.Extent> extents) {
    var request = call.request();
    var earlier = tasks.requests().taskOf(request, stores.stateMillis());
    if (earlier == null) earlier = tasks.legacy().taskOf(request, stores.loop().wallMillis());
    if (earlier != null) {
      boolean isEmpty = extents.stream().allMatch(part -> part.visible() == 0);
      var decision = earlier == request.id() || isEmpty ? Decision.STARTED : Decision.MAY_BE_RETRY;
      return new Reply.Started(decision, earlier);
    }
    if (!call.mayBegin()) return new Reply.Started(Decision.MAY_BE_RETRY, 0);
    if (extents.stream().anyMatch(Reply.Extent::isBusy)) return new Reply.Started(Decision.BUSY, 0);
    return tasks.requests().isFull(stores.stateMillis())
        ? new Reply.Started(Decision.TOO_MANY, 0)
        : null;
  }

  /** The write names the revision that was judged. */
  private void begin(ShardExchange exchange, Call.StartTask call, List<Reply.Extent> extents) {
    var task = MoveTask.begin(call, extents, stores.loop().wallMillis());
    long losses = stores.state().replica().lossesAccepted();
    exchange.markWritten();
    stores.putProfile(
        exchange.subject(),
        profile ->
            profile.withTasks(tasks ->
                tasks
                    .started(task, call.request(), stores.stateMillis(), losses)
                    .withLastStep(tasks.lastStep().knowing(extents.getFirst().hidden()))),
        WriteListener.of(outcome -> {
          if (outcome instanceof WriteOutcome.Written) announce(exchange, task.id());
          else if (outcome == WriteOutcome.Refused.CHANGED && shard.leads()) start(exchange, call);
          else exchange.retry();
        }));
  }

  /** Answers a start once every part with hidden messages knows of it, by a step of no number. */
  private void announce(ShardExchange exchange, long id) {
    var task = stores.profile(exchange.subject()).tasks().active();
    var shares = task == null || task.id() != id ? List.<MoveTask.Share>of() : task.shares();
    exchange.markWritten();
    Gather.<MoveTask.Share, Reply>all(
        shares.stream()
            .filter(share -> share.hidden() != null && share.part().subject() != exchange.subject())
            .toList(),
        (share, told) ->
            shard
                .courier()
                .call(
                    share.part(),
                    new Call.MoveStep(
                        id, 0, null, share.through(), share.toMove(), 0, share.hidden()),
                    told),
        replies -> {
          if (replies.stream().allMatch(TaskCalls::hasHeardOrIsGone))
            exchange.answer(new Reply.Started(Decision.STARTED, id));
          else exchange.retry();
        });
  }

  private static boolean hasHeardOrIsGone(Reply reply) {
    return reply instanceof Reply.Stepped || reply.equals(new Reply.Refused(Refusal.STALE_ROUTE));
  }

  /** No move begins once a cancellation has been answered. Its count is final unless one lags. */
  private void awaitStop(ShardExchange exchange, long id, int pollsLeft) {
    var view = shard.leads() ? shard.views().get(exchange.subject()) : null;
    var task = view == null ? null : view.profile().tasks().active();
    if (task == null || task.id() != id || (pollsLeft == 0 && !task.hasOpenStep())) {
      if (view == null) exchange.retry();
      else list(exchange);
    } else if (pollsLeft == 0) {
      exchange.retry();
    } else {
      stores.loop().schedule(STOP_POLL_MILLIS, () -> awaitStop(exchange, id, pollsLeft - 1));
    }
  }
}
