package com.tidewell.tideq.gateway.actions.message;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.wide.WideCalls;
import com.tidewell.tideq.wide.WidePolls;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The search of a wide queue's parts, for a receive that its first call does not settle. */
record WideReceive(Exchange exchange, Receive receive, Queue queue, long attempt, long stamp) {
  /** A long poll stays this long at a part of a wide queue, before it waits for a turn. */
  private static final int STAY_MILLIS = 5;

  /**
   * A message costs one call if it meets a poll at its part, and three or more by a turn. So a new
   * poll stays longer for each that is waiting for a turn: those cover the other parts meanwhile.
   */
  private static final int STAY_MILLIS_PER_WAITING = 20;

  private static final int LONGEST_STAY_MILLIS = 500;
  private static final int WITNESS_MILLIS = 1_000;

  /** The last reply, and the part that gave it. */
  record Found(Part part, Reply.Messages reply) {}

  static int firstStayMillis(WidePolls polls, Queue queue, int waitLeftMillis) {
    if (waitLeftMillis == 0) return 0;
    int covered = STAY_MILLIS_PER_WAITING * polls.waiting(queue);
    return Math.min(Math.min(STAY_MILLIS + covered, LONGEST_STAY_MILLIS), waitLeftMillis);
  }

  /**
   * Another part may have messages by now, and then the earlier claim would stay hidden.
   *
   * @param needsAll false for what may well be a first attempt, which no part that is down may hold
   *     up
   */
  CompletableFuture<Found> askWhereClaimed(boolean needsAll) {
    var calls = exchange.context().backend().calls();
    var offsets =
        IntStream.range(0, queue.parts().size())
            .filter(offset -> needsAll || !calls.isDown(partAt(offset)))
            .boxed()
            .toList();
    var parts = offsets.stream().map(this::partAt).toList();
    return WideCalls.onEach(exchange.shards(), queue, parts, new Call.FindClaim(attempt, stamp))
        .thenCompose(found -> {
          int first =
              IntStream.range(0, offsets.size())
                  .filter(asked -> found.get(asked).has(0))
                  .map(offsets::get)
                  .findFirst()
                  .orElseGet(() -> next(0, 0L));
          int stayMillis =
              firstStayMillis(exchange.context().widePolls(), queue, receive.waitLeftMillis());
          return ask(partAt(first), stayMillis)
              .thenCompose(reply -> afterFirst(first, stayMillis, reply));
        });
  }

  /**
   * Any part that the queue had at its narrowest can tell, since a retry asks them all. A receive
   * goes on without an answer, or a part that is down would keep the others' messages from workers.
   */
  CompletableFuture<Boolean> wasRetriedBeforeWidening() {
    var formerParts = queue.parts().subList(0, Collections.min(queue.formerWidths()));
    var calls = exchange.context().backend().calls();
    var witnesses = formerParts.stream().filter(part -> !calls.hasStalled(part)).toList();
    if (witnesses.isEmpty()) return completedFuture(false);
    var witness = witnesses.get(Math.floorMod(attempt, witnesses.size()));
    var answer =
        exchange
            .backend()
            .queues()
            .call(queue, witness, new Call.FindClaim(attempt, stamp))
            .handle((_, failure) -> failure != null && Refusals.is(failure, Refusal.OVERTAKEN));
    var limit = exchange.backend().loop().schedule(WITNESS_MILLIS, () -> answer.complete(false));
    return answer.whenComplete((_, _) -> limit.cancel());
  }

  /** Goes on from the first part's reply. That part is counted from the attempt's own. */
  CompletableFuture<Found> afterFirst(int first, int stayMillis, Reply.Messages reply) {
    return stayMillis == 0 ? answerOrAskNext(first, 0L, reply) : answerOrWait(partAt(first), reply);
  }

  /**
   * The offset of the part to ask next. Silent ones come last, so that they hold up no receive that
   * another could serve.
   *
   * @param asked a bit for each offset that has been asked, which must not be all
   */
  int next(int from, long asked) {
    int width = queue.parts().size();
    int silent = -1;
    for (int step = 0; step < width; step++) {
      int offset = (from + step) % width;
      if ((asked & 1L << offset) != 0) continue;
      if (!isSilent(partAt(offset))) return offset;
      if (silent < 0) silent = offset;
    }
    return silent;
  }

  private boolean isSilent(Part part) {
    return exchange.context().backend().calls().isSilent(part);
  }

  private CompletableFuture<Found> answerOrWait(Part asked, Reply.Messages reply) {
    if (!reply.messages().isEmpty()) return completedFuture(new Found(asked, reply));
    if (receive.waitLeftMillis() == 0) return askInTurn(0, 0L);
    return exchange
        .shards()
        .awaitTurn(queue, receive.waitLeftMillis())
        .thenCompose(turn -> turn.isEmpty() ? askInTurn(0, 0L) : take(turn.get()));
  }

  private CompletableFuture<Found> take(WidePolls.Turn turn) {
    return ask(turn.part(), STAY_MILLIS)
        .whenComplete((reply, _) ->
            turn.end(reply == null ? isSilent(turn.part()) : reply.messages().isEmpty()))
        .thenCompose(reply -> answerOrWait(turn.part(), reply));
  }

  CompletableFuture<Found> askInTurn(int from, long asked) {
    int offset = next(from, asked);
    return ask(partAt(offset), 0).thenCompose(reply -> answerOrAskNext(offset, asked, reply));
  }

  /** Asks each part once. It fails as one of them did only if none has a message to show. */
  CompletableFuture<Found> askPastUnreadable(Throwable refusal, long asked) {
    if (Long.bitCount(asked) == queue.parts().size()) return failedFuture(refusal);
    int offset = next(0, asked);
    return ask(partAt(offset), 0)
        .exceptionallyCompose(failure ->
            Refusals.isOnlyUnreadable(failure)
                ? completedFuture(new Reply.Messages(List.of()))
                : failedFuture(failure))
        .thenCompose(reply ->
            reply.messages().isEmpty()
                ? askPastUnreadable(refusal, asked | 1L << offset)
                : completedFuture(new Found(partAt(offset), reply)));
  }

  /** A receive is empty only after every part was. */
  private CompletableFuture<Found> answerOrAskNext(
      int offset, long askedBefore, Reply.Messages reply) {
    long asked = askedBefore | 1L << offset;
    return reply.messages().isEmpty() && Long.bitCount(asked) < queue.parts().size()
        ? askInTurn(offset, asked)
        : completedFuture(new Found(partAt(offset), reply));
  }

  private CompletableFuture<Reply.Messages> ask(Part part, int waitMillis) {
    return exchange.shards().call(queue, part, receive.toRecord(waitMillis));
  }

  private Part partAt(int offset) {
    return queue.parts().get(Math.floorMod(attempt + offset, queue.parts().size()));
  }
}
