package com.tidewell.tideq.server;

import com.google.common.net.InetAddresses;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.transport.Mesh;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Resolves peers' names in the background, so that a slow name server never stalls a loop. */
final class PeerAddresses implements Mesh.AddressBook {

  private final HostNames names;
  private final Map<String, InetSocketAddress> resolved = new ConcurrentHashMap<>();
  private final Set<String> resolving = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Node node;

  PeerAddresses(HostNames names) {
    this.names = names;
  }

  void learnFrom(Node node) {
    this.node = node;
  }

  /** Gives the last known address, and looks again for the next time. */
  @Override
  public @Nullable InetSocketAddress addressOf(int peer) {
    var name = nameOf(peer);
    if (name == null) return null;
    var address = NodeConfig.address("peer", name);
    if (InetAddresses.isInetAddress(address.getHost()))
      return new InetSocketAddress(address.getHost(), address.getPort());
    if (resolving.add(name)) {
      Thread.startVirtualThread(() -> {
        var found = names.resolve(address.getHost());
        if (found != null) resolved.put(name, new InetSocketAddress(found, address.getPort()));
        resolving.remove(name);
      });
    }
    return resolved.get(name);
  }

  @Override
  public boolean knows(int peer) {
    return nameOf(peer) != null;
  }

  private @Nullable String nameOf(int peer) {
    var source = node;
    return source == null ? null : source.peerAddress(peer);
  }
}
