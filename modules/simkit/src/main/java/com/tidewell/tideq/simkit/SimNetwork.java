package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Peers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A network that delays, loses, duplicates and reorders, and can be cut in either direction. */
public final class SimNetwork {
  /**
   * How batches of messages fare.
   *
   * @param stragglers the share that take up to {@code straggleMillis} longer, and so are overtaken
   */
  public record Weather(
      int minMicros,
      int maxMicros,
      double loss,
      double duplicates,
      double stragglers,
      int straggleMillis) {
    public static final Weather FAIR = new Weather(100, 400, 0, 0, 0, 0);
    public static final Weather FOUL = new Weather(100, 5_000, 0.02, 0.02, 0.02, 500);
  }

  /** One message. */
  public record Parcel(int port, Bytes message) {}

  private record Link(int from, int to) {}

  private record Address(int node, int port) {}

  private final Simulation simulation;
  private final Map<Integer, SimHost> hosts = new TreeMap<>();
  private final Set<Link> cuts = new HashSet<>();
  private final Set<Link> congested = new HashSet<>();
  private final Set<Address> starved = new HashSet<>();
  private final Map<Link, Long> extraMillis = new HashMap<>();
  private final Map<Integer, Long> bulkMillis = new HashMap<>();

  private final Map<Link, SimLink.Capacity> capacities = new HashMap<>();
  private final Map<Link, SimLink> queues = new HashMap<>();

  /** When the last batch of each ordered channel arrives. */
  private final Map<Link, long[]> lastArrivalMicros = new HashMap<>();

  /** By node, when it will have opened all the links that it has dialled. */
  private final Map<Integer, Long> dialledByMicros = new HashMap<>();

  private long handshakeMicros;
  private Consumer<Parcel> urgentListener = _ -> {};
  private Weather weather = Weather.FAIR;
  private IntUnaryOperator maxMessageBytes = _ -> Peers.MAX_MESSAGE_BYTES;

  public SimNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Connects a process as that node. When it dies, the nodes that it can reach see a reset. */
  public SimHost join(int node, SimProcess process, Greeter greeter) {
    var host = new SimHost(this, node, process, greeter);
    hosts.put(node, host);
    queues.keySet().removeIf(link -> link.from == node || link.to == node);
    process.onDeath(() -> hosts.values().forEach(other -> reportLost(node, other)));
    return host;
  }

  /** By port. A larger message stops its sender, as on a real link. */
  public void limitMessages(IntUnaryOperator maxBytes) {
    maxMessageBytes = maxBytes;
  }

