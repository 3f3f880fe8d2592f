package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.ReplyKind;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.Topology;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one router holds for one shard.
 *
 * <p>A call is sent only to a node that has said that it leads, so an outage costs small probes and
 * no payloads. A probe also subscribes: a replica that wins an election tells the routers that
 * probed it lately. That is how parked polls leave a leader that is paused or cut off.
 */
final class Route {
  /** A silence after which something may be wrong. */
  private static final long QUIET_MILLIS = 200;

  private static final long PROBE_MILLIS = 100;
  private static final long SUBSCRIBE_MILLIS = ShardHost.WATCH_MILLIS / 3;

  /** Only a lost message needs this. It doubles, so that a slow shard is not buried. */
  private static final long RESEND_MILLIS = 1_000;

  private static final long BACK_OFF_MILLIS = 25;

  /**
   * A shard's buffers can be full for a moment far below its capacity, so a call waits that out.
   */
  private static final long BUSY_MILLIS = 2_000;

  /** What the routes of one router share. */
  record Shared(
      ShardTransport transport,
      Topology topology,
      Budget budget,
      Lines lines,
      Outcomes outcomes,
      ArrayPool arrays,
      Ask ask) {}

  private final int shard;
  private final ShardTransport transport;
  private final ClusterClock clock;
  private final Topology topology;
  private final Budget budget;
  private final Lines lines;
  private final Outcomes outcomes;
  private final Ask ask;
  private final int self;
  private final Pinned pinned;
  private final LeaderCache lead = new LeaderCache();
  private final RetransmitPolicy losses = new RetransmitPolicy();
  private final CallSlots calls;
  private long bytes;

  /** How many calls should be answered promptly, and since when there have been any. */
  private int prompt;

  private long promptSinceMillis;
  private long probedMillis = LeaderCache.NEVER;
  private long servedMillis = LeaderCache.NEVER;

  /** The node last probed on its own. Asking it once a tick keeps stale hints from looping. */
  private int guess;

  /** No call needs attention before this. */
  private long dueMillis = Long.MAX_VALUE;

  /** Whether the router ticks this route. */
  boolean ticking;

  Route(int shard, Shared shared) {
    this.shard = shard;
    transport = shared.transport;
    topology = shared.topology;
    budget = shared.budget;
    lines = shared.lines;
    outcomes = shared.outcomes;
    ask = shared.ask;
    clock = transport.loop().clusterClock();
    self = transport.peers().self();
    pinned = new Pinned(budget);
    calls = new CallSlots(slot -> new PendingCall(this, slot, shared.arrays));
  }

  /** 0 while unknown. */
  int leader() {
    return lead.node;
  }

  /** Whether all its calls are long polls, at a leader that it can reach. */
  boolean isParked(long now) {
    return prompt == 0 && lead.isUsable(now);
  }

  /** For how long calls that should be answered promptly have had no answer at all. */
  long unansweredMillis(long now) {
    return prompt == 0 ? 0 : now - Math.max(servedMillis, promptSinceMillis);
  }

  boolean hasServedSince(long millis) {
    return servedMillis >= millis;
  }

  /** An empty slot, which must be given to {@link #hold} once it is filled. */
  PendingCall newCall() {
    return calls.take();
  }

  /** Returns false if the call is going to be refused. */
  boolean hold(PendingCall call, Encoder keyAndCall, int callAt) {
    call.expect(keyAndCall);
    boolean mayWait = mayWait(call);
    if (!mayWait || !budget.take(call.bytes, bytes)) {
      calls.abandon(call);
      outcomes.refuseSoon(call, mayWait ? Refusal.OVERLOADED : Refusal.NO_ROOM_TO_WAIT);
      return false;
    }
    call.keep(keyAndCall, callAt);
    long now = call.startMillis;
    bytes += call.bytes;
    pinned.add(call.pinnedBytes);
    call.isHeld = true;
    if (!call.parks() && prompt++ == 0) promptSinceMillis = now;
    send(call, now);
    if (!lead.isUsable(now) && guess == 0) {
      probeGuess(lead.node != 0 ? lead.node : topology.placement(shard).preferred(), now);
    }
    return true;
  }

  /** Stops holding a call that has no answer, if it still does. */
  void withdraw(PendingCall call) {
    if (!call.isHeld) return;
    release(call);
    calls.abandon(call);
    int node = call.sentTo != 0 ? call.sentTo : lead.node;
    if (call.parks() && call.attempts > 0 && node != 0)
      transport.cancel(node, lead.via, shard, call.id);
  }

  /** The attempt is null if the beacon came alone. */
  void receive(Beacon beacon, @Nullable Attempt attempt, Decoder reply, long now) {
    int epoch = lead.epoch;
    boolean wasUsable = lead.isUsable(now);
    if (beacon.isFromLeader()) {
      lead.claimed(beacon, now);
    } else {
      lead.disclaimed(beacon, now, self);
      if (!calls.isEmpty() && !lead.isUsable(now) && beacon.leader != 0)
        probeGuess(beacon.leader, now);
    }
    if (attempt != null) answered(attempt, reply, now);
    if (lead.isUsable(now) && (lead.epoch != epoch || !wasUsable)) {
      for (var call : calls.select(held -> held.sentTo == 0 || held.epoch != lead.epoch))
        send(call, now);
    }
  }

  void linkLost(int node, long now) {
    int epoch = lead.epoch;
    lead.linkLost(node);
    if (lead.epoch != epoch && !calls.isEmpty()) probeAll(now);
  }

