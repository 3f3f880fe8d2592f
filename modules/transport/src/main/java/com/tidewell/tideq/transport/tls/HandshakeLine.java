package com.tidewell.tideq.transport.tls;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;

/**
 * Connections that wait to begin their handshakes. Their tenants are not known yet, so their
 * addresses take turns, and one host's storm keeps no other out.
 */
final class HandshakeLine {
  /** Once a host's oldest has waited this long, its newest go first: those clients still wait. */
  static final long IN_ORDER_MILLIS = 500;

  private final LinkedHashSet<Arrival> oldestFirst = new LinkedHashSet<>();

  /** The same connections. The first host has the next turn, and none has an empty line. */
  private final LinkedHashMap<InetAddress, ArrayDeque<Arrival>> byHost = new LinkedHashMap<>();

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  int size() {
    return oldestFirst.size();
  }

  void add(Arrival arrival) {
    oldestFirst.add(arrival);
    byHost.computeIfAbsent(arrival.host, _ -> new ArrayDeque<>()).add(arrival);
  }

  /** There must be one. */
  Arrival takeNext(long nowMillis) {
    var line = byHost.pollFirstEntry().getValue();
    boolean isLong = nowMillis - line.element().sinceMillis > IN_ORDER_MILLIS;
    var next = isLong ? line.removeLast() : line.removeFirst();
    if (!line.isEmpty()) byHost.put(next.host, line);
    oldestFirst.remove(next);
    return next;
  }

  /** Takes out all but each host's oldest, in the order of their arrival. */
  Queue<Arrival> takeSurplus() {
    var surplus = new ArrayDeque<Arrival>();
    for (var all = oldestFirst.iterator(); all.hasNext(); ) {
      var arrival = all.next();
      if (arrival.equals(lineOf(arrival).element())) continue;
      surplus.add(arrival);
      all.remove();
    }
    byHost.replaceAll((_, line) -> new ArrayDeque<>(List.of(line.element())));
    return surplus;
  }

  /** Returns whether there were any. */
  boolean closeOlderThan(long millis) {
    int before = size();
    while (!isEmpty() && oldestFirst.getFirst().sinceMillis < millis) {
      var late = oldestFirst.removeFirst();
      var line = lineOf(late);
      line.removeFirst();
      if (line.isEmpty()) byHost.remove(late.host);
      late.turnAway();
    }
    return size() < before;
  }

  private ArrayDeque<Arrival> lineOf(Arrival arrival) {
    return requireNonNull(byHost.get(arrival.host));
  }
}
