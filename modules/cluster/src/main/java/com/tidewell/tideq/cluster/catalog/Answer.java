package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;

/** What a node hears back from the catalog. */
sealed interface Answer extends Encodable {
  /** What became of the asker's write. */
  enum Outcome {
    WRITTEN,
    /** This copy of it did nothing, but an earlier one may be what has changed its keys. */
    NOT_WRITTEN,
    /** No copy of it takes effect, since its owner has been refused meanwhile. Make it anew. */
    FENCED,
    /** No copy of it takes effect. */
    OVER_BUDGET
  }

  /** A quorum has confirmed the revision, which is that of the asker's write if it was written. */
  record Confirmed(long revision, Outcome outcome) {
    Confirmed(long revision, boolean written) {
      this(revision, written ? Outcome.WRITTEN : Outcome.NOT_WRITTEN);
    }

    boolean written() {
      return outcome == Outcome.WRITTEN;
    }

    boolean overBudget() {
      return outcome == Outcome.OVER_BUDGET;
    }

    boolean neverTakesEffect() {
      return outcome == Outcome.FENCED || overBudget();
    }
  }

  /** The answer to a barrier or a change, with a time that the catalog had reached by then. */
  record Timed(Confirmed confirmed, LogTime time) implements Answer {}

  /** This copy of the change does nothing, since its deadline is of another term. */
  record Outdated() implements Answer {}

  /**
   * The keys whose latest change lies after {@code since} and not after {@code through}.
   *
   * @param reloadAt 0, or the revision at which a reload of everything began
   * @param complete whether nothing newer was left out. Only then is the copy whole as of {@code
   *     through}: a page lacks the keys that were changed again after it.
   * @param position as in {@link CopyStamp}, if it is complete
   */
  record Changes(
      long since,
      long reloadAt,
      long through,
      boolean complete,
      List<CatalogEntry> entries,
      LogPosition position)
      implements Answer {
    Changes(long since, long reloadAt, long through, boolean complete, List<CatalogEntry> entries) {
      this(since, reloadAt, through, complete, entries, LogPosition.UNKNOWN);
    }

    Changes at(LogPosition known) {
      return new Changes(since, reloadAt, through, complete, entries, known);
    }

    CopyStamp stamp() {
      return new CopyStamp(through, position);
    }

    private static Changes decode(Decoder in) {
      return new Changes(
          in.number(), in.number(), in.number(), in.bool(), in.list(CatalogEntry::decode));
    }
  }

  /** To a {@link Question.OfMember}: this later catalog does not list the asker. */
  record Forgotten() implements Answer {}

  /**
   * This node cannot help now.
   *
   * @param replicas those that run the catalog, as far as it knows
   * @param copyRevision that of its own copy, or 0 if that is not whole
   */
  record Elsewhere(List<Member> replicas, long copyRevision) implements Answer {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Timed(var confirmed, var time) ->
          out.u8(1).number(confirmed.revision).choice(confirmed.outcome).value(time);
      case Outdated _ -> out.u8(4);
      case Changes changes -> {
        out.u8(changes.position.isKnown() ? 20 : 2);
        out.number(changes.since).number(changes.reloadAt).number(changes.through);
        out.bool(changes.complete).list(changes.entries);
        if (changes.position.isKnown()) out.value(changes.position);
      }
      case Forgotten _ -> out.u8(21);
      case Elsewhere elsewhere -> out.u8(3).list(elsewhere.replicas).number(elsewhere.copyRevision);
    }
  }

  static Answer decode(Decoder in) {
    return switch (in.u8()) {
      case 1 ->
          new Timed(new Confirmed(in.number(), in.choice(Outcome.values())), LogTime.decode(in));
      case 2 -> Changes.decode(in);
      case 20 -> Changes.decode(in).at(LogPosition.decode(in));
      case 21 -> new Forgotten();
      case 3 -> new Elsewhere(in.list(Member::decode), in.number());
      case 4 -> new Outdated();
      default -> throw new MalformedException("unknown catalog answer");
    };
  }
}
