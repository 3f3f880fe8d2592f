package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What a shard's leader lets one router have under way. It is a limit and not a stock of tokens:
 * each {@link Beacon} replaces it whole, so none is lost with a message or a leader.
 */
final class Credit implements Encodable {
  /** What any call costs, besides its payload. */
  static final int CALL_BYTES = 512;

  /** Some sixteen calls. A router gets less only from a shard that is short of room. */
  private static final int SMALL_SEND_BYTES = 64 << 10;

  private static final int SMALL_OTHER_BYTES = 16 * CALL_BYTES;

  /** A router that the leader has not counted among the busy ones may use this part. */
  private static final int UNCOUNTED_DIVISOR = 16;

  /** For calls with messages. */
  int sendBytes;

  /** For all others, which so go on while sends are held back. */
  int otherBytes;

  /** Whether this router is among those between which the leader has divided its room. */
  boolean isCounted;

  /** Whether calls wait at the leader, so that a late answer does not mean a lost one. */
  boolean hasBacklog;

  /** What a call takes while it is under way. A long poll takes none, since it may park. */
  static int bytesFor(int payloadBytes, int waitMillis) {
    return waitMillis > 0 ? 0 : CALL_BYTES + payloadBytes;
  }

  int limit(boolean sends) {
    if (!isCounted) return uncountedLimit(sends);
    return sends ? sendBytes : otherBytes;
  }

  /** Whether a router that uses so much should ask to be counted, in time to get the rest. */
  boolean isBusyAt(boolean sends, long usedBytes) {
    return 2 * usedBytes > uncountedLimit(sends);
  }

  private int uncountedLimit(boolean sends) {
    int bytes = sends ? sendBytes : otherBytes;
    int smallBytes = sends ? SMALL_SEND_BYTES : SMALL_OTHER_BYTES;
    return Math.max(bytes / UNCOUNTED_DIVISOR, Math.min(bytes, smallBytes));
  }

  void copyFrom(Credit other) {
    sendBytes = other.sendBytes;
    otherBytes = other.otherBytes;
    isCounted = other.isCounted;
    hasBacklog = other.hasBacklog;
  }

  void read(Decoder in) {
    sendBytes = in.fixed32();
    otherBytes = in.fixed32();
    isCounted = in.bool();
    hasBacklog = in.bool();
    var _ = in.u8();
    var _ = in.bool();
  }

  @Override
  public void encode(Encoder out) {
    out.fixed32(sendBytes).fixed32(otherBytes);
    out.bool(isCounted).bool(hasBacklog);
    // Routers of 0.2.0 would pace their tenants by these.
    out.u8(0).bool(false);
  }
}
