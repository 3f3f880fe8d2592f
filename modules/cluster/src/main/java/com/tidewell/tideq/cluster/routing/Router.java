package com.tidewell.tideq.cluster.routing;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Revocations;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import com.tidewell.tideq.queue.Engine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds one loop's calls until their shards have answered them. It belongs to that loop. */
public final class Router implements Calls {
  /** A stall that lasts longer is no mere election. */
  private static final long FAILOVER_MILLIS = 3_000;

  /** Waits until the directory has a newer route than the call's, or none. */
  @FunctionalInterface
  public interface Refresher {
    /** Gives STALE_ROUTE, or why that could not be had. */
    void refresh(CallContext context, Consumer<Refusal> done);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final long TICK_MILLIS = 50;

  /** The beat on which an idle loop wakes anyway, for its heartbeats. */
  private static final long PARKED_TICK_MILLIS = 100;

  /**
   * A shard that has answered nothing for this long is logged, by each loop once in ten times that.
   */
  private static final long WARN_MILLIS = 1_000;

  private final ShardTransport transport;
  private final Loop loop;
  private final ClusterClock clock;
  private final Topology topology;
  private final Revocations revocations;
  private final Route.Shared shared;

  /** The routes whose sends wait for a congested link. */
  private final ArrayDeque<Route> awaitingLinks = new ArrayDeque<>();

  private @Nullable Route[] routes;

  /** By peer, the shards whose calls last went there first. Only they care for its link. */
  private final SetMultimap<Integer, Integer> shardsByHop = TreeMultimap.create();

  /** Every call is written here first, where the memory is warm, and then held at its true size. */
  private final Encoder scratch = new Encoder(0);

  private final Decoder written = new Decoder();
  private final CallHead head = new CallHead();
  private final Beacon beacon = new Beacon();
  private final Attempt answered = new Attempt();

  /**
   * The routes that held calls at the last tick, or have since. There is a timer only if there are
   * any.
   */
  private List<Route> ticking = new ArrayList<>();

  private boolean timerSet;
  private long warnedMillis = LeaderCache.NEVER;

  /** How many ticks in a row have found calls waiting for their turn or for credit. */
  private int shortTicks;

  /** The budget is the node's. */
  public Router(
      ShardTransport transport, Topology topology, Revocations revocations, Budget budget) {
    this.transport = transport;
    this.loop = transport.loop();
    clock = loop.clusterClock();
    this.topology = topology;
    this.revocations = revocations;
    var ownBudget = budget.share();
    var ask = new Ask();
    ask.attempt.node = transport.peers().self();
    ask.attempt.lane = transport.lane();
    shared =
        new Route.Shared(
            transport,
            topology,
            ownBudget,
            new Holdings(ownBudget),
            new Admission<>(
                loop,
                clock::nowMillis,
                transport.flow(),
                call -> call.route.admit(call, clock.nowMillis())),
            awaitingLinks,
            new Outcomes(loop),
            new CallSlots(PendingCall::new),
            new CallIds(),
            ask);
    routes = new Route[topology.shards()];
  }

  public void start() {
    shared.ids().startAt(loop.random().nextLong());
    transport.start(this::receive);
    transport.peers().onLinkLost(this::linkLost);
    transport
        .peers()
        .onLinkParted(node -> tellRoutes(node, route -> route.linkParted(node, clock.nowMillis())));
  }

  public void refreshWith(Refresher refresher) {
    shared
        .outcomes()
        .refreshWith((context, done) -> {
          var parts = context.queue().parts();
          var overdue = loop.schedule(FAILOVER_MILLIS, () -> parts.forEach(this::compareCopies));
          refresher.refresh(
              context,
              outcome -> {
                overdue.cancel();
                done.accept(outcome);
              });
        });
  }

  /** The part's leader may be the only node within reach that has a newer route to lend. */
  private void compareCopies(Part part) {
    int leader = forwardsToNode(part.shard());
    if (leader != 0) revocations.inform(leader);
  }

  @Override
  public Ticket call(int shard, long subject, long version, Encodable call, CallContext context) {
    var pending = hold(shard, subject, version, call, context, Job.PATIENCE_MILLIS);
    pending.isRouted = true;
    return pending;
  }

  /**
   * Holds and repeats a call of the cluster's own for that long. The reply is never a {@code
   * Retry}, and never comes inside this call.
   */
  public void call(
      Part part, long version, Call<?> call, long patienceMillis, Consumer<Reply> done) {
    var context = new OwnCall(clock.nowMillis(), done);
    hold(part.shard(), part.subject(), version, call, context, patienceMillis).isRouted = false;
  }

  @Override
  public @Nullable String forwardsTo(int shard) {
    int node = forwardsToNode(shard);
    var member = node == 0 ? null : topology.member(node);
    return member == null ? null : member.endpoint();
  }

  @Override
  public int forwardsToNode(int shard) {
    int node = route(shard).leader();
    return node == transport.peers().self() ? 0 : node;
  }

  /** Whether the shard has answered one of this loop's calls within that time. */
  public boolean hasServed(int shard, long withinMillis) {
    return route(shard).responsiveness().hasServedSince(clock.nowMillis() - withinMillis);
  }

  /** The caller may now keep away from it, so a call of our own waits there for its return. */
  @Override
  public boolean isSilent(Part part) {
    var route = route(part.shard());
    boolean isSilent = route.isSilent();
    if (isSilent && !route.responsiveness().awaitsAnAnswer()) awaitReturn(part);
    return isSilent;
  }

