package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each round, a node tells one {@link RateArbiter} what its tenants have used, and is answered with
 * the {@link Shares}. All nodes choose alike: the first of a few candidates that answers. So each
 * side of a partition has its own. A node whose tenants are far from their quotas sends nothing. It
 * belongs to the home loop.
 */
public final class RateExchange {
  private static final long SHORTEST_ROUND_MILLIS = 250;

  /** So an arbiter answers at most 500 reports a second. */
  private static final long ROUND_MILLIS_PER_NODE = 2;

  private static final long ANSWER_MILLIS = 1_000;
  private static final long PROBE_MILLIS = 2_000;
  private static final int CANDIDATES = 9;

  private static final RpcExchange.Method<RateReport, Shares> METHOD =
      new RpcExchange.Method<>(1, RateReport::decode, Shares::decode);

  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final RpcExchange exchange;
  private final Rates rates;
  private final RateArbiter arbiter;

  /** The candidates that have failed to answer, with when each is tried again. */
  private final Map<Integer, Long> silent = new TreeMap<>();

  private List<Integer> candidates = List.of();
  private int nodes;
  private Shares shares = Shares.NONE;
  private boolean isReporting;
  private boolean isArbitrating;

  /** Make it before the catalog starts. */
  public RateExchange(Loop home, Peers peers, Catalog catalog) {
    this.home = home;
    this.catalog = catalog;
    self = peers.self();
    exchange = new RpcExchange(home, peers, Ports.RATES, catalog.topology());
    rates = new Rates(() -> home.execute(this::reportSoon));
    arbiter = new RateArbiter(home.random().nextLong());
    catalog.tables().members.listen((_, _, _) -> nodes = 0);
  }

  static long roundMillis(int nodes) {
    return Math.max(SHORTEST_ROUND_MILLIS, ROUND_MILLIS_PER_NODE * nodes);
  }

  public Rates rates() {
    return rates;
  }

  public void start() {
    exchange.serve(
        METHOD,
        (node, report, answer) -> {
          answer.accept(arbiter.hear(node, report));
          arbitrateSoon();
        });
    exchange.start();
    rates.setNodes(nodes());
  }

  private void reportSoon() {
    if (isReporting) return;
    isReporting = true;
    home.onNextBeat(roundMillis(nodes()), this::report);
  }

  /** While any tenant is held back it asks every round, since that tenant may call here next. */
  private void report() {
    isReporting = false;
    var report = RateReport.drain(rates, shares.arbiter(), nodes(), roundMillis(nodes()));
    if (report.uses().isEmpty() && shares.isEmpty()) return;
    if (!shares.isEmpty()) reportSoon();
    int node = chooseArbiter();
    exchange.ask(
        node,
        METHOD,
        report,
        ANSWER_MILLIS,
        answer -> {
          if (answer == null) {
            silent.put(node, home.nowMillis() + PROBE_MILLIS);
            return;
          }
          answer.replace(shares, rates, home.nowMillis());
          shares = answer;
          if (!shares.isEmpty()) reportSoon();
        });
  }

  private int chooseArbiter() {
    for (int node : candidates) {
      var probeMillis = silent.get(node);
      if (probeMillis == null || node == self) return node;
      if (home.nowMillis() >= probeMillis) probe(node);
    }
    return self;
  }

  private void probe(int node) {
    silent.put(node, home.nowMillis() + PROBE_MILLIS);
    exchange.ask(
        node,
        METHOD,
        new RateReport(0, List.of()),
        ANSWER_MILLIS,
        answer -> {
          if (answer != null) silent.remove(node);
        });
  }

  /** Its rounds end between two beats, when its own node's report is not about to come. */
  private void arbitrateSoon() {
    if (isArbitrating || arbiter.isIdle()) return;
    isArbitrating = true;
    long roundMillis = roundMillis(nodes());
    long beganMillis = home.nowMillis();
    long toBeatMillis = roundMillis - Math.floorMod(beganMillis + roundMillis / 2, roundMillis);
    home.schedule(
        toBeatMillis,
        () -> {
          isArbitrating = false;
          arbiter.endRound(Math.max(roundMillis, home.nowMillis() - beganMillis));
          arbitrateSoon();
        });
  }

  /** The candidates come from each zone in turn, so the loss of one costs a single wait. */
  private int nodes() {
    if (nodes > 0) return nodes;
    var members = catalog.topology().members();
    var inZone = new HashMap<String, Integer>();
    var ranks = new HashMap<Integer, Integer>();
    for (var member : members) ranks.put(member.id(), inZone.merge(member.zone(), 1, Integer::sum));
    candidates =
        members.stream()
            .map(Member::id)
            .sorted(Comparator.comparing(ranks::get))
            .limit(CANDIDATES)
            .toList();
    silent.keySet().retainAll(candidates);
    nodes = Math.max(1, members.size());
    rates.setNodes(nodes);
    return nodes;
  }
}
