package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Stepped.Outcome;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.view.QueueView;

/** A part's side of a {@link TaskDriver}'s steps. It knows of no task, only of its last step. */
public final class TaskSteps {
  private final Shard shard;

  public TaskSteps(Shard shard) {
    this.shard = shard;
  }

  public void take(ShardExchange exchange, Call.MoveStep step) {
    if (step.max() == 0) exchange.confirmState(_ -> spend(exchange, step, Outcome.HELD_UP));
    else exchange.confirmBoth(view -> move(exchange, step, view));
  }

  private void move(ShardExchange exchange, Call.MoveStep step, QueueView view) {
    var tasks = view.profile().tasks();
    var last = tasks.lastStep();
    if (last.hasSpent(step)) {
      report(exchange, step, Outcome.GOES_ON);
    } else if (tasks.legacy().active() != null) {
      report(exchange, step, Outcome.HELD_UP);
    } else if (last.task() == step.task() && last.isRefused()) {
      end(exchange, step, view.redrivenCount() > 0 ? Outcome.HELD_UP : Outcome.DESTINATION_GONE);
    } else {
      var batch =
          new Redriver.Batch(
              step,
              last.begunBy(step.task()),
              now -> now.lastStep().equals(last),
              (now, moves) -> now.withLastStep(last.spending(step, moves)));
      shard.redriver().begin(view, batch, outcome -> end(exchange, step, outcome));
    }
  }

  /** A step that has found nothing to move yet stays open, so waiting writes nothing. */
  private void end(ShardExchange exchange, Call.MoveStep step, Outcome outcome) {
    if (outcome == Outcome.GOES_ON || outcome == Outcome.HELD_UP) report(exchange, step, outcome);
    else spend(exchange, step, outcome);
  }

  private void spend(ShardExchange exchange, Call.MoveStep step, Outcome outcome) {
    shard
        .stores()
        .updateProfile(
            exchange.subject(),
            profile ->
                profile.withTasks(tasks -> tasks.withLastStep(tasks.lastStep().spending(step, 0))),
            exchange.ifSure(() -> report(exchange, step, outcome)));
  }

  /** Whatever it says has committed, and what it says of a spent step stays true. */
  private void report(ShardExchange exchange, Call.MoveStep step, Outcome outcome) {
    var view = shard.leads() ? shard.views().get(exchange.subject()) : null;
    if (view == null || view.isDropped()) {
      exchange.retry();
      return;
    }
    var last = view.profile().tasks().lastStep();
    long begun = last.begunBy(step.task());
    long moving = Math.min(begun, view.redrivenCount());
    boolean isDrained = begun - moving >= TaskScope.mostToMove(step);
    exchange.answer(
        new Reply.Stepped(
            last.hasSpent(step), begun - moving, moving, isDrained ? Outcome.DRAINED : outcome));
  }
}
