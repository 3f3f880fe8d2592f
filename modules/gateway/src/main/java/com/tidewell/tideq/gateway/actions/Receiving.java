package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One ReceiveMessage, which keeps its wait and its attempt ID if its route turns out stale. */
final class Receiving {
  private static final int QUEUES_OWN = -1;

  /** How long a wide queue's receive waits at one part before it looks at the others again. */
  private static final int WIDE_WAIT_MILLIS = 200;

  private final Exchange exchange;
  private final int max;
  private final int visibilitySeconds;
  private final int waitSeconds;
  private final String attemptId;
  private final MessageView view;
  private boolean triedBefore;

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
    return ask(queue, attempt, replay, 0);
  }

  /** Asks the parts in turn, from one that the attempt picks, so that none of them starves. */
  private CompletableFuture<Result> ask(Queue queue, long attempt, boolean replay, int asked) {
    var settings = queue.settings();
    int width = queue.parts().size();
    var part = queue.parts().get(Math.floorMod(attempt + asked, width));
    int leftMillis =
        (int)
            Math.max(
                0,
                1000L * (waitSeconds == QUEUES_OWN ? settings.waitSeconds() : waitSeconds)
                    - exchange.elapsedMillis());
    boolean endsRound = (asked + 1) % width == 0;
    int waitMillis =
        width == 1 ? leftMillis : endsRound ? Math.min(leftMillis, WIDE_WAIT_MILLIS) : 0;
    int hideSeconds =
        visibilitySeconds == QUEUES_OWN ? settings.visibilitySeconds() : visibilitySeconds;
    return exchange
        .call(queue, part, new Call.Receive(max, hideSeconds, waitMillis, attempt, replay))
        .thenCompose(reply -> {
          boolean finished = !reply.messages().isEmpty() || (endsRound && waitMillis == leftMillis);
          return finished
              ? completedFuture(answer(queue, part, reply.messages()))
              : ask(queue, attempt, replay, asked + 1);
        });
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
