package com.tidewell.tideq.api;

import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The reply to a delete or a change of visibility: a count, and that many verdicts. */
public final class VerdictsFrame {
  private static final Verdict[] VERDICTS = Verdict.values();

  private VerdictsFrame() {}

  public static void begin(Encoder out, int count) {
    out.choice(ReplyKind.VERDICTS).number(count);
  }

  public static void add(Encoder out, Verdict verdict) {
    out.choice(verdict);
  }

  /** Takes the whole reply, and returns the count. */
  public static int open(Decoder reply) {
    return ReplyKind.VERDICTS.open(reply).smallNumber();
  }

  public static Verdict nextVerdict(Decoder reply) {
    return reply.choice(VERDICTS);
  }

  /** Writes what the reply proves if an earlier attempt at its call went unanswered. */
  public static void afterUnansweredAttempt(Decoder reply, boolean deletes, Encoder out) {
    int count = open(reply);
    begin(out, count);
    for (int i = 0; i < count; i++) add(out, nextVerdict(reply).afterUnansweredAttempt(deletes));
  }
}