  /** Returns whether it still holds calls. */
  boolean tick(long now) {
    guess = 0;
    if (now >= dueMillis) attendToCalls(now);
    calls.trim();
    if (calls.isEmpty()) {
      lead.stopProbing();
      pinned.setRationed(false);
      return false;
    }
    watchForStall(now);
    boolean quiet =
        prompt > 0 && now - Math.max(lead.heardMillis, promptSinceMillis) > QUIET_MILLIS;
    if (quiet || !lead.isUsable(now) || lead.ignoredMillis(now) > QUIET_MILLIS) {
      if (now - probedMillis >= PROBE_MILLIS) probeAll(now);
    } else if ((calls.size() > prompt || lead.via != 0)
        && now / SUBSCRIBE_MILLIS != probedMillis / SUBSCRIBE_MILLIS) {
      // All routes renew in the same tick, and so in one write a peer.
      probeAll(now);
    }
    return true;
  }

  /** When a stall begins, the newest calls make way until the rest fit. */
  private void watchForStall(long now) {
    boolean unanswered = unansweredMillis(now) > STALL_MILLIS;
    boolean wasRationed = pinned.isRationed();
    pinned.setRationed(unanswered || lead.ignoredMillis(now) > STALL_MILLIS);
    if (wasRationed || pinned.hasRoomFor(0)) return;
    for (var call : calls.select(_ -> true).reversed()) {
      if (pinned.hasRoomFor(0) || calls.size() <= 1) return;
      if (call.pinnedBytes > 0) giveUp(call, Refusal.NO_ROOM_TO_WAIT);
    }
  }

  /** One call may always wait, or nothing would show that the stall is over. */
  private boolean mayWait(PendingCall call) {
    return calls.size() == 1 || call.pinnedBytes == 0 || pinned.hasRoomFor(call.pinnedBytes);
  }

  private void answered(Attempt attempt, Decoder reply, long now) {
    var call = calls.find(attempt.slot, attempt.id);
    if (call == null) return;
    boolean latest = attempt.number == call.attempts;
    losses.answered(call, latest, now);
    if (!latest && call.needsLatestAnswer()) return;
    var kind = ReplyKind.peek(reply);
    var refusal =
        kind == ReplyKind.REFUSED ? ((Reply.Refused) Reply.decode(reply)).refusal() : null;
    boolean busy = refusal == Refusal.OVERLOADED && now - call.startMillis < BUSY_MILLIS;
    if (!busy && kind != ReplyKind.RETRY) {
      servedMillis = now;
      pinned.setRationed(false);
      release(call);
      if (refusal == null) {
        calls.recycle(call);
        outcomes.reply(call, reply);
      } else {
        calls.abandon(call);
        outcomes.refuse(call, refusal);
      }
    } else if (latest && call.attempts == 1 && !busy) {
      send(call, now);
    } else if (latest) {
      call.sentTo = 0;
      postpone(call, now + (BACK_OFF_MILLIS << Math.clamp(call.attempts - 2, 0, 3)));
    }
  }

  private void attendToCalls(long now) {
    dueMillis = Long.MAX_VALUE;
    var late = new ArrayList<PendingCall>();
    for (var call : calls.select(held -> isDue(held, now))) {
      if (now >= call.giveUpMillis) {
        late.add(call);
      } else if (call.sentTo == 0 || losses.picksToRepeat(call, now)) {
        send(call, now);
      } else {
        postpone(call, now);
      }
    }
    late.forEach(call -> giveUp(call, Refusal.UNAVAILABLE));
  }

  /** Notes when the others will be. */
  private boolean isDue(PendingCall call, long now) {
    if (now >= Math.min(call.dueMillis, call.giveUpMillis)) return true;
    dueMillis = Math.min(dueMillis, call.dueMillis);
    return false;
  }

  private void send(PendingCall call, long now) {
    if (call.hasPayload() && lead.node != self && lines.mustWait(lead.firstHop())) {
      lines.join(lead.firstHop(), call, () -> sendInTurn(call, clock.nowMillis()));
      call.sentTo = 0;
      postpone(call, call.giveUpMillis);
    } else {
      lines.leave(call);
      sendInTurn(call, now);
    }
  }

  private void sendInTurn(PendingCall call, long now) {
    if (clock.isBeforeGap(call.arrivedMillis)) call.giveUpMillis = now;
    if (!lead.isUsable(now) || now >= call.giveUpMillis) {
      call.sentTo = 0;
      postpone(call, call.giveUpMillis);
    } else {
      call.nextAttempt(ask, lead, now);
      call.sentTo = lead.node;
      call.epoch = lead.epoch;
      postpone(
          call, now + call.waitLeftMillis(now) + (RESEND_MILLIS << Math.min(call.attempts - 1, 2)));
      transport.ask(lead.node, lead.via, shard, ask);
    }
  }

  private void postpone(PendingCall call, long untilMillis) {
    call.dueMillis = Math.min(untilMillis, call.giveUpMillis);
    dueMillis = Math.min(dueMillis, call.dueMillis);
  }

  private void giveUp(PendingCall call, Refusal refusal) {
    // An earlier callback may have cancelled it.
    if (!call.isHeld) return;
    withdraw(call);
    outcomes.refuse(call, refusal);
  }

  private void release(PendingCall call) {
    call.isHeld = false;
    call.dropBytes();
    lines.leave(call);
    if (!call.parks()) prompt--;
    bytes -= call.bytes;
    pinned.add(-call.pinnedBytes);
    budget.giveBack(call.bytes);
  }

  private void probeGuess(int node, long now) {
    if (guess == node) return;
    guess = node;
    lead.probed(now);
    transport.probe(node, 0, shard);
  }

  private void probeAll(long now) {
    probedMillis = now;
    lead.probed(now);
    var hosts = topology.placement(shard).hosts();
    for (int node : hosts) transport.probe(node, 0, shard);
    if (lead.node != 0 && (lead.via != 0 || !hosts.contains(lead.node)))
      transport.probe(lead.node, lead.via, shard);
  }
}
