package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One ReceiveMessage, which keeps its wait and its attempt ID if its route turns out stale. */
final class Receiving {
  private static final int QUEUES_OWN = -1;

  /** A wide queue's receive waits at one part for twice as long each time, within these bounds. */
  private static final int FIRST_WIDE_WAIT_MILLIS = 8;

  private static final int MOST_WIDE_WAIT_MILLIS = 200;

  private final Exchange exchange;
  private final int max;
  private final int visibilitySeconds;
  private final int waitSeconds;
  private final String attemptId;
  private final MessageView view;
  private boolean triedBefore;
  private int wideWaitMillis = FIRST_WIDE_WAIT_MILLIS;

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
    long attempt =
        named
            ? keys.namedReceive(queue, exchange.account(), attemptId)
            : keys.unnamedReceive(queue, exchange.invocation());
    // A false match would hand a message to two workers, so an invocation ID counts only in a
    // retry.
    boolean replay = named || exchange.invocation().isRetry() || triedBefore;
    triedBefore = true;
    int width = queue.parts().size();
    if (width == 1) {
      var part = queue.parts().getFirst();
      return exchange
          .call(queue, part, call(queue, waitLeftMillis(queue), attempt, replay))
          .thenApply(reply -> answer(queue, part, reply.messages()));
    }
    if (replay) return askWhereClaimed(queue, attempt);
    boolean waitsFirst =
        waitLeftMillis(queue) > 0 && exchange.context().emptyQueues().includes(queue, nowMillis());
    return ask(queue, attempt, false, waitsFirst ? -1 : 0);
  }

  /** Another part may have messages by now, and then the earlier claim would stay hidden. */
  private CompletableFuture<Result> askWhereClaimed(Queue queue, long attempt) {
    int width = queue.parts().size();
    return WideCalls.onEveryPart(exchange, queue, new Call.FindClaim(attempt))
        .thenCompose(found -> {
          int first =
              IntStream.range(0, width)
                  .filter(asked -> found.get(Math.floorMod(attempt + asked, width)).has(0))
                  .findFirst()
                  .orElse(0);
          return ask(queue, attempt, true, first);
        });
  }

  /**
   * Asks the parts in rounds, from one that the attempt picks, so that none of them starves.
   * Between rounds it waits a little at one part, each time the next. Only an empty round ends it.
   *
   * @param asked -1 to begin with such a wait
   */
  private CompletableFuture<Result> ask(Queue queue, long attempt, boolean replay, int asked) {
    int width = queue.parts().size();
    int step = Math.floorMod(asked, width + 1);
    var part = queue.parts().get(Math.floorMod(attempt + asked, width));
    int waitMillis = step == width ? Math.min(waitLeftMillis(queue), wideWaitMillis) : 0;
    if (step == width) wideWaitMillis = Math.min(2 * wideWaitMillis, MOST_WIDE_WAIT_MILLIS);
    return exchange
        .call(queue, part, call(queue, waitMillis, attempt, replay))
        .thenCompose(reply -> {
          boolean allEmpty = reply.messages().isEmpty() && step == width - 1;
          if (allEmpty) exchange.context().emptyQueues().note(queue, nowMillis());
          boolean finished =
              !reply.messages().isEmpty() || (allEmpty && waitLeftMillis(queue) == 0);
          return finished
              ? completedFuture(answer(queue, part, reply.messages()))
              : ask(queue, attempt, replay, asked + 1);
        });
  }

  private Call.Receive call(Queue queue, int waitMillis, long attempt, boolean replay) {
    int hideSeconds =
        visibilitySeconds == QUEUES_OWN ? queue.settings().visibilitySeconds() : visibilitySeconds;
    return new Call.Receive(max, hideSeconds, waitMillis, attempt, replay);
  }

  private int waitLeftMillis(Queue queue) {
    int seconds = waitSeconds == QUEUES_OWN ? queue.settings().waitSeconds() : waitSeconds;
    return (int) Math.max(0, 1000L * seconds - exchange.elapsedMillis());
  }

  private long nowMillis() {
    return exchange.context().backend().loop().nowMillis();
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
