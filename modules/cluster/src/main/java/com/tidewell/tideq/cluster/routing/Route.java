package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.cluster.catalog.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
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

  private static final Reply OVERLOADED = new Reply.Refused(Refusal.OVERLOADED);
  private static final Reply UNAVAILABLE = new Reply.Refused(Refusal.UNAVAILABLE);
  private static final Reply NO_ROOM_TO_WAIT = new Reply.Refused(Refusal.NO_ROOM_TO_WAIT);

  private final int shard;
  private final Post post;
  private final ClusterClock clock;
  private final Topology topology;
  private final Budget budget;
  private final Lines lines;
  private final Caller direct;
  private final Pinned pinned;
  private final Lead lead = new Lead();
  private final Losses losses = new Losses();
  private final Long2ObjectLinkedOpenHashMap<Held> calls = new Long2ObjectLinkedOpenHashMap<>();
  private long bytes;

  /** How many calls should be answered promptly, and since when there have been any. */
  private int prompt;

  private long promptSinceMillis;
  private long probedMillis = Lead.NEVER;
  private long servedMillis = Lead.NEVER;

  /** The node last probed on its own. Asking it once a tick keeps stale hints from looping. */
  private int guess;

  /** No call needs attention before this. */
  private long dueMillis = Long.MAX_VALUE;

  /** Whether the router ticks this route. */
  boolean ticking;

  Route(int shard, Post post, Topology topology, Budget budget, Lines lines) {
    this.lines = lines;
    this.shard = shard;
    this.post = post;
    clock = post.loop().clusterClock();
    this.topology = topology;
    this.budget = budget;
    pinned = new Pinned(budget);
    direct = new Caller(post.peers().self(), post.lane(), 0);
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

  /** Returns why not, or null. */
  @Nullable Refusal hold(Held call) {
    if (!mayWait(call)) return Refusal.NO_ROOM_TO_WAIT;
    if (!budget.take(call.bytes, bytes)) return Refusal.OVERLOADED;
    long now = call.startMillis;
    bytes += call.bytes;
    pinned.add(call.pinnedBytes);
    calls.put(call.id, call);
    if (!call.parks() && prompt++ == 0) promptSinceMillis = now;
    send(call, now);
    if (!lead.isUsable(now) && guess == 0) {
      probeGuess(lead.node != 0 ? lead.node : topology.placement(shard).preferred(), now);
    }
    return null;
  }

  void cancel(long id) {
    var call = calls.get(id);
    if (call == null) return;
    release(call);
    withdraw(call);
  }

  void receive(FromShard message, long now) {
    var beacon = message.beacon();
    int epoch = lead.epoch;
    boolean wasUsable = lead.isUsable(now);
    if (beacon.isFromLeader()) {
      lead.claimed(beacon, now);
    } else {
      lead.disclaimed(beacon, now, direct.node());
      if (!calls.isEmpty() && !lead.isUsable(now) && beacon.leader() != 0)
        probeGuess(beacon.leader(), now);
    }
    if (message instanceof FromShard.Answered answered) answered(answered, now);
    if (lead.isUsable(now) && (lead.epoch != epoch || !wasUsable)) {
      for (var call : calls.values()) {
        if (call.sentTo == 0 || call.epoch != lead.epoch) send(call, now);
      }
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
    for (var call : List.copyOf(calls.values()).reversed()) {
      if (pinned.hasRoomFor(0) || calls.size() <= 1) return;
      if (call.pinnedBytes > 0) giveUp(call, NO_ROOM_TO_WAIT);
    }
  }

  /** One call may always wait, or nothing would show that the stall is over. */
  private boolean mayWait(Held call) {
    return calls.isEmpty() || call.pinnedBytes == 0 || pinned.hasRoomFor(call.pinnedBytes);
  }

  private void answered(FromShard.Answered answer, long now) {
    var call = calls.get(answer.id());
    if (call == null) return;
    boolean latest = answer.attempt() == call.attempts;
    losses.answered(call, latest, now);
    if (!latest && call.needsLatestAnswer()) return;
    boolean busy = answer.reply().equals(OVERLOADED) && now - call.startMillis < BUSY_MILLIS;
    if (!busy && !(answer.reply() instanceof Reply.Retry)) {
      servedMillis = now;
      pinned.setRationed(false);
      release(call);
      call.end(answer.reply());
    } else if (latest && call.attempts == 1 && !busy) {
      send(call, now);
    } else if (latest) {
      call.sentTo = 0;
      postpone(call, now + (BACK_OFF_MILLIS << Math.clamp(call.attempts - 2, 0, 3)));
    }
  }

  private void attendToCalls(long now) {
    dueMillis = Long.MAX_VALUE;
    var late = new ArrayList<Held>();
    for (var call : calls.values()) {
      if (now >= call.giveUpMillis) {
        late.add(call);
      } else if (now < call.dueMillis) {
        postpone(call, call.dueMillis);
      } else if (call.sentTo == 0 || losses.picksToRepeat(call, now)) {
        send(call, now);
      } else {
        postpone(call, now);
      }
    }
    late.forEach(call -> giveUp(call, UNAVAILABLE));
  }

  private void send(Held call, long now) {
    if (call.hasPayload() && lead.node != direct.node() && lines.mustWait(lead.firstHop())) {
      lines.join(lead.firstHop(), call, () -> sendInTurn(call, clock.nowMillis()));
      call.sentTo = 0;
      postpone(call, call.giveUpMillis);
    } else {
      lines.leave(call);
      sendInTurn(call, now);
    }
  }

  private void sendInTurn(Held call, long now) {
    if (clock.isBeforeGap(call.arrivedMillis)) call.giveUpMillis = now;
    if (!lead.isUsable(now) || now >= call.giveUpMillis) {
      call.sentTo = 0;
      postpone(call, call.giveUpMillis);
    } else {
      var request = call.nextAttempt(lead, now);
      call.sentTo = lead.node;
      call.epoch = lead.epoch;
      postpone(
          call, now + call.waitLeftMillis(now) + (RESEND_MILLIS << Math.min(call.attempts - 1, 2)));
      post.toShard(
          lead.node,
          shard,
          new ToShard.Ask(caller(), call.id, call.attempts, lead.term, call.key, request));
    }
  }

  private void postpone(Held call, long untilMillis) {
    call.dueMillis = Math.min(untilMillis, call.giveUpMillis);
    dueMillis = Math.min(dueMillis, call.dueMillis);
  }

  private void giveUp(Held call, Reply refusal) {
    // An earlier callback may have cancelled it.
    if (!calls.containsKey(call.id)) return;
    cancel(call.id);
    call.end(refusal);
  }

  private void release(Held call) {
    calls.remove(call.id);
    lines.leave(call);
    if (!call.parks()) prompt--;
    bytes -= call.bytes;
    pinned.add(-call.pinnedBytes);
    budget.giveBack(call.bytes);
  }

  private void withdraw(Held call) {
    int node = call.sentTo != 0 ? call.sentTo : lead.node;
    if (call.parks() && call.attempts > 0 && node != 0)
      post.toShard(node, shard, new ToShard.Cancel(caller(), call.id));
  }

  private void probeGuess(int node, long now) {
    if (guess == node) return;
    guess = node;
    lead.probed(now);
    post.toShard(node, shard, new ToShard.Probe(direct));
  }

  private void probeAll(long now) {
    probedMillis = now;
    lead.probed(now);
    var hosts = topology.placement(shard).hosts();
    for (int node : hosts) post.toShard(node, shard, new ToShard.Probe(direct));
    if (lead.node != 0 && (lead.via != 0 || !hosts.contains(lead.node)))
      post.toShard(lead.node, shard, new ToShard.Probe(caller()));
  }

  private Caller caller() {
    return lead.via == 0 ? direct : new Caller(direct.node(), direct.lane(), lead.via);
  }
}