  private void awaitReturn(Part part) {
    call(part, Engine.ANY_VERSION, new Call.Count(), Job.PATIENCE_MILLIS, _ -> {});
  }

  @Override
  public boolean isDown(Part part) {
    return hasStalled(part)
        && route(part.shard()).responsiveness().stallMillis() >= FAILOVER_MILLIS;
  }

  @Override
  public boolean hasStalled(Part part) {
    return isSilent(part) && route(part.shard()).responsiveness().hasStalled();
  }

  @Override
  public boolean isSaturated() {
    return shortTicks * TICK_MILLIS >= Lobby.STALL_MILLIS;
  }

  @Override
  public boolean hasTooManySends(long account) {
    var line = shared.admission().line;
    return !line.isEmpty() && Overdue.isFull(line, account, clock.nowMillis());
  }

  /** How this loop's engines reach other shards. */
  public Engine.Courier courier() {
    return (part, call, done) -> {
      var held = new PendingCall[1];
      var context =
          new OwnCall(
              clock.nowMillis(),
              reply ->
                  done.accept(
                      held[0].kind.isMove() && held[0].attempts == 0
                          ? Engine.Courier.UNSENT
                          : reply));
      held[0] =
          hold(
              part.shard(),
              part.subject(),
              Engine.ANY_VERSION,
              call,
              context,
              Engine.Courier.LIFE_MILLIS);
      held[0].isRouted = false;
    };
  }

  private PendingCall hold(
      int shard,
      long subject,
      long version,
      Encodable call,
      CallContext context,
      long patienceMillis) {
    scratch.clear();
    revocations.writeUse(context, scratch);
    int callAt = scratch.size();
    call.encode(scratch);
    head.read(written.borrow(scratch.array(), callAt, scratch.size() - callAt));
    CallHead.appendQueueId(scratch, callAt, context.queueId());

    long now = clock.nowMillis();
    if (!awaitingLinks.isEmpty()) retryLinks(now);
    var route = route(shard);
    var pending = route.newCall();
    pending.subject = subject;
    pending.version = version;
    pending.begin(context, head, clock, now, patienceMillis);
    pending.expect(scratch);
    if (route.hold(pending, scratch, callAt) && !route.ticking) {
      route.ticking = true;
      ticking.add(route);
      setTimer(now);
    }
    if (scratch.size() > ArrayPool.MAX_POOLED_BYTES) scratch.release();
    return pending;
  }

  /** A link that is full at every tick still has gaps, and new calls must not take them all. */
  private void retryLinks(long now) {
    for (int left = awaitingLinks.size(); left > 0; left--) awaitingLinks.remove().retryLink(now);
    // So that the next gap is another route's.
    if (awaitingLinks.size() > 1) awaitingLinks.add(awaitingLinks.remove());
  }

  private Route route(int shard) {
    if (shard >= routes.length) routes = Arrays.copyOf(routes, shard + 1);
    var route = routes[shard];
    if (route == null) {
      route = new Route(shard, shared);
      routes[shard] = route;
    }
    return route;
  }

  private void receive(int sender, Decoder message) {
    long now = clock.nowMillis();
    beacon.read(message);
    boolean isAnswer = message.remaining() > 0;
    if (isAnswer) answered.read(message);
    int shard = beacon.shard;
    var route = route(shard);
    route.receive(beacon, isAnswer ? answered : null, message, now);
    if (route.filedHop != route.firstHop()) {
      shardsByHop.remove(route.filedHop, shard);
      route.filedHop = route.firstHop();
      shardsByHop.put(route.filedHop, shard);
    }
  }

  private void linkLost(int node) {
    long now = clock.nowMillis();
    tellRoutes(node, route -> route.linkLost(node, now));
  }

  private void tellRoutes(int node, Consumer<Route> news) {
    for (int shard : shardsByHop.get(node)) news.accept(route(shard));
  }

  private void setTimer(long now) {
    if (timerSet) return;
    timerSet = true;
    boolean parked = true;
    for (int i = 0; parked && i < ticking.size(); i++) parked = ticking.get(i).isParked(now);
    loop.onNextBeat(parked ? PARKED_TICK_MILLIS : TICK_MILLIS, this::tick);
  }

  private void tick() {
    long now = clock.nowMillis();
    timerSet = false;
    retryLinks(now);
    var due = ticking;
    ticking = new ArrayList<>();
    Overdue.shed(shared.admission().line, transport.flow(), now);
    boolean isShort = !shared.admission().line.isEmpty();
    for (var route : due) {
      route.ticking = route.tick(now);
      if (route.ticking) ticking.add(route);
      // Only an answer ends a stall, so one is awaited even if no client calls.
      var stalled =
          route.responsiveness().awaitsAnAnswer() ? null : route.responsiveness().stalledPart();
      if (stalled != null) awaitReturn(stalled);
      isShort |= route.isShortOfCredit(now);
      if (route.responsiveness().unansweredMillis(now) > WARN_MILLIS) warn(route, now);
    }
    shared.calls().trim();
    shortTicks = isShort ? shortTicks + 1 : 0;
    if (!ticking.isEmpty()) setTimer(now);
  }

  private void warn(Route route, long now) {
    if (now - warnedMillis < 10 * WARN_MILLIS) return;
    warnedMillis = now;
    LOG.atWarn()
        .addKeyValue("millis", route.responsiveness().unansweredMillis(now))
        .addKeyValue("calls", route.describe())
        .log("A shard answers none of this loop's calls");
  }
}
