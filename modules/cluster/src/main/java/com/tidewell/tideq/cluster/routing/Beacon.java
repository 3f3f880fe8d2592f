package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A replica's view of its shard: sent alone to a probe, and at the head of every {@link
 * AnswerWriter}. One object serves for one message after another.
 */
final class Beacon implements Encodable {
  int shard;
  int sender;

  /** 0, or the node that passed it on. */
  int via;

  /** Who leads the state store, or 0. The sender names itself only if it can serve. */
  int leader;

  long term;
  long streamMillis;
  long stateMillis;

  /** How often the sender has ended the polls of the node that this goes to. */
  int dismissals;

  /** For the router that this goes to. */
  final Credit credit = new Credit();

  boolean isFromLeader() {
    return sender == leader;
  }

  void read(Decoder in) {
    shard = in.smallNumber();
    sender = in.smallNumber();
    via = in.smallNumber();
    leader = in.smallNumber();
    term = in.number();
    dismissals = in.smallNumber();
    streamMillis = in.fixed64();
    stateMillis = in.fixed64();
    credit.read(in);
  }

  @Override
  public void encode(Encoder out) {
    out.number(shard).number(sender).number(via).number(leader).number(term).number(dismissals);
    out.fixed64(streamMillis).fixed64(stateMillis);
    credit.encode(out);
  }
}
