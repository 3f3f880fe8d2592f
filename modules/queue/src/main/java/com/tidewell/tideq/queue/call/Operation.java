package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Responder;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a call and its one reply, with the checks that stand between them.
 *
 * <p>An operation is used again for another call on its loop once nothing holds it. Its open call
 * is one hold, and so is each callback that is still to come, until that has returned.
 */
public abstract class Operation implements Engine.Pending, Consumer<Boolean>, Prefetchable {
  private static final byte CONSISTENCY_TRIES = 4;

  private @Nullable ShardCore core;
  private @Nullable Quota quota;
  private @Nullable Responder responder;
  private long subject;
  private long queueId;
  private long version;
  private long streamDeadlineMillis;
  private long stateDeadlineMillis;
  private int holds;
  private boolean wrote;
  private byte barriersLeft;
  private boolean barrierFailed;

  /** 0 while only the state store is being confirmed. */
  private byte consistencyTriesLeft;

  public abstract void start();

  /** The step after {@link #enter} and {@link #enterWithoutExpiry}. */
  public abstract void entered(QueueView view);

  /** The step after {@link #confirmState} and {@link #confirmBoth}. */
  public abstract void confirmed(QueueView view);

  /** Nothing holds it any more. */
  public abstract void recycle();

  /** Returns whether the call is still open. If not, the caller must forget this object. */
  public final boolean run(
      ShardCore callCore,
      Quota callQuota,
      long callSubject,
      long callQueueId,
      long callVersion,
      long streamDeadline,
      long stateDeadline,
      Responder to) {
    Invariant.check(holds == 0, "an operation is in use for two calls");
    core = callCore;
    quota = callQuota;
    subject = callSubject;
    queueId = callQueueId;
    version = callVersion;
    streamDeadlineMillis = streamDeadline;
    stateDeadlineMillis = stateDeadline;
    responder = to;
    wrote = false;
    callQuota.take(1);
    holds = 1;
    hold();
    start();
    boolean open = isOpen();
    release();
    return open;
  }

  /** Reads ahead what a reply needs. */
  @Override
  public long prefetch() {
    return holds + (responder == null ? 0 : responder.prefetch());
  }

  public final ShardCore core() {
    return Invariant.present(core, "the shard of an operation");
  }

  public final long subject() {
    return subject;
  }

  /** That of the caller's route. */
  public final long version() {
    return version;
  }

  /** In log time, which a pause brings no nearer. So ask just before proposing. */
  public final long streamDeadlineMillis() {
    return core().stores().toLogMillis(streamDeadlineMillis);
  }

  public final long stateDeadlineMillis() {
    return core().stores().toLogMillis(stateDeadlineMillis);
  }

  /** Whether the caller's route is to that queue, and current. */
  public final boolean isServedBy(QueueView view) {
    return view.serves(queueId, version);
  }

  public final boolean isOpen() {
    return responder != null;
  }

  public final void hold() {
    Invariant.check(holds > 0, "an operation was used after its release");
    holds++;
  }

  public final void release() {
    Invariant.check(holds > 0, "an operation was released twice");
    if (--holds > 0) return;
    core = null;
    recycle();
  }

  /** Does nothing once the call has ended. */
  public final void reply(Encodable reply) {
    var listener = responder;
    if (listener == null) return;
    close();
    listener.reply(reply);
    release();
  }

  @Override
  public void cancel() {
    Invariant.check(isOpen(), "a call was cancelled after its end");
    close();
    release();
  }

  /** From now on a refusal would no longer mean that the call did nothing. */
  public final void markWritten() {
    wrote = true;
  }

  /** After a write it has the router repeat the call, so that the router knows of the doubt. */
  public final void refuse(Refusal refusal) {
    if (wrote && refusal == Refusal.STALE_ROUTE) retry();
    else reply(new Reply.Refused(refusal));
  }

  public final void retry() {
    reply(new Reply.Retry(core().stores().state().replica().leader()));
  }

  public final void fail(Proposal.Failure failure) {
    if (failure == Proposal.Failure.BUSY) refuse(Refusal.OVERLOADED);
    else retry();
  }

  /** Answers for a write to the stream that was not done. */
  public final void fail(StreamOutcome outcome) {
    if (outcome instanceof StreamOutcome.Failed failed) fail(failed.failure());
    else if (outcome instanceof StreamOutcome.Refused why) refuse(refusalFor(why));
    else throw Invariant.broken("a write that was done has not failed");
  }

  private static Refusal refusalFor(StreamOutcome.Refused why) {
    return switch (why) {
      case LOCKED_OUT -> Refusal.MAY_BE_RETRY;
      case OVERTAKEN -> Refusal.OVERTAKEN;
      case WINDOW_FULL -> Refusal.DEDUP_WINDOW_FULL;
      case DISK_FULL -> Refusal.DISK_FULL;
      default -> Refusal.STALE_ROUTE;
    };
  }

  /** Of two failed writes, the one to answer by: only BUSY lets a call be refused. */
  public static Proposal.Failure worse(Proposal.@Nullable Failure earlier, Proposal.Failure later) {
    return earlier == null || earlier == Proposal.Failure.BUSY ? later : earlier;
  }

