package com.tidewell.tideq.transport;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a peer's addresses to dial: the one at which it last answered, until a dial there fails,
 * and then each of the others in turn. Safe for any thread.
 */
final class AddressChoice {
  /** Those that have failed in this round. */
  private final Set<InetSocketAddress> missed = new HashSet<>();

  private List<InetSocketAddress> offered = List.of();
  private @Nullable InetSocketAddress answering;

  synchronized @Nullable InetSocketAddress among(List<InetSocketAddress> addresses) {
    offered = addresses;
    if (answering != null && addresses.contains(answering)) return answering;
    if (missed.containsAll(addresses)) missed.clear();
    return addresses.stream().filter(each -> !missed.contains(each)).findFirst().orElse(null);
  }

  synchronized void answered(InetSocketAddress address) {
    answering = address;
    missed.clear();
  }

  synchronized void missed(InetSocketAddress address) {
    if (address.equals(answering)) answering = null;
    missed.retainAll(offered);
    missed.add(address);
  }

  /** Whether a failure at that address leaves no other at which the peer may be. */
  synchronized boolean isLastHope(InetSocketAddress address) {
    return offered.stream().allMatch(each -> each.equals(address) || missed.contains(each));
  }
}
