package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.stream.Command;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import com.tidewell.tideq.stream.retry.DedupTable.Scoped;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a mark. Once one attempt at a call has had its answer, be it a refusal, no other
 * makes a new mark.
 */
public final class Marks {
  /** Of the refusals under one hash, one is noted in this time. It stands for the others. */
  private static final long NOTE_MILLIS = 1_000;

  /** Notes change their hash this often, so that none has many. No attempt lives as long. */
  private static final long PERIOD_MILLIS = 16_000;

  /** No request has this tag. */
  static final long BAR = 1L << 62;

  private final DedupTable dedup;

  public Marks(DedupTable dedup) {
    this.dedup = dedup;
  }

  /**
   * A doubtful mark soon after another with its hash is locked out. To take it for a retry could
   * spare what a new call is meant to cover, and to take it for a new call could cover what came
   * after the first.
   *
   * @param obstacle comes last: to refuse the retry of a mark would say that it was not made
   */
  public StreamOutcome apply(
      Command.Mark mark, long last, @Nullable Refused obstacle, long nowMillis) {
    var key = Scoped.of(DedupTable.Use.MARK, mark.subject(), mark.key());
    var original = original(key, nowMillis);
    if (original != null) return original;
    if (wasRefused(key, nowMillis)) return Refused.LOCKED_OUT;
    if (isLockedOut(key, nowMillis)) {
      noteRefusal(key, nowMillis);
      return refuse(key.ofRequest(), nowMillis);
    }
    if (mayPrecedeARefusal(key, mark.arrivedMillis(), nowMillis))
      return refuse(key.ofRequest(), nowMillis);
    if (obstacle != null) return obstacle;
    if (!mark.mayBegin()) {
      noteRefusal(key, nowMillis);
      // Calls with no ID share their hash, so it cannot be barred.
      return refuse(
          AttemptTag.isAnonymous(key.attempt()) ? key.ofRequest() : key.apart(BAR), nowMillis);
    }
    boolean doubtful = AttemptTag.isDoubtful(key.attempt());
    dedup.add(doubtful ? key : dedup.placeFor(key, nowMillis), last, nowMillis);
    return new Done(last, false);
  }

  /** As formats 1 and 2 had it. */
  public StreamOutcome apply(
      Command.FormerMark mark, long last, @Nullable Refused obstacle, long nowMillis) {
    var key = Scoped.of(DedupTable.Use.MARK, mark.subject(), mark.key());
    var original = original(key, nowMillis);
    if (original != null) return original;
    if (wasRefused(key, nowMillis)) return Refused.LOCKED_OUT;
    if (isLockedOut(key, nowMillis)) return refuse(key.ofRequest(), nowMillis);
    if (obstacle != null) return obstacle;
    dedup.add(key, last, nowMillis);
    return new Done(last, false);
  }

  /** See {@link Stream#lastMark}. */
  public Stream.@Nullable Marked last(long subject, Stream.Key key, long nowMillis) {
    var marks = dedup.withHash(Scoped.of(DedupTable.Use.MARK, subject, key), nowMillis);
    if (marks.isEmpty()) return null;
    var last = marks.getFirst();
    return new Stream.Marked(last.sequence(), last.key().attempt(), nowMillis - last.timeMillis());
  }

  private @Nullable Done original(Scoped key, long nowMillis) {
    if (!AttemptTag.isDoubtful(key.attempt())) {
      var found = dedup.find(key, nowMillis);
      return found.isPresent() ? new Done(found.getAsLong(), true) : null;
    }
    for (var entry : dedup.withHash(key, nowMillis)) {
      if (entry.key().equals(key)) return new Done(entry.sequence(), true);
    }
    return null;
  }

  private boolean wasRefused(Scoped key, long nowMillis) {
    return dedup.find(key.apart(BAR), nowMillis).isPresent()
        || (AttemptTag.isDoubtful(key.attempt())
            && dedup.find(key.ofRequest(), nowMillis).isPresent());
  }

  private boolean isLockedOut(Scoped key, long nowMillis) {
    if (!AttemptTag.isDoubtful(key.attempt())) return false;
    var earlier = dedup.withHash(key, nowMillis);
    long lockOutMillis = 1000L * AttemptTag.lockOutSeconds(key.attempt());
    return !earlier.isEmpty() && nowMillis - earlier.getFirst().timeMillis() < lockOutMillis;
  }

  /** The refusal is kept, or a late copy of this request could outlast its reason. */
  private Refused refuse(Scoped refused, long nowMillis) {
    dedup.add(refused, 0, nowMillis);
    return Refused.LOCKED_OUT;
  }

  /** Whether a request that was refused while this one was under way may have been its retry. */
  private boolean mayPrecedeARefusal(Scoped key, long arrivedMillis, long nowMillis) {
    return arrivedMillis < nowMillis && isNotedSince(key, arrivedMillis - NOTE_MILLIS, nowMillis);
  }

  private void noteRefusal(Scoped key, long nowMillis) {
    if (AttemptTag.isDoubtful(key.attempt())
        && !isNotedSince(key, nowMillis - NOTE_MILLIS, nowMillis))
      dedup.add(notes(key, nowMillis), 0, nowMillis);
  }

  private boolean isNotedSince(Scoped key, long sinceMillis, long nowMillis) {
    return LongStream.of(nowMillis, nowMillis - PERIOD_MILLIS)
        .mapToObj(millis -> dedup.withHash(notes(key, millis), nowMillis))
        .anyMatch(notes -> !notes.isEmpty() && notes.getFirst().timeMillis() > sinceMillis);
  }

  private static Scoped notes(Scoped key, long millis) {
    return key.apart(BAR + 2 + millis / PERIOD_MILLIS);
  }
}
