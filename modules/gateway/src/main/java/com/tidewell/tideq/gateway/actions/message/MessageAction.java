package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Guards;
import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.actions.KnownRoutes;
import com.tidewell.tideq.gateway.actions.QueueAccess;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pooled state machine for one request of the data path. It reads its parameters, encodes its own
 * call, is that call's context, and writes its own answer.
 *
 * <p>Nearly always the route is known and current, and one call is enough. Otherwise {@link Routes}
 * runs it again, as it does any action's step.
 */
public abstract sealed class MessageAction implements CallContext, Encodable, Result
    permits EntryAction, Receive {
  final Workspace workspace;

  private final Runnable endWait = this::endWait;
  private MessageActionType type = MessageActionType.SEND;
  private @Nullable Exchange exchange;
  private @Nullable QueueRoute route;
  private Calls.@Nullable Ticket ticket;

  /** What {@link Routes} waits for, once that has taken over. */
  private @Nullable CompletableFuture<Result> step;

  private boolean usedFutures;

  public MessageAction(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Runs once for each request, before it is read. */
  void begin() {}

  abstract void read(Params params);

  /**
   * Whether {@link #run} needs what {@link #read} has left in the workspace. It then keeps its
   * request's bytes, and reads them again before any later run.
   */
  boolean readsForEachRoute() {
    return false;
  }

  /** Ends in {@link #call} or {@link #await}, or throws a refusal that rests on the route alone. */
  abstract void run(QueueRoute route);

  /**
   * Asks its memory whether an attempt that it may repeat, unmarked, took effect before its queue
   * or its grant went.
   */
  CompletableFuture<Trace> recall(QueueName name) {
    return CompletableFuture.completedFuture(Trace.ABSENT);
  }

  /** What its client is told of a failure. */
  Throwable explain(Throwable failure) {
    return failure;
  }

  /** Whether it has asked again in place of failing so. */
  boolean recoversFrom(Throwable failure) {
    return false;
  }

  /** How long its call may wait for messages. */
  int waitMillis() {
    return 0;
  }

  /** Takes its call's reply. Returns whether it has its answer, and has not begun to await more. */
  abstract boolean take(Decoder reply);

  /** Lets go of its request. */
  abstract void clear();

  abstract void giveBack();

  public final void start(Exchange request, MessageActionType requested, Params params) {
    exchange = request;
    type = requested;
    begin();
    try {
      Guards.checkRight(request);
      var known = request.caller().isActive() ? KnownRoutes.route(request, params) : null;
      var name = known == null ? request.queueName(params) : null;
      read(params);
      if (!readsForEachRoute()) request.dropBody();
      if (!request.caller().isActive()) {
        var target = Invariant.present(name, "the name of a queue with no route");
        request.checkPrefix(target);
        follow(target, CompletableFuture.failedFuture(Refusals.suspended()));
        return;
      }
      if (known != null && tryRun(known)) return;
      var named = name != null ? name : QueueName.of(queue());
      follow(named, Routes.shared(request, named, type.permission, this::runStep));
    } catch (RuntimeException e) {
      end(e, false);
    }
  }

  final Exchange exchange() {
    return Invariant.present(exchange, "an action's request");
  }

  final MessageActionType type() {
    return type;
  }

  final QueueRoute route() {
    return Invariant.present(route, "an action's route");
  }

  /** Whether the answer is written before {@link #conclude} returns. */
  final boolean isBorrowingSafe() {
    return step == null;
  }

  /** Sends what {@link #encode} writes to that part. */
  final void call(int part) {
    var request = exchange();
    var to = route();
    boolean waits = waitMillis() > 0;
    var refusal = request.admitCall(to.account(), type.kind == Kind.SEND, waits);
    if (refusal != null) {
      stepFailed(refusal);
      return;
    }
    request.noteCall(to.width(), to.shard(part));
    request.attempts().writesTo(to.queue());
    var calls = request.context().backend().calls();
    ticket = calls.call(to.shard(part), to.subject(part), to.version(), this, this);
    if (type.kind == Kind.RECEIVE) request.onEndOfWait(endWait, waits);
  }

  /** For a step that takes several calls. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  final void await(CompletableFuture<?> calls) {
    usedFutures = true;
    calls.whenComplete((_, failure) -> {
      if (failure == null) stepSucceeded();
      else stepFailed(failure);
    });
  }

  /** For a step that must first find something out. The next ends as {@link #run} does. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  final <T> void after(CompletableFuture<T> question, Consumer<T> next) {
    question
        .thenAccept(next)
        .whenComplete((_, failure) -> {
          if (failure != null) await(CompletableFuture.failedFuture(failure));
        });
  }

  @Override
  public final void replied(Decoder reply) {
    ticket = null;
    workspace.replies.add(this, reply);
  }

  /** Brings it into the processor's cache, and returns a sum of what it read. */
  long prefetch() {
    return route == null ? 0 : route.version();
  }

  final void conclude(Decoder reply) {
    try {
      if (!take(reply)) return;
    } catch (RuntimeException e) {
      stepFailed(e);
      return;
    }
    stepSucceeded();
  }

  @Override
  public final void refused(Refusal refusal, boolean inDoubt) {
    ticket = null;
    stepFailed(new RefusedException(refusal, inDoubt));
  }

  @Override
  public final Queue queue() {
    return route().queue();
  }

  @Override
  public final String keyId() {
    return exchange().caller().keyId();
  }

  @Override
  public final long queueId() {
    return route().id();
  }

  @Override
  public final long owner() {
    return route().account();
  }

  @Override
  public final long account() {
    return exchange().account();
  }

  @Override
  public final boolean isAbandoned() {
    return exchange().isAbandoned();
  }

  @Override
  public final long arrivedMillis() {
    return exchange().arrivedMillis();
  }

  @Override
  public final long pinnedBytes() {
    return exchange().pinnedBytes();
  }

  /** Returns false, having done nothing, if the route refuses it: a quorum must confirm that. */
  private boolean tryRun(QueueRoute known) {
    route = known;
    var request = exchange();
    if (!request.isInScope(known) || KnownRoutes.mayBeOlderThan(request, known)) return false;
    try {
      QueueAccess.check(request, known, type.permission);
      run(known);
      return true;
    } catch (SqsException _) {
      return false;
    }
  }

  private CompletableFuture<Result> runStep(Queue queue) {
    var outcome = new CompletableFuture<Result>();
    step = outcome;
    route = new QueueRoute(queue);
    try {
      if (readsForEachRoute()) read(exchange().parse());
      run(route);
    } finally {
      workspace.finishRequest();
    }
    return outcome;
  }

  private void stepSucceeded() {
    if (step == null) end(null, true);
    else step.complete(this);
  }

  private void stepFailed(Throwable failure) {
    if (recoversFrom(failure)) return;
    if (step != null) {
      step.completeExceptionally(failure);
      return;
    }
    try {
      var name = QueueName.of(queue());
      exchange().attempts().beganAt(route().version());
      follow(name, Routes.resume(exchange(), name, type.permission, this::runStep, failure));
    } catch (RuntimeException e) {
      end(e, true);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void follow(QueueName name, CompletableFuture<Result> routes) {
    routes.whenComplete((_, failure) -> {
      if (failure == null || !Refusals.mayFollowAChange(failure)) end(failure, true);
      else
        CompletableFuture.completedFuture(name)
            .thenCompose(_ -> recall(name))
            .whenComplete((trace, unknown) -> {
              if (unknown == null) exchange().attempts().learn(trace);
              end(unknown == null ? failure : unknown, true);
            });
    });
  }

  /** The client has gone, or its key has stopped working. */
  private void endWait() {
    if (ticket == null) return;
    ticket.cancel();
    ticket = null;
    try {
      exchange().checkStanding();
    } catch (SqsException revoked) {
      stepFailed(revoked);
      return;
    }
    stepFailed(new CancellationException());
  }

  private void end(@Nullable Throwable failure, boolean begun) {
    Invariant.check(ticket == null, "an action ends while its call is under way");
    var request = exchange();
    // Of several calls, one may outlive another's failure.
    boolean reusable = failure == null || !usedFutures;
    if (!reusable) request.forgoReuse();
    if (failure == null) request.succeed(this);
    else request.fail(explain(failure), begun);
    if (!reusable) return;
    clear();
    exchange = null;
    route = null;
    step = null;
    usedFutures = false;
    giveBack();
  }
}
