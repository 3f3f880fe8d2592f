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
  /** A replica that has missed more terms than these counts as diverged. Each takes 14 bytes. */
  private static final int MAX_REIGNS = 4_096;

  /**
   * The entries of one term.
   *
   * @param mark tells two leaders of one term apart; 0 if the term may have begun before {@code
   *     index}
   */
  public record Reign(long term, long index, long mark) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(term).number(index).fixed64(mark);
    }

    static Reign decode(Decoder in) {
      return new Reign(in.number(), in.number(), in.fixed64());
    }
  }

  /** That of a log whose past is unknown. */
  public static Lineage from(SnapshotPoint point) {
    return new Lineage(List.of(new Reign(point.term(), point.index(), 0)));
  }

  public long lastTerm() {
    return reigns.getLast().term;
  }

  /** With the first entry of a further term. */
  public Lineage then(LogEntry first, @Nullable Epoch epoch) {
    long mark = (first.timeMillis + (epoch == null ? 0 : epoch.random())) << 1 | 1;
    var longer = new ArrayList<>(reigns);
    longer.add(new Reign(first.term, first.index, mark));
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

  /** Whether a later term has taken the place of that entry, which then can never commit. */
  public boolean hasReplaced(long index, long term) {
    var own = at(index);
    return own != null && own.term > term;
  }

  /** Whether it has dropped the term of that entry to make room. */
  public boolean hasForgotten(long index) {
    return at(index) == null && reigns.getFirst().mark != 0;
  }

  /**
   * Whether a log with that entry, which ends in {@code lastTerm}, may have been better than the
   * one from which this went on after an accepted loss. It is the rule of an election.
   */
  public boolean mayHaveGivenUp(long index, long term, long lastTerm) {
    var own = at(index);
    if (own == null) return beginsAfterEraOf(lastTerm) || term > reigns.getFirst().term;
    return own.term != term
        && reigns.stream()
            .noneMatch(later -> later.term > lastTerm && Terms.sameEra(later.term, lastTerm));
  }

  /** If so, it cannot tell where that era ended. */
  public boolean beginsAfterEraOf(long term) {
    return Terms.firstOfEra(reigns.getFirst().term) > term;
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
