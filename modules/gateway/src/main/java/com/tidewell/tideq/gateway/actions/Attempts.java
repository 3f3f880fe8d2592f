package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Effects;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Whether this node's own attempts at one request may have taken effect though it failed. */
final class Attempts {
  /** The route of the latest call that writes, or of the first that is in doubt. */
  private @Nullable Queue route;

  /** A revision of the catalog from no later than the request's start. */
  private long sinceRevision;

  private boolean partDone;
  private boolean inDoubt;

  void reset() {
    route = null;
    sinceRevision = Long.MAX_VALUE;
    partDone = false;
    inDoubt = false;
  }

  /** Call it before a step that may have to look for another route. */
  void beganAt(long revision) {
    sinceRevision = Math.min(sinceRevision, revision);
  }

  long sinceRevision() {
    return sinceRevision;
  }

  boolean areInDoubt() {
    return inDoubt;
  }

  void markInDoubt() {
    inDoubt = true;
  }

  /** For a call that is its step's only one, and so fails if its step does. */
  void writesTo(Queue queue) {
    if (!inDoubt) route = queue;
  }

  /** Takes every other call. One part of a wide queue can fail while another succeeds. */
  <R extends Reply> CompletableFuture<R> watch(
      Queue queue, Call<?> call, CompletableFuture<R> reply) {
    if (!Effects.mayWrite(call)) return reply;
    writesTo(queue);
    if (queue.parts().size() == 1 || call instanceof Call.Receive) return reply;
    return reply.whenComplete((answer, failure) -> {
      if (failure == null) partDone |= Effects.mayHaveActed(call, answer);
      else inDoubt |= leavesDoubt(failure);
    });
  }

  /** The request's step has failed under one route, and may run again under another. */
  void stepFailed(Throwable failure) {
    inDoubt |= partDone || leavesDoubt(failure);
  }

  /** Whether the call may have reached a queue that had this one's name before. */
  boolean mayHaveReachedAnother(Queue queue) {
    return inDoubt && route != null && Collections.disjoint(route.parts(), queue.parts());
  }

  private static boolean leavesDoubt(Throwable failure) {
    return Refusals.unwrap(failure) instanceof RefusedException refused && refused.isInDoubt();
  }
}
