package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Switchboard;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's links to and from the others. */
public final class Mesh {
  /** Where to dial a node, or null if it is unknown. Called from any loop. */
  @FunctionalInterface
  public interface AddressBook {
    @Nullable InetSocketAddress addressOf(int node);
  }

  private final long cluster;
  private final int self;
  private final List<NettyLoop> loops;
  private final Greeter greeter;
  private final AddressBook addresses;
  private final Switchboard switchboard = new Switchboard();

  public Mesh(
      long cluster, int self, List<NettyLoop> loops, Greeter greeter, AddressBook addresses) {
    this.cluster = cluster;
    this.self = self;
    this.loops = loops;
    this.greeter = greeter;
    this.addresses = addresses;
  }

  /** Makes the view of the network for one loop. Call it once for each. */
  public Peers peers(int lane) {
    return new LanePeers(lane);
  }

  /** Starts to accept links, and returns the listening channel. */
  public Channel listen(InetSocketAddress address) throws IOException {
    return Acceptor.listen(
        address,
        loops,
        (channel, index) -> channel.pipeline().addLast(new InboundLink(this, loop(index))));
  }

  Hello hello(int peer, int lane) {
    return new Hello(cluster, self, peer, lane, greeter.greeting(peer));
  }

  Hello checked(Hello hello) {
    if (hello.cluster() != cluster) throw new MalformedException("it belongs to another cluster");
    if (hello.to() != self)
      throw new MalformedException("it takes this node for node " + hello.to());
    return hello;
  }

  NettyLoop loop(int lane) {
    return loops.get(Math.floorMod(lane, loops.size()));
  }

  @Nullable InetSocketAddress address(int node) {
    return addresses.addressOf(node);
  }

  Greeter greeter() {
    return greeter;
  }

  Switchboard switchboard() {
    return switchboard;
  }

  private final class LanePeers extends Switchboard.Line {
    private final int lane;
    private final Int2ObjectMap<OutboundLink> bulk = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<OutboundLink> urgent = new Int2ObjectOpenHashMap<>();

    LanePeers(int lane) {
      super(switchboard, loop(lane));
      this.lane = lane;
    }

    @Override
    public int self() {
      return self;
    }

    @Override
    public void send(int node, int port, Encodable message) {
      sendOver(bulk, node, port, message);
    }

    @Override
    public void sendUrgent(int node, int port, Encodable message) {
      sendOver(urgent, node, port, message);
    }

    @Override
    public boolean isCongested(int node) {
      var link = bulk.get(node);
      return link != null && link.isCongested();
    }

    private void sendOver(
        Int2ObjectMap<OutboundLink> links, int node, int port, Encodable message) {
      if (node == self) {
        var loop = loop(lane);
        var bytes = message.toBytes();
        loop.execute(() -> switchboard.deliver(loop, self, port, bytes));
        return;
      }
      var link = links.get(node);
      if (link == null) {
        link = new OutboundLink(Mesh.this, lane, node);
        links.put(node, link);
      }
      link.send(port, message);
    }
  }
}
