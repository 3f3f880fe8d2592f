package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LeaderSearch.QUIET_MILLIS;
import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.ReplyKind;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.routing.Dispatch.Moment;
import com.tidewell.tideq.cluster.routing.Dispatch.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one router holds for one shard.
 *
 * <p>A held call is in one of four places: in line for {@link AdmissionQueue}, in line for credit,
 * under way, or backing off after a replica has handed it back. {@link Dispatch} decides when it
 * goes or is refused.
 */
final class Route implements Dispatch.Facts {
  /** Only a lost message needs this. It doubles, so that a slow shard is not buried. */
  private static final long RESEND_MILLIS = 1_000;

  /** After a replica has handed a call back. It doubles. */
  private static final long BACK_OFF_MILLIS = 5;

  private static final int MOST_DOUBLINGS = 5;

  /**
   * A call that is still in line then, at a shard that serves, is refused. Its client would soon
   * give up and dial again, which costs both ends far more than a 503.
   */
  static final long MAX_QUEUED_MILLIS = 1_000;

  /** What the routes of one router share. */
  record Shared(
      ShardTransport transport,
      Topology topology,
      Budget budget,
      Holdings holdings,
      LostLinks lostLinks,
      AdmissionQueue<PendingCall> admission,
      ArrayDeque<Route> awaitingLinks,
      Outcomes outcomes,
      CallSlots calls,
      CallIds ids,
      Ask ask) {}

  private final int shard;
  private final ShardTransport transport;
  private final ClusterClock clock;
  private final LeaderSearch search;
  private final FlowControl flow;
  private final AdmissionQueue<PendingCall> admission;
  private final ArrayDeque<Route> awaitingLinks;
  private final CallIds ids;
  private final Outcomes outcomes;
  private final Ask ask;
  private final int self;
  private final Responsiveness responsiveness;
  private final Topology topology;
  private final LostLinks lostLinks;
  private final RouteMemory memory;
  private final LeaderCache lead = new LeaderCache();
  private final CallSlots calls;
  private final Window sends;
  private final Window others;

  /** Of the calls that it holds. */
  private int size;

  private boolean awaitsLink;
  private boolean isBackingOff;

  /** No call needs attention before this. */
  private long dueMillis = Long.MAX_VALUE;

  /** Whether the router ticks this route. */
  boolean ticking;

  Route(int shard, Shared shared) {
    this.shard = shard;
    transport = shared.transport;
    search = new LeaderSearch(shard, transport, shared.topology, lead);
    flow = transport.flow();
    admission = shared.admission;
    awaitingLinks = shared.awaitingLinks;
    ids = shared.ids;
    sends = new Window(true, lead.credit, flow);
    others = new Window(false, lead.credit, flow);
    outcomes = shared.outcomes;
    ask = shared.ask;
    clock = transport.loop().clusterClock();
    self = transport.peers().self();
    responsiveness = new Responsiveness(shard);
    topology = shared.topology;
    lostLinks = shared.lostLinks;
    memory = new RouteMemory(shared.budget, shared.holdings, responsiveness);
    calls = shared.calls;
  }

  Responsiveness responsiveness() {
    return responsiveness;
  }

  @Override
  public RouteState state(long now) {
    return RouteState.of(lead.isUsable(now), responsiveness.hasStalled(), millisSinceResumed(now));
  }

  @Override
  public boolean hasCreditFor(PendingCall call) {
    return windowOf(call).hasRoomFor(call);
  }

  @Override
  public boolean isHeldByLink(PendingCall call) {
    return call.hasPayload() && lead.node != self && transport.peers().isCongested(lead.firstHop());
  }

  @Override
  public boolean isCrowded() {
    return flow.isCrowded();
  }

  @Override
  public long millisSinceServed(long now) {
    return responsiveness.millisSinceServed(now);
  }

  @Override
  public long millisSinceResumed(long now) {
    return responsiveness.millisSinceResumed(now);
  }

  /** 0 while unknown. */
  int leader() {
    return lead.node;
  }

  /** Whether all its calls are long polls, at a leader that it can reach. */
  boolean isParked(long now) {
    return !responsiveness.awaitsAnAnswer() && lead.isUsable(now);
  }

  /**
   * Whether no leader is known, or it has stalled and answered nothing since. Idle is not silent.
   */
  boolean isSilent() {
    return lead.node == 0 || responsiveness.hasStalled();
  }

