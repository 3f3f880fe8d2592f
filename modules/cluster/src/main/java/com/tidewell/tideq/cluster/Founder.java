package com.tidewell.tideq.cluster;

import com.tidewell.tideq.api.Member;

/**
 * A node that the cluster was created with. Every node lists the same founders, for ever.
 *
 * @param peer the {@code host:port} at which this node reaches it
 * @param endpoint the URL at which clients reach it
 * @param zone empty if unknown, as is {@code machine}
 */
public record Founder(int id, String peer, String endpoint, String zone, String machine) {
  public Member asMember() {
    return new Member(id, peer, endpoint, zone, machine, Member.Role.ACTIVE);
  }
}
