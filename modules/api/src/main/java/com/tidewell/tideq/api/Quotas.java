package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A tenant's limits.
 *
 * @param requestsPerSecond on each node
 * @param connections those kept open, and those with a call under way, on each node
 * @param queues in the cluster
 * @param storedMb in the cluster, counting one replica; 0 for no limit
 */
public record Quotas(int requestsPerSecond, int connections, int queues, int storedMb)
    implements Encodable {
  public static final Quotas DEFAULT = new Quotas(1_000_000, 200_000, 200_000, 0);

  @Override
  public void encode(Encoder out) {
    out.number(requestsPerSecond).number(connections).number(queues).number(storedMb);
  }

  static Quotas decode(Decoder in) {
    return new Quotas(in.smallNumber(), in.smallNumber(), in.smallNumber(), in.smallNumber());
  }
}
