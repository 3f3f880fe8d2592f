package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.Terms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the latest terms of an applied log began. It outlasts the entries, so two replicas can tell
 * whether they have one past however far apart they are.
 *
 * @param reigns oldest first, with no gap, and at least one
 */
public record Lineage(List<Reign> reigns) implements Encodable {
  private static final int MAX_REIGNS = 128;

  /**
   * The entries of one term.
   *
   * @param mark tells two leaders of one term apart; 0 if the term may have begun before {@code
   *     index}
   * @param timeMillis the log time at that index
   * @param wallMillis a time of day that had been reached by then, or 0
   */
  public record Reign(long term, long index, long mark, long timeMillis, long wallMillis)
      implements Encodable {
    /** Log time stands still in an outage, so the truth may be later. */
    long wallMillisAt(long logMillis) {
      return wallMillis == 0 ? 0 : wallMillis + logMillis - timeMillis;
    }

    @Override
    public void encode(Encoder out) {
      out.number(term).number(index).fixed64(mark).number(timeMillis).signed(wallMillis);
    }

    static Reign decode(Decoder in) {
      return new Reign(in.number(), in.number(), in.fixed64(), in.number(), in.signed());
    }
  }

  /** That of a log whose past is unknown. */
  public static Lineage from(SnapshotPoint point) {
    return new Lineage(List.of(new Reign(point.term(), point.index(), 0, point.timeMillis(), 0)));
  }

  public long lastTerm() {
    return reigns.getLast().term;
  }

  /** With the first entry of a further term. */
  public Lineage then(LogEntry first, @Nullable Epoch epoch) {
    long mark = (first.timeMillis + (epoch == null ? 0 : epoch.random())) << 1 | 1;
    long wallMillis =
        epoch != null && epoch.wallMillis() != 0
            ? epoch.wallMillis()
            : reigns.getLast().wallMillisAt(first.timeMillis);
    var longer = new ArrayList<>(reigns);
    longer.add(new Reign(first.term, first.index, mark, first.timeMillis, wallMillis));
    if (longer.size() > MAX_REIGNS) longer.removeFirst();
    return new Lineage(List.copyOf(longer));
  }

  /** The part that leads to that point, if this is known to. */
  public Lineage upTo(SnapshotPoint point) {
    var last = at(point.index());
    if (last == null || last.term != point.term()) return from(point);
    return new Lineage(List.copyOf(reigns.subList(0, reigns.indexOf(last) + 1)));
  }

  /** Whether the two are known to have different entries at an index that both have applied. */
  public boolean differsAt(long index, Lineage other) {
    var own = at(index);
    var theirs = other.at(index);
    if (own == null) return theirs != null && theirs.term > reigns.getFirst().term;
    if (theirs == null) return own.term > other.reigns.getFirst().term;
    return own.term != theirs.term
        || (own.mark != 0 && theirs.mark != 0 && own.mark != theirs.mark);
  }

  /** A time of day that had been reached at that entry, or 0. */
  public long wallMillisAt(long index, long logMillis) {
    var reign = at(index);
    return reign == null ? 0 : reign.wallMillisAt(logMillis);
  }

  /** The time of day at which an accepted loss ended that term's era, if one is known to have. */
  public long endOfEraMillis(long term) {
    for (var reign : reigns) {
      if (reign.term > term && !Terms.sameEra(reign.term, term) && reign.wallMillis != 0)
        return reign.wallMillis;
    }
    return Long.MAX_VALUE;
  }

  private @Nullable Reign at(long index) {
    for (var reign : reigns.reversed()) {
      if (reign.index <= index) return reign;
    }
    return null;
  }

  @Override
  public void encode(Encoder out) {
    out.list(reigns);
  }

  public static Lineage decode(Decoder in) {
    var reigns = in.list(Reign::decode);
    if (reigns.isEmpty()) throw new MalformedException("a lineage without a term");
    return new Lineage(reigns);
  }
}
