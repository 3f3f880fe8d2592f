package com.tidewell.tideq.queue.move;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.Stores;

/**
 * The source's side of the {@link Doorstep}: the batches whose answers this replica waits for.
 * Their moves have not been given up, unless by a later leader.
 */
public final class OpenBatches {
  private record Batch(long term, Call.ConfirmMoves name) {}

  private final Stores stores;
  private final Multiset<Batch> open = HashMultiset.create();

  OpenBatches(Stores stores) {
    this.stores = stores;
  }

  /** Returns what closes it. */
  Runnable open(Call.Move call, Part target) {
    var batch = new Batch(term(), Call.ConfirmMoves.of(call, target));
    open.add(batch);
    return () -> open.remove(batch);
  }

  public void confirm(ShardExchange exchange, Call.ConfirmMoves call) {
    Runnable answer =
        () -> {
          if (stores.isLeader() && open.contains(new Batch(term(), call)))
            exchange.answer(new Reply.Done());
          else exchange.refuse(Refusal.OVERTAKEN);
        };
    stores.state().replica().barrier(exchange.ifSure(answer));
  }

  private long term() {
    return stores.state().replica().term();
  }
}
