package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.retry.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part's copies of the move tasks that began on version 6 or older, when every part ran its own.
 *
 * @param all the newest first; only that one can be active
 */
public record LegacyTasks(List<Redrive> all) {
  static final LegacyTasks NONE = new LegacyTasks(List.of());

  private static final int MOST = 256;

  public @Nullable Redrive active() {
    return !all.isEmpty() && all.getFirst().status().isActive() ? all.getFirst() : null;
  }

  /** The ID of a task that this call has started, or may have. These know only the wall clock. */
  @Nullable Long taskOf(TaskRequest request, long wallMillis) {
    return all.stream()
        .filter(
            task -> task.id() == request.id() || task.mayBeFrom(request.doubtfulCall(), wallMillis))
        .map(Redrive::id)
        .findFirst()
        .orElse(null);
  }

  /** Changes nothing if the newest task shuts it out, or if it may have been started before. */
  public LegacyTasks started(Redrive task) {
    var request = new TaskRequest(task.id(), task.start().doubtfulCall(), 0);
    boolean isKnown = taskOf(request, task.startedWallMillis()) != null;
    return isKnown || (!all.isEmpty() && all.getFirst().shutsOut(task)) ? this : adding(0, task);
  }

  /** Records the task as cancelled, unless it is known, so that its start does nothing here. */
  public LegacyTasks barring(long id, long wallMillis) {
    if (all.stream().anyMatch(task -> task.id() == id)) return this;
    return adding(active() == null ? 0 : 1, Redrive.barred(id, wallMillis));
  }

  /** Changes that task if it is still active. A null status keeps the one that it has. */
  public LegacyTasks changing(long id, @Nullable Status status, long newlyMoved) {
    var task = active();
    return task == null || task.id() != id ? this : replacing(0, task.changed(status, newlyMoved));
  }

  /** A task begins no move until all earlier ones have ended, so the newest with any has these. */
  LegacyTasks withUnmade(long moves, boolean wereRefused) {
    var status = wereRefused ? Status.FAILED_DESTINATION_GONE : null;
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).moved() > 0) return replacing(i, all.get(i).changed(status, -moves));
    }
    return this;
  }

  private LegacyTasks adding(int index, Redrive task) {
    var tasks = new ArrayList<>(all);
    tasks.add(index, task);
    if (tasks.size() > MOST) tasks.removeLast();
    return new LegacyTasks(tasks);
  }

  private LegacyTasks replacing(int index, Redrive task) {
    var tasks = new ArrayList<>(all);
    tasks.set(index, task);
    return new LegacyTasks(tasks);
  }
}
