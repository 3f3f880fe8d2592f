package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.retry.DedupTable.Scoped;

/**
 * The calls that have had a mark made or refused here, for as long as any attempt at one can
 * arrive.
 *
 * <p>A mark's own key lasts one dedup window, and belongs to one subject. A record has neither
 * limit: it lies under the name that the client used, and outlasts the request's signature.
 *
 * <p>Invariant: a call that has a record makes no new mark, in any subject. No record is dropped
 * for room. {@code Crowding} refuses new calls instead.
 */
public record MarkRecords(DedupTable table) {
  private static final long ANY_SUBJECT = 0;

  /** Under a doubtful ID, every request with that hash may be of the recorded call. */
  public boolean has(Stream.Key byName, long nowMillis) {
    return AttemptTag.isDoubtful(byName.attempt())
        ? !table.withHash(scoped(byName), nowMillis).isEmpty()
        : table.find(scoped(byName), nowMillis).isPresent();
  }

  public void add(Stream.Key byName, long nowMillis) {
    table.add(table.placeFor(scoped(byName), nowMillis), 0, nowMillis);
  }

  private static Scoped scoped(Stream.Key byName) {
    return Scoped.of(DedupTable.Use.MARK, ANY_SUBJECT, byName);
  }
}
