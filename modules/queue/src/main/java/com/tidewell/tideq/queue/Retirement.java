package com.tidewell.tideq.queue;

import com.tidewell.tideq.queue.MessageState.Finished;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.queue.MessageState.Moving;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.Revisioned;
import com.tidewell.tideq.state.Write;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Removes the records of released messages, five minutes after they finished.
 *
 * <p>Usually the oldest records all go together: the floor is raised over them, which makes them
 * unchangeable, and one write retires the range. Those behind a message that is still alive go one
 * by one, each at the revision seen.
 */
final class Retirement {
  /** The least time between two searches of one queue, so that each finds a good batch. */
  private static final long INTERVAL_MILLIS = 60_000;

  private final Stores stores;

  Retirement(Stores stores) {
    this.stores = stores;
  }

  /**
   * Searches on if it is time, and returns whether it did.
   *
   * @param begin gives what to run when a write has its outcome
   */
  boolean step(QueueView view, Quota budget, Supplier<Runnable> begin) {
    var chores = view.chores();
    long nowMillis = stores.stateMillis();
    boolean due = chores.retireAfter != 0 || nowMillis >= chores.retireMillis;
    if (budget.isSpent() || !(due || view.profile().dropped())) return false;
    if (chores.retireAfter == 0) beginSearch(view, nowMillis);
    var search = new Search(view, budget, nowMillis);
    long space = Spaces.messages(view.subject());
    long after = chores.retireAfter;
    chores.retireAfter = 0;
    stores.state().scan(space, after, search);
    for (var write : search.singles) write(view, write, begin.get());
    if (search.prefixThrough != 0) retirePrefix(view, search.prefixThrough, begin.get());
    return true;
  }

  private void retirePrefix(QueueView view, long last, Runnable ended) {
    stores.raiseFloor(
        view.subject(),
        last,
        raised -> {
          if (raised)
            write(view, new Write.RetireClosed(Spaces.messages(view.subject()), last), ended);
          else tryAgainLater(view, ended);
        });
  }

  private static void beginSearch(QueueView view, long nowMillis) {
    var chores = view.chores();
    chores.retireMillis = Chores.NEVER;
    if (nowMillis < chores.nextSettledMillis) return;
    chores.settledThrough = chores.nextSettledThrough;
    chores.nextSettledThrough = view.visible().tailAfter();
    chores.nextSettledMillis = nowMillis + Chores.KEEP_FINISHED_MILLIS;
  }

  private void write(QueueView view, Write write, Runnable ended) {
    stores.write(
        write,
        Replica.NO_DEADLINE,
        outcome -> {
          if (outcome instanceof WriteOutcome.Failed) tryAgainLater(view, ended);
          else ended.run();
        });
  }

  private void tryAgainLater(QueueView view, Runnable ended) {
    view.chores().retireBy(stores.stateMillis() + INTERVAL_MILLIS);
    ended.run();
  }

  private final class Search implements java.util.function.BiPredicate<Long, Revisioned> {
    private final QueueView view;
    private final Chores chores;
    private final Quota budget;
    private final long nowMillis;
    private final long releasedThrough;
    private final List<Write> singles = new ArrayList<>();
    private boolean inPrefix;
    private long prefixThrough;

    Search(QueueView view, Quota budget, long nowMillis) {
      this.view = view;
      this.chores = view.chores();
      this.budget = budget;
      this.nowMillis = nowMillis;
      this.releasedThrough = stores.stream().releasedThrough(view.subject());
      this.inPrefix = chores.retireAfter == 0;
    }

    @Override
    public boolean test(Long key, Revisioned record) {
      long dueMillis = dueMillis(key, record);
      boolean due = dueMillis <= nowMillis && stores.stream().isReleased(view.subject(), key);
      inPrefix &= due && key <= releasedThrough;
      if (inPrefix) {
        prefixThrough = key;
      } else if (due) {
        singles.add(new Write.Retire(Spaces.messages(view.subject()), key, record.revision()));
      } else if (dueMillis != Chores.NEVER) {
        chores.retireBy(Math.max(dueMillis, nowMillis + INTERVAL_MILLIS));
        if (key > chores.settledThrough) return false;
      }
      budget.take(1);
      if (!budget.isSpent()) return true;
      if (inPrefix) chores.retireBy(nowMillis);
      else chores.retireAfter = key;
      return false;
    }

    private long dueMillis(long key, Revisioned record) {
      return switch (MessageState.of(record)) {
        // A deleted queue answers no repeated delete.
        case Finished _ when view.profile().dropped() -> nowMillis;
        case Finished finished -> finished.finishedMillis() + Chores.KEEP_FINISHED_MILLIS;
        case Leased _ -> key <= view.floor() ? nowMillis : Chores.NEVER;
        case Moving _ -> Chores.NEVER;
      };
    }
  }
}