  /** An empty slot, which must be given to {@link #hold} once it is filled. */
  PendingCall newCall() {
    var call = calls.take(shard);
    call.route = this;
    return call;
  }

  /** What its calls wait for, for the log. */
  String describe() {
    return "shard %d, leader %s, %d calls, of which %d sends and %d others are in line%s"
        .formatted(
            shard,
            lead.node == 0 ? "unknown" : lead.node,
            size,
            sends.waitingCalls(),
            others.waitingCalls(),
            awaitsLink ? ", link congested" : "");
  }

  /** Whether a leader that answers has less credit for this router than it has calls. */
  boolean isShortOfCredit(long now) {
    return sends.waitingCalls() + others.waitingCalls() > 0
        && responsiveness.millisSinceServed(now) < QUIET_MILLIS;
  }

  /** Returns false if the call is going to be refused. */
  boolean hold(PendingCall call, Encoder keyAndCall, int callAt) {
    var refusal = memory.reserve(call, size == 0);
    if (refusal != null) {
      calls.abandon(call);
      if (refusal == Refusal.OVERLOADED) flow.refused.incrementAndGet();
      outcomes.refuseSoon(call, refusal);
      return false;
    }
    call.keep(keyAndCall, callAt, transport.arrays());
    call.id = ids.next();
    call.isHeld = true;
    size++;
    long now = call.startMillis;
    if (call.account == 0 || admission.admits(call.weight())) {
      enter(call, now);
    } else {
      admission.join(call.place, call.account, call.weight(), call.hasPayload(), call.parks());
      postpone(call, refusableMillis(call));
    }
    return true;
  }

  /** Takes a call that has waited for its turn. */
  void admit(PendingCall call) {
    if (call.isAbandoned()) shed(call);
    else enter(call, clock.nowMillis());
  }

  /** Sends what the link will take. It asks to be called again if some has to wait. */
  void retryLink(long now) {
    awaitsLink = false;
    advance(sends, now);
  }

