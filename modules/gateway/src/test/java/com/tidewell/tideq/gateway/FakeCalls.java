package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.actions.Refusals;
import org.jspecify.annotations.Nullable;

/** Decodes each call, so that fakes can work with records. */
record FakeCalls(Loop loop, Queues queues) implements Calls {
  @Override
  public Ticket call(int shard, long subject, long version, Encodable call, CallContext context) {
    var reply =
        queues
            .signedBy(context.keyId())
            .call(
                context.queue(),
                new Part(shard, subject),
                Call.decode(new Decoder(call.toBytes())),
                context.arrivedMillis(),
                context.pinnedBytes());
    boolean[] cancelled = {false};
    var _ =
        reply.whenComplete((answer, failure) ->
            loop.execute(() -> {
              if (cancelled[0]) return;
              if (failure == null) {
                context.replied(new Decoder(answer.toBytes()));
              } else {
                var refused = (RefusedException) Refusals.unwrap(failure);
                context.refused(refused.refusal(), refused.isInDoubt());
              }
            }));
    return () -> {
      cancelled[0] = true;
      reply.cancel(false);
    };
  }

  @Override
  public @Nullable String forwardsTo(int shard) {
    return queues.forwardsTo(new Part(shard, 0)).orElse(null);
  }
}
