package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.ShardLanes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One loop's way to and from shards. What stays on this node is passed as objects, in one batch a
 * turn for each loop; so neither a router nor an engine is ever entered from inside the other.
 */
public final class Post {
  private final int lane;
  private final Loop loop;
  private final Peers peers;
  private final List<Post> all;
  private final ShardLanes shardLanes;
  private final Map<Integer, ShardHost> hosts = new HashMap<>();
  private final List<List<Runnable>> outboxes = new ArrayList<>();
  private Consumer<FromShard> router = _ -> {};

  private Post(int lane, Loop loop, Peers peers, List<Post> all, int lanes, ShardLanes shardLanes) {
    this.shardLanes = shardLanes;
    this.lane = lane;
    this.loop = loop;
    this.peers = peers;
    this.all = all;
    while (outboxes.size() < lanes) outboxes.add(new ArrayList<>());
  }

  /** One for each of a node's loops. */
  public static List<Post> connect(List<Loop> loops, List<Peers> peers, ShardLanes shardLanes) {
    var all = new ArrayList<Post>();
    for (int lane = 0; lane < loops.size(); lane++)
      all.add(new Post(lane, loops.get(lane), peers.get(lane), all, loops.size(), shardLanes));
    return all;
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

  void start(Consumer<FromShard> receiver) {
    router = receiver;
    peers.listen(Ports.replies(lane), (_, message) -> router.accept(FromShard.decode(message)));
    if (lane == 0) peers.listen(Ports.RELAY, (_, message) -> relay(message));
  }

  void attach(int shard, ShardHost host) {
    hosts.put(shard, host);
    peers.listen(Ports.shard(shard), (_, message) -> host.receive(ToShard.decode(message)));
  }

  void detach(int shard) {
    hosts.remove(shard);
    peers.stopListening(Ports.shard(shard));
  }

  void toShard(int node, int shard, ToShard message) {
    if (node != peers.self()) {
      send(
          node,
          message.caller().via(),
          Ports.shard(shard),
          message,
          message instanceof ToShard.Probe);
      return;
    }
    var owner = all.get(shardLanes.of(shard));
    handTo(
        owner,
        () -> {
          var host = owner.hosts.get(shard);
          if (host != null) host.receive(message);
        });
  }

  void toRouter(Caller caller, FromShard message) {
    if (caller.node() != peers.self()) {
      send(
          caller.node(),
          caller.via(),
          Ports.replies(caller.lane()),
          message,
          message instanceof FromShard.Beacon);
    } else if (caller.lane() < all.size()) {
      var owner = all.get(caller.lane());
      handTo(owner, () -> owner.router.accept(message));
    }
  }

  private void send(int node, int via, int port, Encodable message, boolean urgent) {
    if (via != 0) {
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
    var message = in.rest();
    if (!peers.isCongested(node)) peers.send(node, port, out -> out.raw(message));
  }

  private void handTo(Post owner, Runnable task) {
    var outbox = outboxes.get(owner.lane);
    if (outbox.isEmpty()) loop.atEndOfTurn(() -> flush(owner));
    outbox.add(task);
  }

  private void flush(Post owner) {
    var tasks = outboxes.set(owner.lane, new ArrayList<>());
    if (owner.lane == lane) {
      tasks.forEach(Runnable::run);
    } else {
      owner.loop.execute(() -> tasks.forEach(Runnable::run));
    }
  }
}
