package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.retry.DedupTable.Scoped;
import com.tidewell.tideq.stream.retry.DedupTable.Use;
import org.jspecify.annotations.Nullable;

/** The answers that retries got, for attempts that outlast the usual dedup window. */
public record RetriedKeys(DedupTable table) {
  public @Nullable Done find(Use use, long subject, Stream.Key key, long nowMillis) {
    if (AttemptTag.isDoubtful(key.attempt())) return null;
    for (var entry : table.withHash(Scoped.of(use, subject, key), nowMillis)) {
      if (!AttemptTag.isDoubtful(entry.key().attempt())) return new Done(entry.sequence(), true);
    }
    return null;
  }

  /** Sends may fill only half of the table, since a late purge does more harm. */
  public void keep(Use use, long subject, Stream.Key key, long sequence, long nowMillis) {
    keep(use, Scoped.of(use, subject, key), sequence, nowMillis);
  }

  /**
   * For a retry under a doubtful ID. Many calls may share that, so one entry stands for all with no
   * higher number in the next dedup window.
   */
  public void keepInDoubt(Use use, long subject, Stream.Key key, long nowMillis) {
    var scoped = Scoped.of(use, subject, key);
    boolean isCovered =
        table.withHash(scoped, nowMillis).stream()
            .anyMatch(entry ->
                nowMillis - entry.timeMillis() < Stream.DEDUP_WINDOW_MILLIS
                    && !AttemptTag.mayPrecede(entry.key().attempt(), key.attempt()));
    if (!isCovered) keep(use, scoped, 0, nowMillis);
  }

  /** For a stored send under a doubtful ID. One entry stands for all in the next dedup window. */
  void keepStored(Scoped key, long nowMillis) {
    if (table.withHash(key, nowMillis).stream()
        .noneMatch(entry -> nowMillis - entry.timeMillis() < Stream.DEDUP_WINDOW_MILLIS))
      keep(Use.APPEND, key, 0, nowMillis);
  }

  /** Whether a retry that was {@linkplain #keepInDoubt kept} may have replaced this attempt. */
  public boolean isOvertaken(Use use, long subject, Stream.Key key, long nowMillis) {
    return table.isOvertaken(Scoped.of(use, subject, key), nowMillis);
  }

  /** For a mark whose retry was locked out. */
  public void bar(long subject, Stream.Key key, long nowMillis) {
    keep(Use.MARK, barOf(subject, key), 0, nowMillis);
  }

  public boolean isBarred(long subject, Stream.Key key, long nowMillis) {
    return !AttemptTag.isDoubtful(key.attempt())
        && !table.withHash(barOf(subject, key), nowMillis).isEmpty();
  }

  private void keep(Use use, Scoped key, long sequence, long nowMillis) {
    int mostKeys = DedupWindow.RETRIED.mostKeys / (use == Use.MARK ? 1 : 2);
    if (table.size() < mostKeys) table.add(key, sequence, nowMillis);
  }

  private static Scoped barOf(long subject, Stream.Key key) {
    return Scoped.of(Use.MARK, subject, key).apart(Marks.BAR);
  }
}
