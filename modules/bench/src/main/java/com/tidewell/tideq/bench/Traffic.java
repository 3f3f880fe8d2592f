package com.tidewell.tideq.bench;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Which queues a part drives, and which of them each send goes to.
 *
 * <p>The queue of rank r, from 0, has weight 1 / (r + 1)^exponent and belongs to tenant r %
 * tenants. Parts take whole tenants, so no message crosses from one generator to another, and each
 * can check and time its own messages with its own clock. Within a part, queues are numbered
 * densely. If there is only one queue, all parts share it.
 */
public final class Traffic {
  private final long seed;
  private final int tenants;
  private final int[] ranks;
  private final double[] cumulative;
  private final double share;

  public Traffic(long seed, int queues, int tenants, double exponent, Part part) {
    this.seed = seed;
    this.tenants = tenants;
    var tenantWeights = new double[tenants];
    for (int rank = 0; rank < queues; rank++) {
      tenantWeights[rank % tenants] += weight(rank, exponent);
    }
    BitSet mine = tenantsOf(queues == 1 ? Part.WHOLE : part, tenantWeights);
    ranks = IntStream.range(0, queues).filter(rank -> mine.get(rank % tenants)).toArray();
    cumulative = new double[ranks.length];
    double sum = 0;
    for (int queue = 0; queue < ranks.length; queue++) {
      sum += weight(ranks[queue], exponent);
      cumulative[queue] = sum;
    }
    share =
        part.count() == 1 || queues == 1
            ? 1.0 / part.count()
            : sum / Arrays.stream(tenantWeights).sum();
  }

  private static double weight(int rank, double exponent) {
    return StrictMath.pow(rank + 1, -exponent);
  }

  /** Gives each tenant, heaviest first, to the part that has least so far. */
  private static BitSet tenantsOf(Part part, double[] tenantWeights) {
    var mine = new BitSet();
    var loads = new double[part.count()];
    for (int tenant = 0; tenant < tenantWeights.length; tenant++) {
      int lightest =
          IntStream.range(0, loads.length)
              .reduce((a, b) -> loads[b] < loads[a] ? b : a)
              .orElseThrow();
      loads[lightest] += tenantWeights[tenant];
      mine.set(tenant, lightest == part.number() - 1);
    }
    return mine;
  }

  /** How many queues this part has. Queue 0 is its busiest. */
  public int queues() {
    return ranks.length;
  }

  /** The queue of this part's send number {@code send}. */
  public int queueOf(long send) {
    double point = Seeds.mix(seed, send) * 0x1p-63 * total();
    int found = Arrays.binarySearch(cumulative, point);
    return found >= 0 ? found : -found - 1;
  }

  /** The fraction of this part's sends that go to {@code queue}. */
  public double shareOf(int queue) {
    return (cumulative[queue] - (queue == 0 ? 0 : cumulative[queue - 1])) / total();
  }

  /** This part's fraction of the whole workload. */
  double share() {
    return share;
  }

  int rankOf(int queue) {
    return ranks[queue];
  }

  int tenantOf(int queue) {
    return ranks[queue] % tenants;
  }

  /** How many of the first {@code sends} sends go to each queue. */
  long[] sendsPerQueue(long sends) {
    var counts = new long[queues()];
    for (long send = 0; send < sends; send++) {
      counts[queueOf(send)]++;
    }
    return counts;
  }

  private double total() {
    return cumulative[cumulative.length - 1];
  }
}
