package com.tidewell.tideq.cluster.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.KeyUse;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.queue.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds one loop's calls until their shards have answered them. It belongs to that loop. */
public final class Router {
  /** Takes a call's reply. */
  @FunctionalInterface
  public interface Listener {
    /**
     * Runs once.
     *
     * @param repeated whether there was another attempt, of whose effect the reply may say nothing
     */
    void answered(Reply reply, boolean repeated);
  }

  private static final long TICK_MILLIS = 50;

  /** The beat on which an idle loop wakes anyway, for its heartbeats. */
  private static final long PARKED_TICK_MILLIS = 100;

  /** A silent leader is replaced a little later than this. */
  private static final long OUTAGE_MILLIS = 400;

  private final Post post;
  private final Loop loop;
  private final ClusterClock clock;
  private final Topology topology;
  private final Budget budget;
  private final Lines lines;
  private final @Nullable Route[] routes;

  /**
   * The routes that held calls at the last tick, or have since. There is a timer only if there are
   * any.
   */
  private List<Route> ticking = new ArrayList<>();

  private boolean timerSet;
  private long tickedMillis;
  private long lastId;
  private long troubleMillis;

  public Router(Post post, Topology topology, long maxHeldBytes, long maxStalledBytes) {
    this.post = post;
    this.loop = post.loop();
    clock = loop.clusterClock();
    this.topology = topology;
    budget = new Budget(maxHeldBytes, maxStalledBytes);
    lines = new Lines(post.peers());
    routes = new Route[topology.shards()];
  }

  public void start() {
    // So that an answer meant for an earlier run of this node, or another loop, matches nothing.
    lastId = loop.random().nextLong();
    troubleMillis = clock.nowMillis();
    post.start(this::receive);
    post.peers().onLinkLost(this::linkLost);
  }

  /**
   * Holds and repeats a call for that long, not counting a receive's wait. The reply is never a
   * {@code Retry}, and never comes inside this call.
   *
   * @return what {@link #cancel} takes
   */
  @CanIgnoreReturnValue
  public long call(
      Part part, long version, Call<?> call, long patienceMillis, Consumer<Reply> done) {
    return call(
        part,
        version,
        call,
        KeyUse.NONE,
        clock.nowMillis(),
        0,
        patienceMillis,
        (reply, _) -> done.accept(reply));
  }

  /** For a client's call, which arrived at that time of the cluster clock, and pins memory. */
  @CanIgnoreReturnValue
  public long call(
      Part part,
      long version,
      Call<?> call,
      KeyUse key,
      long arrivedMillis,
      long pinnedBytes,
      long patienceMillis,
      Listener done) {
    long now = clock.nowMillis();
    var route = route(part.shard());
    long id = ++lastId;
    noticePause(now);
    lines.advance();
    var refusal =
        route.hold(
            new Held(
                id,
                part.subject(),
                version,
                call,
                key,
                done,
                now,
                arrivedMillis,
                pinnedBytes,
                patienceMillis));
    if (refusal != null) {
      loop.atEndOfTurn(() -> done.answered(new Reply.Refused(refusal), /* repeated= */ false));
    } else if (!route.ticking) {
      route.ticking = true;
      ticking.add(route);
      setTimer(now);
    }
    return id;
  }

  /** Ends a call without a reply. */
  public void cancel(int shard, long id) {
    route(shard).cancel(id);
  }

  /** Whether the shard has answered one of this loop's calls within that time. */
  public boolean hasServed(int shard, long withinMillis) {
    return route(shard).hasServedSince(clock.nowMillis() - withinMillis);
  }

  /** How long ago this node started, was paused, lost a link or saw a shard stall. */
  public long millisSinceTrouble() {
    return clock.nowMillis() - troubleMillis;
  }

  /** The shard's leader as last heard, unless it is unknown or this node. */
  public Optional<Member> remoteLeader(int shard) {
    int node = route(shard).leader();
    return node == post.peers().self()
        ? Optional.empty()
        : Optional.ofNullable(topology.member(node));
  }

  /** How this loop's engines reach other shards. */
  public Engine.Courier courier() {
    return (part, call, done) ->
        call(part, Request.ANY_VERSION, call, Engine.Courier.LIFE_MILLIS, done);
  }

  private Route route(int shard) {
    var route = routes[shard];
    if (route == null) {
      route = new Route(shard, post, topology, budget, lines);
      routes[shard] = route;
    }
    return route;
  }

  private void receive(FromShard message) {
    long now = clock.nowMillis();
    noticePause(now);
    route(message.beacon().shard()).receive(message, now);
  }

  private void linkLost(int node) {
    long now = clock.nowMillis();
    troubleMillis = now;
    for (var route : routes) {
      if (route != null) route.linkLost(node, now);
    }
  }

  private void setTimer(long now) {
    if (timerSet) return;
    timerSet = true;
    tickedMillis = now;
    boolean parked = ticking.stream().allMatch(route -> route.isParked(now));
    loop.onNextBeat(parked ? PARKED_TICK_MILLIS : TICK_MILLIS, this::tick);
  }

  private void tick() {
    long now = clock.nowMillis();
    noticePause(now);
    timerSet = false;
    var due = ticking;
    ticking = new ArrayList<>();
    for (var route : due) {
      route.ticking = route.tick(now);
      if (route.ticking) ticking.add(route);
      if (route.unansweredMillis(now) > OUTAGE_MILLIS) troubleMillis = now;
    }
    lines.advance();
    if (!ticking.isEmpty()) setTimer(now);
  }

  private void noticePause(long now) {
    if (timerSet && now - tickedMillis > OUTAGE_MILLIS) troubleMillis = now;
  }
}
