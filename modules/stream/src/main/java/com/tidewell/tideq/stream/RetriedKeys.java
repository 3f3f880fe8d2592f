package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.stream.DedupTable.Scoped;
import com.tidewell.tideq.stream.DedupTable.Use;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import org.jspecify.annotations.Nullable;

/** The answers that retries got, for attempts that outlast the usual dedup window. */
record RetriedKeys(DedupTable table) {
  @Nullable Done find(Use use, long subject, Stream.Key key, long nowMillis) {
    if (AttemptTag.isDoubtful(key.attempt())) return null;
    var found = table.withHash(Scoped.of(use, subject, key), nowMillis);
    return found.isEmpty() ? null : new Done(found.getFirst().sequence(), true);
  }

  /** Sends may fill only half of the table, since a late purge does more harm. */
  void keep(Use use, long subject, Stream.Key key, long sequence, long nowMillis) {
    keep(use, Scoped.of(use, subject, key), sequence, nowMillis);
  }

  /** For a mark whose retry was locked out. */
  void bar(long subject, Stream.Key key, long nowMillis) {
    keep(Use.MARK, barOf(subject, key), 0, nowMillis);
  }

  boolean isBarred(long subject, Stream.Key key, long nowMillis) {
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
