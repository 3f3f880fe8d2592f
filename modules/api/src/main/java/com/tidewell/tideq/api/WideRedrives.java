package com.tidewell.tideq.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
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

  /**
   * What a tenant asks for.
   *
   * @param id the same for every attempt that is known to be this call's
   * @param doubtfulCall as in {@link Redrive.Start}
   */
  public record Order(long id, long doubtfulCall, @Nullable Queue destination, int perSecond) {
    private Call.StartRedrive forFirstPart(int width, long inAllParts, long follows) {
      return new Call.StartRedrive(
          id,
          destination == null ? null : destination.parts().getFirst(),
          perSecond,
          inAllParts,
          new Redrive.Start(
              doubtfulCall, 0, width, destination == null ? "" : destination.name(), follows));
    }
  }

  /**
   * Gives the tasks that the queue has afterwards, which lack the order's if it was not started. A
   * repeat starts the parts that a failure left out, unless the task has been cancelled.
   */
  public static CompletableFuture<List<Redrive>> start(Queues via, Queue queue, Order order) {
    if (queue.parts().size() == 1) return startParts(via, queue, order, 0, 0);
    return listParts(via, queue)
        .thenCompose(parts -> {
          var tasks = merged(parts);
          if (tasks.stream()
              .anyMatch(
                  task -> task.id() == order.id ? isCancelled(task) : task.status().isActive()))
            return CompletableFuture.completedFuture(tasks);
          return WideCalls.count(via, queue)
              .thenCompose(
                  all -> startParts(via, queue, order, all.visible(), newestIfWhole(parts)));
        });
  }

  /** The newest task's ID if all its parts have it, or else 0: its start may be under way. */
  private static long newestIfWhole(List<Reply.Redrives> parts) {
    var tasks = parts.getFirst().tasks();
    if (tasks.isEmpty()) return 0;
    return isWhole(tasks.getFirst(), parts) ? tasks.getFirst().id() : 0;
  }

  private static boolean isWhole(Redrive task, List<Reply.Redrives> parts) {
    return parts.stream()
        .limit(task.start().width())
        .allMatch(part -> find(part.tasks(), task.id()).isPresent());
  }

  /** The newest first. */
  public static CompletableFuture<List<Redrive>> list(Queues via, Queue queue) {
    return listParts(via, queue).thenApply(WideRedrives::merged);
  }

  private static CompletableFuture<List<Reply.Redrives>> listParts(Queues via, Queue queue) {
    return WideCalls.onEveryPart(via, queue, new Call.ListRedrives())
        .thenCompose(parts -> report(via, queue, parts));
  }

  /**
   * Tells the first part if all have its active task. It ends none before it knows, and its leader
   * may be cut off from the others. A failure does not matter, as the next listing tells it again.
   */
  private static CompletableFuture<List<Reply.Redrives>> report(
      Queues via, Queue queue, List<Reply.Redrives> parts) {
    var awaited =
        find(parts.getFirst().tasks(), newestIfWhole(parts))
            .filter(task -> task.status().isActive() && task.start().leadsOthers())
            .filter(task -> task.start().width() <= parts.size());
    if (awaited.isEmpty()) return CompletableFuture.completedFuture(parts);
    return via.call(queue, queue.parts().getFirst(), new Call.ListRedrives(awaited.get().id()))
        .handle((_, _) -> parts);
  }

  /**
   * Gives the task, unless it is unknown or had ended by itself. A part that its start has yet to
   * reach will refuse that.
   */
  public static CompletableFuture<Optional<Redrive>> cancel(Queues via, Queue queue, long id) {
    var parts = queue.parts();
    return via.call(queue, parts.getFirst(), new Call.CancelRedrive(id))
        .thenCompose(first -> {
          int barred =
              find(first.tasks(), id)
                  .filter(task -> task.status() != Redrive.Status.COMPLETED)
                  .map(WideRedrives::partsToReach)
                  .orElse(0);
          return onOthers(
              via, queue, first, parts.size(), i -> new Call.CancelRedrive(id, i < barred));
        })
        .thenApply(all -> find(merged(all), id).filter(task -> wasCancelled(task, all)));
  }

  /** A part that has failed hides the cancellation of the others. */
  private static boolean wasCancelled(Redrive task, List<Reply.Redrives> parts) {
    return task.status() != Redrive.Status.RUNNING
        && parts.stream()
            .flatMap(part -> find(part.tasks(), task.id()).stream())
            .anyMatch(WideRedrives::isCancelled);
  }

  /**
   * The first part decides between starts that race. A part that was added after the task began
   * holds only newer messages.
   */
  private static CompletableFuture<List<Redrive>> startParts(
      Queues via, Queue queue, Order order, long inAllParts, long follows) {
    var parts = queue.parts();
    return via.call(queue, parts.getFirst(), order.forFirstPart(parts.size(), inAllParts, follows))
        .thenCompose(first -> {
          var task = find(first.tasks(), order.id).orElse(null);
          if (task == null) return CompletableFuture.completedFuture(first.tasks());
          return onOthers(via, queue, first, partsToReach(task), task::startOn)
              .thenApply(_ -> first.tasks());
        });
  }

  /**
   * How many parts, from the first, may have yet to hear of the first's task. No other may record
   * it: that would push a newer task out of its short list, or run a forgotten one again.
   */
  private static int partsToReach(Redrive task) {
    boolean hasWaitedForAll =
        task.start().leadsOthers()
            && (task.status() == Redrive.Status.COMPLETED
                || task.status() == Redrive.Status.CANCELLED);
    return hasWaitedForAll ? 0 : task.start().width();
  }

  /** Gives the first part's reply, and those of the others below that index. */
  private static CompletableFuture<List<Reply.Redrives>> onOthers(
      Queues via,
      Queue queue,
      Reply.Redrives first,
      int end,
      IntFunction<Call<Reply.Redrives>> call) {
    var replies = new ArrayList<>(List.of(CompletableFuture.completedFuture(first)));
    for (int i = 1; i < Math.min(end, queue.parts().size()); i++)
      replies.add(via.call(queue, queue.parts().get(i), call.apply(i)));
    return WideCalls.all(replies).thenCompose(parts -> report(via, queue, parts));
  }

  private static boolean isCancelled(Redrive task) {
    return task.status() == Redrive.Status.CANCELLING || task.status() == Redrive.Status.CANCELLED;
  }

  /**
   * Leaves out an ended task that some part has had and forgotten, as after a loss. The others
   * cannot say how it ended.
   */
  private static List<Redrive> merged(List<Reply.Redrives> parts) {
    return parts.getFirst().tasks().stream()
        .map(first ->
            parts.stream()
                .skip(1)
                .flatMap(part -> find(part.tasks(), first.id()).stream())
                .reduce(first, WideRedrives::sum))
        .filter(task -> partsToReach(task) > 0 || isWhole(task, parts))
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
        one.startedWallMillis(),
        one.start(),
        one.lastSequence(),
        one.queueVersion());
  }

  private static Optional<Redrive> find(List<Redrive> tasks, long id) {
    return tasks.stream().filter(task -> task.id() == id).findFirst();
  }
}
