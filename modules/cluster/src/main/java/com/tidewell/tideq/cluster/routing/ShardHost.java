package com.tidewell.tideq.cluster.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.cluster.catalog.Revocations;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.raft.Replica;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Puts this node's engine for a shard within reach of routers. It belongs to the shard's loop. */
public final class ShardHost {
  /** How long after its probe a router is told that this replica has come to lead. */
  static final long WATCH_MILLIS = 10_000;

  private static final Reply UNAVAILABLE = new Reply.Refused(Refusal.UNAVAILABLE);
  private static final Reply OVERLOADED = new Reply.Refused(Refusal.OVERLOADED);

  private static final int MOST_RETRIED = 1_024;

  /** A receive or a visibility change that the engine has not answered. */
  private static final class Waiting {
    /** Whether it came as a client's retry, and not as a router's repeat. */
    final boolean isRetry;

    ToShard.Ask latest;
    Runnable cancel = () -> {};

    Waiting(ToShard.Ask ask) {
      isRetry =
          ask.attempt() == 1
              && ask.request().call() instanceof Call.Receive receive
              && receive.replay();
      latest = ask;
    }
  }

  private final int shard;
  private final Post post;
  private final Engine engine;
  private final Replica<?> state;
  private final Topology topology;
  private final Revocations revocations;
  private final SendMeter sends = new SendMeter();
  private final WorkMeter work = new WorkMeter();
  private final Map<CallId, Waiting> underWay = new LinkedHashMap<>();

  /** The receives among them, by {@link #attemptKey}. */
  private final Long2ObjectMap<Waiting> receives = new Long2ObjectOpenHashMap<>();

  /** The receives that clients have retried lately, by {@link #attemptKey}, the oldest first. */
  private final LongLinkedOpenHashSet retried = new LongLinkedOpenHashSet();

  /** When each router last probed, the oldest first. */
  private final LinkedHashMap<Caller, Long> watchers = new LinkedHashMap<>();

  private final Repeats repeats = new Repeats();

  private Runnable stopWatchingLinks = () -> {};
  private Runnable stopWatchingKeys = () -> {};
  private long term;

  public ShardHost(
      int shard,
      Post post,
      Engine engine,
      Replica<?> state,
      Topology topology,
      Revocations revocations) {
    this.revocations = revocations;
    this.topology = topology;
    this.shard = shard;
    this.post = post;
    this.engine = engine;
    this.state = state;
  }

  public void start() {
    post.attach(shard, this);
    state.onLeaderChange(this::leaderChanged);
    stopWatchingLinks = post.peers().onLinkLost(this::linkLost);
    stopWatchingKeys = revocations.onRevocation(() -> post.loop().execute(this::endRevokedPolls));
    leaderChanged();
  }

  public SendMeter sends() {
    return sends;
  }

  public WorkMeter work() {
    return work;
  }

  public void close() {
    post.detach(shard);
    stopWatchingLinks.run();
    stopWatchingKeys.run();
  }

  void receive(ToShard message) {
    switch (message) {
      case ToShard.Ask ask -> ask(ask);
      case ToShard.Cancel(var caller, long id) -> cancel(new CallId(caller.node(), id));
      case ToShard.Probe(var caller) -> {
        forgetOldWatchers();
        watchers.putLast(caller, post.loop().nowMillis());
        post.toRouter(caller, beacon(caller));
      }
    }
  }

  private void ask(ToShard.Ask ask) {
    if (refusesKey(ask)) return;
    if (state.isLeader()) work.count(ask.request().call());
    if (ask.request().call() instanceof Call.Send send)
      sends.count(ask.request().subject(), send.messages().size(), post.loop().nowMillis());
    if (!state.isLeader() || !Deadlines.isPlausible(ask.request(), engine.time())) {
      answer(ask, new Reply.Retry(state.leader()));
    } else if (ask.request().call() instanceof Call.Admit && ask.term() != term) {
      // Log time stands still in an outage, so its deadline has not passed, yet its source may have
      // given it up.
      answer(ask, new Reply.Retry(state.leader()));
    } else if (isClosed(ask.request())) {
      answer(ask, new Reply.Refused(Refusal.STALE_ROUTE));
    } else if (ask.request().call() instanceof Call.Receive
        || ask.request().call() instanceof Call.ChangeVisibility) {
      handleUnlessLate(ask);
    } else if (wouldOverflowLink(ask)) {
      answer(ask, OVERLOADED);
    } else {
      engine.handle(ask.request(), reply -> answer(ask, reply));
    }
  }

  /** The gateway may not have heard of a revocation yet. */
  @CanIgnoreReturnValue
  private boolean refusesKey(ToShard.Ask ask) {
    var objection = revocations.objection(ask.key());
    if (objection == null) return false;
    dismiss(ask, new Reply.Refused(objection));
    revocations.inform(ask.caller().node());
    return true;
  }

