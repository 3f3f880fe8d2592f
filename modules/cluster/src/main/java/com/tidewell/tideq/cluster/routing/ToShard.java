package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.cluster.catalog.KeyUse;

/** What a router sends to a replica of a shard. */
sealed interface ToShard extends Encodable {
  Caller caller();

  /**
   * An attempt at a call. All attempts at one call have the same ID.
   *
   * @param term the one in which the addressee said that it leads
   */
  record Ask(Caller caller, long id, int attempt, long term, KeyUse key, Request request)
      implements ToShard {}

  /** Ends a receive that is waiting. */
  record Cancel(Caller caller, long id) implements ToShard {}

  /** Asks who leads, and to be told if this replica comes to lead in the near future. */
  record Probe(Caller caller) implements ToShard {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Ask ask ->
          out.u8(1)
              .value(ask.caller)
              .fixed64(ask.id)
              .number(ask.attempt)
              .number(ask.term)
              .value(ask.key)
              .value(ask.request);
      case Cancel cancel -> out.u8(2).value(cancel.caller).fixed64(cancel.id);
      case Probe probe -> out.u8(3).value(probe.caller);
    }
  }

  static ToShard decode(Decoder in) {
    return switch (in.u8()) {
      case 1 ->
          new Ask(
              Caller.decode(in),
              in.fixed64(),
              in.smallNumber(),
              in.number(),
              KeyUse.decode(in),
              Request.decode(in));
      case 2 -> new Cancel(Caller.decode(in), in.fixed64());
      case 3 -> new Probe(Caller.decode(in));
      default -> throw new MalformedException("unknown message to a shard");
    };
  }
}