  /**
   * The next step after a rare one that gives false when its outcome is not known. It must be
   * called once.
   */
  public final Consumer<Boolean> ifSure(Runnable next) {
    hold();
    return sure -> {
      if (sure) next.run();
      else retry();
      release();
    };
  }

  /**
   * Goes on if the route is current as far as this replica knows, and expired messages are closed.
   * That is enough before a write, since the write's commit is what proves it.
   */
  public final void enter() {
    checkRoute(/* expires= */ true);
  }

  public final void enterWithoutExpiry() {
    checkRoute(/* expires= */ false);
  }

  /** Whether having no view means that there is no queue. If not, the call is to be repeated. */
  public final boolean isLoaded() {
    if (core().views().get(subject) != null || !core().views().isLoading(subject)) return true;
    retry();
    return false;
  }

  /**
   * Goes on once the view holds every claim made so far, and the stream each claimed message. A new
   * leader can hear of a claim before it hears that the message's send has committed.
   */
  public final void awaitEarlierClaims(Runnable next) {
    var stores = core().stores();
    stores
        .state()
        .replica()
        .drain(
            ifSure(() -> {
              if (stores.areConsistent()) next.run();
              else stores.stream().replica().barrier(ifSure(next));
            }));
  }

  /** Goes on once a quorum has confirmed that the state store is current, and the route with it. */
  public final void confirmState() {
    passBarriers(0);
  }

  /** Goes on once both stores are current and consistent, and the view is up to the clock. */
  public final void confirmBoth() {
    passBarriers(CONSISTENCY_TRIES);
  }

  /** Hears a barrier of {@link #confirmState} or {@link #confirmBoth}. */
  @Override
  public final void accept(Boolean passed) {
    if (!passed) barrierFailed = true;
    if (--barriersLeft == 0) afterBarriers();
    release();
  }

  private void passBarriers(int consistencyTries) {
    Invariant.check(barriersLeft == 0, "an operation waits for two confirmations");
    consistencyTriesLeft = (byte) consistencyTries;
    barrierFailed = false;
    if (consistencyTries > 0) {
      var view = core().views().get(subject);
      if (view != null && view.takesMoves()) core().inbound().settle(subject, asBarrierListener());
      core().stores().stream().replica().barrier(asBarrierListener());
    }
    core().stores().state().replica().barrier(asBarrierListener());
  }

  private Consumer<Boolean> asBarrierListener() {
    barriersLeft++;
    hold();
    return this;
  }

  private void afterBarriers() {
    boolean both = consistencyTriesLeft > 0;
    if (barrierFailed) {
      retry();
    } else if (both && (!core().stores().areConsistent() || mayStillGetOldMoves())) {
      if (consistencyTriesLeft > 1) passBarriers(consistencyTriesLeft - 1);
      else retry();
    } else {
      var view = confirmedView();
      if (view == null) return;
      // A stream that lagged may only now have brought messages that are too old.
      if (both && core().hasExpired(view))
        core().retention().enforce(view, ifSure(this::afterExpiry));
      else goOn(view, both);
    }
  }

  /** A barrier can outlast its replica's term. */
  private boolean mayStillGetOldMoves() {
    if (core().inbound().isFenced() || !core().leads()) return false;
    var view = core().views().ifLoaded(subject);
    return view != null && view.takesMoves();
  }

  private void afterExpiry() {
    var view = confirmedView();
    if (view != null) goOn(view, /* both= */ true);
  }

  private void goOn(QueueView view, boolean both) {
    if (both) view.catchUpWithTime();
    if (both && (view.isBehindTime() || view.hasLateSleepers())) confirmAgainSoon();
    else confirmed(view);
  }

  private void confirmAgainSoon() {
    hold();
    core()
        .stores()
        .loop()
        .schedule(
            1,
            () -> {
              if (stillLeads()) confirmBoth();
              release();
            });
  }

  private void checkRoute(boolean expires) {
    if (!stillLeads()) return;
    var view = servingView();
    if (view != null) {
      checkExpiry(view, expires);
      return;
    }
    core()
        .stores()
        .state()
        .replica()
        .barrier(
            ifSure(() -> {
              var current = confirmedView();
              if (current != null) checkExpiry(current, expires);
            }));
  }

  private void checkExpiry(QueueView view, boolean expires) {
    if (expires && core().hasExpired(view))
      core().retention().enforce(view, ifSure(this::enterWithoutExpiry));
    else entered(view);
  }

  /** Just after a barrier. Null means that the call has ended. */
  private @Nullable QueueView confirmedView() {
    if (!stillLeads()) return null;
    var view = servingView();
    if (view == null && isLoaded()) refuse(Refusal.STALE_ROUTE);
    return view;
  }

  private boolean stillLeads() {
    if (!core().leads()) retry();
    return isOpen();
  }

  private @Nullable QueueView servingView() {
    var view = core().views().get(subject);
    return view != null && isServedBy(view) ? view : null;
  }

  private void close() {
    responder = null;
    Invariant.present(quota, "the quota of a call").giveBack(1);
  }
}
