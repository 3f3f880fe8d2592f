package com.tidewell.tideq.api;

/** Tells the calls that leave a trace from those that only look. */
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
}
