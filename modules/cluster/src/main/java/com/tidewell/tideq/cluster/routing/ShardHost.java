package com.tidewell.tideq.cluster.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.catalog.Revocations;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts this node's engine for a shard within reach of routers. It belongs to the shard's loop. */
public final class ShardHost {
  /** How long after its probe a router is told that this replica has come to lead. */
  static final long WATCH_MILLIS = 10_000;

  private static final Reply OVERLOADED = new Reply.Refused(Refusal.OVERLOADED);

  private final int shard;
  private final ShardTransport transport;
  private final Engine engine;
  private final Replica<?> state;
  private final Revocations revocations;
  private final SendMeter sends = new SendMeter();
  private final WorkMeter work = new WorkMeter();
  private final OpenCalls calls;
  private final CreditPolicy credit;
  private final Ask ask = new Ask();
  private final CallHead head = new CallHead();
  private final AnswerWriter answer = new AnswerWriter();

  /** When each router last probed, the oldest first. */
  private final LinkedHashMap<Caller, Long> watchers = new LinkedHashMap<>();

  /** For each node, how often its polls were ended with a link. */
  private final Int2IntOpenHashMap dismissals = new Int2IntOpenHashMap();

  /** The callers that the catalog has been found to list. */
  private final IntOpenHashSet members = new IntOpenHashSet();

  private final Repeats repeats = new Repeats();

  private Runnable stopWatchingLinks = () -> {};
  private Runnable stopWatchingKeys = () -> {};
  private long term;

  public ShardHost(
      int shard,
      ShardTransport transport,
      Engine engine,
      Stream stream,
      Replica<?> state,
      Revocations revocations) {
    this.revocations = revocations;
    this.shard = shard;
    this.transport = transport;
    this.engine = engine;
    this.state = state;
    var flow = transport.flow();
    var backlog = new CallBacklog(transport.loop(), flow);
    credit = new CreditPolicy(transport.loop(), flow.roomBytes(), backlog, transport.admission());
    calls =
        new OpenCalls(
            engine, transport, backlog, this::answer, this::retry, new RetriedReceives(stream));
  }

  public void start() {
    transport.peers().listen(Ports.shard(shard), this::receive);
    state.onLeaderChange(this::leaderChanged);
    stopWatchingLinks = transport.peers().onLinkLost(this::linkLost);
    stopWatchingKeys =
        revocations.onRevocation(() -> transport.loop().execute(this::endRevokedPolls));
    leaderChanged();
  }

  public SendMeter sends() {
    return sends;
  }

  public WorkMeter work() {
    return work;
  }

  public void close() {
    transport.peers().listen(Ports.shard(shard), new FormerHost(shard, transport, term));
    stopWatchingLinks.run();
    stopWatchingKeys.run();
    calls.returnWaiting();
  }

  private void receive(int from, Decoder message) {
    switch (message.choice(ToShard.ALL)) {
      case ASK -> {
        ask(message);
        ask.key.forget();
        ask.call.forget();
      }
      case CANCEL -> calls.cancel(message.fixed64());
      case RETRIED, FOLLOWERS_RETRIES, LEADERS_RETRIES -> {}
      case CALLER_LOST -> {
        int gateway = message.smallNumber();
        dismissOrphans(call -> call.node == gateway && call.via == from);
      }
      case PROBE -> {
        var caller = Caller.decode(message);
        forgetOldWatchers();
        watchers.putLast(caller, transport.loop().nowMillis());
        sendBeacon(caller);
      }
    }
  }

  private void ask(Decoder message) {
    ask.read(message);
    head.peek(ask.call);
    var attempt = ask.attempt;
    if (!isMember(attempt.node)) {
      answer(attempt, retry());
      return;
    }
    if (refusesKey(attempt, revocations.objection(ask.key))) return;
    boolean leads = state.isLeader();
    if (leads) work.count(head);
    if (ask.isRouterBusy) credit.countAsBusy(attempt.node, attempt.lane);
    // A router's repeats are no more traffic.
    if (head.kind() == CallKind.SEND && attempt.number == 1) {
      boolean isHeldBack = ask.isRouterBusy || !transport.admission().isEmpty();
      sends.count(ask.subject, head.count(), isHeldBack, transport.loop().nowMillis());
    }
    // Log time stands still between two terms, so an earlier one's deadline may hold though its
    // caller has given up. A router that still waits asks again.
    if (!leads || ask.term != term || !Deadlines.isPlausible(ask, head.waitMillis(), engine)) {
      answer(attempt, retry());
    } else if (OpenCalls.isExclusive(head)) {
      handleUnlessLate(attempt);
    } else {
      calls.begin(ask, head);
    }
  }

