package com.tidewell.tideq.api;

/** What an attempt at a call may have done. */
public final class Effects {
  private Effects() {}

  public static boolean mayWrite(Call<?> call) {
    return switch (call) {
      case Call.Receive receive -> !receive.isWatch();
      case Call.Count _,
          Call.ListMessages _,
          Call.Get _,
          Call.FindDeadLetter _,
          Call.FindSends _,
          Call.FindPurge _,
          Call.FindClaim _,
          Call.Check _,
          Call.ListRedrives _ ->
          false;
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
