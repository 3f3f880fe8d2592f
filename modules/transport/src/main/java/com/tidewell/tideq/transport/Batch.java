package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Peers;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages that one loop sends to one node in one frame.
 *
 * <pre>
 * for each message: | port | length, 4 bytes | message |, and then | stamp, 8 bytes | clock, 32 bytes |
 * </pre>
 */
final class Batch {
  /**
   * A batch leaves early at this size, so that its array is an ordinary object to the collector.
   */
  static final int FULL_BYTES = 256 << 10;

  static final int MAX_BYTES = FULL_BYTES + Peers.MAX_MESSAGE_BYTES + 64;

  private static final int FIRST_BYTES = 512;
  private static final int TRAILER_BYTES = Long.BYTES + ClusterClock.Reading.BYTES;

  record Parcel(int port, Bytes message) {}

  record Contents(List<Parcel> parcels, long stamp, ClusterClock.Reading clock) {}

  private Encoder out = new Encoder(FIRST_BYTES);

  static Contents decode(Bytes frame) {
    var in = new Decoder(frame);
    var parcels = new ArrayList<Parcel>();
    while (in.remaining() > TRAILER_BYTES)
      parcels.add(new Parcel(in.smallNumber(), in.raw(in.fixed32())));
    return new Contents(parcels, in.fixed64(), ClusterClock.Reading.decode(in));
  }

  void add(int port, Encodable message) {
    int start = out.number(port).fixed32(0).size();
    int length = out.value(message).size() - start;
    Invariant.check(length <= Peers.MAX_MESSAGE_BYTES, "%d bytes for port %d", length, port);
    out.patch32(start - Integer.BYTES, length);
  }

  int sizeBytes() {
    return out.size();
  }

  /** The frame's content, which is valid until the next message is added. */
  Bytes finish(long stamp, ClusterClock.Reading clock) {
    var content = out.fixed64(stamp).value(clock).toBytes();
    if (content.length() > 2 * FULL_BYTES) out = new Encoder(FIRST_BYTES);
    else out.clear();
    return content;
  }
}
