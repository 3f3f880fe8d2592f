package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.retry.FormerKeys;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives {@link Calls} the form of records and futures. */
record RoutedQueues(
    Loop loop, Calls calls, FormerKeys formerKeys, String keyId, long signersAccount)
    implements Queues {
  RoutedQueues(Loop loop, Calls calls, FormerKeys formerKeys) {
    this(loop, calls, formerKeys, "", 0);
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return call(queue, part, call, loop.clusterClock().nowMillis(), 0);
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(
      Queue queue, Part part, Call<R> call, long arrivedMillis, long pinnedBytes) {
    var pending = new Pending<R>(queue, arrivedMillis, pinnedBytes);
    pending.ticket = calls.call(part.shard(), part.subject(), queue.version(), call, pending);
    return pending;
  }

  @Override
  public Queues signedBy(String signer, long account) {
    return new RoutedQueues(loop, calls, formerKeys, signer, account);
  }

  @Override
  public boolean mayRemember(Queue queue, int part, long key) {
    return formerKeys.mayInclude(queue, part, key, loop.nowMillis());
  }

  @Override
  public Optional<String> forwardsTo(Part part) {
    return Optional.ofNullable(calls.forwardsTo(part.shard()));
  }

  private final class Pending<R extends Reply> extends CompletableFuture<R> implements CallContext {
    private static final Calls.Ticket SPENT = () -> {};

    private final Queue queue;
    private final long arrivedMillis;
    private final long pinnedBytes;
    private Calls.Ticket ticket = SPENT;

    Pending(Queue queue, long arrivedMillis, long pinnedBytes) {
      this.queue = queue;
      this.arrivedMillis = arrivedMillis;
      this.pinnedBytes = pinnedBytes;
    }

    @Override
    public Queue queue() {
      return queue;
    }

    @Override
    public String keyId() {
      return keyId;
    }

    @Override
    public long account() {
      return keyId.isEmpty() ? queue.account() : signersAccount;
    }

    @Override
    public long arrivedMillis() {
      return arrivedMillis;
    }

    @Override
    public long pinnedBytes() {
      return pinnedBytes;
    }

    @Override
    @SuppressWarnings("unchecked") // An engine answers each call with that call's own reply.
    public void replied(Decoder reply) {
      ticket = SPENT;
      complete((R) Reply.decode(reply));
    }

    @Override
    public void refused(Refusal refusal, boolean inDoubt) {
      ticket = SPENT;
      completeExceptionally(new RefusedException(refusal, inDoubt));
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      if (!isDone()) loop.execute(() -> ticket.cancel());
      return super.cancel(mayInterrupt);
    }
  }
}
