package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import java.util.function.Consumer;

/** A call of the cluster's own. No key has signed it, and it pins no client's memory. */
record OwnCall(long arrivedMillis, Consumer<Reply> done) implements CallContext {
  @Override
  public Queue queue() {
    throw Invariant.broken("the cluster's own calls have no route to refresh");
  }

  @Override
  public long queueId() {
    return Queue.NO_ID;
  }

  @Override
  public long account() {
    return 0;
  }

  @Override
  public String keyId() {
    return "";
  }

  @Override
  public long pinnedBytes() {
    return 0;
  }

  @Override
  public void replied(Decoder reply) {
    done.accept(Reply.decode(reply));
  }

  @Override
  public void refused(Refusal refusal, boolean inDoubt) {
    done.accept(new Reply.Refused(refusal));
  }
}
