package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.snapshot.Tap;

/**
 * What a frozen group says of a part in the archive. A copy of a cluster shares its past up to the
 * copy, and no entry after that, since each leader marks its term by chance.
 */
enum Kinship {
  /** The part's last entry is in its log. */
  OWN,
  /** An accepted loss may have taken that entry, or the log's lineage does not go back to it. */
  UNKNOWN,
  /** Another site has written it, or this one has gone back to a cold copy. */
  FOREIGN;

  static Kinship of(Part earlier, Tap.Still still) {
    long index = earlier.point().index();
    long term = earlier.point().term();
    if (still.lineage().reigns().getFirst().index() > index) return UNKNOWN;
    if (index <= still.point().index() && !still.lineage().differsAt(index, earlier.lineage()))
      return OWN;
    return Terms.firstOfEra(still.point().term()) > term ? UNKNOWN : FOREIGN;
  }

  /** An accepted loss renumbers messages, so nothing is built on a part from before it. */
  static boolean mayBuildOn(Part earlier, Tap.Still still) {
    return of(earlier, still) == OWN && Terms.sameEra(earlier.point().term(), still.point().term());
  }
}
