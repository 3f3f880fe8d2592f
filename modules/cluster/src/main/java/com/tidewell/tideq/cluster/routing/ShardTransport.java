package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;

/**
 * One loop's way to and from shards. Messages for this node take the same way as all others, so
 * neither a router nor an engine is ever entered from inside the other.
 */
public record ShardTransport(int lane, Loop loop, Peers peers) {
  void start(Peers.Receiver router) {
    peers.listen(Ports.replies(lane), router);
    if (lane == 0) peers.listen(Ports.RELAY, (_, message) -> relay(message));
  }

  void ask(int node, int via, int shard, Ask ask) {
    send(node, via, Ports.shard(shard), ask, false);
  }

  void cancel(int node, int via, int shard, long id) {
    send(node, via, Ports.shard(shard), out -> out.choice(ToShard.CANCEL).fixed64(id), false);
  }

  void probe(int node, int via, int shard) {
    var caller = new Caller(peers.self(), lane, via);
    send(node, via, Ports.shard(shard), out -> out.choice(ToShard.PROBE).value(caller), true);
  }

  void answer(Answer answer) {
    var to = answer.attempt;
    send(to.node, to.via, Ports.replies(to.lane), answer, false);
  }

  void beacon(Caller to, Beacon beacon) {
    send(to.node(), to.via(), Ports.replies(to.lane()), beacon, true);
  }

  private void send(int node, int via, int port, Encodable message, boolean urgent) {
    if (via != 0 && node != peers.self()) {
      peers.send(via, Ports.RELAY, out -> out.number(node).number(port).value(message));
    } else if (urgent) {
      peers.sendUrgent(node, port, message);
    } else {
      peers.send(node, port, message);
    }
  }

  private void relay(Decoder in) {
    int node = in.smallNumber();
    int port = in.smallNumber();
    if (!peers.isCongested(node)) peers.send(node, port, out -> out.raw(in, in.remaining()));
  }
}
