package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** Names one attempt at a call, and so where its answer goes. It is filled again and again. */
sealed class Attempt implements Encodable permits OpenCall {
  /** The same for all attempts at a call. A router's IDs rise, from a random start. */
  long id;

  /** Where its router holds the call. */
  int slot;

  /** Counted from 1. */
  int number;

  int node;
  int lane;

  /** 0, or the node that passes messages on in both directions. */
  int via;

  final void copyFrom(Attempt other) {
    id = other.id;
    slot = other.slot;
    number = other.number;
    node = other.node;
    lane = other.lane;
    via = other.via;
  }

  final int firstHop() {
    return via != 0 ? via : node;
  }

  final void read(Decoder in) {
    id = in.fixed64();
    slot = in.smallNumber();
    number = in.smallNumber();
    node = in.smallNumber();
    lane = in.smallNumber();
    via = in.smallNumber();
  }

  @Override
  public final void encode(Encoder out) {
    out.fixed64(id).number(slot).number(number).number(node).number(lane).number(via);
  }
}