  /** Shows the listener each urgent message that is sent from now on, in place of any other. */
  public void overhearUrgent(Consumer<Parcel> listener) {
    urgentListener = listener;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** From now on, two nodes' first message waits for its sender to open each earlier link too. */
  public void chargeForHandshakes(long millis) {
    handshakeMicros = 1000 * millis;
  }

  /** Loses what {@code from} sends to {@code to}, and leaves the other direction alone. */
  public void cut(int from, int to) {
    cuts.add(new Link(from, to));
  }

  public void isolate(int node) {
    for (int other : hosts.keySet()) {
      cut(node, other);
      cut(other, node);
    }
  }

  /** Whether nothing passes between that node and any other. */
  public boolean isIsolated(int node) {
    return hosts.keySet().stream()
        .allMatch(
            other -> cuts.contains(new Link(node, other)) && cuts.contains(new Link(other, node)));
  }

  public void delay(int from, int to, long millis) {
    extraMillis.put(new Link(from, to), millis);
  }

  /**
   * Gives one direction of a link a rate and a bounded queue, which urgent messages pass. A link
   * has neither at first. It keeps them through restarts and healing.
   */
  public void setCapacity(int from, int to, SimLink.Capacity capacity) {
    var link = new Link(from, to);
    capacities.put(link, capacity);
    var queue = queues.get(link);
    if (queue != null) queue.setCapacity(capacity);
  }

  /** As if all but the urgent messages of that node waited in a queue for a full link. */
  public void delayBulkFrom(int node, long millis) {
    bulkMillis.put(node, millis);
  }

  /** Tells {@code node} that its connection to {@code peer} has broken. The peer is not told. */
  public void breakLink(int node, int peer) {
    Invariant.present(hosts.get(node), "a host").linkLost(peer);
  }

  /** Tells the node that a connection with the peer was ended in order. */
  public void partLink(int node, int peer) {
    Invariant.present(hosts.get(node), "a host").linkParted(peer);
  }

  /** Has {@code from} told that too much waits for {@code to}. Nothing is lost. */
  public void congest(int from, int to) {
    congested.add(new Link(from, to));
  }

  /** Loses all but the urgent messages for that port, as if they waited behind a snapshot. */
  public void starve(int node, int port) {
    starved.add(new Address(node, port));
  }

  /** Ends all cuts, delays, congestion and starvation. The weather stays. */
  public void heal() {
    cuts.clear();
    congested.clear();
    starved.clear();
    extraMillis.clear();
    bulkMillis.clear();
  }

  boolean isCongested(int from, int to) {
    var link = new Link(from, to);
    var queue = queues.get(link);
    return congested.contains(link) || (queue != null && queue.isCongested());
  }

  void carry(SimHost from, int node, boolean urgent, List<Parcel> sent) {
    if (urgent) sent.forEach(urgentListener);
    var parcels =
        urgent || starved.isEmpty()
            ? sent
            : sent.stream()
                .filter(each -> !starved.contains(new Address(node, each.port)))
                .toList();
    for (var parcel : parcels) {
      int bytes = parcel.message.length();
      Invariant.check(
          bytes <= maxMessageBytes.applyAsInt(parcel.port),
          "a message is too large for its link: %d bytes for port %d",
          bytes,
          parcel.port);
    }
    var to = hosts.get(node);
    var link = new Link(from.node(), node);
    if (to == from) {
      from.deliver(node, parcels);
    } else if (to == null || !to.isAlive()) {
      reportLost(node, from);
    } else if (!cuts.contains(link) && !chance(weather.loss)) {
      var stamp = from.stamp(to);
      var capacity = urgent ? null : capacities.get(link);
      if (capacity == null) {
        transmit(from, to, urgent, stamp, parcels);
        return;
      }
      queues
          .computeIfAbsent(link, _ -> new SimLink(simulation, capacity, () -> !to.isPaused()))
          .offer(
              parcels.stream().mapToLong(parcel -> parcel.message.length()).sum(),
              () -> {
                if (from.isAlive() && !cuts.contains(link))
                  transmit(from, to, false, stamp, parcels);
              });
    }
  }

  private void transmit(
      SimHost from, SimHost to, boolean urgent, SimHost.Stamp stamp, List<Parcel> parcels) {
    var link = new Link(from.node(), to.node());
    var arrivals = lastArrivalMicros.computeIfAbsent(link, this::open);
    int channel = urgent ? 0 : 1;
    long now = simulation.nowMicros();
    long queuedMicros = urgent ? 0 : 1000 * bulkMillis.getOrDefault(from.node(), 0L);
    arrivals[channel] = Math.max(arrivals[channel], now + queuedMicros + latencyMicros(link));
    for (int copies = chance(weather.duplicates) ? 2 : 1; copies > 0; copies--) {
      simulation.afterMicros(
          arrivals[channel] - now + straggleMicros(), () -> to.arrive(from, stamp, parcels));
    }
  }

  private long[] open(Link link) {
    if (handshakeMicros == 0 || lastArrivalMicros.containsKey(new Link(link.to, link.from)))
      return new long[2];
    long begun = Math.max(simulation.nowMicros(), dialledByMicros.getOrDefault(link.from, 0L));
    long opened = begun + handshakeMicros;
    dialledByMicros.put(link.from, opened);
    return new long[] {opened, opened};
  }

  private void reportLost(int node, SimHost listener) {
    var link = new Link(node, listener.node());
    if (cuts.contains(link)) return;
    simulation.afterMicros(latencyMicros(link), () -> listener.linkLost(node));
  }

  private long latencyMicros(Link link) {
    return simulation.random().nextInt(weather.minMicros, weather.maxMicros + 1)
        + 1000 * extraMillis.getOrDefault(link, 0L);
  }

  private long straggleMicros() {
    return chance(weather.stragglers)
        ? simulation.random().nextLong(1000L * weather.straggleMillis)
        : 0;
  }

  private boolean chance(double probability) {
    return probability > 0 && simulation.random().nextDouble() < probability;
  }
}
