package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Switchboard;
import com.tidewell.tideq.simkit.SimNetwork.Parcel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One process's place on the simulated network. */
public final class SimHost {
  /**
   * What a frame says of its sender.
   *
   * @param hungUp a meeting that the sender had given up by then, and so sent nothing under
   */
  record Stamp(long position, ClusterClock.Reading clock, @Nullable Meeting hungUp) {}

  /** What has come from one process of a peer. It is held back until the greeting is done. */
  private final class Connection {
    private final int peer;
    private final Meeting sender;
    private final Meeting receiver;
    private final ClusterClock.Sender clock;
    private final List<Runnable> held = new ArrayList<>();
    private boolean greeted;

    Connection(int peer, Meeting sender, Meeting receiver, ClusterClock.Sender clock) {
      this.peer = peer;
      this.sender = sender;
      this.receiver = receiver;
      this.clock = clock;
    }

    void take(Stamp stamp, List<Parcel> parcels) {
      if (!greeted) {
        held.add(() -> take(stamp, parcels));
        return;
      }
      if (!sender.equals(stamp.hungUp())) receiver.stamped(stamp.position());
      if (receiver.isStale()) return;
      if (process.clusterClock().hear(clock, stamp.clock())) deliver(peer, parcels);
    }

    void proceed() {
      greeted = true;
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  private final SimNetwork network;
  private final int node;
  private final SimProcess process;
  private final Greeter greeter;
  private final Loop reader;
  private final Switchboard<Loop> switchboard = new Switchboard<>();
  private final Map<SimHost, Connection> connections = new HashMap<>();
  private final Map<Integer, ClusterClock.Sender> clocks = new HashMap<>();

  SimHost(SimNetwork network, int node, SimProcess process, Greeter greeter) {
    this.network = network;
    this.node = node;
    this.process = process;
    this.greeter = greeter;
    this.reader = process.newLoop();
  }

  /** The view of the network for one of the process's loops. */
  public Peers peers(Loop loop) {
    return new SimPeers(loop);
  }

  /** By the loop's index. */
  public IntFunction<Peers> peers(List<Loop> loops) {
    return lane -> peers(loops.get(lane));
  }

  int node() {
    return node;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  boolean isPaused() {
    return process.isAlive() && !process.isRunning();
  }

  Stamp stamp(SimHost to) {
    long position = greeter.stamp();
    var last = to.connections.get(this);
    var hungUp = last != null && last.sender.isStale() ? last.sender : null;
    return new Stamp(position, process.clusterClock().reading(), hungUp);
  }

  void arrive(SimHost from, Stamp stamp, List<Parcel> parcels) {
    reader.execute(() -> {
      process.processor().chargeBatch();
      connection(from).take(stamp, parcels);
    });
  }

  void deliver(int fromNode, List<Parcel> parcels) {
    for (var parcel : parcels) deliver(reader, fromNode, parcel);
  }

  /** Overwrites each message once it is delivered, so that a receiver that keeps it fails. */
  private void deliver(Loop caller, int fromNode, Parcel parcel) {
    var listener = switchboard.listener(parcel.port());
    if (listener == null) return;
    if (!listener.loop().equals(caller)) {
      listener.loop().execute(() -> deliver(listener.loop(), fromNode, parcel));
      return;
    }
    byte[] lent = parcel.message().toArray();
    process.processor().chargeMessage(lent.length);
    listener.receiver().receive(fromNode, new Decoder().borrow(lent, 0, lent.length));
    Arrays.fill(lent, (byte) 0xDB);
  }

  void linkLost(int peer) {
    switchboard.linkLost(peer);
  }

  void linkParted(int peer) {
    switchboard.linkParted(peer);
  }

  private Connection connection(SimHost from) {
    var known = connections.get(from);
    if (known != null) {
      // A dead run cannot dial again when it is turned away.
      boolean greetsAgain = known.receiver.isStale() ? from.isAlive() : known.sender.isStale();
      if (!greetsAgain) return known;
    }
    var greeting = from.greeter.greeting(node);
    // The answer only says who is there. What it has seen must come by the opposite connection,
    // which can be cut or late.
    var answer = greeter.greeting(from.node);
    var connection =
        new Connection(
            from.node,
            from.greeter.meet(node, greeting, answer),
            greeter.meet(from.node, answer, greeting),
            known == null
                ? clocks.merge(from.node, new ClusterClock.Sender(), (last, _) -> last.next())
                : known.clock);
    connections.put(from, connection);
    greeter.greeted(from.node, greeting, () -> reader.execute(connection::proceed));
    return connection;
  }

  private final class SimPeers extends Switchboard.Line<Loop> {
    private final Loop loop;
    private final Map<Integer, List<Parcel>> bulk = new TreeMap<>();
    private final Map<Integer, List<Parcel>> urgent = new TreeMap<>();

    SimPeers(Loop loop) {
      super(switchboard, loop);
      this.loop = loop;
    }

    @Override
    public int self() {
      return node;
    }

    @Override
    public void send(int to, int port, Encodable message) {
      enqueue(bulk, to, port, message);
    }

    @Override
    public void sendUrgent(int to, int port, Encodable message) {
      enqueue(urgent, to, port, message);
    }

    @Override
    public boolean isCongested(int to) {
      return network.isCongested(node, to);
    }

    private void enqueue(Map<Integer, List<Parcel>> channel, int to, int port, Encodable message) {
      if (bulk.isEmpty() && urgent.isEmpty()) loop.atEndOfTurn(this::flush);
      channel.computeIfAbsent(to, _ -> new ArrayList<>()).add(new Parcel(port, message.toBytes()));
    }

    private void flush() {
      urgent.forEach((to, parcels) -> carry(to, true, parcels));
      bulk.forEach((to, parcels) -> carry(to, false, parcels));
      urgent.clear();
      bulk.clear();
    }

    private void carry(int to, boolean isUrgent, List<Parcel> parcels) {
      if (to != node) process.processor().chargeBatch();
      for (var parcel : parcels) process.processor().chargeMessage(parcel.message().length());
      network.carry(SimHost.this, to, isUrgent, parcels);
    }
  }
}
