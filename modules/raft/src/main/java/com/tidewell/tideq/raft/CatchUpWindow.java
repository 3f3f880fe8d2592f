package com.tidewell.tideq.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the committed entries that one loop's groups together have on their way to each lagging
 * node. Live traffic shares the network with them, and so waits behind no more than that. The
 * longer a round trip takes, the less gets through.
 *
 * <p>Invariant: a follower that acknowledges nothing holds the window once. Its entries are then
 * written off, and it gets no more room until it has them or has refused them.
 */
final class CatchUpWindow {
  /** An acknowledgement may never come, or find that the leader has changed. */
  private static final long FORGET_MILLIS = 1_000;

  private record Sent(Progress follower, long lastIndex, long bytes, long atMillis) {
    boolean isOver() {
      return follower.syncedIndex >= lastIndex || follower.mode != Progress.Mode.STREAMING;
    }
  }

  private final long limitBytes;
  private final List<Sent> underWay = new ArrayList<>();

  CatchUpWindow(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean hasRoom(Progress follower, long nowMillis) {
    underWay.removeIf(Sent::isOver);
    while (!underWay.isEmpty() && nowMillis - underWay.getFirst().atMillis > FORGET_MILLIS) {
      var oldest = underWay.removeFirst();
      oldest.follower.writtenOffIndex = oldest.lastIndex;
    }
    long bytes = 0;
    for (var sent : underWay) bytes += sent.follower.node == follower.node ? sent.bytes : 0;
    return bytes < limitBytes && !follower.isInFlight(follower.writtenOffIndex);
  }

  /** Takes note of the entries that the follower has just been sent. */
  void add(Progress follower, long bytes, long nowMillis) {
    underWay.add(new Sent(follower, follower.nextIndex - 1, bytes, nowMillis));
  }
}
