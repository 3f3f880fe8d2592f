package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One request and its one reply, with the checks that stand between them. */
final class Exchange {
  private static final int CONSISTENCY_TRIES = 4;

  private final Shard shard;
  private final Stores stores;
  private final Request request;
  private final Quota quota;
  private @Nullable Consumer<Reply> done;
  private boolean wrote;

  /** The caller has taken one from the quota. It is given back when the exchange ends. */
  Exchange(Shard shard, Request request, Quota quota, Consumer<Reply> done) {
    this.shard = shard;
    this.stores = shard.stores();
    this.request = request;
    this.quota = quota;
    this.done = done;
  }

  Request request() {
    return request;
  }

  long subject() {
    return request.subject();
  }

  boolean isOpen() {
    return done != null;
  }

  /** Does nothing once the exchange has ended. */
  void answer(Reply reply) {
    var listener = done;
    abandon();
    if (listener != null) listener.accept(SerialNumbers.addTo(reply, stores.stream(), subject()));
  }

  void abandon() {
    if (done != null) quota.giveBack(1);
    done = null;
  }

  /** From now on a refusal would no longer mean that the call did nothing. */
  void markWritten() {
    wrote = true;
  }

  /** After a write it has the router repeat the call, so that the router knows of the doubt. */
  void refuse(Refusal refusal) {
    if (wrote && refusal == Refusal.STALE_ROUTE) retry();
    else answer(new Reply.Refused(refusal));
  }

  void retry() {
    answer(new Reply.Retry(stores.state().replica().leader()));
  }

  void fail(Proposal.Failure failure) {
    if (failure == Proposal.Failure.BUSY) refuse(Refusal.OVERLOADED);
    else retry();
  }

  /** Answers for a write to the stream that was not done. */
  void fail(StreamOutcome outcome) {
    switch (outcome) {
      case StreamOutcome.Failed failed -> fail(failed.failure());
      case StreamOutcome.Refused.LOCKED_OUT -> refuse(Refusal.MAY_BE_RETRY);
      case StreamOutcome.Refused.WINDOW_FULL -> refuse(Refusal.DEDUP_WINDOW_FULL);
      case StreamOutcome.Refused.DISK_FULL -> refuse(Refusal.DISK_FULL);
      default -> refuse(Refusal.STALE_ROUTE);
    }
  }

  /** The next step after a write to the stream, which takes the sequence number that it gave. */
  Consumer<StreamOutcome> ifDone(LongConsumer next) {
    return outcome -> {
      if (outcome instanceof StreamOutcome.Done written) {
        markWritten();
        next.accept(written.sequence());
      } else {
        fail(outcome);
      }
    };
  }

  /** The next step after one that gives false when its outcome is not known. */
  Consumer<Boolean> ifSure(Runnable next) {
    return sure -> {
      if (sure) next.run();
      else retry();
    };
  }

  /**
   * Goes on if the route is current as far as this replica knows, and expired messages are closed.
   * That is enough before a write, since the write's commit is what proves it.
   */
  void enter(Consumer<QueueView> next) {
    enterWithoutExpiry(view -> {
      if (!shard.retention().isDue(view)) next.accept(view);
      else shard.retention().enforce(view, ifSure(() -> enterWithoutExpiry(next)));
    });
  }

  void enterWithoutExpiry(Consumer<QueueView> next) {
    if (!stillLeads()) return;
    var view = servingView();
    if (view != null) next.accept(view);
    else confirmState(next);
  }

  /** Goes on unless the view is still loading, so that having none means that there is no queue. */
  void unlessLoading(Runnable next) {
    if (shard.views().get(subject()) == null && shard.views().isLoading(subject())) retry();
    else next.run();
  }

  /**
   * Goes on once the view holds every claim made so far, and the stream each claimed message. A new
   * leader can hear of a claim before it hears that the message's send has committed.
   */
  void awaitEarlierClaims(Runnable next) {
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
  void confirmState(Consumer<QueueView> next) {
    stores.state().replica().barrier(ifSure(() -> proceed(next)));
  }

  /** Goes on once both stores are current and consistent, and the view is up to the clock. */
  void confirmBoth(Consumer<QueueView> next) {
    confirmBoth(
        CONSISTENCY_TRIES,
        view -> {
          view.catchUpWithTime();
          next.accept(view);
        });
  }

  private void confirmBoth(int triesLeft, Consumer<QueueView> next) {
    stores.barriers(
        ifSure(() -> {
          if (stores.areConsistent()) proceed(next);
          else if (triesLeft > 1) confirmBoth(triesLeft - 1, next);
          else retry();
        }));
  }

  private void proceed(Consumer<QueueView> next) {
    if (!stillLeads()) return;
    var view = servingView();
    if (view != null) next.accept(view);
    else unlessLoading(() -> refuse(Refusal.STALE_ROUTE));
  }

  private boolean stillLeads() {
    if (!shard.leads()) retry();
    return isOpen();
  }

  private @Nullable QueueView servingView() {
    var view = shard.views().get(request.subject());
    return view != null && view.profile().serves(request.version()) ? view : null;
  }
}
