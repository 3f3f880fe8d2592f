package com.tidewell.tideq.gateway.actions.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.legacy.LegacyMoveTasks;
import com.tidewell.tideq.gateway.message.Handles;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tasks that drain a dead-letter queue. */
public final class MoveTasks {
  private static final int MAX_PER_SECOND = 500;
  private static final int MAX_LISTED = 10;
  private static final long CATALOG_PATIENCE_MILLIS = 1_000;

  private MoveTasks() {}

  static CompletableFuture<Result> start(Exchange exchange) {
    var params = exchange.params();
    var source = named(params, "SourceArn");
    int perSecond = params.integer("MaxNumberOfMessagesPerSecond", 1, MAX_PER_SECOND, 0);
    return toDestination(exchange, source, queue -> start(exchange, source, queue, perSecond));
  }

  /** Runs the step with the queue that a redrive names, or with null if it names none. */
  public static CompletableFuture<Result> toDestination(
      Exchange exchange,
      QueueName source,
      Function<@Nullable Queue, CompletableFuture<Result>> step) {
    var params = exchange.params();
    if (params.bytesOrEmpty("DestinationArn").length() == 0) {
      if (exchange.caller().scope().prefix().isEmpty()) return step.apply(null);
      throw SqsError.ACCESS_DENIED.because(
          "A key with a prefix must give a DestinationArn, since messages may have come from any queue.");
    }
    var destination = named(params, "DestinationArn");
    if (destination.equals(source)
        || QueueName.isFifo(destination.name()) != QueueName.isFifo(source.name())) {
      throw Params.invalid(
          "DestinationArn", "It must be another queue of the same type, standard or FIFO.");
    }
    return Routes.other(exchange, destination, notFound("DestinationArn")).thenCompose(step);
  }

  static CompletableFuture<Result> list(Exchange exchange) {
    int max = exchange.params().integer("MaxResults", 1, MAX_LISTED, 1);
    return onSource(
        exchange,
        named(exchange.params(), "SourceArn"),
        "SourceArn",
        queue ->
            exchange
                .shards()
                .call(queue, queue.parts().getFirst(), new Call.ListRedrives())
                .thenCompose(first -> LegacyMoveTasks.list(exchange.shards(), queue, first, max))
                .thenApply(all -> {
                  var tasks = all.stream().map(task -> describe(exchange, queue, task)).toList();
                  return out -> out.structures("Results", "ListMessageMoveTasksResultEntry", tasks);
                }));
  }

  static CompletableFuture<Result> cancel(Exchange exchange) {
    var handle =
        exchange
            .context()
            .handles()
            .open(Handles.Kind.MOVE_TASK, exchange.params().text("TaskHandle"));
    if (handle == null) throw Params.invalid("TaskHandle", "It is not the handle of a task.");
    var source = new QueueName(handle.number(), handle.text());
    long subject = handle.number();
    long id = handle.fixed64();
    return onSource(
        exchange,
        source,
        "TaskHandle",
        queue -> {
          if (Routes.partOf(queue, subject) == null) throw notFound("TaskHandle");
          return exchange
              .shards()
              .call(queue, queue.parts().getFirst(), new Call.CancelRedrive(id))
              .thenCompose(first -> LegacyMoveTasks.cancel(exchange.shards(), queue, first, id))
              .thenApply(task -> cancelled(task.orElseThrow(() -> notFound("TaskHandle"))));
        });
  }

  /** Only a task that has completed proves that no attempt has cancelled it. */
  private static Result cancelled(Redrive task) {
    if (task.status().isCancelled())
      return out -> out.number("ApproximateNumberOfMessagesMoved", task.moved());
    var refusal = notFound("TaskHandle");
    throw task.status() == Redrive.Status.COMPLETED ? refusal.conclusively() : refusal;
  }

  private static CompletableFuture<Result> start(
      Exchange exchange, QueueName source, @Nullable Queue destination, int perSecond) {
    return onSource(
        exchange,
        source,
        "SourceArn",
        queue ->
            exchange
                .shards()
                .confirmed(queue, queue)
                .thenCompose(_ -> hasSource(exchange, queue))
                .thenCompose(hasSource -> {
                  if (!hasSource)
                    throw Params.invalid(
                        "SourceArn", "The queue must be the dead-letter queue of another.");
                  return begin(exchange, queue, destination, perSecond)
                      .thenApply(reply -> started(exchange, queue, reply));
                }));
  }

  private static CompletableFuture<Reply.Started> begin(
      Exchange exchange, Queue queue, @Nullable Queue destination, int perSecond) {
    var first = queue.parts().getFirst();
    var others = queue.parts().subList(1, queue.parts().size());
    var request = exchange.context().keys().moveTask(first.subject(), exchange.invocation());
    var part = destination == null ? null : destination.parts().getFirst();
    String name = destination == null ? "" : destination.name();
    BiFunction<List<Reply.Extent>, Boolean, Call.StartTask> call =
        (extents, mayBegin) ->
            new Call.StartTask(request, part, name, perSecond, extents, mayBegin);
    return recordUnderName(exchange, queue)
        .thenCompose(isNew ->
            WideCalls.onEach(exchange.shards(), queue, others, new Call.Measure())
                .thenCompose(
                    extents -> exchange.shards().call(queue, first, call.apply(extents, isNew))));
  }

