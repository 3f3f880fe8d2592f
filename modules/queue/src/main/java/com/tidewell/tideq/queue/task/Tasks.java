package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Hidden;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.retry.TaskRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code Profile} holds of move tasks. Any part may have a last step and legacy tasks. Only
 * a queue's first part has the rest.
 *
 * @param recent the newest first; only that one can be active
 * @param issued the highest number that a step has been given. Its top bits count the shard's
 *     accepted losses, so no number is given twice.
 */
public record Tasks(
    List<MoveTask> recent,
    TaskRequests requests,
    long issued,
    LastStep lastStep,
    LegacyTasks legacy) {
  public static final Tasks NONE =
      new Tasks(List.of(), TaskRequests.NONE, 0, LastStep.NONE, LegacyTasks.NONE);

  private static final int LISTED = 10;
  private static final int STEP_BITS = 48;

  @Nullable MoveTask active() {
    return !recent.isEmpty() && recent.getFirst().status().isActive() ? recent.getFirst() : null;
  }

  public boolean hasActive() {
    return active() != null || legacy.active() != null;
  }

  public @Nullable Hidden lastStart() {
    return lastStep.start();
  }

  /** The newest first. */
  List<Redrive> listed() {
    return Stream.concat(recent.stream().map(MoveTask::asListed), legacy.all().stream()).toList();
  }

  /** Whether a loss may have undone some of the active task's record, such as its cancellation. */
  boolean predate(long lossesAccepted) {
    return issued >>> STEP_BITS < lossesAccepted;
  }

  Tasks started(MoveTask task, TaskRequest request, long nowMillis, long lossesAccepted) {
    Invariant.check(!hasActive(), "a move task began beside another");
    return new Tasks(
        Stream.concat(Stream.of(task), recent.stream()).limit(LISTED).toList(),
        requests.with(request, nowMillis),
        Math.max(issued, lossesAccepted << STEP_BITS),
        lastStep,
        legacy);
  }

  /** Changes nothing unless the task is running and has that share still. */
  Tasks withStepOpened(long id, MoveTask.Share share) {
    var opened =
        changing(
            id,
            task ->
                task.status() == Status.RUNNING
                    ? task.replacing(share, share.opened(issued + 1))
                    : task);
    return opened.equals(this)
        ? this
        : new Tasks(opened.recent, requests, issued + 1, lastStep, legacy);
  }

  /** Changes that task if it is still active. */
  Tasks changing(long id, UnaryOperator<MoveTask> change) {
    var task = active();
    if (task == null || task.id() != id) return this;
    var tasks = new ArrayList<>(recent);
    tasks.set(0, change.apply(task));
    return new Tasks(tasks, requests, issued, lastStep, legacy);
  }

  Tasks withLastStep(LastStep next) {
    return new Tasks(recent, requests, issued, next, legacy);
  }

  public Tasks withLegacy(UnaryOperator<LegacyTasks> change) {
    return new Tasks(recent, requests, issued, lastStep, change.apply(legacy));
  }

  /** Takes moves that have ended without arriving out of their task's count. */
  public Tasks withUnmade(long moves, boolean wereRefused) {
    return lastStep.begun() > 0
        ? withLastStep(lastStep.withUnmade(moves, wereRefused))
        : withLegacy(tasks -> tasks.withUnmade(moves, wereRefused));
  }

  /** Whether there is nothing for {@link #encodeCurrent} to write. */
  public boolean areAllLegacy() {
    return recent.isEmpty() && lastStep.equals(LastStep.NONE);
  }

  public void encodeCurrent(Encoder out) {
    out.list(recent).bytes(requests.rows()).number(issued).value(lastStep);
  }

  /** Queues that never had a task share one object. */
  public static Tasks of(List<Redrive> legacyTasks, @Nullable Decoder in) {
    var legacy = new LegacyTasks(legacyTasks);
    if (in == null) return legacyTasks.isEmpty() ? NONE : NONE.withLegacy(_ -> legacy);
    return new Tasks(
        in.list(MoveTask::decode),
        new TaskRequests(in.bytes()),
        in.number(),
        LastStep.decode(in),
        legacy);
  }
}
