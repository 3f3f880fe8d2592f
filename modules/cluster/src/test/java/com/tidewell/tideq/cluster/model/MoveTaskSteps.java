package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestTasks;
import java.util.HashSet;
import java.util.List;

/** Runs a move task to its end, amid workers, senders and faults. */
record MoveTaskSteps(Trial trial, Queue deleted) {
  /** Its destination has been deleted, so all that sets out comes back. */
  void fail(ModelQueue queue) {
    boolean isEmpty = queue.count(State.VISIBLE) == 0;
    boolean mayWait = mayWait(queue, queue.where(Job::isVisible));
    long id = start(queue, deleted, 0);
    if (trial.oneIn(4)) new FaultSteps(trial).strike();
    if (mayWait) cancelSoon(queue, id);
    var task = awaitEnd(queue);
    assertThat(task.moved()).isZero();
    if (!mayWait)
      assertThat(task.status())
          .isEqualTo(isEmpty ? Status.COMPLETED : Status.FAILED_DESTINATION_GONE);
  }

  void run(ModelQueue queue) {
    boolean goesBack = queue.jobs.stream().anyMatch(job -> job.source != null) && trial.oneIn(2);
    var target = goesBack ? null : trial.oneOf(trial.peersOf(queue));
    var own = queue.where(Job::isVisible);
    var movable = new HashSet<>(own);
    own.forEach(job -> movable.addAll(queue.aheadOf(job)));
    queue.taskTarget = job -> !movable.contains(job) ? null : goesBack ? job.source : target;
    queue.movedByTask = 0;

    long id =
        start(
            queue,
            goesBack ? null : trial.route(target.name),
            trial.oneOf(0, Math.min(500, 1 + movable.size() / 3)));
    disturb(queue);
    boolean cancels = trial.oneIn(3) || mayWait(queue, own);
    if (cancels) cancelSoon(queue, id);
    var task = awaitEnd(queue);
    new MoveTracker(trial).follow(queue);
    queue.taskTarget = _ -> null;

    assertThat(task.moved()).as("the count of %s", task).isEqualTo(queue.movedByTask);
    assertThat(task.toMove()).isEqualTo(Math.max(own.size(), task.moved()));
    var left = queue.where(new HashSet<>(own)::contains);
    switch (task.status()) {
      case COMPLETED ->
          assertThat(left).as("what a task left in %s", queue).noneMatch(Job::isVisible);
      case CANCELLED -> assertThat(cancels).as("%s was cancelled", task).isTrue();
      case FAILED_NO_SOURCE ->
          assertThat(queue.where(movable::contains))
              .anyMatch(job -> goesBack && job.source == null);
      default -> throw new AssertionError("a task of " + queue + " ended as " + task);
    }
  }

  private void disturb(ModelQueue queue) {
    var workers = new WorkerSteps(trial);
    if (trial.oneIn(3)) new SenderSteps(trial).send(queue);
    if (!trial.oneIn(3)) workers.releaseAll(queue);
    // Elsewhere the model could not tell a dead letter's move from the task's.
    if (queue.deadLetters == null && trial.oneIn(2)) workers.peek(queue);
    if (trial.oneIn(4)) new FaultSteps(trial).strike();
  }

  /** Whether one of those stands behind a hidden message of its FIFO group. */
  private static boolean mayWait(ModelQueue queue, List<Job> own) {
    return queue.where(new HashSet<>(own)::contains).stream()
        .anyMatch(job -> !queue.aheadOf(job).stream().allMatch(Job::isVisible));
  }

  private long start(ModelQueue queue, Queue destination, int perSecond) {
    long id = trial.freshNumber();
    assertThat(tasksOf(queue).start(id, destination, perSecond))
        .isEqualTo(Reply.Started.Decision.STARTED);
    return id;
  }

  private void cancelSoon(ModelQueue queue, long id) {
    trial.cluster.simulation.runFor(trial.oneOf(0, 5, 300, 1_500));
    tasksOf(queue).cancel(id);
  }

  private Redrive awaitEnd(ModelQueue queue) {
    var tasks = tasksOf(queue);
    trial.cluster.eventually(30_000, () -> !tasks.latest().status().isActive());
    return tasks.latest();
  }

  private TestTasks tasksOf(ModelQueue queue) {
    return new TestTasks(trial.cluster, trial.anyNode(), trial.route(queue.name));
  }
}
