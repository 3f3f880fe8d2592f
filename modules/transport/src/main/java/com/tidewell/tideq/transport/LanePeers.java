package com.tidewell.tideq.transport;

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
 * two nodes take the link of one loop. An overworked loop sends on the others' links too.
 */
final class LanePeers extends Switchboard.Line {
  /** With no more peers than this, or than loops, pooling would only leave some loops idle. */
  private static final int FEW_PEERS = 4;

  private static final long NANOS_PER_CALL_FRAME = 200_000;
  private static final long NANOS_PER_OTHER_FRAME = 300_000;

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
  private final List<List<Runnable>> outboxes = new ArrayList<>();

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
      return;
    }
    var carrier = carrier(node, port);
    if (carrier.lane == lane) {
      sendOnOwnLink(node, port, message);
      return;
    }
    var bytes = message.toBytes();
    handTo(carrier, () -> carrier.sendOnOwnLink(node, port, out -> out.raw(bytes)));
  }

  @Override
  public void sendUrgent(int node, int port, Encodable message) {
    if (node == self()) sendToSelf(port, message);
    else link(LinkKind.URGENT, node).send(port, message, atOnce);
  }

  @Override
  public boolean isCongested(int node) {
    return isOwnLinkCongested(node)
        || (pools && poolFor(node).isOwnLinkCongested(node))
        || (loop.isOverworked() && helperFor(node).isOwnLinkCongested(node));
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

  /** The loop whose link should carry the message. */
  private LanePeers carrier(int node, int port) {
    if (Ports.isForService(port)) return this;
    if (Ports.isForCalls(port)) {
      if (!pools && called.add(node)) pools = called.size() > Math.max(FEW_PEERS, mesh.lanes());
      if (pools && poolFor(node).lane != lane) return poolFor(node);
    }
    if (!loop.isOverworked()) return this;
    var helper = helperFor(node);
    var link = helper.bulk.get(node);
    if (link != null && link.isOpen()) return helper;
    // A link that is being opened would drop most of what so busy a loop sends.
    if (outboxes.get(helper.lane).isEmpty())
      handTo(helper, () -> helper.link(LinkKind.BULK, node).connect());
    return this;
  }

  /** Both nodes pick the same loop if they have as many, so that one connection serves both. */
  private LanePeers poolFor(int node) {
    return mesh.lane(self() + node);
  }

  private LanePeers helperFor(int node) {
    return mesh.lane(lane + 1 + node % (mesh.lanes() - 1));
  }

  private void sendOnOwnLink(int node, int port, Encodable message) {
    link(LinkKind.BULK, node).send(port, message, Ports.isForCalls(port) ? calls : others);
  }

  private void handTo(LanePeers other, Runnable task) {
    var outbox = outboxes.get(other.lane);
    if (outbox.isEmpty()) loop.atEndOfTurn(() -> handOver(other));
    outbox.add(task);
  }

  private void handOver(LanePeers other) {
    var outbox = outboxes.set(other.lane, new ArrayList<>());
    other.loop.execute(() -> outbox.forEach(Runnable::run));
  }
}
