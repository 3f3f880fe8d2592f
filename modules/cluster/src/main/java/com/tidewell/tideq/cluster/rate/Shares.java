package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.rate.Allotment;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.HashSet;
import java.util.function.ObjDoubleConsumer;

/**
 * The rates that are held back, each with the share of its quota that any one node may let through.
 * They stay encoded, since an arbiter sends the same ones to every node.
 */
record Shares(long arbiter, Bytes entries) implements Encodable {
  static final Shares NONE = new Shares(0, Bytes.EMPTY);

  private static final double STEPS = 1 << 21;

  static void encodeEntry(Encoder out, long key, double share) {
    encodeShare(out.signed(key), share);
  }

  static void encodeShare(Encoder out, double share) {
    out.number((long) Math.ceil(share * STEPS) - 1);
  }

  static double decodeShare(Decoder in) {
    return (in.number() + 1) / STEPS;
  }

  boolean isEmpty() {
    return entries.length() == 0;
  }

  /** Gives the allotments these shares in place of those. */
  void replace(Shares former, Rates rates, long nowMillis) {
    var kept = new HashSet<Allotment>();
    forEach(
        rates,
        (each, share) -> {
          each.setShare(share, nowMillis);
          kept.add(each);
        });
    former.forEach(
        rates,
        (each, _) -> {
          if (!kept.contains(each)) each.setShare(Allotment.WHOLE, nowMillis);
        });
  }

  private void forEach(Rates rates, ObjDoubleConsumer<Allotment> visitor) {
    for (var in = new Decoder(entries); in.remaining() > 0; )
      visitor.accept(rates.withKey(in.signed()), decodeShare(in));
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(arbiter).bytes(entries);
  }

  static Shares decode(Decoder in) {
    return new Shares(in.fixed64(), in.bytes());
  }
}
