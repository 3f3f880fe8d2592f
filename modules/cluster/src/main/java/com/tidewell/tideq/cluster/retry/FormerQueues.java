package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.retry.NoteRow.Note;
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

  /**
   * Whether a retry of the receive may have reached one of those queues. Where a queue cannot say,
   * the receive's age decides: a retry there would have come before the deletion.
   *
   * <p>A name keeps one note more than are asked, which so stands for all that were dropped.
   */
  public CompletableFuture<Boolean> findRetry(
      List<Note> deletions, LongUnaryOperator attemptFor, long stamp, long signedSeconds) {
    var asked = new ArrayList<Note>();
    int newer = 0;
    for (var note : deletions.reversed()) {
      if (newer++ < NoteRow.LAST_OF_A_NAME && !router.hasStalled(witness(note))) asked.add(note);
      else if (note.asDeletion().follows(signedSeconds))
        return CompletableFuture.completedFuture(true);
    }
    var found = new CompletableFuture<Boolean>();
    Gather.<Note, Boolean>all(
        asked,
        (note, done) -> {
          var part = witness(note);
          var call = new Call.FindClaim(attemptFor.applyAsLong(part.subject()), stamp);
          router.call(
              part,
              0,
              call,
              BRIEF_MILLIS,
              reply -> done.accept(mayShowRetry(reply, note, signedSeconds)));
        },
        answers -> found.complete(answers.contains(true)));
    return found;
  }

  /** A deleted queue that has no note of a retry refuses the route. */
  private static boolean mayShowRetry(Reply reply, Note deletion, long signedSeconds) {
    if (!(reply instanceof Reply.Refused(var why)) || why == Refusal.STALE_ROUTE) return false;
    return why == Refusal.OVERTAKEN || deletion.asDeletion().follows(signedSeconds);
  }

  /** Every part hears of a receive's retry, so the first can speak for a wide queue. */
  private static Part witness(Note deletion) {
    return Invariant.present(deletion.deleted(), "a deleted queue").first();
  }
}
