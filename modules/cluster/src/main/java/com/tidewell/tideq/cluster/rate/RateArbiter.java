package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.rate.Allotment;
import com.tidewell.tideq.base.Encoder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the nodes' reports, and steers one share for each rate that is over its quota. A node
 * that is asked for less than the share uses less, so the share rises until the others take up the
 * rest. Rates here are in quotas, and debts in seconds of a quota.
 */
final class RateArbiter {
  /** What a tenant may use at once. One that is held back is steered to owe that much. */
  private static final double BURST_SECONDS = 1;

  private static final double MOST_DEBT_SECONDS = 600;

  /** A debt is repaid with no more than this part of the quota, and over about so long. */
  private static final double MOST_REPAID = 0.1;

  private static final double REPAYING_SECONDS = 10;

  /** A change shows in the reports two rounds later, so a higher gain would swing. */
  private static final double GAIN = 0.25;

  /** Of an equal share for each node that the tenant has called. */
  private static final double LEAST_SHARE = 0.6;

  private static final class Rate {
    final BitSet nodes = new BitSet();
    double debtSeconds;
    double share = Allotment.WHOLE;
    boolean isHeldBack;

    /** Of this round: on all nodes, and on the busiest. */
    long spentMicros;

    long mostMicros;
    boolean wasRefused;
  }

  private final long id;
  private final Map<Long, Rate> rates = new HashMap<>();
  private @Nullable Shares shares;

  /** The ID differs from that of any other node's, and of this node's earlier runs. */
  RateArbiter(long id) {
    this.id = id;
  }

  /** It takes over another arbiter's shares, so that no tenant gets a burst from a failover. */
  Shares hear(int node, RateReport report) {
    for (var use : report.uses()) {
      var rate = rates.computeIfAbsent(use.key(), _ -> new Rate());
      rate.nodes.set(node);
      rate.spentMicros += use.spentMicros();
      rate.mostMicros = Math.max(rate.mostMicros, use.spentMicros());
      rate.wasRefused |= use.hasRefused();
      if (report.arbiter() != id && !rate.isHeldBack && use.share() < Allotment.WHOLE) {
        rate.isHeldBack = true;
        rate.share = use.share();
        rate.debtSeconds = Math.max(rate.debtSeconds, BURST_SECONDS);
        shares = null;
      }
    }
    if (shares == null) shares = encodeShares();
    return shares;
  }

  boolean isIdle() {
    return rates.isEmpty();
  }

  void endRound(long millis) {
    rates.values().removeIf(rate -> !steer(rate, millis / 1e3));
    shares = null;
  }

  /** Returns whether there is more to remember of it. */
  private static boolean steer(Rate rate, double seconds) {
    double used = rate.spentMicros / 1e6 / seconds;
    rate.debtSeconds = Math.clamp(rate.debtSeconds + (used - 1) * seconds, 0, MOST_DEBT_SECONDS);
    // A report that comes late makes a round's worth look like a debt.
    boolean isOver = rate.debtSeconds > BURST_SECONDS + seconds;
    rate.isHeldBack |= isOver;
    if (rate.isHeldBack) {
      double repaid = (rate.debtSeconds - BURST_SECONDS) / REPAYING_SECONDS;
      double load = used / (1 - Math.clamp(repaid, -MOST_REPAID, MOST_REPAID));
      // A share that no node reaches holds nothing back.
      if (isOver && load > 1 && !rate.wasRefused)
        rate.share = Math.min(rate.share, rate.mostMicros / 1e6 / seconds);
      // It stays low while a tenant rests, or bursts with pauses would each get every node's whole.
      if (load > 1 || rate.wasRefused) rate.share *= StrictMath.exp(GAIN * (1 - load));
      rate.share = Math.clamp(rate.share, LEAST_SHARE / rate.nodes.cardinality(), Allotment.WHOLE);
    }
    boolean matters = rate.debtSeconds > 0 || (rate.isHeldBack && rate.wasRefused);
    rate.spentMicros = 0;
    rate.mostMicros = 0;
    rate.wasRefused = false;
    return matters;
  }

  private Shares encodeShares() {
    var out = new Encoder(64);
    rates.forEach((key, rate) -> {
      if (rate.share < Allotment.WHOLE) Shares.encodeEntry(out, key, rate.share);
    });
    return new Shares(id, out.toBytes());
  }
}
