package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.CallLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a change of visibility is refused as overtaken when it was, and only if it may be.
 */
final class ChangeOrder {
  /** How much the nodes' clocks may differ by. */
  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(CallLimits.SLACK_MILLIS);

  /** An attempt with one of these is no other call's rival. A lapsed one is written, and so is. */
  private static final Set<Verdict> LEAVE_NO_MARK =
      Set.of(Verdict.STALE_RECEIPT, Verdict.ALREADY_DELETED, Verdict.FORGOTTEN, Verdict.OVERTAKEN);

  /** One attempt. Until it has a verdict, it may act at any time. */
  static final class Attempt {
    private final Job job;
    private final int seconds;
    private final long stamp;
    private final long startNanos;
    private long endNanos = Long.MAX_VALUE;
    private boolean succeeded;
    private boolean leftNoMark;
    private boolean lapsed;

    private Attempt(Job job, int seconds, long stamp, long startNanos) {
      this.seconds = seconds;
      this.job = job;
      this.stamp = stamp;
      this.startNanos = startNanos;
    }

    private boolean isOfOneCallWith(Attempt other) {
      return AttemptStamp.areOfOneCall(stamp, other.stamp);
    }

    private int leadOver(Attempt other) {
      return AttemptStamp.number(stamp) - AttemptStamp.number(other.stamp);
    }

    private boolean succeededBefore(Attempt other) {
      return succeeded && endNanos < other.startNanos;
    }

    @Override
    public String toString() {
      return "%s to %d s, attempt %d".formatted(job, seconds, AttemptStamp.number(stamp));
    }
  }

  /** A stored message. A publish makes one for each subscriber, all with the same key. */
  private record Copy(Part part, long sequence) {
    Copy(Job job) {
      this(job.queue().part(), job.receipt().sequence());
    }
  }

  /** Not by receipt, since a message's record keeps changes from one receive to the next. */
  private final Map<Copy, List<Attempt>> attempts = new HashMap<>();

  private int calls;

  /** A hash that no other call has. */
  int newCall() {
    return ++calls << Byte.SIZE;
  }

  Attempt begin(Job job, int seconds, long stamp, long nowNanos) {
    var attempt = new Attempt(job, seconds, stamp, nowNanos);
    attempts.computeIfAbsent(new Copy(job), _ -> new ArrayList<>()).add(attempt);
    return attempt;
  }

  void end(Attempt attempt, Verdict verdict, long datedNanos, long nowNanos) {
    var others = new ArrayList<>(attempts.getOrDefault(new Copy(attempt.job), List.of()));
    others.remove(attempt);
    others.removeIf(other -> other.leftNoMark && !other.isOfOneCallWith(attempt));
    boolean refused = verdict == Verdict.OVERTAKEN || verdict == Verdict.OVERTAKEN_IN_DOUBT;
    if (refused && !mayBeOvertaken(attempt, datedNanos, others))
      throw new AssertionError("order of changes: nothing overtook a change of " + attempt);
    if (verdict == Verdict.OK && wasOvertaken(attempt, others))
      throw new AssertionError("order of changes: an overtaken one was made on " + attempt);
    attempt.leftNoMark = LEAVE_NO_MARK.contains(verdict);
    attempt.lapsed = verdict == Verdict.LAPSED;
    attempt.endNanos = nowNanos;
    attempt.succeeded = verdict == Verdict.OK;
  }

  private static boolean mayBeOvertaken(Attempt late, long datedNanos, List<Attempt> others) {
    long callNanos =
        others.stream()
            .filter(late::isOfOneCallWith)
            .mapToLong(other -> other.startNanos)
            .reduce(Math.min(late.startNanos, datedNanos), Math::min);
    if (looksLikeARepeat(late, others)) return true;
    return others.stream()
        .anyMatch(other ->
            late.isOfOneCallWith(other)
                ? other.leadOver(late) > 0 || repeatsALapsedRelease(late, other)
                : other.endNanos >= callNanos - SLACK_NANOS);
  }

  /** Any repeat of a lapsed change gets 503. That of a release is called overtaken. */
  private static boolean repeatsALapsedRelease(Attempt late, Attempt twin) {
    return late.seconds == 0 && twin.lapsed && twin.leadOver(late) == 0;
  }

  /** With no ID: its lease has had that timeout, and a longer one or a release may be the last. */
  private static boolean looksLikeARepeat(Attempt late, List<Attempt> others) {
    var ofItsLease =
        others.stream().filter(other -> other.job.receipt().equals(late.job.receipt())).toList();
    return !AttemptStamp.hasId(late.stamp)
        && ofItsLease.stream().anyMatch(other -> other.seconds == late.seconds)
        && ofItsLease.stream()
            .filter(other -> other.seconds != late.seconds)
            .filter(other -> other.seconds > late.seconds || other.seconds == 0)
            .anyMatch(last ->
                ofItsLease.stream()
                    .noneMatch(next -> last.succeededBefore(next) && next.succeededBefore(late)));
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
