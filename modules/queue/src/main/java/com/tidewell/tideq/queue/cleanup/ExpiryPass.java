package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import com.tidewell.tideq.stream.Sleep;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finishes, one by one, the expired messages that a floor cannot reach: those behind one with a
 * long delay, whose retention starts later. All who need that wait for one pass.
 */
final class ExpiryPass {
  private static final int STEPS_PER_TURN = 1024;

  private final Stores stores;
  private final QueueView view;
  private final long cutOffMillis;
  private final List<Consumer<Boolean>> waiting = new ArrayList<>();
  private long after;

  private ExpiryPass(Stores stores, QueueView view, long cutOffMillis) {
    this.stores = stores;
    this.view = view;
    this.cutOffMillis = cutOffMillis;
  }

  /** False means "not known", or that there is more to do than a call should wait for. */
  static void run(Stores stores, QueueView view, long cutOffMillis, Consumer<Boolean> done) {
    var running = view.sweepState().expiryPass;
    if (running != null) {
      running.waiting.add(sure -> done.accept(sure && running.cutOffMillis >= cutOffMillis));
      return;
    }
    var pass = new ExpiryPass(stores, view, cutOffMillis);
    view.sweepState().expiryPass = pass;
    pass.waiting.add(done);
    pass.turn();
  }

  private void turn() {
    if (view.isDiscarded()
        || !stores.isLeader()
        || cutOffMillis > Retention.cutOffMillis(stores, view)) {
      end(false);
      return;
    }
    var expired = new LongArrayList();
    for (int steps = 0; steps < STEPS_PER_TURN && after != Sleep.NEVER; steps++) {
      long from = view.nextAwake(after + 1);
      after = stores.stream().sleep().nextStartedBefore(view.subject(), from - 1, cutOffMillis);
      if (after != Sleep.NEVER && view.stateOf(after) != null) expired.add(after);
    }
    Gather.<Long, Boolean>all(expired, this::finish, all -> endTurn(!all.contains(false)));
  }

  /** A message on the move is left to arrive, as it is under a floor. */
  private void finish(long sequence, Consumer<Boolean> done) {
    var candidate = Candidate.of(stores, view, sequence);
    if (candidate == null) {
      done.accept(true);
      return;
    }
    stores.put(
        view.subject(),
        sequence,
        candidate.record.expire(stores.stateMillis()),
        Replica.NO_DEADLINE,
        WriteListener.of(outcome -> {
          boolean written = outcome instanceof WriteOutcome.Written;
          if (written && !view.isDiscarded())
            stores.mishaps().expiredMessages.count(view.subject());
          done.accept(written);
        }));
  }

  private void endTurn(boolean sure) {
    if (!sure || after == Sleep.NEVER) {
      end(sure);
    } else {
      tell(false);
      stores.loop().schedule(1, this::turn);
    }
  }

  private void end(boolean sure) {
    view.sweepState().expiryPass = null;
    if (sure) view.sweepState().expiredBeforeMillis = cutOffMillis;
    tell(sure);
  }

  private void tell(boolean sure) {
    var told = List.copyOf(waiting);
    waiting.clear();
    told.forEach(done -> done.accept(sure));
  }
}
