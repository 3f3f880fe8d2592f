package com.tidewell.tideq.harness.rig;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.tidewell.tideq.harness.support.Report;
import java.io.Closeable;
import java.io.IOException;

/** The links between the nodes, one for each direction of each pair. Clients are never cut off. */
public final class Network implements Closeable {
  private final Table<Integer, Integer, Link> links = HashBasedTable.create();
  private final Report report;

  Network(int nodes, Ports ports, Report report) throws IOException {
    this.report = report;
    for (int from = 1; from <= nodes; from++) {
      for (int to = 1; to <= nodes; to++) {
        if (from != to) {
          links.put(from, to, new Link(ports.proxy(from, to), ports.peer(to)));
        }
      }
    }
  }

  public void isolate(int node) {
    mute(node);
    deafen(node);
  }

  public void mute(int node) {
    report.say("cut what node %d sends", node);
    links.row(node).values().forEach(Link::cut);
  }

  public void deafen(int node) {
    report.say("cut what node %d receives", node);
    links.column(node).values().forEach(Link::cut);
  }

  /** A partial partition: both nodes still reach the others. */
  public void separate(int one, int other) {
    report.say("cut between nodes %d and %d", one, other);
    requireNonNull(links.get(one, other)).cut();
    requireNonNull(links.get(other, one)).cut();
  }

  public void delayInto(int node, int millis) {
    report.say("delay what node %d receives by %d ms", node, millis);
    links.column(node).values().forEach(link -> link.delay(millis));
  }

  /** Breaks every connection between nodes, losing what is in transit. */
  public void reset() {
    report.say("reset all connections between nodes");
    links.values().forEach(Link::reset);
  }

  public void mend() {
    report.say("mend the network");
    links.values().forEach(Link::mend);
  }

  @Override
  public void close() throws IOException {
    for (Link link : links.values()) {
      link.close();
    }
  }
}
