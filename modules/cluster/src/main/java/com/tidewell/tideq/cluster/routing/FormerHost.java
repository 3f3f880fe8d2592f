package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Peers;

/**
 * Answers for a replica that has moved away. A router that was idle meanwhile still takes it for
 * the leader, and its copy of the catalog may be too old to say otherwise.
 */
final class FormerHost implements Peers.Receiver {
  private final ShardTransport transport;
  private final Beacon beacon = new Beacon();
  private final Attempt attempt = new Attempt();

  /** The term is the last that the replica knew. */
  FormerHost(int shard, ShardTransport transport, long term) {
    this.transport = transport;
    beacon.shard = shard;
    beacon.sender = transport.peers().self();
    beacon.term = term;
  }

  @Override
  public void receive(int fromNode, Decoder message) {
    switch (message.choice(ToShard.ALL)) {
      case ASK -> {
        attempt.read(message);
        disclaim(new Caller(attempt.node, attempt.lane, attempt.via));
      }
      case PROBE -> disclaim(Caller.decode(message));
      case CANCEL, RETRIED, FOLLOWERS_RETRIES, LEADERS_RETRIES, CALLER_LOST -> {}
    }
  }

  private void disclaim(Caller to) {
    beacon.via = to.via();
    transport.beacon(to, beacon);
  }
}
