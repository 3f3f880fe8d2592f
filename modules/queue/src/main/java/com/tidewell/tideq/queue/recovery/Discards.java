package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes messages that no receive can claim, since their bodies are lost. Each is claimed for no
 * time and then finished, so that views see only what a worker could have done.
 */
public final class Discards {
  private final Shard shard;
  private final Stores stores;

  public Discards(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  /** See {@code Engine.discard}. */
  public void discard(long subject, List<Long> sequences, Consumer<Discarded> done) {
    stores.barriers(passed -> {
      var view = passed && shard.leads() ? shard.views().get(subject) : null;
      if (view == null || !stores.areConsistent()) {
        done.accept(Discarded.INTERRUPTED);
        return;
      }
      view.catchUpWithTime();
      if (view.isBehindTime()) {
        done.accept(Discarded.INTERRUPTED);
        return;
      }
      Gather.<Long, Discarded>all(
          sequences.stream().filter(each -> isVisible(view, each) || isMoved(view, each)).toList(),
          (sequence, finished) -> {
            if (isVisible(view, sequence)) claim(view, sequence, finished);
            else finishMoved(view, sequence, finished);
          },
          all -> done.accept(all.stream().reduce(Discarded.NONE, Discarded::plus)));
    });
  }

  private static boolean isVisible(QueueView view, long sequence) {
    return view.stateOf(sequence) == Message.State.VISIBLE;
  }

  private static boolean isMoved(QueueView view, long sequence) {
    var outbox = view.outbox();
    return outbox != null && outbox.next(sequence) == sequence;
  }

  private void finishMoved(QueueView view, long sequence, Consumer<Discarded> finished) {
    finish(view, sequence, view.context.read(view.subject(), sequence).revision(), finished);
  }

  private void claim(QueueView view, long sequence, Consumer<Discarded> finished) {
    var candidate = Candidate.of(stores, view, sequence);
    if (candidate == null) {
      finished.accept(Discarded.INTERRUPTED);
      return;
    }
    long nowMillis = stores.stateMillis();
    var lease = candidate.record.lease(nowMillis, nowMillis, 0, stores.loop().wallMillis());
    put(
        view,
        sequence,
        lease,
        outcome -> {
          if (outcome instanceof WriteOutcome.Written(long revision))
            finish(view, sequence, revision, finished);
          else finished.accept(Discarded.INTERRUPTED);
        });
  }

  private void finish(QueueView view, long sequence, long claim, Consumer<Discarded> finished) {
    var record = new MessageRecord();
    if (!stores.read(view.subject(), sequence, record) || record.revision() != claim) {
      finished.accept(Discarded.INTERRUPTED);
      return;
    }
    put(
        view,
        sequence,
        record.isPinned()
            ? record.endMove(stores.stateMillis())
            : record.delete(stores.stateMillis()),
        outcome -> finished.accept(resultOf(outcome)));
  }

  private static Discarded resultOf(WriteOutcome finishing) {
    return switch (finishing) {
      case WriteOutcome.Written _ -> new Discarded(1, Discarded.Ending.FINISHED);
      case WriteOutcome.Failed(var failure) when failure == Proposal.Failure.UNKNOWN ->
          Discarded.IN_DOUBT;
      default -> Discarded.INTERRUPTED;
    };
  }

  private void put(QueueView view, long sequence, MessageRecord next, Consumer<WriteOutcome> done) {
    stores.put(view.subject(), sequence, next, Replica.NO_DEADLINE, WriteListener.of(done));
  }
}
