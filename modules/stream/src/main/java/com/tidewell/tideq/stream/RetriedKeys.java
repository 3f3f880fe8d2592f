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
    int mostKeys = DedupWindow.RETRIED.mostKeys / (use == Use.MARK ? 1 : 2);
    if (table.size() < mostKeys) table.add(Scoped.of(use, subject, key), sequence, nowMillis);
  }
}
