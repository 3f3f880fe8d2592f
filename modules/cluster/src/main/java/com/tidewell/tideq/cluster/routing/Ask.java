package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** An attempt at a call, on its way to a shard. One object serves for one message after another. */
final class Ask implements Encodable {
  final Attempt attempt = new Attempt();

  /** The one in which the addressee said that it leads. */
  long term;

  /** The calling tenant's, or 0 for a call that waits for no turn. */
  long account;

  /** Whether its router asks to be counted: see {@link Credit#isCounted}. */
  boolean isRouterBusy;

  long subject;
  long version;

  /** Past these log times, nothing that this attempt proposes takes effect. */
  long streamDeadlineMillis;

  long stateDeadlineMillis;

  /** A borrowed {@link com.tidewell.tideq.cluster.catalog.KeyUse}. */
  final Decoder key = new Decoder();

  /** Borrowed, from the call's head to its end. */
  final Decoder call = new Decoder();

  /** Reads what follows the first byte. */
  void read(Decoder in) {
    attempt.read(in);
    term = in.number();
    account = in.fixed64();
    var _ = in.bool();
    isRouterBusy = in.bool();
    var _ = in.bool();
    subject = in.number();
    version = in.number();
    streamDeadlineMillis = in.fixed64();
    stateDeadlineMillis = in.fixed64();
    in.view(in.smallNumber(), key);
    in.view(in.remaining(), call);
  }

  @Override
  public void encode(Encoder out) {
    attempt.encode(out.choice(ToShard.ASK));
    // Nodes of 0.2.0 read the two constants as signs of a flood.
    out.number(term).fixed64(account).bool(false).bool(isRouterBusy).bool(false);
    out.number(subject).number(version);
    out.fixed64(streamDeadlineMillis).fixed64(stateDeadlineMillis);
    out.number(key.remaining()).raw(key.array(), key.position(), key.remaining());
    out.raw(call.array(), call.position(), call.remaining());
  }
}
