package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A stored message and its state.
 *
 * @param payload what the gateway stored: the body, attributes and digests
 * @param claim from a receive, the revision of its claim. From a read, that of its record, or 0.
 * @param firstReceiveWallMillis for display; 0 if it was never received
 * @param origin null unless it is a dead letter
 * @param redrivenWallMillis 0, or when a redrive sent it anew, which replaces its send time
 * @param serial what its ID and its FIFO sequence number are made from. Unlike {@code sequence}, it
 *     is not given out again by a cluster that has been restored from a backup.
 */
public record Message(
    long sequence,
    Bytes payload,
    State state,
    long claim,
    int receiveCount,
    long firstReceiveWallMillis,
    @Nullable Origin origin,
    long redrivenWallMillis,
    long serial) {
  /** A message of its stream's first epoch, in which serial and sequence numbers are equal. */
  public Message(
      long sequence,
      Bytes payload,
      State state,
      long claim,
      int receiveCount,
      long firstReceiveWallMillis,
      @Nullable Origin origin,
      long redrivenWallMillis) {
    this(
        sequence,
        payload,
        state,
        claim,
        receiveCount,
        firstReceiveWallMillis,
        origin,
        redrivenWallMillis,
        sequence);
  }

  public Message withSerial(long number) {
    return new Message(
        sequence,
        payload,
        state,
        claim,
        receiveCount,
        firstReceiveWallMillis,
        origin,
        redrivenWallMillis,
        number);
  }

  public enum State {
    VISIBLE,
    IN_FLIGHT,
    DELAYED
  }

  /**
   * The past of a dead letter.
   *
   * @param idSubject with {@code idSequence}, the subject and serial number that it was first sent
   *     under, which its ID is made from
   * @param source the part that it was moved from
   */
  public record Origin(long idSubject, long idSequence, Part source) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(idSubject).number(idSequence).value(source);
    }

    public static Origin decode(Decoder in) {
      return new Origin(in.number(), in.number(), Part.decode(in));
    }
  }
}
