package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;

/**
 * How far a whole copy of the catalog goes. A copy shows only what was committed.
 *
 * @param revision 0 if the copy is not whole
 * @param position the index that the copy's source had applied, and the term that it was in. All
 *     that the copy shows was committed by then, so a log that ends there or later has it. A copy
 *     has none until a replica has answered it since the upgrade was finalized.
 */
public record CopyStamp(long revision, LogPosition position) implements Encodable {
  static final CopyStamp NONE = new CopyStamp(0, LogPosition.UNKNOWN);

  /**
   * The node with the best of these copies, or 0 if none is whole. Between two accepted losses
   * there is one history, which revisions order. An acceptance ends the histories before it.
   */
  public static int bestOf(SortedMap<Integer, CopyStamp> copies) {
    return copies.entrySet().stream()
        .filter(copy -> copy.getValue().revision > 0)
        .filter(copy -> copies.values().stream().noneMatch(copy.getValue()::isSupersededBy))
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong(CopyStamp::revision)
                    .thenComparing(copy -> copy.position.isKnown())))
        .map(Map.Entry::getKey)
        .orElse(0);
  }

  boolean isSupersededBy(CopyStamp other) {
    return position.isKnown() && position.losses() < other.position.losses();
  }

  /** Whether the other has nothing that would be preferred to this one. */
  boolean covers(CopyStamp other) {
    return other.isSupersededBy(this) || (revision >= other.revision && !isSupersededBy(other));
  }

  @Override
  public void encode(Encoder out) {
    out.number(revision).value(position);
  }

  public static CopyStamp decode(Decoder in) {
    return new CopyStamp(in.number(), LogPosition.decode(in));
  }
}
