package com.tidewell.tideq.transport;

import com.google.common.util.concurrent.RateLimiter;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Switchboard;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.IntStream;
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
  private final List<LanePeers> lanes;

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
    loops.forEach(loop -> loop.join(loops));
    this.greeter = greeter;
    this.addresses = addresses;
    lanes = IntStream.range(0, loops.size()).mapToObj(lane -> new LanePeers(this, lane)).toList();
  }

  /** The view of the network for one loop. */
  public Peers peers(int lane) {
    return lanes.get(lane);
  }

  /**
   * Starts to accept links, and returns the listening channel.
   *
   * @param maxStrangers how many connections may be open that have not shown the cluster's secret
   */
  public Channel listen(InetSocketAddress address, int maxStrangers) throws IOException {
    var strangers = new Strangers(maxStrangers);
    return Acceptor.listen(
        address,
        loops,
        strangers.limit(),
        (channel, loopIndex) -> accept(channel, loopIndex, strangers));
  }

  private void accept(Channel channel, int loopIndex, Strangers strangers) {
    var peer = channel.remoteAddress();
    if (peer == null || !mayLink(peer)) {
      LinkHandler.close(channel);
      return;
    }
    strangers.add(channel);
    var link = new InboundLink(this, loop(loopIndex), strangers);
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

  Hello hello(int peer, int lane, LinkKind kind) {
    return new Hello(self, peer, lane, greeter.greeting(peer), kind);
  }

  Hello checked(Hello hello) {
    if (hello.to() != self)
      throw new MalformedException("it takes this node for node " + hello.to());
    return hello;
  }

  int self() {
    return self;
  }

  int lanes() {
    return loops.size();
  }

  List<NettyLoop> loops() {
    return loops;
  }

  LanePeers lane(int lane) {
    return lanes.get(Math.floorMod(lane, loops.size()));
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
}
