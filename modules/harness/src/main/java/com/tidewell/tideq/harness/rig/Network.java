package com.tidewell.tideq.harness.rig;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.tidewell.tideq.harness.support.Report;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The links between the nodes, with a fate for each direction of each pair. Clients are never cut
 * off.
 */
public final class Network implements Closeable {
  private final Table<Integer, Integer, Direction> directions = HashBasedTable.create();
  private final List<Link> links = new ArrayList<>();
  private final Report report;

  Network(int nodes, Ports ports, Report report) throws IOException {
    this.report = report;
    for (int from = 1; from <= nodes; from++) {
      for (int to = from + 1; to <= nodes; to++) {
        var there = new Direction();
        var back = new Direction();
        directions.put(from, to, there);
        directions.put(to, from, back);
        links.add(new Link(ports.proxy(from, to), ports.peer(to), there, back));
        links.add(new Link(ports.proxy(to, from), ports.peer(from), back, there));
      }
    }
  }

  public void isolate(int node) {
    mute(node);
    deafen(node);
  }

  public void mute(int node) {
    report.say("cut what node %d sends", node);
    directions.row(node).values().forEach(Direction::cut);
  }

  public void deafen(int node) {
    report.say("cut what node %d receives", node);
    directions.column(node).values().forEach(Direction::cut);
  }

  /** A partial partition: both nodes still reach the others. */
  public void separate(int one, int other) {
    report.say("cut between nodes %d and %d", one, other);
    requireNonNull(directions.get(one, other)).cut();
    requireNonNull(directions.get(other, one)).cut();
  }

  public void delayInto(int node, int millis) {
    report.say("delay what node %d receives by %d ms", node, millis);
    directions.column(node).values().forEach(direction -> direction.delay(millis));
  }

  /** Breaks every connection between nodes, losing what is in transit. */
  public void reset() {
    report.say("reset all connections between nodes");
    links.forEach(Link::reset);
  }

  public void mend() {
    report.say("mend the network");
    directions.values().forEach(Direction::mend);
  }

  @Override
  public void close() throws IOException {
    for (Link link : links) {
      link.close();
    }
  }
}
