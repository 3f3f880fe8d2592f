package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.base.Peers;

/**
 * A reader of the messages that one thread sends to one node in one frame, and how they are
 * written.
 *
 * <pre>
 * for each message: | port | length, 4 bytes | message |
 * and then:         | stamp, 8 bytes | the sender's active threads, 4 bytes | clock, 32 bytes |
 * </pre>
 */
final class Batch {
  /** A batch leaves early at this size, so that its array is nearly always one that pools keep. */
  static final int FULL_BYTES = 192 << 10;

  static final int MAX_BYTES = FULL_BYTES + Peers.MAX_MESSAGE_BYTES + 64;

  private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES + ClusterClock.Reading.BYTES;

  private static final byte[] NONE = {};

  private final Decoder messages = new Decoder();
  private final Decoder message = new Decoder();
  private final Decoder clock = new Decoder();
  private long stamp;
  private int threads;
  private int port;

  static void add(Encoder out, int port, Encodable message) {
    int start = out.number(port).fixed32(0).size();
    message.encode(out);
    int length = out.size() - start;
    Invariant.check(length <= Peers.MAX_MESSAGE_BYTES, "%d bytes for port %d", length, port);
    out.patch32(start - Integer.BYTES, length);
  }

  static void finish(Encoder out, long stamp, int threads, ClusterClock.Reading clock) {
    clock.encode(out.fixed64(stamp).fixed32(threads));
  }

  /** Checks the whole frame, so that nothing after this can find it malformed. */
  void open(Decoder frame) {
    frame.view(frame.remaining() - TRAILER_BYTES, messages);
    stamp = frame.fixed64();
    threads = frame.fixed32();
    if (threads < 1) throw new MalformedException("a peer with " + threads + " threads");
    frame.view(ClusterClock.Reading.BYTES, clock);
    message.borrow(messages.array(), messages.position(), messages.remaining());
    while (message.remaining() > 0) {
      var _ = message.smallNumber();
      message.skip(message.fixed32());
    }
  }

  /** Lets go of the frame, which may be large. */
  void close() {
    messages.borrow(NONE, 0, 0);
    message.borrow(NONE, 0, 0);
    clock.borrow(NONE, 0, 0);
  }

  long stamp() {
    return stamp;
  }

  int threads() {
    return threads;
  }

  Decoder clock() {
    return clock;
  }

  /** Moves to the next message, if there is one. */
  boolean next() {
    if (messages.remaining() == 0) return false;
    port = messages.smallNumber();
    messages.view(messages.fixed32(), message);
    return true;
  }

  int port() {
    return port;
  }

  Decoder message() {
    return message;
  }
}
