package com.tidewell.tideq.queue.legacy;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.cleanup.SweepState;
import java.util.ArrayList;
import java.util.List;

/**
 * Dates the last few minutes' moves in a note of the {@link FormerHandovers}. Release 0.2.0 reads a
 * note without them and writes it back so, which leaves its own moves undated.
 */
record HandoverTimes(List<Checkpoint> checkpoints) implements Encodable {
  static final HandoverTimes NONE = new HandoverTimes(List.of());

  private static final long STEP_MILLIS = 15_000;

  /** No move with a higher number finished before that time of the state store's. */
  record Checkpoint(long number, long millis) {
    boolean areRecordsKeptAt(long thenMillis) {
      return thenMillis < millis + SweepState.KEEP_FINISHED_MILLIS;
    }
  }

  static HandoverTimes decode(Decoder in) {
    if (in.remaining() == 0) return NONE;
    return new HandoverTimes(in.list(from -> new Checkpoint(from.number(), from.number())));
  }

  @Override
  public void encode(Encoder out) {
    out.list(checkpoints, (to, each) -> to.number(each.number).number(each.millis));
  }

  /** As they are once the next moves after that number have finished. */
  HandoverTimes withMovesAfter(long number, long millis) {
    var kept = new ArrayList<>(checkpoints);
    kept.removeIf(each -> !each.areRecordsKeptAt(millis));
    if (kept.isEmpty() || kept.getLast().millis + STEP_MILLIS <= millis)
      kept.add(new Checkpoint(number, millis));
    return new HandoverTimes(kept);
  }

  /** Whether each move after that number surely still had its record at that time. */
  boolean areRecordsKeptAfter(long number, long millis) {
    return checkpoints.stream()
        .anyMatch(each -> each.number <= number && each.areRecordsKeptAt(millis));
  }
}