  /** Stops holding a call that has no answer, if it still does. */
  void withdraw(PendingCall call) {
    if (!call.isHeld) return;
    int node = call.sentTo != 0 ? call.sentTo : lead.node;
    release(call);
    calls.abandon(call);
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
      if (size > 0 && !lead.isUsable(now) && beacon.leader != 0)
        search.probeGuess(beacon.leader, now);
    }
    if (attempt != null) answered(attempt, reply, now);
    if (lead.epoch != epoch && lead.node == 0 && size > 0) search.probeAllOnce(now);
    if (!lead.isUsable(now)) return;
    if (lead.epoch != epoch || !wasUsable) lineUpAgain(now);
    advance(others, now);
    advance(sends, now);
  }

  void linkLost(int node, long now) {
    int epoch = lead.epoch;
    lead.linkLost(node);
    if (lead.epoch != epoch && size > 0) search.probeAll(now);
  }

  /** A link that parts drops what it was carrying, either way. */
  void linkParted(int node, long now) {
    if (node != lead.firstHop() || size == 0) return;
    for (var call : calls.select(shard, held -> held.sentTo != 0)) {
      endAttempt(call);
      sendOrLineUp(call, now);
    }
  }

  /** Returns whether it still holds calls. */
  boolean tick(long now) {
    search.beginTick();
    if (now >= dueMillis) attendToCalls(now);
    // A call that is cancelled gives its credit back with no answer to send the next.
    advance(others, now);
    advance(sends, now);
    if (size == 0) {
      sends.audit(0, 0);
      others.audit(0, 0);
      lead.stopProbing();
      memory.setRationed(false);
      return false;
    }
    watchForStall(now);
    boolean quiet = responsiveness.waitedMillisSince(lead.heardMillis, now) > QUIET_MILLIS;
    search.tick(quiet, size > responsiveness.promptCalls(), now);
    return true;
  }

  /** When a stall begins, the newest calls make way until the rest fit. */
  private void watchForStall(long now) {
    boolean unanswered = responsiveness.unansweredMillis(now) > STALL_MILLIS;
    boolean wasRationed = memory.isRationed();
    memory.setRationed(unanswered || lead.ignoredMillis(now) > STALL_MILLIS || hasDied(now));
    if (memory.isRationed()) responsiveness.stalled(now);
    if (wasRationed || memory.mayPin(0)) return;
    for (var call : calls.select(shard, _ -> true).reversed()) {
      if (memory.mayPin(0) || size <= 1) return;
      if (call.pinnedBytes > 0) giveUp(call, Refusal.NO_ROOM_TO_WAIT);
    }
  }

  private boolean hasDied(long now) {
    return responsiveness.awaitsAnAnswer()
        && lostLinks.hasRecent(now)
        && lostLinks.showDeath(topology.placement(shard).replicas(), responsiveness, now);
  }

  private void enter(PendingCall call, long now) {
    call.isPrompt = !call.parks();
    responsiveness.callEntered(call, now);
    sendOrLineUp(call, now);
    if (!lead.isUsable(now)) search.begin(now);
  }

  private void answered(Attempt attempt, Decoder reply, long now) {
    var call = calls.find(attempt.slot, attempt.id);
    if (call == null || !equals(call.route)) return;
    boolean latest = attempt.number == call.attempts;
    windowOf(call).losses.answered(call, latest, now);
    if (!latest && call.needsLatestAnswer()) {
      // It may have claimed messages. The latest attempt would have got them too, unless it is
      // lost.
      if (call.parks() && call.sentTo != 0) {
        call.answerableMillis = Math.min(call.answerableMillis, now);
        postpone(call, Math.min(call.dueMillis, now + QUIET_MILLIS));
      }
      return;
    }
    var kind = ReplyKind.peek(reply);
    if (kind == ReplyKind.RETRY) {
      if (latest && call.sentTo != 0) handedBack(call, now);
      return;
    }
    responsiveness.served(now);
    // The gateway reports its clients' calls, but never sees these.
    if (call.kind.isMove()) transport.loop().answered(now - call.startMillis);
    memory.setRationed(false);
    release(call);
    if (kind == ReplyKind.REFUSED) {
      calls.abandon(call);
      outcomes.refuse(call, ((Reply.Refused) Reply.decode(reply)).refusal());
    } else {
      calls.recycle(call);
      outcomes.reply(call, reply);
    }
  }

  /** The lead may be passing to another replica, which then tells those who have probed it. */
  private void handedBack(PendingCall call, long now) {
    endAttempt(call);
    search.probeAllOnce(now);
    if (call.attempts == 1) {
      sendOrLineUp(call, now);
      return;
    }
    long delayMillis = BACK_OFF_MILLIS << Math.min(call.attempts - 2, MOST_DOUBLINGS);
    postpone(call, now + delayMillis);
    if (isBackingOff) return;
    isBackingOff = true;
    transport.loop().schedule(delayMillis, this::endBackOff);
  }

  private void endBackOff() {
    isBackingOff = false;
    long now = clock.nowMillis();
    if (now >= dueMillis) attendToCalls(now);
  }

  /** Attempts that went to another leader are lost, and their credit with them. */
  private void lineUpAgain(long now) {
    responsiveness.leaderFound(now);
    for (var call : calls.select(shard, held -> !admission.holds(held.place))) {
      if (call.sentTo != 0 && call.epoch == lead.epoch) continue;
      if (call.sentTo != 0) endAttempt(call);
      if (call.place.isInLine()) windowOf(call).leave(call);
      lineUp(call);
    }
  }

  private void attendToCalls(long now) {
    dueMillis = Long.MAX_VALUE;
    var audit = new CreditAudit(sends, others);
    var due = calls.select(shard, held -> isDue(audit.count(held), now));
    audit.check();
    var late = new ArrayList<PendingCall>();
    for (var call : due) {
      if (now >= call.giveUpMillis) {
        late.add(call);
      } else if (call.place.isInLine()) {
        var moment =
            admission.holds(call.place) ? Moment.LONG_WITHOUT_TURN : Moment.LONG_WITHOUT_CREDIT;
        if (decide(moment, call, now) == Verdict.OVERLOADED) shed(call);
        else postpone(call, now + QUIET_MILLIS);
      } else if (call.sentTo == 0) {
        sendOrLineUp(call, now);
      } else if (mayBeLost(call, now) && windowOf(call).losses.picksToRepeat(call, now)) {
        send(call, now);
      } else {
        postpone(call, now);
      }
    }
    for (var call : late) {
      boolean isOverload = decide(Moment.OUT_OF_TIME, call, now) == Verdict.OVERLOADED;
      giveUp(call, isOverload ? Refusal.OVERLOADED : Refusal.UNAVAILABLE);
    }
  }

  /** No call is repeated into a congested link, or while it may be in its leader's backlog. */
  private boolean mayBeLost(PendingCall call, long now) {
    if (!lead.isUsable(now) || isHeldByLink(call) || clock.isBeforeGap(call.arrivedMillis))
      return false;
    long waitedMillis = now - call.answerableMillis;
    return now - lead.backlogMillis > RESEND_MILLIS
        || waitedMillis > CallBacklog.MAX_WAIT_MILLIS + RESEND_MILLIS;
  }

  /** Notes when the others will be. */
  private boolean isDue(PendingCall call, long now) {
    if (now >= Math.min(call.dueMillis, call.giveUpMillis)) return true;
    dueMillis = Math.min(dueMillis, call.dueMillis);
    return false;
  }

  private Window windowOf(PendingCall call) {
    return call.hasPayload() ? sends : others;
  }

  private void shed(PendingCall call) {
    flow.refused.incrementAndGet();
    withdraw(call);
    outcomes.refuseSoon(call, Refusal.OVERLOADED);
  }

  private void sendOrLineUp(PendingCall call, long now) {
    if (windowOf(call).waitingCalls() == 0 && decide(Moment.UNHINDERED, call, now) == Verdict.GO) {
      start(call, now);
    } else {
      if (lead.isUsable(now)) flow.waitedForCredit.incrementAndGet();
      lineUp(call);
    }
  }

  private void lineUp(PendingCall call) {
    windowOf(call).join(call);
    postpone(call, refusableMillis(call));
  }

  /** A long poll's client waits that much longer, and its retry would cost an entry in the log. */
  private static long refusableMillis(PendingCall call) {
    return call.startMillis + call.waitLeftMillis(call.startMillis) + MAX_QUEUED_MILLIS;
  }

  /** Sends the calls for which there is credit, in turns by tenant. */
  private void advance(Window window, long now) {
    for (PendingCall call; (call = window.next()) != null; ) {
      switch (decide(Moment.FIRST_IN_LINE, call, now)) {
        case GO -> {
          window.takeTurn();
          start(call, now);
        }
        case OVERLOADED, UNAVAILABLE -> shed(call);
        case WAIT, WAIT_FOR_LINK -> {
          return;
        }
      }
    }
  }

  /** Asks to be called again, if the call waits for its link. */
  private Verdict decide(Moment moment, PendingCall call, long now) {
    var verdict = Dispatch.decide(moment, call, this, now);
    if (verdict == Verdict.WAIT_FOR_LINK && !awaitsLink) {
      awaitingLinks.add(this);
      awaitsLink = true;
    }
    return verdict;
  }

  private void start(PendingCall call, long now) {
    if (clock.isBeforeGap(call.arrivedMillis)) call.giveUpMillis = now;
    if (now >= call.giveUpMillis) {
      postpone(call, now);
    } else {
      windowOf(call).use(call);
      send(call, now);
    }
  }

  /** The call has its credit. */
  private void send(PendingCall call, long now) {
    // A shard takes a first attempt whose ID is not the newest for a copy, and this may have
    // waited.
    if (call.attempts == 0) call.id = ids.next();
    else flow.resent.incrementAndGet();
    call.nextAttempt(ask, lead, clock, now);
    ask.isRouterBusy = windowOf(call).isBusy();
    call.sentTo = lead.node;
    call.epoch = lead.epoch;
    postpone(
        call, now + call.waitLeftMillis(now) + (RESEND_MILLIS << Math.min(call.attempts - 1, 2)));
    transport.ask(lead.node, lead.via, shard, ask);
  }

  private void endAttempt(PendingCall call) {
    windowOf(call).giveBack(call);
    call.sentTo = 0;
  }

  private void postpone(PendingCall call, long untilMillis) {
    call.dueMillis = Math.min(untilMillis, call.giveUpMillis);
    dueMillis = Math.min(dueMillis, call.dueMillis);
  }

  private void giveUp(PendingCall call, Refusal refusal) {
    // An earlier callback may have cancelled it.
    if (!call.isHeld) return;
    if (refusal == Refusal.OVERLOADED) flow.refused.incrementAndGet();
    withdraw(call);
    outcomes.refuse(call, refusal);
  }

  private void release(PendingCall call) {
    responsiveness.callEnded(call);
    call.isHeld = false;
    size--;
    call.dropBytes(transport.arrays());
    if (call.sentTo != 0) endAttempt(call);
    else if (admission.holds(call.place)) admission.leave(call.place);
    else if (call.place.isInLine()) windowOf(call).leave(call);
    memory.release(call);
  }
}
