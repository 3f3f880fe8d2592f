package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.MessageState.Finished;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.state.Revisioned;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and visibility changes. The latest receipt leads straight to a swap, whose commit proves
 * the verdict. Any other is judged on a read, and so only after a barrier.
 */
final class Receipts {
  private static final long MAX_HIDDEN_MILLIS = 43_200_000;

  /** Stands for a delete where a visibility timeout would be. */
  private static final int DELETE = -1;

  private final Shard shard;
  private final Stores stores;

  Receipts(Shard shard) {
    this.shard = shard;
    this.stores = shard.stores();
  }

  void delete(Exchange exchange, Call.Delete call) {
    var verdicts = verdicts(exchange, call.receipts().size());
    for (int i = 0; i < call.receipts().size(); i++) {
      new Use(exchange, call.receipts().get(i), DELETE, verdicts.slot(i)).start();
    }
  }

  void changeVisibility(Exchange exchange, Call.ChangeVisibility call) {
    var verdicts = verdicts(exchange, call.changes().size());
    for (int i = 0; i < call.changes().size(); i++) {
      var change = call.changes().get(i);
      new Use(exchange, change.receipt(), Math.max(0, change.visibilitySeconds()), verdicts.slot(i))
          .start();
    }
  }

  private static Gather<Verdict> verdicts(Exchange exchange, int count) {
    return new Gather<>(count, all -> exchange.answer(new Reply.Verdicts(all)));
  }

  /** One use of one receipt. */
  private final class Use {
    private final Exchange exchange;
    private final Receipt receipt;
    private final int visibilitySeconds;
    private final Consumer<Verdict> done;

    Use(Exchange exchange, Receipt receipt, int visibilitySeconds, Consumer<Verdict> done) {
      this.exchange = exchange;
      this.receipt = receipt;
      this.visibilitySeconds = visibilitySeconds;
      this.done = done;
    }

    void start() {
      exchange.enter(view -> decide(view, false));
    }

    private void decide(QueueView view, boolean confirmed) {
      var seen = receipt.sequence() < 1 ? null : stores.record(view.subject(), receipt.sequence());
      var state = seen == null ? null : MessageState.of(seen);
      var verdict = judge(view, state);
      if (verdict != Verdict.STALE_RECEIPT && state instanceof Leased lease)
        swap(view, seen, lease, verdict);
      else if (confirmed) answer(view, verdict);
      else exchange.confirmState(current -> decide(current, true));
    }

    private Verdict judge(QueueView view, @Nullable MessageState state) {
      return switch (state) {
        case Finished finished
            when finished.winner() != 0 && finished.winner() == receipt.claim() ->
            visibilitySeconds == DELETE ? Verdict.OK : Verdict.ALREADY_DELETED;
        case Leased lease
            when lease.claim() == receipt.claim() && receipt.sequence() > view.floor() ->
            judge(view, lease);
        case null -> Verdict.FORGOTTEN;
        default -> Verdict.STALE_RECEIPT;
      };
    }

    private Verdict judge(QueueView view, Leased lease) {
      if (view.rules().fifo() && lease.untilMillis() <= stores.stateMillis()) return Verdict.LAPSED;
      boolean tooLong =
          visibilitySeconds > 0 && untilMillis() > lease.claimedMillis() + MAX_HIDDEN_MILLIS;
      return tooLong ? Verdict.PAST_LIMIT : Verdict.OK;
    }

    /**
     * A refusal that rests on the time swaps too, and ends any replay. An earlier attempt, made
     * while there was still time, may not have committed yet, and must not win after all.
     */
    private MessageState next(Leased lease, Verdict verdict) {
      if (verdict != Verdict.OK) return lease.renewed(lease.untilMillis(), 0);
      return visibilitySeconds == DELETE
          ? new Finished(lease.claim(), stores.stateMillis())
          : lease.renewed(untilMillis(), 0);
    }

    private void swap(QueueView view, @Nullable Revisioned seen, Leased lease, Verdict verdict) {
      long deadlineMillis = exchange.request().deadline().stateMillis();
      exchange.markWritten();
      view.reserve(receipt.sequence());
      stores.put(
          view.subject(),
          receipt.sequence(),
          seen,
          next(lease, verdict),
          deadlineMillis,
          outcome -> {
            shard.unreserve(view, receipt.sequence());
            switch (outcome) {
              case WriteOutcome.Written _ -> answer(view, verdict);
              case WriteOutcome.Refused _ -> start();
              case WriteOutcome.Failed failed -> exchange.fail(failed.failure());
            }
          });
    }

    private void answer(QueueView view, Verdict verdict) {
      if (verdict == Verdict.STALE_RECEIPT
          || verdict == Verdict.FORGOTTEN
          || verdict == Verdict.LAPSED) stores.mishaps().refusedReceipts.count(view.subject());
      done.accept(verdict);
    }

    private long untilMillis() {
      return stores.stateMillis() + visibilitySeconds * 1000L;
    }
  }
}
