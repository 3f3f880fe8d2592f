package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.rate.Allotment;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What one node's allotments have seen in a round.
 *
 * @param arbiter which {@link RateArbiter} its shares came from
 */
record RateReport(long arbiter, List<Use> uses) implements Encodable {
  /** What all nodes together leave out is under this part of a quota. */
  private static final int UNREPORTED_DIVISOR = 16;

  record Use(long key, long spentMicros, boolean hasRefused, double share) {}

  /** Takes it out of the allotments. */
  static RateReport drain(Rates rates, long arbiter, int nodes, long roundMillis) {
    long leastMicros = 1000 * roundMillis / UNREPORTED_DIVISOR / nodes;
    var uses = new ArrayList<Use>();
    rates.drainUsed(each -> {
      var use =
          new Use(
              each.key(),
              each.takeSpentNanos(roundMillis) / 1000,
              each.takeHasRefused(),
              each.share());
      if (use.spentMicros <= leastMicros && use.share == Allotment.WHOLE) return;
      uses.add(use);
      each.noteReported();
    });
    return new RateReport(arbiter, uses);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(arbiter)
        .list(
            uses,
            (to, use) -> {
              to.signed(use.key).number(use.spentMicros).bool(use.hasRefused);
              Shares.encodeShare(to, use.share);
            });
  }

  static RateReport decode(Decoder in) {
    return new RateReport(
        in.fixed64(),
        in.list(
            from -> new Use(from.signed(), from.number(), from.bool(), Shares.decodeShare(from))));
  }
}
