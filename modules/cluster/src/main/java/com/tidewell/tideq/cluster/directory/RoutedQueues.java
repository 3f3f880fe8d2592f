package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Effects;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.KeyUse;
import com.tidewell.tideq.cluster.catalog.Revocations;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Turns the router's callbacks into the gateway's futures. */
final class RoutedQueues implements Queues {
  private final Loop loop;
  private final Router router;
  private final Routes routes;
  private final Revocations revocations;
  private final KeyUse key;

  RoutedQueues(Loop loop, Router router, Routes routes, Revocations revocations) {
    this(loop, router, routes, revocations, KeyUse.NONE);
  }

  private RoutedQueues(
      Loop loop, Router router, Routes routes, Revocations revocations, KeyUse key) {
    this.revocations = revocations;
    this.key = key;
    this.loop = loop;
    this.router = router;
    this.routes = routes;
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return call(queue, part, call, loop.clusterClock().nowMillis(), 0);
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(
      Queue queue, Part part, Call<R> call, long arrivedMillis, long pinnedBytes) {
    var pending = new Pending<R>(queue, part.shard(), call, pinnedBytes);
    pending.id =
        router.call(
            part,
            queue.version(),
            call,
            key,
            arrivedMillis,
            pinnedBytes,
            Job.PATIENCE_MILLIS,
            pending);
    return pending;
  }

  @Override
  public Queues signedBy(String keyId) {
    return new RoutedQueues(loop, router, routes, revocations, revocations.useOf(keyId));
  }

  @Override
  public Optional<String> forwardsTo(Part part) {
    return router.remoteLeader(part.shard()).map(Member::endpoint);
  }

  private final class Pending<R extends Reply> extends CompletableFuture<R>
      implements Router.Listener {
    private final Queue queue;
    private final int shard;
    private final Call<R> call;
    private final long pinnedBytes;
    private long id;

    Pending(Queue queue, int shard, Call<R> call, long pinnedBytes) {
      this.call = call;
      this.pinnedBytes = pinnedBytes;
      this.queue = queue;
      this.shard = shard;
    }

    @Override
    @SuppressWarnings("unchecked") // An engine answers each call with that call's own reply.
    public void answered(Reply reply, boolean repeated) {
      if (!(reply instanceof Reply.Refused(var refusal))) {
        complete(repeated ? Effects.afterUnansweredAttempt(call, (R) reply) : (R) reply);
        return;
      }
      var refused = new RefusedException(refusal, repeated && Effects.mayWrite(call));
      if (refusal == Refusal.STALE_ROUTE) {
        Job<R> job = Job.completing(loop, this, pinnedBytes);
        routes.refresh(job, queue, () -> job.fail(refused));
      } else {
        completeExceptionally(refused);
      }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      if (!isDone()) loop.execute(() -> router.cancel(shard, id));
      return super.cancel(mayInterrupt);
    }
  }
}
