package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.base.Ports;

/**
 * One loop's way to and from shards. Messages for this node take the same way as all others, so
 * neither a router nor an engine is ever entered from inside the other.
 */
public final class ShardTransport {
  private static final int MAX_SPARE_CALLS = 2_048;

  private final int lane;
  private final Loop loop;
  private final Peers peers;
  private final FlowControl flow;
  private final ArrayPool arrays;
  private final Pool<OpenCall> spareCalls;
  private final ShardAdmission admission;

  /** It may keep {@code spareBytes} for the next calls that have to be held, at either end. */
  public ShardTransport(int lane, Loop loop, Peers peers, FlowControl flow, long spareBytes) {
    this.lane = lane;
    this.loop = loop;
    this.peers = peers;
    this.flow = flow;
    admission = new ShardAdmission(loop, flow);
    arrays = new ArrayPool(spareBytes);
    spareCalls = new Pool<>(MAX_SPARE_CALLS, () -> new OpenCall(arrays));
  }

  public Loop loop() {
    return loop;
  }

  public Peers peers() {
    return peers;
  }

  int lane() {
    return lane;
  }

  FlowControl flow() {
    return flow;
  }

  ArrayPool arrays() {
    return arrays;
  }

  /** All shards of the loop share them, so that the next call gets one that is in the cache. */
  Pool<OpenCall> spareCalls() {
    return spareCalls;
  }

  ShardAdmission admission() {
    return admission;
  }

  void start(Peers.Receiver router) {
    peers.listen(Ports.replies(lane), router);
    if (lane == 0) new Relay(peers).start();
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

  void answer(AnswerWriter answer) {
    var to = answer.attempt;
    send(to.node, to.via, Ports.replies(to.lane), answer, false);
  }

  void beacon(Caller to, Beacon beacon) {
    send(to.node(), to.via(), Ports.replies(to.lane()), beacon, true);
  }

  private void send(int node, int via, int port, Encodable message, boolean urgent) {
    if (via != 0 && node != peers.self()) {
      relay(node, via, port, message);
    } else if (urgent) {
      peers.sendUrgent(node, port, message);
    } else {
      peers.send(node, port, message);
    }
  }

  /** Apart, since the first use of a lambda discards the compiled code of the method around it. */
  private void relay(int node, int via, int port, Encodable message) {
    peers.send(via, Ports.RELAY, out -> out.number(node).number(port).value(message));
  }
}