  /** Other calls under way are about to end, and may have taken effect. */
  private void endRevokedPolls() {
    underWay.values().stream()
        .map(waiting -> waiting.latest)
        .filter(ask -> Deadlines.waitMillis(ask.request().call()) > 0)
        .toList()
        .forEach(this::refusesKey);
  }

  /** A link drops what it cannot hold, and by then a receive has claimed its messages. */
  private boolean wouldOverflowLink(ToShard.Ask ask) {
    return ask.request().call() instanceof Call.Fetch fetch
        && fetch.allowance().isLarge()
        && post.peers()
            .isCongested(ask.caller().via() != 0 ? ask.caller().via() : ask.caller().node());
  }

  private boolean isClosed(Request request) {
    return topology.isClosed(shard, request.subject()) && !(request.call() instanceof Call.Drop);
  }

  /**
   * Nothing is known here of the attempts that another term's leader answered. A router that still
   * waits for a call asks again when it is told to.
   */
  private void handleUnlessLate(ToShard.Ask ask) {
    if (ask.term() != term || repeats.mayBeCopy(ask)) {
      answer(ask, new Reply.Retry(state.leader()));
    } else if (!repeats.isOvertaken(ask, post.loop().nowMillis())) {
      handleOnce(ask);
    }
  }

  /** A second attempt joins one that is still under way, or both could take effect. */
  private void handleOnce(ToShard.Ask ask) {
    var id = CallId.of(ask);
    var waiting = new Waiting(ask);
    var earlier = underWay.putIfAbsent(id, waiting);
    if (earlier != null) {
      if (ask.attempt() > earlier.latest.attempt()) earlier.latest = ask;
      return;
    }
    if (ask.request().call() instanceof Call.Receive receive && !admit(waiting, receive)) {
      dismiss(ask, UNAVAILABLE);
      return;
    }
    if (wouldOverflowLink(ask)) {
      dismiss(ask, OVERLOADED);
      return;
    }
    waiting.cancel =
        engine.handle(
            ask.request(),
            reply -> {
              forget(id, waiting);
              answer(waiting.latest, reply);
            });
  }

  /**
   * A client's retry through another gateway ends its first attempt, whichever comes first. That
   * one could otherwise claim messages that nobody gets.
   */
  private boolean admit(Waiting waiting, Call.Receive receive) {
    if (receive.isWatch()) return true;
    long key = attemptKey(waiting.latest, receive);
    if (!receive.replay() && retried.contains(key)) return false;
    var twin = receives.put(key, waiting);
    if (twin != null && twin.isRetry && !waiting.isRetry) {
      receives.put(key, twin);
      return false;
    }
    if (twin != null && receive.replay()) dismiss(twin.latest, UNAVAILABLE);
    if (waiting.isRetry && retried.add(key) && retried.size() > MOST_RETRIED)
      retried.removeFirstLong();
    return true;
  }

  private void cancel(CallId id) {
    var waiting = underWay.get(id);
    if (waiting == null) return;
    forget(id, waiting);
    waiting.cancel.run();
  }

  private void dismiss(ToShard.Ask ask, Reply reply) {
    cancel(CallId.of(ask));
    answer(ask, reply);
  }

  private void forget(CallId id, Waiting waiting) {
    underWay.remove(id, waiting);
    if (waiting.latest.request().call() instanceof Call.Receive receive)
      receives.remove(attemptKey(waiting.latest, receive), waiting);
  }

  /** The same for a receive and for its client's retries. */
  private static long attemptKey(ToShard.Ask ask, Call.Receive receive) {
    return receive.attempt() ^ HashCommon.mix(ask.request().subject());
  }

  /** The polls of a dead gateway would claim messages that nobody gets. A live one asks again. */
  private void linkLost(int node) {
    var orphans =
        underWay.values().stream()
            .map(waiting -> waiting.latest)
            .filter(ask -> ask.caller().node() == node && ask.caller().via() == 0)
            .toList();
    for (var ask : orphans) dismiss(ask, new Reply.Retry(state.leader()));
  }

  private void answer(ToShard.Ask ask, Reply reply) {
    post.toRouter(
        ask.caller(), new FromShard.Answered(beacon(ask.caller()), ask.id(), ask.attempt(), reply));
  }

  private void leaderChanged() {
    term = state.status().term();
    if (!state.isLeader()) return;
    forgetOldWatchers();
    watchers.keySet().forEach(caller -> post.toRouter(caller, beacon(caller)));
  }

  private void forgetOldWatchers() {
    long oldest = post.loop().nowMillis() - WATCH_MILLIS;
    while (!watchers.isEmpty() && watchers.firstEntry().getValue() < oldest)
      watchers.pollFirstEntry();
  }

  private FromShard.Beacon beacon(Caller to) {
    int self = post.peers().self();
    int leader = state.leader() == self && !state.isLeader() ? 0 : state.leader();
    return new FromShard.Beacon(shard, self, to.via(), leader, term, engine.time());
  }
}
