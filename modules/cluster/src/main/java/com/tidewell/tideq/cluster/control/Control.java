package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.hosting.Hosting;
import com.tidewell.tideq.cluster.rpc.Exchange;
import com.tidewell.tideq.cluster.rpc.Gather;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What nodes ask of each other's replicas, from both sides. It belongs to the home loop. */
public final class Control {
  private static final long REPORT_MILLIS = 1_500;
  private static final Encodable NOTHING = _ -> {};
  private static final Exchange.Method<Encodable, Report> REPORT =
      new Exchange.Method<>(1, _ -> NOTHING, Report::decode);

  private final int self;
  private final Loop home;
  private final Exchange exchange;
  private final Hosting hosting;
  private final LongSupplier cpuMillis;

  public Control(Loop home, Peers peers, Hosting hosting, LongSupplier cpuMillis) {
    this.self = peers.self();
    this.home = home;
    this.exchange = new Exchange(home, peers, Ports.CONTROL);
    this.hosting = hosting;
    this.cpuMillis = cpuMillis;
  }

  public void start() {
    exchange.serve(REPORT, (_, _, answer) -> report(answer));
    exchange.start();
  }

  int self() {
    return self;
  }

  Loop home() {
    return home;
  }

  /** Safe for any thread, as is {@link #isReady}. */
  long cpuMillis() {
    return cpuMillis.getAsLong();
  }

  boolean isReady() {
    return hosting.isReady();
  }

  void survey(Collection<Integer> nodes, Consumer<Survey> done) {
    Gather.<Integer, Optional<Report>>all(
        nodes,
        (node, result) ->
            exchange.ask(
                node,
                REPORT,
                NOTHING,
                REPORT_MILLIS,
                report -> result.accept(Optional.ofNullable(report))),
        reports -> done.accept(new Survey(reports.stream().flatMap(Optional::stream).toList())));
  }

  private void report(Consumer<Report> done) {
    Gather.<Integer, Optional<Report.Seen>>all(
        hosting.replicas().keySet(),
        (group, result) ->
            hosting.withReplica(
                group,
                Optional.empty(),
                (replica, seen) ->
                    seen.accept(Optional.of(new Report.Seen(self, group, replica.status()))),
                result),
        groups ->
            done.accept(
                new Report(self, cpuMillis(), groups.stream().flatMap(Optional::stream).toList())));
  }
}
