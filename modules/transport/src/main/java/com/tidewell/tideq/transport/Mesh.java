package com.tidewell.tideq.transport;

import com.google.common.util.concurrent.RateLimiter;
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
import java.net.SocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's links to and from the others. */
public final class Mesh {
  /** Where to dial a node, or null if it is unknown. Called from any loop. */
  @FunctionalInterface
  public interface AddressBook {
    @Nullable InetSocketAddress addressOf(int node);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);
  private static final long IDLE_MILLIS = 60_000;

  private final LinkSecurity security;
  private final long idleMillis;
  private final RateLimiter complaints = RateLimiter.create(1);
  private final int self;
  private final List<NettyLoop> loops;
  private final Greeter greeter;
  private final AddressBook addresses;
  private final Switchboard switchboard = new Switchboard();

  public Mesh(
      LinkSecurity security,
      int self,
      List<NettyLoop> loops,
      Greeter greeter,
      AddressBook addresses) {
    this(security, self, loops, greeter, addresses, IDLE_MILLIS);
  }

  Mesh(
      LinkSecurity security,
      int self,
      List<NettyLoop> loops,
      Greeter greeter,
      AddressBook addresses,
      long idleMillis) {
    this.security = security;
    this.idleMillis = idleMillis;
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
    return Acceptor.listen(address, loops, this::accept);
  }

  private void accept(Channel channel, int loopIndex) {
    var peer = channel.remoteAddress();
    if (peer == null || !mayLink(peer)) {
      LinkHandler.close(channel);
      return;
    }
    var link = new InboundLink(this, loop(loopIndex));
    channel.pipeline().addLast(link);
    security.protect(channel, LinkSecurity.End.LISTENER, peer);
    link.challenge(channel);
  }

  private boolean mayLink(SocketAddress peer) {
    if (security.allows(peer)) return true;
    complain(peer, "this node's peerListen is on loopback, and so are all its links");
    return false;
  }

  /** A refused peer dials again at once, so most complaints are dropped. */
  void complain(@Nullable SocketAddress peer, String reason) {
    if (complaints.tryAcquire()) LOG.warn("No link with {}: {}", peer, reason);
  }

  Hello hello(int peer, int lane) {
    return new Hello(self, peer, lane, greeter.greeting(peer));
  }

  Hello checked(Hello hello) {
    if (hello.to() != self)
      throw new MalformedException("it takes this node for node " + hello.to());
    return hello;
  }

  NettyLoop loop(int lane) {
    return loops.get(Math.floorMod(lane, loops.size()));
  }

  @Nullable InetSocketAddress address(int node) {
    var address = addresses.addressOf(node);
    return address != null && mayLink(address) ? address : null;
  }

  LinkSecurity security() {
    return security;
  }

  /** How long a link may go unused before it is closed. */
  long idleMillis() {
    return idleMillis;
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
