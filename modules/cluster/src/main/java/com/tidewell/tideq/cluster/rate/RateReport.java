package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.rate.RateBucket;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What one node's buckets have seen in a round.
 *
 * @param arbiter which {@link RateArbiter} its shares came from
 */
record RateReport(long arbiter, List<Use> uses) implements Encodable {
  /** What all nodes together leave out is under this part of a quota. */
  private static final int UNREPORTED_DIVISOR = 16;

  record Use(long key, long spentMicros, boolean hasRefused, double share) {}

  /** Takes it out of the buckets. */
  static RateReport drain(Rates rates, long arbiter, int nodes, long roundMillis) {
    long leastMicros = 1000 * roundMillis / UNREPORTED_DIVISOR / nodes;
    var uses = new ArrayList<Use>();
    rates.drainUsed(bucket -> {
      var use =
          new Use(
              bucket.key(),
              bucket.takeSpentNanos() / 1000,
              bucket.takeHasRefused(),
              bucket.share());
      if (use.spentMicros > leastMicros || use.share < RateBucket.WHOLE) uses.add(use);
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
