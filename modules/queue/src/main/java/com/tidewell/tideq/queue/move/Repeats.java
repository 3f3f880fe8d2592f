package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import java.util.function.Consumer;

/** Hurries the moves and copies that another shard's loss has undone, and tells it what is left. */
public final class Repeats {
  private static final long POLL_MILLIS = 50;
  private static final int POLLS = 40;

  private final Shard shard;

  public Repeats(Shard shard) {
    this.shard = shard;
  }

  public void await(ShardExchange exchange, Call.RepeatMoves call) {
    await(exchange, new Debts.Loss(call.targetShard(), call.losses()), POLLS);
  }

  private void await(ShardExchange exchange, Debts.Loss loss, int pollsLeft) {
    hurry(
        exchange,
        loss,
        debts -> {
          if (debts.areNone()) exchange.answer(new Reply.Done());
          else if (pollsLeft == 0) exchange.refuse(Refusal.OVERLOADED);
          else
            shard.stores().loop().schedule(POLL_MILLIS, () -> await(exchange, loss, pollsLeft - 1));
        });
  }

  public void list(ShardExchange exchange, Call.ListOwed call) {
    var loss = new Debts.Loss(call.targetShard(), call.losses());
    hurry(exchange, loss, debts -> exchange.answer(debts.toReply()));
  }

  /** An earlier leader may have delivered publishes that this one's stream has yet to apply. */
  private void hurry(ShardExchange exchange, Debts.Loss loss, Consumer<Debts> done) {
    var stores = shard.stores();
    Runnable collect =
        () -> {
          if (shard.leads() && !shard.views().areSuspended()) done.accept(collect(loss));
          else exchange.retry();
        };
    stores.barriers(exchange.ifSure(() -> stores.loop().execute(collect)));
  }

  private Debts collect(Debts.Loss loss) {
    var debts = new Debts(loss);
    shard.settler().hurry(debts);
    shard.mover().addDoubts(debts);
    if (shard.views().areAllLoaded()) shard.fanouts().hurry(debts);
    else debts.addUnknown();
    return debts;
  }
}
