package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.wide.WidePolls;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** An {@link Exchange}'s calls to shards, as records and futures. The data path makes its own. */
public final class ShardCalls implements Queues {
  private final Exchange exchange;

  public ShardCalls(Exchange exchange) {
    this.exchange = exchange;
  }

  @Override
  @SuppressWarnings("unchecked") // A fetch's reply is its messages.
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return call instanceof Call.Fetch fetch
        ? (CompletableFuture<R>) Fetching.run(exchange, queue, part, fetch)
        : ask(queue, part, call);
  }

  @Override
  public boolean mayRemember(Queue queue, int part, long key) {
    return exchange.backend().queues().mayRemember(queue, part, key);
  }

  <R extends Reply> CompletableFuture<R> ask(Queue queue, Part part, Call<R> call) {
    boolean waits = call instanceof Call.Receive poll && poll.waitMillis() > 0;
    var refusal = exchange.admitCall(queue.account(), call instanceof Call.Send, waits);
    if (refusal != null) return failedFuture(refusal);
    exchange.noteCall(queue.parts().size(), part.shard());
    var queues =
        exchange.backend().queues().signedBy(exchange.caller().keyId(), exchange.account());
    var reply =
        exchange
            .attempts()
            .watch(
                queue,
                call,
                queues.call(queue, part, call, exchange.arrivedMillis(), exchange.pinnedBytes()));
    if (!(call instanceof Call.Receive)) return reply;
    exchange.onEndOfWait(() -> reply.cancel(false), waits);
    if (!waits) return reply;
    return withKeysError(reply)
        .thenApply(answer -> {
          if (!exchange.isInGoodStanding()) refuseClaimed(queue, part, (Reply.Messages) answer);
          return answer;
        });
  }

  /** Hands back messages that were claimed just as their key stopped working, and throws. */
  public void refuseClaimed(Queue queue, Part part, Reply.Messages claimed) {
    var changes =
        claimed.messages().stream()
            .map(message -> new Call.Change(new Receipt(message.sequence(), message.claim()), 0))
            .toList();
    if (!changes.isEmpty()) {
      // Their receive counts have risen, so the answer cannot be a refusal.
      exchange.attempts().learn(Trace.FOUND);
      var _ = exchange.backend().queues().call(queue, part, new Call.ChangeVisibility(changes));
    }
    exchange.checkStanding();
  }

  /** Waits for a turn at some part of a wide queue, for no longer than the client does. */
  public CompletableFuture<Optional<WidePolls.Turn>> awaitTurn(Queue queue, int waitMillis) {
    if (exchange.isAbandoned()) return failedFuture(new CancellationException());
    var turn = exchange.context().widePolls().await(queue, waitMillis);
    exchange.onEndOfWait(() -> turn.cancel(false), true);
    return withKeysError(turn);
  }

  /** Gives an answer that was made from the route alone, once a quorum has confirmed the route. */
  public <T> CompletableFuture<T> confirmed(Queue queue, T answer) {
    return call(queue, queue.parts().getFirst(), new Call.Check()).thenApply(_ -> answer);
  }

  /** A wait that was ended because its key has stopped working fails with the key's own error. */
  private <T> CompletableFuture<T> withKeysError(CompletableFuture<T> wait) {
    return wait.exceptionallyCompose(failure -> {
      if (wait.isCancelled()) exchange.checkStanding();
      return failedFuture(failure);
    });
  }
}
