package com.tidewell.tideq.gateway.http;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The balancers whose word on a client's address is taken. Anyone can send X-Forwarded-For. */
public final class TrustedProxies {
  public static final TrustedProxies NONE = new TrustedProxies(List.of());

  private final List<IpSubnetFilterRule> ranges;

  /**
   * @param ranges such as {@code 10.0.0.5} or {@code 10.0.1.0/24}
   * @throws IllegalArgumentException if one is neither
   */
  public TrustedProxies(List<String> ranges) {
    this.ranges = ranges.stream().map(TrustedProxies::parseRange).toList();
  }

  private static IpSubnetFilterRule parseRange(String range) {
    var parts = Splitter.on('/').limit(2).splitToList(range);
    var address = InetAddresses.forString(parts.getFirst());
    int bits =
        parts.size() == 1
            ? Byte.SIZE * address.getAddress().length
            : Integer.parseInt(parts.get(1));
    return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
  }

  /**
   * Each proxy appends the address that called it, so the header is read from its end, and only for
   * as long as the writer of the next entry is trusted. Empty if no proxy vouches for any.
   *
   * @param peer the far end of the connection
   */
  public Optional<String> clientBehind(String peer, String forwardedFor) {
    InetAddress client = null;
    var writer = addressIn(peer);
    for (String entry : Splitter.on(',').trimResults().splitToList(forwardedFor).reversed()) {
      if (writer == null || !trusts(writer)) break;
      client = addressIn(entry);
      writer = client;
    }
    return Optional.ofNullable(client).map(InetAddresses::toAddrString);
  }

  private boolean trusts(InetAddress address) {
    return ranges.stream().anyMatch(range -> range.matches(new InetSocketAddress(address, 0)));
  }

  /** It may have a port. Null for anything else, such as a proxy's "unknown". */
  private static @Nullable InetAddress addressIn(String text) {
    try {
      return InetAddresses.forString(HostAndPort.fromString(text).getHost());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
