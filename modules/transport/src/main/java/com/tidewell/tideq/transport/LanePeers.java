package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.base.Switchboard;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One loop's links, and the choice among them.
 *
 * <p>A loop replicates to a few peers, but forwards calls to all. In a large cluster each of those
 * links would carry one call a frame, so there the loops pool them: all calls and replies between
 * two nodes take the link of one loop.
 */
final class LanePeers extends Switchboard.Line {
  /** With no more peers than this, or than loops, pooling would only leave some loops idle. */
  private static final int FEW_PEERS = 4;

  private static final long NANOS_PER_CALL_FRAME = 200_000;
  private static final long NANOS_PER_OTHER_FRAME = 300_000;

  private record Pooled(int node, int port, Bytes message) {}

  private final Mesh mesh;
  private final int lane;
  private final NettyLoop loop;
  private final Timetable calls;
  private final Timetable others;
  private final Timetable atOnce;

  /** Other loops look here for congestion. */
  private final Map<Integer, OutboundLink> bulk = new ConcurrentHashMap<>();

  private final Map<Integer, OutboundLink> urgent = new HashMap<>();
  private final IntSet called = new IntOpenHashSet();

  /** What this turn has for the links of each other loop. */
  private final List<List<Pooled>> outboxes = new ArrayList<>();

  private boolean pools;

  LanePeers(Mesh mesh, int lane) {
    super(mesh.switchboard(), mesh.loop(lane));
    this.mesh = mesh;
    this.lane = lane;
    loop = mesh.loop(lane);
    calls = new Timetable(loop, NANOS_PER_CALL_FRAME);
    others = new Timetable(loop, NANOS_PER_OTHER_FRAME);
    atOnce = new Timetable(loop, 0);
    while (outboxes.size() < mesh.lanes()) outboxes.add(new ArrayList<>());
  }

  @Override
  public int self() {
    return mesh.self();
  }

  @Override
  public void send(int node, int port, Encodable message) {
    if (node == self()) {
      sendToSelf(port, message);
    } else if (Ports.isForCalls(port)) {
      sendCall(node, port, message);
    } else {
      link(LinkKind.BULK, node).send(port, message, others);
    }
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    if (node == self()) sendToSelf(port, message);
    else link(LinkKind.URGENT, node).send(port, message, atOnce);
  }

  @Override
  public boolean isCongested(int node) {
    return isOwnLinkCongested(node) || (pools && poolFor(node).isOwnLinkCongested(node));
  }

  OutboundLink link(LinkKind kind, int node) {
    var links = kind == LinkKind.URGENT ? urgent : bulk;
    var link = links.get(node);
    if (link == null) {
      link = new OutboundLink(mesh, lane, node, kind);
      links.put(node, link);
    }
    return link;
  }

  private boolean isOwnLinkCongested(int node) {
    var link = bulk.get(node);
    return link != null && link.isCongested();
  }

  private void sendToSelf(int port, Encodable message) {
    var bytes = message.toBytes();
    loop.execute(() -> mesh.switchboard().deliver(loop, self(), port, bytes));
  }

  private void sendCall(int node, int port, Encodable message) {
    if (!pools && called.add(node)) pools = called.size() > Math.max(FEW_PEERS, mesh.lanes());
    int owner = pools ? poolFor(node).lane : lane;
    if (owner == lane) {
      link(LinkKind.BULK, node).send(port, message, calls);
      return;
    }
    var outbox = outboxes.get(owner);
    if (outbox.isEmpty()) loop.atEndOfTurn(() -> handOver(mesh.lane(owner)));
    outbox.add(new Pooled(node, port, message.toBytes()));
  }

  /** Both nodes pick the same loop if they have as many, so that one connection serves both. */
  private LanePeers poolFor(int node) {
    return mesh.lane(self() + node);
  }

  private void handOver(LanePeers owner) {
    var outbox = outboxes.set(owner.lane, new ArrayList<>());
    owner.loop.execute(() -> outbox.forEach(owner::sendPooled));
  }

  private void sendPooled(Pooled pooled) {
    link(LinkKind.BULK, pooled.node()).send(pooled.port(), out -> out.raw(pooled.message()), calls);
  }
}
