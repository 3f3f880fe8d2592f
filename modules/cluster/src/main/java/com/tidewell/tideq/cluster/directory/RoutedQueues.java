package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Turns the router's callbacks into the gateway's futures. */
final class RoutedQueues implements Queues {
  private final Loop loop;
  private final Router router;
  private final Routes routes;

  RoutedQueues(Loop loop, Router router, Routes routes) {
    this.loop = loop;
    this.router = router;
    this.routes = routes;
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return call(queue, part, call, 0, 0);
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(
      Queue queue, Part part, Call<R> call, long ageMillis, long pinnedBytes) {
    var pending = new Pending<R>(queue, part.shard(), pinnedBytes);
    pending.id =
        router.call(
            part, queue.version(), call, ageMillis, pinnedBytes, Job.PATIENCE_MILLIS, pending);
    return pending;
  }

  @Override
  public Optional<String> forwardsTo(Part part) {
    return router.remoteLeader(part.shard()).map(Member::endpoint);
  }

  private final class Pending<R extends Reply> extends CompletableFuture<R>
      implements Consumer<Reply> {
    private final Queue queue;
    private final int shard;
    private final long pinnedBytes;
    private long id;

    Pending(Queue queue, int shard, long pinnedBytes) {
      this.pinnedBytes = pinnedBytes;
      this.queue = queue;
      this.shard = shard;
    }

    @Override
    @SuppressWarnings("unchecked") // An engine answers each call with that call's own reply.
    public void accept(Reply reply) {
      if (!(reply instanceof Reply.Refused(var refusal))) {
        complete((R) reply);
      } else if (refusal == Refusal.STALE_ROUTE) {
        Job<R> job = Job.completing(loop, this, pinnedBytes);
        routes.refresh(job, queue, () -> job.refuse(refusal));
      } else {
        completeExceptionally(new RefusedException(refusal));
      }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      if (!isDone()) loop.execute(() -> router.cancel(shard, id));
      return super.cancel(mayInterrupt);
    }
  }
}
