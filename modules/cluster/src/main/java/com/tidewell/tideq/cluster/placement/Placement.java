package com.tidewell.tideq.cluster.placement;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Where one shard is meant to be. A replica moves in three steps: the new node is {@code joining}
 * until it votes in both groups, then the old one is {@code leaving} until it is in neither, and
 * then the placement is settled.
 *
 * @param preferred the replica that should lead both groups
 * @param joining 0, or the node that is to take the place of {@code leaving}
 * @param leaving 0, or the node that is on its way out; it is among the replicas while one joins
 */
public record Placement(List<Integer> replicas, int preferred, int joining, int leaving)
    implements Encodable {
  public static final int REPLICAS = 3;

  public static Placement settled(List<Integer> replicas, int preferred) {
    return new Placement(List.copyOf(replicas), preferred, 0, 0);
  }

  public boolean isMoving() {
    return joining != 0 || leaving != 0;
  }

  /** Every node that runs a replica. */
  public List<Integer> hosts() {
    if (!isMoving()) return replicas;
    var hosts = new ArrayList<>(replicas);
    hosts.add(joining != 0 ? joining : leaving);
    return hosts;
  }

  @Override
  public void encode(Encoder out) {
    out.list(replicas, (to, node) -> to.number(node))
        .number(preferred)
        .number(joining)
        .number(leaving);
  }

  public static Placement decode(Decoder in) {
    return new Placement(
        List.copyOf(in.list(Decoder::smallNumber)),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber());
  }
}
