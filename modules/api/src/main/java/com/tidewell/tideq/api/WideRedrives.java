package com.tidewell.tideq.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A redrive is one task on each part of its queue, all under one ID. The first part's stands for
 * them.
 */
public final class WideRedrives {
  /** A task has the first of these that any of its parts has. */
  private static final List<Redrive.Status> PRECEDENCE =
      List.of(
          Redrive.Status.RUNNING,
          Redrive.Status.CANCELLING,
          Redrive.Status.FAILED_DESTINATION_GONE,
          Redrive.Status.FAILED_NO_SOURCE,
          Redrive.Status.FAILED_UNREADABLE,
          Redrive.Status.CANCELLED,
          Redrive.Status.COMPLETED);

  private WideRedrives() {}

  /** Gives false if another task is active. A repeat starts the parts that a failure left out. */
  public static CompletableFuture<Boolean> start(
      Queues via, Queue queue, long id, @Nullable Part destination, int perSecond) {
    if (queue.parts().size() == 1)
      return startParts(via, queue, new Call.StartRedrive(id, destination, perSecond, 0));
    return list(via, queue)
        .thenCompose(tasks ->
            tasks.stream().anyMatch(task -> task.id() != id && task.status().isActive())
                ? CompletableFuture.completedFuture(false)
                : WideCalls.count(via, queue)
                    .thenCompose(all ->
                        startParts(
                            via,
                            queue,
                            new Call.StartRedrive(id, destination, perSecond, all.visible()))));
  }

  /** The newest first. */
  public static CompletableFuture<List<Redrive>> list(Queues via, Queue queue) {
    return WideCalls.onEveryPart(via, queue, new Call.ListRedrives())
        .thenApply(WideRedrives::merged);
  }

  /** Gives the task, unless it is unknown or had ended by itself. */
  public static CompletableFuture<Optional<Redrive>> cancel(Queues via, Queue queue, long id) {
    return WideCalls.onEveryPart(via, queue, new Call.CancelRedrive(id))
        .thenApply(parts ->
            find(merged(parts), id)
                .filter(task ->
                    task.status() == Redrive.Status.CANCELLING
                        || task.status() == Redrive.Status.CANCELLED));
  }

  /** The first part decides between starts that race. */
  private static CompletableFuture<Boolean> startParts(
      Queues via, Queue queue, Call.StartRedrive start) {
    return via.call(queue, queue.parts().getFirst(), start)
        .thenCompose(first -> {
          boolean started = find(first.tasks(), start.id()).isPresent();
          return started && queue.parts().size() > 1
              ? WideCalls.onEveryPart(via, queue, start).thenApply(_ -> true)
              : CompletableFuture.completedFuture(started);
        });
  }

  private static List<Redrive> merged(List<Reply.Redrives> parts) {
    return parts.getFirst().tasks().stream()
        .map(first ->
            parts.stream()
                .skip(1)
                .flatMap(part -> find(part.tasks(), first.id()).stream())
                .reduce(first, WideRedrives::sum))
        .toList();
  }

  private static Redrive sum(Redrive one, Redrive other) {
    return new Redrive(
        one.id(),
        PRECEDENCE.get(
            Math.min(PRECEDENCE.indexOf(one.status()), PRECEDENCE.indexOf(other.status()))),
        one.destination(),
        one.perSecond(),
        one.moved() + other.moved(),
        one.toMove() + other.toMove(),
        one.inAllParts(),
        one.startedWallMillis());
  }

  private static Optional<Redrive> find(List<Redrive> tasks, long id) {
    return tasks.stream().filter(task -> task.id() == id).findFirst();
  }
}
