package com.tidewell.tideq.cluster.rate;

import com.tidewell.tideq.api.rate.Level;
import com.tidewell.tideq.api.rate.RateBucket;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The real buckets and arbiter of many nodes, each on its own beat, with no cluster under them. */
final class RateModel {
  private final class Node {
    final int id = nodes.size();
    final Rates rates = new Rates(() -> {});
    final long beatMillis = random.nextLong(roundMillis);
    Shares shares = Shares.NONE;
  }

  final SplittableRandom random = new SplittableRandom(1);
  RateArbiter arbiter = new RateArbiter(1);
  long nowMillis;
  long reports;

  private final long roundMillis;
  private final List<Node> nodes = new ArrayList<>();

  RateModel(int count) {
    roundMillis = RateExchange.roundMillis(count);
    for (int i = 0; i < count; i++) nodes.add(new Node());
    nodes.forEach(node -> node.rates.setNodes(count));
  }

  RateBucket bucket(int node, long account) {
    return nodes.get(node).rates.requestsOf(account);
  }

  Level calls(int node) {
    return nodes.get(node).rates.callsOf(1);
  }

  void passMillisecond() {
    nowMillis++;
    if (nowMillis % roundMillis == 0) arbiter.endRound(roundMillis);
    for (var node : nodes) {
      if (nowMillis % roundMillis == node.beatMillis) report(node);
    }
  }

  private void report(Node node) {
    var report = RateReport.drain(node.rates, node.shares.arbiter(), nodes.size(), roundMillis);
    if (report.uses().isEmpty() && node.shares.isEmpty()) return;
    var question = report.toBytes();
    var answer = arbiter.hear(node.id, RateReport.decode(new Decoder(question)));
    answer.replace(node.shares, node.rates, nowMillis);
    node.shares = answer;
    reports++;
  }
}
