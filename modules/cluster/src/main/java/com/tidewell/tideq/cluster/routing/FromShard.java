package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.ShardTime;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** What a replica of a shard sends to a router. */
sealed interface FromShard extends Encodable {
  Beacon beacon();

  /**
   * A replica's view of its shard: sent alone to a probe, and with every answer.
   *
   * @param via 0, or the node that passed it on
   * @param leader who leads the state store, or 0; the sender names itself only if it can serve
   */
  record Beacon(int shard, int sender, int via, int leader, long term, ShardTime time)
      implements FromShard {
    @Override
    public Beacon beacon() {
      return this;
    }

    boolean isFromLeader() {
      return sender == leader;
    }
  }

  record Answered(Beacon beacon, long id, int attempt, Reply reply) implements FromShard {}

  @Override
  default void encode(Encoder out) {
    var beacon = beacon();
    out.number(beacon.shard)
        .number(beacon.sender)
        .number(beacon.via)
        .number(beacon.leader)
        .number(beacon.term)
        .value(beacon.time);
    if (this instanceof Answered answered)
      out.fixed64(answered.id).number(answered.attempt).value(answered.reply);
  }

  static FromShard decode(Decoder in) {
    var beacon =
        new Beacon(
            in.smallNumber(),
            in.smallNumber(),
            in.smallNumber(),
            in.smallNumber(),
            in.number(),
            ShardTime.decode(in));
    return in.remaining() == 0
        ? beacon
        : new Answered(beacon, in.fixed64(), in.smallNumber(), Reply.decode(in));
  }
}
