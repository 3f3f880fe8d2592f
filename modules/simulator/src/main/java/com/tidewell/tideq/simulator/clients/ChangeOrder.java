package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.ChangeStamp;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.CallLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a change of visibility is refused as overtaken when it was, and only if it may be.
 */
final class ChangeOrder {
  /** How much too early a node may date a request. */
  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(CallLimits.PROMPT_MILLIS);

  /** One attempt. Until it has a verdict, it may act at any time. */
  static final class Attempt {
    private final Job job;
    private final int stamp;
    private final long startNanos;
    private long endNanos = Long.MAX_VALUE;
    private boolean succeeded;

    private Attempt(Job job, int stamp, long startNanos) {
      this.job = job;
      this.stamp = stamp;
      this.startNanos = startNanos;
    }

    private boolean isOfOneCallWith(Attempt other) {
      return ChangeStamp.areOfOneCall(stamp, other.stamp);
    }

    private int leadOver(Attempt other) {
      return ChangeStamp.number(stamp) - ChangeStamp.number(other.stamp);
    }

    private boolean succeededBefore(Attempt other) {
      return succeeded && endNanos < other.startNanos;
    }
  }

  /** By the message's key, since its record keeps changes from one receive to the next. */
  private final Map<Long, List<Attempt>> attempts = new HashMap<>();

  private int calls;

  /** A hash that no other call has. */
  int newCall() {
    return ++calls << Byte.SIZE;
  }

  Attempt begin(Job job, int stamp, long nowNanos) {
    var attempt = new Attempt(job, stamp, nowNanos);
    attempts.computeIfAbsent(job.key(), _ -> new ArrayList<>()).add(attempt);
    return attempt;
  }

  void end(Attempt attempt, Verdict verdict, long nowNanos) {
    var others = new ArrayList<>(attempts.getOrDefault(attempt.job.key(), List.of()));
    others.remove(attempt);
    if (verdict == Verdict.OVERTAKEN && !mayBeOvertaken(attempt, others))
      throw new AssertionError("order of changes: nothing overtook a change of " + attempt.job);
    if (verdict == Verdict.OK && wasOvertaken(attempt, others))
      throw new AssertionError("order of changes: an overtaken one was made on " + attempt.job);
    attempt.endNanos = nowNanos;
    attempt.succeeded = verdict == Verdict.OK;
  }

  private static boolean mayBeOvertaken(Attempt late, List<Attempt> others) {
    long callNanos =
        others.stream()
            .filter(late::isOfOneCallWith)
            .mapToLong(other -> other.startNanos)
            .reduce(late.startNanos, Math::min);
    return others.stream()
        .anyMatch(other ->
            late.isOfOneCallWith(other)
                ? other.leadOver(late) > 0
                : other.endNanos >= callNanos - SLACK_NANOS);
  }

  /** By a later attempt at its call, or by another call after a copy of itself. */
  private static boolean wasOvertaken(Attempt late, List<Attempt> others) {
    var before = others.stream().filter(other -> other.succeededBefore(late)).toList();
    for (var twin : before) {
      if (!twin.isOfOneCallWith(late) || twin.leadOver(late) < 0) continue;
      if (twin.leadOver(late) > 0) return true;
      if (before.stream()
          .anyMatch(next -> !next.isOfOneCallWith(late) && twin.succeededBefore(next))) return true;
    }
    return false;
  }
}
