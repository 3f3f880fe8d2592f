package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LeaderSearch.QUIET_MILLIS;
import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.ReplyKind;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one router holds for one shard.
 *
 * <p>A held call is under way, backing off after a replica has handed it back, or in one {@link
 * Line}: for a leader, for its turn at the router's {@link Admission}, or for credit.
 */
final class Route {
  /** Only a lost message needs this. It doubles, so that a slow shard is not buried. */
  private static final long RESEND_MILLIS = 1_000;

  /** After a replica has handed a call back. It doubles. */
  private static final long BACK_OFF_MILLIS = 5;

  private static final int MOST_DOUBLINGS = 5;

  /** What the routes of one router share. */
  record Shared(
      ShardTransport transport,
      Topology topology,
      Budget budget,
      Holdings holdings,
      Admission<PendingCall> admission,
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
  private final Admission<PendingCall> admission;
  private final ArrayDeque<Route> awaitingLinks;
  private final CallIds ids;
  private final Outcomes outcomes;
  private final Ask ask;
  private final int self;
  private final Responsiveness responsiveness;
  private final RouteMemory memory;
  private final LeaderCache lead = new LeaderCache();
  private final CallSlots calls;
  private final Window sends;
  private final Window others;
  private final Line<PendingCall> leaderless;

  /** Of the calls that it holds. */
  private int size;

  private boolean awaitsLink;
  private boolean isBackingOff;

  /** No call needs attention before this. */
  private long dueMillis = Long.MAX_VALUE;

  /** Whether the router ticks this route. */
  boolean ticking;

  /** Its {@link #firstHop}, as the router has it. Only a beacon gives it a new one. */
  int filedHop;

  Route(int shard, Shared shared) {
    this.shard = shard;
    transport = shared.transport;
    search = new LeaderSearch(shard, transport, shared.topology, lead);
    flow = transport.flow();
    admission = shared.admission;
    leaderless = flow.newLine(LineName.LEADER);
    awaitingLinks = shared.awaitingLinks;
    ids = shared.ids;
    sends = new Window(true, lead.credit, flow);
    others = new Window(false, lead.credit, flow);
    outcomes = shared.outcomes;
    ask = shared.ask;
    clock = transport.loop().clusterClock();
    self = transport.peers().self();
    responsiveness = new Responsiveness(shard);
    memory = new RouteMemory(shared.budget, shared.holdings, responsiveness);
    calls = shared.calls;
  }

  Responsiveness responsiveness() {
    return responsiveness;
  }

  /** 0 while unknown. */
  int leader() {
    return lead.node;
  }

  int firstHop() {
    return lead.firstHop();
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
    return "shard %d, leader %s, %d calls, of which %d sends and %d others wait for credit%s"
        .formatted(
            shard,
            lead.node == 0 ? "unknown" : lead.node,
            size,
            sends.line.size(),
            others.line.size(),
            awaitsLink ? ", link congested" : "");
  }

  /** Whether a leader that answers has less credit for this router than it has calls. */
  boolean isShortOfCredit(long now) {
    return sends.line.size() + others.line.size() > 0
        && responsiveness.millisSinceServed(now) < QUIET_MILLIS;
  }

  /** Returns false if the call is going to be refused. */
  boolean hold(PendingCall call, Encoder keyAndCall, int callAt) {
    var refusal = memory.reserve(call, size == 0);
    if (refusal != null) {
      calls.abandon(call);
      if (refusal.isOverload()) flow.refused.incrementAndGet();
      outcomes.refuseSoon(call, refusal);
      return false;
    }
    call.keep(keyAndCall, callAt, transport.arrays());
    call.id = ids.next();
    call.isHeld = true;
    size++;
    offer(call, call.startMillis);
    return true;
  }

  /** Takes a call that has waited for its turn. */
  void admit(PendingCall call, long now) {
    if (call.isForsaken()) shed(call, Refusal.NO_TURN);
    else enter(call, now);
  }

  /**
   * Refuses a call that is in that line, if its wait is a sign of overload and not of an outage.
   */
  void shedIfOverdue(PendingCall call, Line<PendingCall> line, long now) {
    if (!Overdue.isDue(call, line.name(), responsiveness, now)) return;
    line.countRefusal(now);
    shed(call, Overdue.refusal(line.name()));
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
    Overdue.shed(others.line, flow, now);
    Overdue.shed(sends.line, flow, now);
    if (size == 0) {
      sends.audit(0);
      others.audit(0);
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
    long silentMillis = Math.max(responsiveness.unansweredMillis(now), lead.ignoredMillis(now));
    boolean wasRationed = memory.isRationed();
    memory.setRationed(silentMillis > memory.patienceMillis(now));
    if (silentMillis > STALL_MILLIS) responsiveness.stalled(now);
    if (wasRationed || memory.mayPin(0)) return;
    for (var call : calls.select(shard, _ -> true).reversed()) {
      if (memory.mayPin(0) || size <= 1) return;
      if (call.pinnedBytes > 0) giveUp(call, Refusal.NO_ROOM_TO_WAIT);
    }
  }

  private void offer(PendingCall call, long now) {
    if (!lead.isUsable(now) || admission.admits(call.account, call.weight())) {
      enter(call, now);
    } else {
      call.join(admission.line, now);
      postpone(call, call.giveUpMillis);
    }
  }

  private void enter(PendingCall call, long now) {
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
    admission.answered(call.account, call.weight(), call.parks() && call.waitLeftMillis(now) == 0);
    if (latest && !call.parks()) time(call, now);
    // An attempt that was repeated has been answered all the same, or one that nearly was.
    if (latest ? now - call.answerableMillis > RESEND_MILLIS : !call.parks()) lead.lateMillis = now;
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

  /** Its wait in line does not count: longer turns would slow the calls that did not wait. */
  private void time(PendingCall call, long now) {
    long millis = now - call.sentMillis;
    responsiveness.took(millis);
    if (call.hasPayload() || call.kind == CallKind.DELETE) transport.loop().answered(millis);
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
    var strays = calls.select(shard, this::isStray);
    for (var call : strays) {
      if (call.sentTo != 0) endAttempt(call);
      else call.leaveLine(now);
    }
    for (var call : strays) offer(call, now);
  }

  private boolean isStray(PendingCall call) {
    return call.sentTo != 0 ? call.epoch != lead.epoch : !admission.line.holds(call.place);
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
      } else if (call.sentTo == 0) {
        sendOrLineUp(call, now);
      } else if (mayBeLost(call, now) && windowOf(call).losses.picksToRepeat(call, now)) {
        send(call, now);
      } else {
        postpone(call, now);
      }
    }
    for (var call : late) {
      var line = call.place.line();
      if (line != null) line.countRefusal(now);
      boolean isUntried =
          call.attempts == 0 && responsiveness.millisSinceServed(now) < STALL_MILLIS;
      giveUp(call, line != null && isUntried ? Overdue.refusal(line.name()) : Refusal.UNAVAILABLE);
    }
  }

  /** No call is repeated into a congested link, or while it may be in its leader's backlog. */
  private boolean mayBeLost(PendingCall call, long now) {
    if (!lead.isUsable(now) || isHeldByLink(call) || clock.isBeforeGap(call.arrivedMillis))
      return false;
    long waitedMillis = now - call.answerableMillis;
    return now - lead.lateMillis > RESEND_MILLIS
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

  private void shed(PendingCall call, Refusal refusal) {
    flow.refused.incrementAndGet();
    withdraw(call);
    outcomes.refuseSoon(call, refusal);
  }

  private void sendOrLineUp(PendingCall call, long now) {
    var window = windowOf(call);
    if (!window.line.hasCallsOf(call.account) && mayGo(call, window, now)) {
      start(call, now);
    } else {
      call.join(lead.isUsable(now) ? window.line : leaderless, now);
      postpone(call, call.giveUpMillis);
    }
  }

  /** Sends the calls for which there is credit, in turns by tenant. */
  private void advance(Window window, long now) {
    for (PendingCall call; (call = window.line.peek()) != null && mayGo(call, window, now); ) {
      window.line.take(now);
      if (call.isForsaken()) shed(call, Refusal.OVERLOADED);
      else start(call, now);
    }
  }

  /** No answer will say that a link has cleared, so then it asks to be called again. */
  private boolean mayGo(PendingCall call, Window window, long now) {
    if (!lead.isUsable(now) || !window.hasRoomFor(call, now)) return false;
    if (!isHeldByLink(call)) return true;
    if (!awaitsLink) awaitingLinks.add(this);
    awaitsLink = true;
    return false;
  }

  private boolean isHeldByLink(PendingCall call) {
    return call.hasPayload() && lead.node != self && transport.peers().isCongested(lead.firstHop());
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
    if (refusal.isOverload()) flow.refused.incrementAndGet();
    withdraw(call);
    outcomes.refuse(call, refusal);
  }

  private void release(PendingCall call) {
    responsiveness.callEnded(call);
    call.isHeld = false;
    size--;
    call.dropBytes(transport.arrays());
    if (call.sentTo != 0) endAttempt(call);
    else call.leaveLine(clock.nowMillis());
    memory.release(call);
  }
}
