package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.api.WidePolls;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One ReceiveMessage, which keeps its wait and its attempt ID if its route turns out stale. */
final class Receiving {
  private static final int QUEUES_OWN = -1;

  /** A long poll stays this long at a part of a wide queue, before it waits for a turn. */
  private static final int STAY_MILLIS = 5;

  /**
   * A message costs one call if it meets a poll at its part, and three or more by a turn. So a new
   * poll stays longer for each that is waiting for a turn: those cover the other parts meanwhile.
   */
  private static final int STAY_MILLIS_PER_WAITING = 20;

  private static final int LONGEST_STAY_MILLIS = 500;

  private final Exchange exchange;
  private final int max;
  private final int visibilitySeconds;
  private final int waitSeconds;
  private final String attemptId;
  private final MessageView view;
  private boolean triedBefore;

  /** These two are set anew for each route. */
  private long attempt;

  private boolean replay;

  Receiving(Exchange exchange) {
    this.exchange = exchange;
    var params = exchange.params();
    max = params.integer("MaxNumberOfMessages", 1, Limits.MAX_BATCH_ENTRIES, 1);
    visibilitySeconds =
        params.integer("VisibilityTimeout", 0, Limits.MAX_VISIBILITY_SECONDS, QUEUES_OWN);
    waitSeconds = params.integer("WaitTimeSeconds", 0, Limits.MAX_WAIT_SECONDS, QUEUES_OWN);
    attemptId = params.optionalId("ReceiveRequestAttemptId");
    view = MessageView.asRequested(exchange);
  }

  CompletableFuture<Result> run(Queue queue) {
    var keys = exchange.context().keys();
    boolean named = !attemptId.isEmpty() && queue.settings().rules().fifo();
    attempt =
        named
            ? keys.namedReceive(queue, exchange.account(), attemptId)
            : keys.unnamedReceive(queue, exchange.invocation());
    replay = named || exchange.invocation().mayReplay() || triedBefore;
    triedBefore = true;
    int width = queue.parts().size();
    if (width == 1) {
      var part = queue.parts().getFirst();
      return exchange
          .call(queue, part, call(queue, waitLeftMillis(queue)))
          .thenApply(reply -> answer(queue, part, reply.messages()));
    }
    return replay ? askWhereClaimed(queue) : ask(queue, 0);
  }

  /** Another part may have messages by now, and then the earlier claim would stay hidden. */
  private CompletableFuture<Result> askWhereClaimed(Queue queue) {
    int width = queue.parts().size();
    return WideCalls.onEveryPart(exchange, queue, new Call.FindClaim(attempt))
        .thenCompose(found -> {
          int first =
              IntStream.range(0, width)
                  .filter(asked -> found.get(Math.floorMod(attempt + asked, width)).has(0))
                  .findFirst()
                  .orElse(0);
          return ask(queue, first);
        });
  }

  /** The attempt picks the part that is asked first, so that none of them starves. */
  private CompletableFuture<Result> ask(Queue queue, int first) {
    if (waitLeftMillis(queue) == 0) return askInTurn(queue, first, 0);
    var part = partAt(queue, attempt + first);
    return exchange
        .call(queue, part, call(queue, firstStayMillis(queue)))
        .thenCompose(reply -> answerOrWait(queue, part, reply));
  }

  private int firstStayMillis(Queue queue) {
    int covered = STAY_MILLIS_PER_WAITING * exchange.context().widePolls().waiting(queue);
    return Math.min(Math.min(STAY_MILLIS + covered, LONGEST_STAY_MILLIS), waitLeftMillis(queue));
  }

  private CompletableFuture<Result> answerOrWait(Queue queue, Part asked, Reply.Messages reply) {
    if (!reply.messages().isEmpty()) return completedFuture(answer(queue, asked, reply.messages()));
    if (waitLeftMillis(queue) == 0) return askInTurn(queue, 0, 0);
    return exchange
        .awaitTurn(queue, waitLeftMillis(queue))
        .thenCompose(turn -> turn.isEmpty() ? askInTurn(queue, 0, 0) : take(queue, turn.get()));
  }

  private CompletableFuture<Result> take(Queue queue, WidePolls.Turn turn) {
    return exchange
        .call(queue, turn.part(), call(queue, STAY_MILLIS))
        .whenComplete((reply, _) -> turn.end(reply != null && reply.messages().isEmpty()))
        .thenCompose(reply -> answerOrWait(queue, turn.part(), reply));
  }

  /** A receive is empty only after every part was. */
  private CompletableFuture<Result> askInTurn(Queue queue, int first, int asked) {
    var part = partAt(queue, attempt + first + asked);
    return exchange
        .call(queue, part, call(queue, 0))
        .thenCompose(reply ->
            reply.messages().isEmpty() && asked + 1 < queue.parts().size()
                ? askInTurn(queue, first, asked + 1)
                : completedFuture(answer(queue, part, reply.messages())));
  }

  private static Part partAt(Queue queue, long position) {
    return queue.parts().get(Math.floorMod(position, queue.parts().size()));
  }

  private Call.Receive call(Queue queue, int waitMillis) {
    int hideSeconds =
        visibilitySeconds == QUEUES_OWN ? queue.settings().visibilitySeconds() : visibilitySeconds;
    return new Call.Receive(max, hideSeconds, waitMillis, attempt, replay);
  }

  private int waitLeftMillis(Queue queue) {
    int seconds = waitSeconds == QUEUES_OWN ? queue.settings().waitSeconds() : waitSeconds;
    return (int) Math.max(0, 1000L * seconds - exchange.elapsedMillis());
  }

  private Result answer(Queue queue, Part part, List<Message> messages) {
    var items = new ArrayList<Result>(messages.size());
    for (var message : messages) {
      items.add(out -> {
        out.text("MessageId", view.id(part, message));
        out.text("ReceiptHandle", ReceiptEntry.handle(exchange.context().handles(), part, message));
        view.write(out, queue, part, message);
      });
    }
    return out -> {
      if (!items.isEmpty()) out.structures("Messages", "Message", items);
    };
  }
}
