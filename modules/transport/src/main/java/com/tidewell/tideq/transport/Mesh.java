package com.tidewell.tideq.transport;

import com.google.common.util.concurrent.RateLimiter;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Switchboard;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's links to and from the others. */
public final class Mesh {
  /** Where to dial a node, which is nowhere if it is unknown. Called from any loop. */
  @FunctionalInterface
  public interface AddressBook {
    List<InetSocketAddress> addressesOf(int node);

    /** Whether it has an address for that node, even if that is a name which does not resolve. */
    default boolean knows(int node) {
      return !addressesOf(node).isEmpty();
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);
  private static final long IDLE_MILLIS = 60_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  private final LinkSecurity security;
  private final long process = LinkSecurity.newProcess();
  private final long idleMillis;
  private final RateLimiter complaints = RateLimiter.create(1);
  private final int self;
  private final LoopGroup group;
  private final ClusterVersion version;
  private final Greeter greeter;
  private final AddressBook addresses;
  private final Switchboard<MovableLoop> switchboard = new Switchboard<>();
  private final Outbox[] outboxes;
  private final UnsentBudget unsent;

  /** Replaced whole, so that any thread may read it. Node IDs are too free to index an array. */
  private volatile Int2ObjectOpenHashMap<Peer> peers = new Int2ObjectOpenHashMap<>();

  /** All links together may hold {@code unsentBytes} that their sockets have not taken. */
  public Mesh(
      LinkSecurity security,
      int self,
      LoopGroup group,
      ClusterVersion version,
      Greeter greeter,
      AddressBook addresses,
      long unsentBytes) {
    this(security, self, group, version, greeter, addresses, unsentBytes, IDLE_MILLIS);
  }

  Mesh(
      LinkSecurity security,
      int self,
      LoopGroup group,
      ClusterVersion version,
      Greeter greeter,
      AddressBook addresses,
      long unsentBytes,
      long idleMillis) {
    unsent = new UnsentBudget(unsentBytes);
    this.security = security;
    this.idleMillis = idleMillis;
    this.self = self;
    this.group = group;
    this.version = version;
    this.greeter = greeter;
    this.addresses = addresses;
    outboxes = new Outbox[group.size()];
    Arrays.setAll(outboxes, i -> new Outbox(this, group.thread(i), group.size()));
  }

  /** The view of the network for one loop. */
  public Peers peers(int loop) {
    return new LoopPeers(this, group.loop(loop));
  }

  /**
   * Starts to accept links, and returns the listening channel.
   *
   * @param maxStrangers how many connections may be open that have not shown the cluster's secret
   */
  public Channel listen(InetSocketAddress address, int maxStrangers) throws IOException {
    var strangers = new Strangers(maxStrangers);
    return Acceptor.listenForPeers(
        address, group, strangers.limit(), (channel, thread) -> accept(channel, thread, strangers));
  }

  private void accept(Channel channel, int thread, Strangers strangers) {
    var peer = channel.remoteAddress();
    if (peer == null || !mayLink(peer)) {
      LinkHandler.close(channel);
      return;
    }
    strangers.add(channel);
    var link = new InboundLink(this, outbox(thread), strangers);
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

  /** A channel that is yet to be connected to that address, or null if none can be had. */
  @Nullable Channel newDialler(InetSocketAddress address) {
    Channel channel;
    try {
      channel = Sockets.newLink();
    } catch (ChannelException e) {
      // The system is out of files. To the layers above that is one more lost message.
      complain(address, e.toString());
      return null;
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    security.protect(channel, LinkSecurity.End.DIALLER, address);
    return channel;
  }

  Bytes newChallenge() {
    return LinkSecurity.newChallenge(process);
  }

  Hello hello(int peer, int thread, LinkKind kind) {
    // Taken first, so that no greeting is of a later version than the protocols beside it.
    var greeting = greeter.greeting(peer);
    return new Hello(Hello.Protocols.from(version.active()), self, peer, thread, greeting, kind);
  }

  Hello checked(Hello hello) {
    hello.protocols().requireFitFor(version.active());
    if (hello.to() != self)
      throw new MalformedException("it takes this node for node " + hello.to());
    var objection = greeter.objection(hello.from(), hello.greeting());
    if (objection != null) throw new MalformedException(objection);
    return hello;
  }

  int self() {
    return self;
  }

  UnsentBudget unsent() {
    return unsent;
  }

  LoopGroup group() {
    return group;
  }

  Outbox outbox(int thread) {
    return outboxes[thread];
  }

  Peer peer(int node) {
    var known = knownPeer(node);
    return known == null ? addPeer(node) : known;
  }

  @Nullable Peer knownPeer(int node) {
    return peers.get(node);
  }

  /** How many nodes this one has had dealings with. */
  int peerCount() {
    return peers.size();
  }

  private synchronized Peer addPeer(int node) {
    var known = knownPeer(node);
    if (known != null) return known;
    var added = new Peer(this, node);
    var more = peers.clone();
    more.put(node, added);
    peers = more;
    return added;
  }

  boolean knows(int node) {
    return addresses.knows(node);
  }

  List<InetSocketAddress> addresses(int node) {
    return addresses.addressesOf(node).stream().filter(this::mayLink).toList();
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

  Switchboard<MovableLoop> switchboard() {
    return switchboard;
  }
}
