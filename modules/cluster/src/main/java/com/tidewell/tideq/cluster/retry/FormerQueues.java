package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Asks the shards of deleted queues, from one loop, whether a call has been there. */
public final class FormerQueues {
  private static final long BRIEF_MILLIS = 1_000;
  private static final Reply OVERTAKEN = new Reply.Refused(Refusal.OVERTAKEN);

  private final Router router;

  public FormerQueues(Router router) {
    this.router = router;
  }

  /** A queue whose shard was lost cannot say, nor can one that has only locked the call out. */
  public void findPurge(
      Job<Trace> job,
      List<FormerQueue> former,
      LongFunction<DedupKey> keyFor,
      @Nullable DedupKey byName) {
    record LookUp(Part part, Call.FindPurge call) {}
    var lookUps = new ArrayList<LookUp>();
    for (var queue : former) {
      var key = keyFor.apply(queue.first().subject());
      for (int width : queue.widths())
        lookUps.add(
            new LookUp(queue.first(), new Call.FindPurge(WideCalls.atWidth(key, width), byName)));
    }
    Gather.<LookUp, Reply>all(
        lookUps,
        (each, done) -> router.call(each.part, 0, each.call, Job.PATIENCE_MILLIS, done),
        replies -> {
          if (replies.stream()
              .anyMatch(
                  reply -> reply instanceof Reply.Refused(var why) && why != Refusal.STALE_ROUTE))
            job.refuse(Refusal.UNAVAILABLE);
          else if (replies.stream()
              .anyMatch(
                  reply -> reply instanceof Reply.Found found && found.sequences().getFirst() > 0))
            job.succeed(Trace.FOUND);
          else if (replies.stream()
              .allMatch(reply -> reply instanceof Reply.Found found && !found.has(0)))
            job.succeed(Trace.ABSENT);
          else job.succeed(Trace.UNKNOWN);
        });
  }

  /** Every part hears of a receive's retry, so the first can speak for a wide queue. */
  public CompletableFuture<Boolean> findRetry(
      List<FormerQueue> former, LongUnaryOperator attemptFor, long stamp) {
    var parts =
        former.reversed().stream()
            .limit(NoteRow.LAST_OF_A_NAME)
            .map(FormerQueue::first)
            .filter(part -> !router.hasStalled(part))
            .toList();
    var found = new CompletableFuture<Boolean>();
    Gather.<Part, Reply>all(
        parts,
        (part, done) -> {
          var call = new Call.FindClaim(attemptFor.applyAsLong(part.subject()), stamp);
          router.call(part, 0, call, BRIEF_MILLIS, done);
        },
        replies -> found.complete(replies.contains(OVERTAKEN)));
    return found;
  }
}
