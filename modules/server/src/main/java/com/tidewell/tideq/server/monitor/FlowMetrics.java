package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.cluster.routing.FlowControl;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Map;

/** The part of {@code /metrics} that says where calls wait, and what became of them. */
final class FlowMetrics {
  private FlowMetrics() {}

  static void write(Families out, FlowControl.Stats flow, double load) {
    out.gauge("tideq_load", "How near the node's loops are to their limit, from 0 to 1.", load);
    out.gauges(
        "tideq_flow_waiting_calls",
        "Calls that wait in this node: for credit or a leader, or for their turn on a busy loop.",
        byCause(flow.waitingForCredit(), flow.waitingForTurn()),
        Long::doubleValue);
    out.counters(
        "tideq_flow_waited_calls",
        "Calls that have had to wait for credit in this node.",
        Map.of(Labels.of("for", "credit"), flow.waitedForCredit()),
        Long::doubleValue);
    out.gauge(
        "tideq_flow_backlog_bytes",
        "Calls that had credit, and wait for room in the shards that this node leads.",
        flow.backlogBytes());
    out.counter(
        "tideq_flow_refused_calls",
        "Calls that this node refused because they could wait no longer, or had no memory to.",
        flow.refused());
    out.counter(
        "tideq_flow_resent_calls",
        "Calls that this node sent again, after a lost message or a change of leader.",
        flow.resent());
    out.counter(
        "tideq_flow_returned_calls",
        "Calls that this node's shards handed back, having no memory to let them wait.",
        flow.returned());
  }

  private static Map<Labels, Long> byCause(long credit, long turn) {
    return Map.of(Labels.of("for", "credit"), credit, Labels.of("for", "turn"), turn);
  }
}
