package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.RowKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Ages the keys from before version 9, which have no reading in the {@link KeyClock}, by this
 * replica's own notes of how far real time leads log time. The lead never falls. So <b>a key whose
 * arrival this replica did not see, or has no note of, takes the last lead before it,</b> which can
 * only make it look older.
 *
 * <p>Each checkpoint keeps the notes in a local row. Nothing of them is sent. Times other than log
 * time are by the cluster clock.
 */
public final class UnreadKeys {
  private static final int MOST_SPANS = 256;

  /** A key from up to that log time was stored by its own log time plus the lead. */
  private static final class Span {
    final long leadMillis;
    long untilLogMillis;

    /** Whether it rests on the date of the log's last file. */
    boolean isFromDisk;

    /** The lead on {@link ClusterClock#shared} time, where the other rests on a wall clock. */
    OptionalLong sharedLeadMillis = OptionalLong.empty();

    Span(long leadMillis, long untilLogMillis) {
      this.leadMillis = leadMillis;
      this.untilLogMillis = untilLogMillis;
    }
  }

  /** A span that outlasts its process, with the log time that its lead gave at that reading. */
  private record Saved(long untilLogMillis, long logMillis, KeyClock.Reading reading)
      implements Encodable {
    static Saved decode(Decoder in) {
      return new Saved(in.number(), in.signed(), KeyClock.Reading.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(untilLogMillis).signed(logMillis).value(reading);
    }
  }

  private final Pages localTable;
  private final ClusterClock clock;

  /** Those of earlier processes, the oldest first. */
  private final List<Saved> saved = new ArrayList<>();

  /** Both of their numbers rise. */
  private final ArrayDeque<Span> spans = new ArrayDeque<>();

  private long untilLogMillis = -1;
  private long savedLogMillis = -1;

  public UnreadKeys(Pages localTable, ClusterClock clock) {
    this.localTable = localTable;
    this.clock = clock;
    var row = localTable.get(RowKind.LEADS.key(0, 0));
    if (row != null) saved.addAll(new Decoder(row).list(Saved::decode));
  }

  /**
   * Says that the log has reached that time.
   *
   * @param isLate whether an outage may lie behind that time, as for a snapshot or an entry that
   *     this replica was away for
   */
  public void applied(long logMillis, boolean isLate) {
    if (logMillis <= untilLogMillis) return;
    if (!isLate) reached(logMillis, clock.nowMillis());
    else if (!spans.isEmpty()) spans.getLast().untilLogMillis = logMillis;
    // A new or emptied replica cannot tell how old such keys are.
    else reached(logMillis, clock.nowMillis() - DedupWindow.RECENT.millis);
    untilLogMillis = logMillis;
  }

  /**
   * Dates the log on disk. A wall clock that is set forward across a restart looks like an outage,
   * so the shared time counts instead for as long as the cluster keeps that count.
   */
  public void foundOnDisk(long logMillis, long momentMillis, OptionalLong sharedMillis) {
    reached(logMillis, momentMillis);
    untilLogMillis = logMillis;
    spans.getLast().isFromDisk = true;
    if (sharedMillis.isPresent())
      spans.getLast().sharedLeadMillis = OptionalLong.of(sharedMillis.getAsLong() - logMillis);
  }

  /** Whether only the date of a file, which the next write renews, dates the keys on disk. */
  public boolean hasNoRow() {
    return saved.isEmpty();
  }

  public void save() {
    if (untilLogMillis == savedLogMillis) return;
    savedLogMillis = untilLogMillis;
    var rows = new ArrayList<>(saved);
    var reading = KeyClock.Reading.of(clock);
    for (var span : spans) {
      if (rows.isEmpty() || span.untilLogMillis > rows.getLast().untilLogMillis)
        rows.add(new Saved(span.untilLogMillis, timeBy(span), reading));
    }
    rows.removeIf(row -> untilLogMillis - row.untilLogMillis > DedupWindow.RECENT.millis);
    while (rows.size() > MOST_SPANS) {
      var oldest = rows.removeFirst();
      rows.set(0, new Saved(rows.getFirst().untilLogMillis, oldest.logMillis, oldest.reading));
    }
    localTable.put(RowKind.LEADS.key(0, 0), new Encoder(64).list(rows).toBytes());
  }

  long ageMillis(DedupRows.Entry key) {
    for (var span : saved) {
      if (key.timeMillis() <= span.untilLogMillis) return timeBy(span) - key.timeMillis();
    }
    for (var span : spans) {
      if (key.timeMillis() <= span.untilLogMillis) return timeBy(span) - key.timeMillis();
    }
    return 0;
  }

  /** Says that the log had reached that time, which is its latest, by that moment. */
  private void reached(long logMillis, long momentMillis) {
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

  /** What log time would be by now, had it never stood still since that span. */
  private long timeBy(Span span) {
    // An outage may lie between the last checkpoint and the file's date.
    if (span.isFromDisk && !saved.isEmpty()) return timeBy(saved.getLast());
    long nowMillis = clock.nowMillis();
    if (span.sharedLeadMillis.isPresent()) {
      long counted = clock.shared(nowMillis) - span.sharedLeadMillis.getAsLong();
      if (counted >= 0 && counted < KeyClock.ONE_COUNT_MILLIS) return counted;
    }
    return nowMillis - span.leadMillis;
  }

  private long timeBy(Saved span) {
    return span.logMillis + Math.max(0, span.reading.mostMillisSince(clock));
  }
}
