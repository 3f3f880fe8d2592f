package com.tidewell.tideq.queue.move;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the messages that a count, metric, listing or read must leave out, though they are still in
 * flight in their view. The target of a move has the message before its source hears of that. It
 * may have deleted it by then, or have passed it round a cycle. Only the target can tell.
 */
public final class Departed {
  private record Batch(Part target, boolean isFormer) {}

  private final Stores stores;
  private final Mover mover;
  private final MoveCalls calls;

  public Departed(Stores stores, Mover mover, MoveCalls calls) {
    this.stores = stores;
    this.mover = mover;
    this.calls = calls;
  }

  /**
   * Gives those of the shown messages that have arrived elsewhere, or ends the call if a target is
   * silent. It must be called in the turn that reads the view, and usually answers at once.
   */
  public void find(
      ShardExchange exchange, QueueView view, LongPredicate isShown, Consumer<Set<Long>> next) {
    ask(
        view,
        isShown,
        arrived -> {
          if (!exchange.isOpen()) return;
          if (arrived != null) next.accept(arrived);
          else if (!stores.isLeader() || view.isDiscarded() || inDoubt(view, isShown).isEmpty())
            exchange.retry();
          else exchange.refuse(Refusal.UNAVAILABLE);
        });
  }

  /** The same for a call that can do without this queue. It gives null if a target is silent. */
  public void ask(QueueView view, LongPredicate isShown, Consumer<@Nullable Set<Long>> next) {
    var batches =
        inDoubt(view, isShown).stream()
            .map(each ->
                Invariant.present(Move.read(stores, view.subject(), each), "a live message"))
            .collect(
                groupingBy(
                    move -> new Batch(move.record().target(), move.record().isFormerMove()),
                    LinkedHashMap::new,
                    toList()));
    var arrived = new HashSet<Long>();
    Gather.<List<Move>, Boolean>all(
        batches.values(),
        (moves, answered) ->
            calls.find(
                view.subject(),
                moves,
                reply -> {
                  if (reply instanceof Reply.Moves found) {
                    for (int i = 0; i < moves.size(); i++) {
                      if (!found.arrivals().get(i).isAbsent()) arrived.add(moves.get(i).sequence());
                    }
                  }
                  answered.accept(reply instanceof Reply.Moves);
                }),
        answers -> next.accept(answers.contains(false) ? null : arrived));
  }

  private List<Long> inDoubt(QueueView view, LongPredicate isShown) {
    return mover.mayHaveArrived(view).stream()
        .filter(sequence -> sequence > view.floor() && isShown.test(sequence))
        .toList();
  }
}
