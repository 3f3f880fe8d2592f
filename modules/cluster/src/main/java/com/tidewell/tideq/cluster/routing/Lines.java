package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One router's calls that wait for congested links, in a line for each peer. A link that is full at
 * every tick still has gaps, and without a line new calls would take them all.
 */
final class Lines {
  private final Peers peers;

  /** By peer, how to send each call, the oldest first. No line is empty. */
  private final Map<Integer, LinkedHashMap<PendingCall, Runnable>> byPeer = new LinkedHashMap<>();

  Lines(Peers peers) {
    this.peers = peers;
  }

  boolean mustWait(int peer) {
    return (!byPeer.isEmpty() && byPeer.containsKey(peer)) || peers.isCongested(peer);
  }

  /** A call that is in that line already keeps its place. */
  void join(int peer, PendingCall call, Runnable send) {
    if (call.inLineFor != peer) leave(call);
    call.inLineFor = peer;
    byPeer.computeIfAbsent(peer, _ -> new LinkedHashMap<>()).put(call, send);
  }

  void leave(PendingCall call) {
    if (call.inLineFor == 0) return;
    byPeer.computeIfPresent(
        call.inLineFor,
        (_, line) -> {
          line.remove(call);
          return line.isEmpty() ? null : line;
        });
    call.inLineFor = 0;
  }

  /** Sends what the links will take. */
  void advance() {
    if (byPeer.isEmpty()) return;
    for (var line : List.copyOf(byPeer.values())) {
      while (!line.isEmpty() && !peers.isCongested(line.firstEntry().getKey().inLineFor)) {
        var next = line.firstEntry();
        leave(next.getKey());
        next.getValue().run();
      }
    }
  }
}
