package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.AttemptStamp;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.WideRedrives;
import com.tidewell.tideq.gateway.message.Handles;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Tasks that drain a dead-letter queue. */
final class MoveTasks {
  private static final int MAX_PER_SECOND = 500;
  private static final int MAX_LISTED = 10;
  private static final long CATALOG_PATIENCE_MILLIS = 1_000;

  private MoveTasks() {}

  static CompletableFuture<Result> start(Exchange exchange) {
    var params = exchange.params();
    var source = named(params, "SourceArn");
    int perSecond = params.integer("MaxNumberOfMessagesPerSecond", 1, MAX_PER_SECOND, 0);
    if (params.bytesOrEmpty("DestinationArn").length() == 0) {
      if (exchange.caller().scope().prefix().isEmpty())
        return start(exchange, source, null, perSecond);
      throw SqsError.ACCESS_DENIED.because(
          "A key with a prefix must give a DestinationArn, since messages may have come from any queue.");
    }
    var destination = named(params, "DestinationArn");
    if (destination.equals(source)
        || QueueName.isFifo(destination.name()) != QueueName.isFifo(source.name())) {
      throw Params.invalid(
          "DestinationArn", "It must be another queue of the same type, standard or FIFO.");
    }
    return Routes.other(exchange, destination, notFound("DestinationArn"))
        .thenCompose(queue -> start(exchange, source, queue, perSecond));
  }

  static CompletableFuture<Result> list(Exchange exchange) {
    int max = exchange.params().integer("MaxResults", 1, MAX_LISTED, 1);
    return onSource(
        exchange,
        named(exchange.params(), "SourceArn"),
        "SourceArn",
        queue ->
            WideRedrives.list(exchange, queue)
                .thenApply(all -> {
                  var tasks =
                      all.stream().limit(max).map(task -> describe(exchange, queue, task)).toList();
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
          return WideRedrives.cancel(exchange, queue, id)
              .thenApply(cancelled -> {
                var task = cancelled.orElseThrow(() -> notFound("TaskHandle").conclusively());
                return out -> out.number("ApproximateNumberOfMessagesMoved", task.moved());
              });
        });
  }

  private static CompletableFuture<Result> start(
      Exchange exchange, QueueName source, @Nullable Queue destination, int perSecond) {
    return onSource(
        exchange,
        source,
        "SourceArn",
        queue ->
            exchange
                .confirmed(queue, queue)
                .thenCompose(_ -> hasSource(exchange, queue))
                .thenCompose(hasSource -> {
                  if (!hasSource)
                    throw Params.invalid(
                        "SourceArn", "The queue must be the dead-letter queue of another.");
                  var keys = exchange.context().keys();
                  var order =
                      new WideRedrives.Order(
                          keys.moveTask(queue.parts().getFirst().subject(), exchange.invocation()),
                          keys.doubtfulMoveTask(queue, exchange.invocation()),
                          destination,
                          perSecond);
                  return checkOrder(exchange, queue, order)
                      .thenCompose(_ -> WideRedrives.start(exchange, queue, order))
                      .thenApply(tasks -> started(exchange, queue, order, tasks));
                }));
  }

  /**
   * A task goes with its queue. So a retry leaves its number with the shard, as a receive's does,
   * and an attempt that it has overtaken starts nothing on the name's next queue.
   */
  private static CompletableFuture<?> checkOrder(
      Exchange exchange, Queue queue, WideRedrives.Order order) {
    if (!exchange.invocation().unique()) return completedFuture(false);
    long stamp = AttemptStamp.of(0, exchange.invocation().attempt());
    var keys = exchange.context().keys();
    return exchange
        .directory()
        .wasRetriedOnFormer(
            queue.account(),
            queue.name(),
            subject -> keys.moveTask(subject, exchange.invocation()),
            stamp)
        .thenCompose(overtaken -> {
          if (overtaken) throw new RefusedException(Refusal.OVERTAKEN, /* inDoubt= */ false);
          if (!exchange.invocation().isRetry()) return CompletableFuture.allOf();
          return exchange
              .call(queue, queue.parts().getFirst(), new Call.FindClaim(order.id(), stamp))
              .thenAccept(_ -> {});
        });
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
  private static Result started(
      Exchange exchange, Queue queue, WideRedrives.Order order, List<Redrive> tasks) {
    if (tasks.stream().anyMatch(task -> task.id() == order.id()))
      return out -> out.text("TaskHandle", handle(exchange, queue, order.id()));
    if (order.doubtfulCall() != 0
        && tasks.stream().anyMatch(task -> task.start().doubtfulCall() == order.doubtfulCall()))
      throw SqsError.UNAVAILABLE.because(
          "A task was started under this amz-sdk-invocation-id, perhaps by another attempt at this call."
              + " See ListMessageMoveTasks.");
    throw Params.invalid("SourceArn", "The queue has an active move task already.");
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