  /**
   * A task's record goes with its queue. So a start also leaves the record by name that a purge
   * does, through a purge that may not begin. Gives false if a deleted queue may have had the call.
   */
  private static CompletableFuture<Boolean> recordUnderName(Exchange exchange, Queue queue) {
    if (!exchange.invocation().hasId()) return completedFuture(true);
    var key = exchange.context().keys().moveTaskByName(queue, exchange.invocation());
    var record = new Call.Purge(key, key, /* mayBegin= */ false);
    return exchange
        .directory()
        .mayHavePurgedFormer(queue.account(), queue.name(), _ -> key, key)
        .thenCompose(met ->
            exchange.shards().call(queue, queue.parts().getFirst(), record).thenApply(_ -> !met));
  }

  /** Only the catalog can say no. If it is silent, this node's copy can say yes. */
  private static CompletableFuture<Boolean> hasSource(Exchange exchange, Queue queue) {
    var answer =
        QueueListings.sourcesOf(exchange, queue, "", 1).thenApply(sources -> !sources.isEmpty());
    String prefix = exchange.caller().scope().prefix();
    var directory = exchange.directory();
    BooleanSupplier byCopy =
        () -> directory.takesDeadLetters(queue.parts().getFirst().subject(), prefix);
    var either =
        answer.exceptionallyCompose(_ -> byCopy.getAsBoolean() ? completedFuture(true) : answer);
    var timer =
        exchange
            .context()
            .backend()
            .loop()
            .schedule(
                CATALOG_PATIENCE_MILLIS,
                () -> {
                  if (!either.isDone() && byCopy.getAsBoolean()) either.complete(true);
                });
    return either.whenComplete((_, _) -> timer.cancel());
  }

  /** Nothing records a refusal, so none says anything of the call's other attempts. */
  private static Result started(Exchange exchange, Queue queue, Reply.Started reply) {
    return switch (reply.decision()) {
      case STARTED -> out -> out.text("TaskHandle", handle(exchange, queue, reply.task()));
      case MAY_BE_RETRY ->
          throw SqsError.UNAVAILABLE.because(
              "A task may have been started under this amz-sdk-invocation-id, perhaps by another attempt at this call."
                  + " See ListMessageMoveTasks.");
      case BUSY -> throw Params.invalid("SourceArn", "The queue has an active move task already.");
      case TOO_MANY ->
          throw SqsError.THROTTLED.because(
              "The queue has had too many move tasks in the last 35 minutes.");
    };
  }

  private static CompletableFuture<Result> onSource(
      Exchange exchange, QueueName source, String parameter, OnRoute<Result> step) {
    return Refusals.replacingNotFound(Routes.owned(exchange, source, step), notFound(parameter));
  }

  private static Result describe(Exchange exchange, Queue queue, Redrive task) {
    String destination = destinationName(exchange, task);
    return out -> {
      if (task.status() == Redrive.Status.RUNNING)
        out.text("TaskHandle", handle(exchange, queue, task.id()));
      out.text("SourceArn", QueueName.of(queue).arn(exchange.region()));
      if (!destination.isEmpty() && exchange.caller().scope().covers(destination))
        out.text(
            "DestinationArn", new QueueName(queue.account(), destination).arn(exchange.region()));
      if (task.perSecond() > 0) out.number("MaxNumberOfMessagesPerSecond", task.perSecond());
      out.number("ApproximateNumberOfMessagesMoved", task.moved());
      out.number("ApproximateNumberOfMessagesToMove", task.toMove());
      out.number("StartedTimestamp", task.startedWallMillis());
      String failure = failureReason(task.status());
      out.text("Status", failure == null ? task.status().name() : "FAILED");
      out.optionalText("FailureReason", failure);
    };
  }

  /** Empty if there is none. A task of an older format knows only its destination's subject. */
  private static String destinationName(Exchange exchange, Redrive task) {
    var part = task.destination();
    var queue = part == null ? null : exchange.directory().queueOf(part.subject());
    return queue == null ? task.start().destinationName() : queue.name();
  }

  private static @Nullable String failureReason(Redrive.Status status) {
    return switch (status) {
      case RUNNING, COMPLETED, CANCELLING, CANCELLED -> null;
      case FAILED_DESTINATION_GONE -> SqsError.QUEUE_DOES_NOT_EXIST.code();
      case FAILED_NO_SOURCE -> "CouldNotDetermineMessageSource";
      case FAILED_UNREADABLE -> "CouldNotReadMessage";
    };
  }

  private static String handle(Exchange exchange, Queue queue, long id) {
    long subject = queue.parts().getFirst().subject();
    return exchange
        .context()
        .handles()
        .seal(
            Handles.Kind.MOVE_TASK,
            out -> out.number(queue.account()).text(queue.name()).number(subject).fixed64(id));
  }

  private static QueueName named(Params params, String parameter) {
    var name = QueueName.fromArn(params.text(parameter));
    if (name == null) throw Params.invalid(parameter, "It must be the ARN of a queue.");
    return name;
  }

  private static SqsException notFound(String parameter) {
    return SqsError.RESOURCE_NOT_FOUND.because(
        "The queue or running task that " + parameter + " names does not exist.");
  }
}
