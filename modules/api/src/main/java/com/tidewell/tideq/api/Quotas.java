package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A tenant's limits.
 *
 * @param requestsPerSecond in the cluster
 * @param connections those kept open, and those with a call under way, in the cluster
 * @param queues in the cluster
 * @param storedMb in the cluster, counting one replica; 0 for no limit
 * @param bytesPerSecond of requests' and answers' bodies, in the cluster; 0 for no limit. {@link
 *     Tenant} encodes it, since it came with version 9.
 */
public record Quotas(
    int requestsPerSecond, int connections, int queues, int storedMb, int bytesPerSecond)
    implements Encodable {
  public static final Quotas DEFAULT = new Quotas(1_000_000, 200_000, 200_000, 0);

  public Quotas(int requestsPerSecond, int connections, int queues, int storedMb) {
    this(requestsPerSecond, connections, queues, storedMb, 0);
  }

  Quotas withBytesPerSecond(int next) {
    return new Quotas(requestsPerSecond, connections, queues, storedMb, next);
  }

  @Override
  public void encode(Encoder out) {
    out.number(requestsPerSecond).number(connections).number(queues).number(storedMb);
  }

  static Quotas decode(Decoder in) {
    return new Quotas(in.smallNumber(), in.smallNumber(), in.smallNumber(), in.smallNumber());
  }
}
