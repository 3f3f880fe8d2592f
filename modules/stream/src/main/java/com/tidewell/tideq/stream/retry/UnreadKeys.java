package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.ClusterClock;
import java.util.ArrayDeque;

/**
 * Ages the keys from before version 9, which have no reading in the {@link KeyClock}, by how long
 * this replica has had them. That counts each outage that came after it got the key. Nothing of it
 * is stored or sent.
 *
 * <p>Times other than log time are by the cluster clock.
 */
public final class UnreadKeys {
  private static final int MOST_SPANS = 256;

  /** A key from up to that log time was stored by its own log time plus the lead. */
  private static final class Span {
    final long leadMillis;
    long untilLogMillis;

    Span(long leadMillis, long untilLogMillis) {
      this.leadMillis = leadMillis;
      this.untilLogMillis = untilLogMillis;
    }
  }

  /** Both of their numbers rise. */
  private final ArrayDeque<Span> spans = new ArrayDeque<>();

  public void applied(long logMillis, ClusterClock clock) {
    if (spans.isEmpty() || logMillis > spans.getLast().untilLogMillis)
      reached(logMillis, clock.nowMillis());
  }

  /** Says that the log had reached that time, which is its latest, by that moment. */
  public void reached(long logMillis, long momentMillis) {
    long leadMillis = momentMillis - logMillis;
    // Those entries were only applied late.
    while (!spans.isEmpty() && spans.getLast().leadMillis > leadMillis + KeyClock.DRIFT_MILLIS)
      spans.removeLast();
    var last = spans.peekLast();
    if (last != null
        && (leadMillis <= last.leadMillis + KeyClock.DRIFT_MILLIS || spans.size() == MOST_SPANS))
      last.untilLogMillis = logMillis;
    else spans.addLast(new Span(leadMillis, logMillis));
    while (logMillis - spans.getFirst().untilLogMillis > DedupWindow.RECENT.millis)
      spans.removeFirst();
  }

  /** It is 0 for a key that came in a snapshot, until the next entry is applied. */
  public long ageMillis(DedupRows.Entry key, long nowMillis) {
    for (var span : spans) {
      if (key.timeMillis() <= span.untilLogMillis)
        return nowMillis - (key.timeMillis() + span.leadMillis);
    }
    return 0;
  }
}
