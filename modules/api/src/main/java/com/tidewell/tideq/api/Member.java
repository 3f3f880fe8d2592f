package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A node of the cluster.
 *
 * @param zone empty if unknown, as is {@code machine}
 */
public record Member(int id, String peer, String endpoint, String zone, String machine, Role role)
    implements Encodable {
  /** What a node is for. */
  public enum Role {
    ACTIVE,
    /** Its replicas are moved away, and it gets no new ones. It still serves clients. */
    DRAINING,
    /** Gone for good. The entry stays so that its ID is never used again. */
    REMOVED
  }

  public Member withRole(Role next) {
    return new Member(id, peer, endpoint, zone, machine, next);
  }

  public Member atAddressesOf(Member other) {
    if (peer.equals(other.peer) && endpoint.equals(other.endpoint)) return this;
    return new Member(id, other.peer, other.endpoint, zone, machine, role);
  }

  @Override
  public void encode(Encoder out) {
    out.number(id).text(peer).text(endpoint).text(zone).text(machine).choice(role);
  }

  public static Member decode(Decoder in) {
    return new Member(
        in.smallNumber(), in.text(), in.text(), in.text(), in.text(), in.choice(Role.values()));
  }
}
