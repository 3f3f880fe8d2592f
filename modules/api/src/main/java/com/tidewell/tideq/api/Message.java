package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A stored message and its state.
 *
 * @param payload what the gateway stored: the body, attributes and digests
 * @param claim the revision of its latest claim, or 0
 * @param firstReceiveWallMillis for display; 0 if it was never received
 */
public record Message(
    long sequence,
    Bytes payload,
    State state,
    long claim,
    int receiveCount,
    long firstReceiveWallMillis,
    @Nullable Origin origin) {
  public enum State {
    VISIBLE,
    IN_FLIGHT,
    DELAYED
  }

  /**
   * The past of a dead letter.
   *
   * @param idSubject with {@code idSequence}, where it was first sent, which its ID is made from
   * @param source the part that it was moved from
   */
  public record Origin(long idSubject, long idSequence, Part source) {}
}
