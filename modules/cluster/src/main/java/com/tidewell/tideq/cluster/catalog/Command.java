package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;

/** An entry in the catalog's log. */
sealed interface Command extends Encodable {
  /**
   * Makes all the edits at one revision, if none of their keys has changed since {@code asOf}. That
   * makes it safe to repeat, however late: even a key that came and went in between has changed. A
   * write that makes its owner hold more must also fit the allowance.
   *
   * @param heedsQuotas whether it must keep to each tenant's quota of queues. Older entries do not.
   */
  record Write(long asOf, List<Edit> edits, Allowance allowance, boolean heedsQuotas)
      implements Command {
    Write(long asOf, List<Edit> edits, Allowance allowance) {
      this(asOf, edits, allowance, false);
    }

    void encodeFields(Encoder out) {
      out.number(asOf).list(edits).value(allowance);
    }

    static Write decode(Decoder in, boolean heedsQuotas) {
      return new Write(in.number(), in.list(Edit::decode), Allowance.decode(in), heedsQuotas);
    }
  }

  /**
   * Replaces the keys after one, up to the last of the entries, or to the end if there are none.
   *
   * @param losses which accepted loss it mends; it does nothing once that one has been mended
   */
  record Restore(long losses, Bytes afterKey, List<CatalogEntry> entries) implements Command {}

  /** How earlier releases ended a restoration. It is only read. */
  record Reopen(long losses, long newestKnown) implements Command {}

  /**
   * What a survivor had as its loss was accepted.
   *
   * @param end of its log
   * @param committedRevision the latest that it knew to be committed
   * @param outranksCopies from version 9: the operator has named this log, whatever the copies show
   */
  record Survived(LogPosition end, long committedRevision, boolean outranksCopies)
      implements Command {
    /** Whether that log has all that the copy shows, or belongs to a history that has ended it. */
    boolean holds(CopyStamp copy) {
      var position = copy.position();
      return outranksCopies
          || (position.isKnown() && end.isAtOrAfter(position))
          || (copy.revision() <= committedRevision && position.losses() <= end.losses());
    }

    /** The latest revision that is surely committed, given a copy that it {@link #holds}. */
    long confirmedBy(CopyStamp copy) {
      boolean isOfItsHistory = !outranksCopies && copy.position().losses() == end.losses();
      return Math.max(committedRevision, isOfItsHistory ? copy.revision() : 0);
    }

    static Survived decode(Decoder in) {
      return new Survived(LogPosition.decode(in), in.number(), in.remaining() > 0 && in.bool());
    }

    /** Nothing may follow them. */
    void encodeFields(Encoder out) {
      out.value(end).number(committedRevision);
      if (outranksCopies) out.bool(true);
    }
  }

  /**
   * Ends a restoration, far beyond any revision that was lost. Every copy then reloads.
   *
   * @param confirmed a later revision may stand for another write in the history that was lost
   * @param newestKnown the highest revision of any copy
   * @param recordsBequests from version 9: see {@link Tables#bequests}
   */
  record Resume(long losses, long confirmed, long newestKnown, boolean recordsBequests)
      implements Command {}

  /** Goes on far beyond a backup's revision, unless the catalog is there already. */
  record Leap(long backupRevision) implements Command {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Write write -> write.encodeFields(out.u8(write.heedsQuotas ? 9 : 8));
      case Restore restore ->
          out.u8(2).number(restore.losses).bytes(restore.afterKey).list(restore.entries);
      case Survived survived -> survived.encodeFields(out.u8(20));
      case Resume resume ->
          out.u8(resume.recordsBequests ? 22 : 21)
              .number(resume.losses)
              .number(resume.confirmed)
              .number(resume.newestKnown);
      case Leap leap -> out.u8(4).number(leap.backupRevision);
      case Reopen reopen -> out.u8(3).number(reopen.losses).number(reopen.newestKnown);
    }
  }

  static Command decode(Decoder in) {
    return switch (in.u8()) {
      case 1 -> new Write(in.number(), in.list(Edit::decode), Allowance.UNLIMITED);
      case 2 -> new Restore(in.number(), in.bytes(), in.list(CatalogEntry::decode));
      case 3 -> new Reopen(in.number(), in.number());
      case 4 -> new Leap(in.number());
      case 8 -> Write.decode(in, false);
      case 9 -> Write.decode(in, true);
      case 20 -> Survived.decode(in);
      case 21 -> new Resume(in.number(), in.number(), in.number(), false);
      case 22 -> new Resume(in.number(), in.number(), in.number(), true);
      default -> throw new MalformedException("unknown catalog command");
    };
  }
}
