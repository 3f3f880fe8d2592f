package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Effects;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import java.util.concurrent.CompletableFuture;

/**
 * One request's calls. As in the gateway, they share its age, and any doubt about an earlier one.
 */
final class RequestQueues implements Queues {
  private final Queues node;
  private final long arrivedMillis;
  private boolean inDoubt;

  RequestQueues(Queues node, long arrivedMillis) {
    this.node = node;
    this.arrivedMillis = arrivedMillis;
  }

  @Override
  public boolean mayRemember(Queue queue, int part, long key) {
    return node.mayRemember(queue, part, key);
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return node.call(queue, part, call, arrivedMillis, 0)
        .whenComplete((_, failure) ->
            inDoubt |= failure instanceof RefusedException refused && refused.isInDoubt())
        .thenApply(reply -> inDoubt ? Effects.afterUnansweredAttempt(call, reply) : reply);
  }
}
