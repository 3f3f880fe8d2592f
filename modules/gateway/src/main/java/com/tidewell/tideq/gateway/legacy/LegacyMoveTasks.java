package com.tidewell.tideq.gateway.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A move task that begins on version 6 or older is a copy on each part of its queue, all under one
 * ID. Listing and cancelling any other task calls no part but the first.
 */
public final class LegacyMoveTasks {
  private LegacyMoveTasks() {}

  /** Leaves out an ended task that some part has forgotten, since the rest cannot say its end. */
  public static CompletableFuture<List<Redrive>> list(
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
  public static CompletableFuture<Optional<Redrive>> cancel(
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
