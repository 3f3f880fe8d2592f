package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;

/**
 * How each end of a link introduces itself.
 *
 * @param thread the index of the thread that dialled
 */
record Hello(int from, int to, int thread, Bytes greeting, LinkKind kind) implements Encodable {
  static final int MAX_BYTES = 64 << 10;

  /** The range of peer protocols that this build speaks. Two nodes need one in common. */
  private static final int OLDEST_PROTOCOL = 8;

  private static final int NEWEST_PROTOCOL = 8;

  static Hello decode(Decoder in) {
    int oldest = in.smallNumber();
    int newest = in.smallNumber();
    if (oldest > NEWEST_PROTOCOL || newest < OLDEST_PROTOCOL) {
      throw new MalformedException(
          "the peer speaks protocols %d to %d, and this node %d to %d"
              .formatted(oldest, newest, OLDEST_PROTOCOL, NEWEST_PROTOCOL));
    }
    return new Hello(
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.bytes(),
        in.choice(LinkKind.values()));
  }

  @Override
  public void encode(Encoder out) {
    out.number(OLDEST_PROTOCOL).number(NEWEST_PROTOCOL);
    out.number(from).number(to).number(thread).bytes(greeting).choice(kind);
  }
}
