package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Decodes each call, so that fakes can work with records. */
final class FakeCalls implements Calls {
  private final Queues queues;

  /** Outcomes that were ready at once, since no context is told inside its call. */
  private final ArrayDeque<Runnable> due = new ArrayDeque<>();

  /** Delivers them, unless a test's socket has done so first. */
  Executor later;

  boolean isSaturated;
  boolean hasTooManySends;

  final Set<Part> silent = new HashSet<>();

  /** Those are silent too, since their leaders are not known, but they have not stalled. */
  final Set<Part> neverAsked = new HashSet<>();

  FakeCalls(Loop loop, Queues queues) {
    later = task -> loop.schedule(0, task);
    this.queues = queues;
  }

  @Override
  public boolean isSilent(Part part) {
    return hasStalled(part) || neverAsked.contains(part);
  }

  @Override
  public boolean hasStalled(Part part) {
    return silent.contains(part);
  }

  void deliver() {
    while (!due.isEmpty()) due.remove().run();
  }

  @Override
  public Ticket call(int shard, long subject, long version, Encodable call, CallContext context) {
    var reply =
        queues
            .signedBy(context.keyId(), context.account())
            .call(
                context.queue(),
                new Part(shard, subject),
                Call.decode(new Decoder(call.toBytes())),
                context.arrivedMillis(),
                context.pinnedBytes());
    boolean[] cancelled = {false};
    Runnable tell =
        () -> {
          if (cancelled[0]) return;
          if (reply.isCompletedExceptionally()) {
            var refused = (RefusedException) reply.exceptionNow();
            context.refused(refused.refusal(), refused.isInDoubt());
          } else {
            var borrowed = new Encoder(0).value(reply.resultNow());
            context.replied(new Decoder().borrow(borrowed));
            Arrays.fill(borrowed.array(), (byte) -1);
          }
        };
    if (reply.isDone()) {
      due.add(tell);
      later.execute(this::deliver);
    } else {
      var _ =
          reply.whenComplete((_, _) -> {
            tell.run();
            deliver();
          });
    }
    return () -> {
      cancelled[0] = true;
      reply.cancel(false);
    };
  }

  @Override
  public boolean isSaturated() {
    return isSaturated;
  }

  @Override
  public boolean hasTooManySends(long account) {
    return hasTooManySends;
  }

  @Override
  public @Nullable String forwardsTo(int shard) {
    return queues.forwardsTo(new Part(shard, 0)).orElse(null);
  }
}
