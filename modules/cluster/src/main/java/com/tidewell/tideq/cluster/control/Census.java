package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A survey for an operator, which any node can make, whatever links it has and whoever leads.
 *
 * <p>A node has links to few others, and to open one costs it two handshakes. So no node is left to
 * open more at once than it can in the time that an answer is given:
 *
 * <ol>
 *   <li>The asker asks a sample of the nodes itself, which is all of them in a small cluster.
 *   <li>Those that answer ask the rest for it. Each has the same share every time, so that the next
 *       census finds the links standing.
 *   <li>A node whose time ran out is asked once more, through another if it is outside the sample.
 *   <li>A node that is still silent, and that one of its partners hears, is asked through that.
 * </ol>
 */
final class Census {
  /** For a job that may take a census of a large cluster, much of which is silent. */
  static final long PATIENCE_MILLIS = 25_000;

  /** About the root of the most nodes that a cluster has, so that all share the handshakes. */
  static final int SAMPLE = 32;

  private static final int LINKS_AT_ONCE = 16;

  /** So few links cannot keep each other waiting, and so their nodes are asked only once. */
  private static final int FEW = 8;

  private final Control control;
  private final Job<?> job;
  private final List<Integer> sample;
  private final List<Integer> rest;
  private final Map<Integer, Report> reports = new TreeMap<>();

  /** The others that are silent have refused a link, which takes no time. */
  private final Set<Integer> overdue = new TreeSet<>();

  Census(Control control, Job<?> job, Collection<Integer> nodes) {
    this.control = control;
    this.job = job;
    var order = new ArrayList<>(nodes);
    // Nodes with close or evenly spaced IDs tend to share a machine or a zone.
    if (order.size() > SAMPLE) Collections.shuffle(order, new Random(control.self()));
    sample = order.subList(0, Math.min(SAMPLE, order.size()));
    rest = order.subList(sample.size(), order.size());
  }

  void take(Consumer<Survey> next) {
    var direct = TreeMultimap.<Integer, Integer>create();
    direct.putAll(control.self(), sample);
    ask(
        direct,
        LINKS_AT_ONCE,
        () -> ask(shares(0), width(), () -> askAgain(() -> askWitnesses(next))));
  }

  private void askAgain(Runnable next) {
    var again = shares(1);
    again.putAll(control.self(), sample);
    again.values().retainAll(sample.size() > FEW ? overdue : Set.of());
    ask(again, width(), next);
  }

  private void askWitnesses(Consumer<Survey> next) {
    var reached = new Survey(List.copyOf(reports.values()));
    var shares = TreeMultimap.<Integer, Integer>create();
    reached
        .witnesses()
        .forEach((node, witness) -> {
          if (sample.contains(node) || rest.contains(node)) shares.put(witness, node);
        });
    ask(
        shares,
        LINKS_AT_ONCE,
        () ->
            next.accept(
                reached.withRelayed(
                    reports.values().stream()
                        .filter(report -> !reached.isUp(report.node()))
                        .toList())));
  }

  /** By the node that is to ask them, the nodes outside the sample. */
  private Multimap<Integer, Integer> shares(int turn) {
    var relays = relays();
    var shares = TreeMultimap.<Integer, Integer>create();
    for (int i = 0; i < rest.size(); i++)
      shares.put(relays.get((i + turn) % relays.size()), rest.get(i));
    return shares;
  }

  private List<Integer> relays() {
    var answered = sample.stream().filter(reports::containsKey).toList();
    return answered.isEmpty() ? List.of(control.self()) : answered;
  }

  /** Silent nodes cost no handshakes, and the sample shows how many of those to expect. */
  private int width() {
    return LINKS_AT_ONCE * Math.max(1, sample.size()) / relays().size();
  }

  private void ask(Multimap<Integer, Integer> shares, int width, Runnable next) {
    Gather.<Integer, Boolean>inTurns(
        shares.keySet(),
        SAMPLE,
        (relay, done) ->
            Gather.<Integer, Boolean>inTurns(
                shares.get(relay),
                width,
                (node, over) -> ask(relay, node, () -> over.accept(true)),
                _ -> done.accept(true)),
        _ -> next.run());
  }

  private void ask(int relay, int node, Runnable done) {
    long leftMillis = job.millisLeft();
    Consumer<List<Report>> take =
        heard -> {
          heard.forEach(report -> reports.put(node, report));
          if (heard.isEmpty() && leftMillis - job.millisLeft() > Control.REPORT_MILLIS / 2)
            overdue.add(node);
          done.run();
        };
    if (relay == control.self()) {
      control.order(
          job,
          node,
          Orders.REPORT,
          Orders.NOTHING,
          Control.REPORT_MILLIS,
          report -> take.accept(report == null ? List.of() : List.of(report)));
      return;
    }
    control.order(
        job,
        relay,
        Orders.RELAY_REPORT,
        new Orders.ForNode(node),
        2 * Control.REPORT_MILLIS,
        relayed -> {
          if (relayed == null) overdue.add(node);
          take.accept(relayed == null ? List.of() : relayed.reports());
        });
  }
}
