package com.tidewell.tideq.server;

import com.google.common.net.InetAddresses;
import com.tidewell.tideq.transport.Mesh;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Resolves peers' names in the background, so that a slow name server never stalls a loop. */
final class PeerAddresses implements Mesh.AddressBook {

  private final HostNames names;
  private final Map<String, List<InetAddress>> resolved = new ConcurrentHashMap<>();
  private final Set<String> resolving = ConcurrentHashMap.newKeySet();
  private volatile IntFunction<@Nullable String> nameOf = _ -> null;

  PeerAddresses(HostNames names) {
    this.names = names;
  }

  void learnFrom(IntFunction<@Nullable String> source) {
    nameOf = source;
  }

  /** Gives the last known addresses, and looks again for the next time. */
  @Override
  public List<InetSocketAddress> addressesOf(int peer) {
    var name = nameOf.apply(peer);
    if (name == null) return List.of();
    var address = NodeConfig.address("peer", name);
    var host = address.getHost();
    if (InetAddresses.isInetAddress(host))
      return List.of(new InetSocketAddress(host, address.getPort()));
    if (resolving.add(host)) {
      Thread.startVirtualThread(() -> {
        resolved.put(host, names.resolve(host));
        resolving.remove(host);
      });
    }
    return resolved.getOrDefault(host, List.of()).stream()
        .map(each -> new InetSocketAddress(each, address.getPort()))
        .toList();
  }

  @Override
  public boolean knows(int peer) {
    return nameOf.apply(peer) != null;
  }
}