  /** A node of a copy of the cluster has the same secret, and knows the same queues. */
  private boolean isMember(int node) {
    if (members.contains(node)) return true;
    return !revocations.isStranger(node) && members.add(node);
  }

  private void handleUnlessLate(Attempt attempt) {
    long nowMillis = transport.loop().nowMillis();
    if (repeats.mayBeCopy(attempt, head.kind())) {
      answer(attempt, retry());
    } else if (repeats.isTooMany(attempt, head.kind(), nowMillis)) {
      answer(attempt, OVERLOADED);
    } else if (!repeats.isOvertaken(attempt, head.kind(), nowMillis) && !calls.join(attempt)) {
      calls.begin(ask, head);
    }
  }

  /** The gateway may not have heard of a revocation yet. */
  @CanIgnoreReturnValue
  private boolean refusesKey(Attempt attempt, @Nullable Refusal objection) {
    if (objection == null) return false;
    revocations.inform(attempt.node);
    calls.dismiss(attempt, new Reply.Refused(objection));
    return true;
  }

  /** Other calls under way are about to end, and may have taken effect. */
  private void endRevokedPolls() {
    for (var poll : calls.select(OpenCall::isPoll))
      refusesKey(poll, revocations.objection(poll.key()));
  }

  private void linkLost(int node) {
    dismissOrphans(call -> call.firstHop() == node);
  }

  /**
   * The polls of a dead gateway would claim messages that nobody gets. A live one asks again when
   * it gets the answer or, if that is lost too, the next beacon.
   */
  private void dismissOrphans(Predicate<OpenCall> isOrphan) {
    var orphans = calls.select(isOrphan);
    orphans.stream()
        .filter(OpenCall::isPoll)
        .mapToInt(poll -> poll.node)
        .distinct()
        .forEach(node -> dismissals.addTo(node, 1));
    for (var orphan : orphans) calls.dismiss(orphan, retry());
  }

  private Reply retry() {
    return new Reply.Retry(state.leader());
  }

  private void answer(Attempt attempt, Encodable reply) {
    updateBeacon(attempt.node, attempt.lane, attempt.via);
    answer.attempt.copyFrom(attempt);
    answer.reply = reply;
    transport.answer(answer);
    answer.reply = null;
  }

  private void sendBeacon(Caller to) {
    updateBeacon(to.node(), to.lane(), to.via());
    transport.beacon(to, answer.beacon);
  }

  private void leaderChanged() {
    term = state.status().term();
    calls.returnWaiting();
    if (!state.isLeader()) return;
    forgetOldWatchers();
    // All of them are about to send what they have held through the outage.
    for (var watcher : watchers.keySet()) credit.countAsBusy(watcher.node(), watcher.lane());
    watchers.keySet().forEach(this::sendBeacon);
  }

  private void forgetOldWatchers() {
    long oldest = transport.loop().nowMillis() - WATCH_MILLIS;
    while (!watchers.isEmpty() && watchers.firstEntry().getValue() < oldest)
      watchers.pollFirstEntry();
  }

  private void updateBeacon(int node, int lane, int via) {
    var beacon = answer.beacon;
    beacon.shard = shard;
    beacon.sender = transport.peers().self();
    beacon.via = via;
    beacon.leader = state.leader() == beacon.sender && !state.isLeader() ? 0 : state.leader();
    beacon.term = term;
    beacon.dismissals = dismissals.get(node);
    beacon.streamMillis = engine.streamMillis();
    beacon.stateMillis = engine.stateMillis();
    credit.grant(node, lane, beacon.credit);
  }
}
