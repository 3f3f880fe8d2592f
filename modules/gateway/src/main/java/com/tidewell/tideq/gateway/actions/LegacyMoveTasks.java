package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Started.Decision;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A move task that begins on version 6 or older is a copy on each part of its queue, all under one
 * ID. Listing and cancelling any other task calls no part but the first.
 */
final class LegacyMoveTasks {
  private LegacyMoveTasks() {}

  /** For a cluster whose upgrade is not finalized. The first part decides between starts. */
  static CompletableFuture<Reply.Started> start(Queues via, Queue queue, Call.StartTask order) {
    if (queue.parts().size() == 1) return startParts(via, queue, order, 0, 0);
    return WideCalls.onEveryPart(via, queue, new Call.ListRedrives())
        .thenCompose(parts -> {
          long id = order.request().id();
          var tasks = parts.getFirst().tasks();
          var others = parts.subList(1, parts.size());
          if (tasks.stream()
              .map(task -> sum(task, others))
              .anyMatch(
                  task -> task.id() == id ? task.status().isCancelled() : task.status().isActive()))
            return completedFuture(decision(order.request(), parts.getFirst()));
          long follows =
              !tasks.isEmpty() && isWhole(tasks.getFirst(), others) ? tasks.getFirst().id() : 0;
          return WideCalls.count(via, queue)
              .thenCompose(all -> startParts(via, queue, order, all.visible(), follows));
        });
  }

  /** Leaves out an ended task that some part has forgotten, since the rest cannot say its end. */
  static CompletableFuture<List<Redrive>> list(
      Queues via, Queue queue, Reply.Redrives first, int max) {
    int width = first.tasks().stream().limit(max).mapToInt(t -> t.start().width()).max().orElse(1);
    return WideCalls.onEach(via, queue, otherParts(queue, width), new Call.ListRedrives())
        .thenApply(others ->
            first.tasks().stream()
                .limit(max)
                .filter(task -> !hasReachedAll(task) || isWhole(task, others))
                .map(task -> sum(task, others))
                .toList());
  }

  /**
   * Gives the task, unless it is unknown. It is as cancelled if any copy is. A part that its start
   * has yet to reach will refuse that.
   */
  static CompletableFuture<Optional<Redrive>> cancel(
      Queues via, Queue queue, Reply.Redrives first, long id) {
    var task = first.find(id).orElse(null);
    if (task == null) return completedFuture(Optional.empty());
    var call =
        new Call.CancelRedrive(id, task.status() != Status.COMPLETED && !hasReachedAll(task));
    return WideCalls.onEach(via, queue, otherParts(queue, task.start().width()), call)
        .thenApply(others ->
            Optional.of(
                copies(task, others).stream()
                    .reduce(
                        task,
                        (one, other) ->
                            one.status().isCancelled() || other.status().isCancelled()
                                ? one.plus(other).withStatus(Status.CANCELLING)
                                : one.plus(other))));
  }

  /** A repeat starts the parts that a failure left out. */
  private static CompletableFuture<Reply.Started> startParts(
      Queues via, Queue queue, Call.StartTask order, long inAllParts, long follows) {
    var request = order.request();
    var parts = queue.parts();
    var start =
        new Redrive.Start(
            request.doubtfulCall(), 0, parts.size(), order.destinationName(), follows);
    var call =
        new Call.StartRedrive(
            request.id(), order.destination(), order.perSecond(), inAllParts, start);
    return via.call(queue, parts.getFirst(), call)
        .thenCompose(first -> {
          var task = first.find(request.id()).orElse(null);
          if (task == null || hasReachedAll(task)) return completedFuture(decision(request, first));
          return CompletableFuture.allOf(
                  otherParts(queue, task.start().width()).stream()
                      .map(part -> via.call(queue, part, task.startOn(parts.indexOf(part))))
                      .toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> decision(request, first));
        });
  }

  private static Reply.Started decision(TaskRequest request, Reply.Redrives first) {
    if (first.find(request.id()).isPresent())
      return new Reply.Started(Decision.STARTED, request.id());
    long doubtful = request.doubtfulCall();
    boolean mayBeRetry =
        doubtful != 0
            && first.tasks().stream().anyMatch(task -> task.start().doubtfulCall() == doubtful);
    return new Reply.Started(mayBeRetry ? Decision.MAY_BE_RETRY : Decision.BUSY, 0);
  }

  private static Redrive sum(Redrive task, List<Reply.Redrives> others) {
    return copies(task, others).stream().reduce(task, Redrive::plus);
  }

  private static boolean isWhole(Redrive task, List<Reply.Redrives> others) {
    return copies(task, others).size() >= Math.min(task.start().width() - 1, others.size());
  }

  private static boolean hasReachedAll(Redrive task) {
    return task.start().leadsOthers()
        && (task.status() == Status.COMPLETED || task.status() == Status.CANCELLED);
  }

  private static List<Part> otherParts(Queue queue, int width) {
    return queue.parts().subList(1, Math.min(width, queue.parts().size()));
  }

  private static List<Redrive> copies(Redrive task, List<Reply.Redrives> others) {
    return others.stream().flatMap(part -> part.find(task.id()).stream()).toList();
  }
}
