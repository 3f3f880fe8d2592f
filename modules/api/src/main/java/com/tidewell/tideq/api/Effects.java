package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;

/** What an attempt at a call may have done. */
public final class Effects {
  private Effects() {}

  public static boolean mayWrite(Call<?> call) {
    return new CallHead().read(new Decoder(call.toBytes())).mayWrite();
  }

  /** False if the reply shows that a call which may write has done nothing that a client sees. */
  public static boolean mayHaveActed(Call<?> call, Reply reply) {
    return switch (reply) {
      case Reply.Started started -> started.decision() == Reply.Started.Decision.STARTED;
      case Reply.Removal removal -> removal.outcome() == Reply.Removal.Outcome.DONE;
      case Reply.Purged purged -> purged.standing() != Reply.Purged.Standing.BARRED;
      case Reply.Redrives tasks when call instanceof Call.CancelRedrive cancel ->
          tasks.find(cancel.id()).filter(task -> task.status().isCancelled()).isPresent();
      default -> true;
    };
  }

  /** What the reply proves if an earlier attempt at the call went unanswered. */
  @SuppressWarnings("unchecked") // Verdicts stay verdicts.
  public static <R extends Reply> R afterUnansweredAttempt(Call<R> call, R reply) {
    if (!(reply instanceof Reply.Verdicts(var verdicts))) return reply;
    boolean deletes = call instanceof Call.Delete;
    return (R)
        new Reply.Verdicts(
            verdicts.stream().map(verdict -> verdict.afterUnansweredAttempt(deletes)).toList());
  }
}
