package com.tidewell.tideq.cluster.hosting;

import com.google.common.collect.ImmutableSortedMap;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.LeadPlan;
import com.tidewell.tideq.cluster.recovery.Eras;
import com.tidewell.tideq.cluster.recovery.ShardRecovery;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.routing.ShardHost;
import com.tidewell.tideq.cluster.routing.ShardTransport;
import com.tidewell.tideq.queue.QueueEngine;
import com.tidewell.tideq.queue.Workspace;
import com.tidewell.tideq.raft.Founders;
import com.tidewell.tideq.raft.RaftNode;
import com.tidewell.tideq.state.ReplicatedStateStore;
import com.tidewell.tideq.stream.ReplicatedStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, steers and drops the replicas that one loop owns. It belongs to that loop. */
public final class LaneHost {
  /** Over how long a saturated loop passes its leads on. */
  static final long SPREAD_MILLIS = 4_000;

  private static final Logger LOG = LoggerFactory.getLogger(LaneHost.class);
  private static final long TICK_MILLIS = 100;

  private final Loop loop;
  private final ShardTransport transport;
  private final Router router;
  private final RaftNode raft;
  private final Catalog catalog;
  private final QueueIndex index;
  private final ShardSizes sizes;
  private final BiPredicate<Owner, Queue> admitsTopic;
  private final Workspace workspace;
  private final Holdings holdings;
  private final Eras eras;
  private final Homecoming homecoming;

  /** By shard. Other threads may look at what is here. */
  final SortedMap<Integer, Hosted> hosted = new ConcurrentSkipListMap<>();

  /** Any thread may set it. */
  volatile boolean declinesLeads;

  /** The home loop sets it. */
  volatile LeadPlan plan = LeadPlan.NONE;

  /** Shards that have moved, whose replicas here may have the last copy of something. */
  private final Set<Integer> strays = new TreeSet<>();

  private boolean leaving;
  private final Set<Integer> willing = new HashSet<>();

  public LaneHost(
      ShardTransport transport,
      Router router,
      RaftNode raft,
      Catalog catalog,
      QueueIndex index,
      ShardSizes sizes,
      Holdings holdings,
      Homecoming homecoming,
      Matcher matcher,
      BiPredicate<Owner, Queue> admitsTopic) {
    this.admitsTopic = admitsTopic;
    this.holdings = holdings;
    this.homecoming = homecoming;
    this.index = index;
    this.loop = transport.loop();
    this.transport = transport;
    this.router = router;
    this.raft = raft;
    this.catalog = catalog;
    this.sizes = sizes;
    eras = new Eras(loop, catalog);
    workspace = new Workspace(sizes.spareBytesPerLoop(), matcher);
  }

  Loop loop() {
    return loop;
  }

  void tick() {
    loop.onNextBeat(TICK_MILLIS, this::tick);
    if (leaving) return;
    long now = loop.nowMillis();
    boolean isEjected = raft.latencyProbes().isEjected();
    boolean declines = declinesLeads || isEjected;
    hosted.forEach((shard, each) -> homecoming.note(shard, each.position()));
    homecoming.review(loop, plan.ownShards(), declinesLeads, isEjected);
    hosted.forEach((shard, each) -> {
      var placement = catalog.topology().placement(shard);
      each.tick(plan, placement, declines || homecoming.holdsOff(shard), now);
      each.replicas.forEach(eras::note);
    });
    if (!strays.isEmpty()) List.copyOf(strays).forEach(this::drop);
  }

  /** Whether the node takes no leads, or only some, for a time. Safe for any thread. */
  boolean holdsBack() {
    return declinesLeads || homecoming.needsTime();
  }

  void lossesChanged(int shard) {
    var found = hosted.get(shard);
    if (found != null && found.local != null) found.local.engine().lossesChanged();
  }

  void heedEras(int shard) {
    var found = hosted.get(shard);
    if (found != null) found.replicas.forEach(eras::heed);
  }

  /**
   * Stops steering, and passes leads on. Returns whether any is still to go. Each lead brings its
   * heir a burst of repeated calls, so the busier this loop is, the further apart they go.
   */
  boolean handOver() {
    long now = loop.nowMillis();
    if (!leaving) {
      long led = hosted.values().stream().filter(Hosted::leads).count();
      long gapMillis = (long) (SPREAD_MILLIS * Math.min(1, loop.load()) / Math.max(1, led));
      long turnMillis = now;
      for (var each : hosted.values()) {
        each.leaveAt(each.leads() ? turnMillis : now);
        if (each.leads()) turnMillis += gapMillis;
      }
    }
    leaving = true;
    boolean leads = false;
    for (var each : hosted.entrySet())
      leads |=
          each.getValue().handOver(plan, catalog.topology().placement(each.getKey()), willing, now);
    return leads;
  }

  void start(int shard, Founders founders) {
    if (strays.remove(shard)) return;
    hosted.put(
        shard,
        shard == Groups.CATALOG_SHARD ? startCatalog(founders) : startShard(shard, founders));
    heedEras(shard);
  }

  /** Also for data that an earlier run left behind. */
  void drop(int shard) {
    if (!hosted.containsKey(shard)) start(shard, Founders.NONE);
    var stray = Invariant.present(hosted.get(shard), "the replica");
    var hosts = catalog.topology().placement(shard).hosts();
    boolean spare = true;
    for (var replica : stray.replicas.values()) spare &= replica.isSpare(hosts);
    if (spare) {
      LOG.info("Dropping the replica of {}, which has moved", Groups.describe(shard));
      strays.remove(shard);
      hosted.remove(shard);
      homecoming.forget(shard);
      stray.stopAndDrop();
    } else {
      strays.add(shard);
    }
  }

  private Hosted startCatalog(Founders founders) {
    var host = raft.host(Groups.CATALOG, loop, transport.peers(), founders);
    var replica = catalog.host(host);
    Runnable stopAndDrop =
        () -> {
          catalog.stopHosting();
          replica.close();
          host.storage().drop();
        };
    return new Hosted(
        transport.peers().self(),
        ImmutableSortedMap.of(Groups.CATALOG, replica),
        null,
        stopAndDrop,
        loop.nowMillis());
  }

  private Hosted startShard(int shard, Founders founders) {
    var streamHost = raft.host(Groups.stream(shard), loop, transport.peers(), founders);
    var stateHost = raft.host(Groups.state(shard), loop, transport.peers(), founders);
    var stream =
        new ReplicatedStream(
            streamHost, sizes.stream(), () -> catalog.topology().placement(shard).hosts());
    stream.takePledgesFrom(node -> catalog.topology().placement(shard).pledgersFor(node));
    stream.requireTwoVotersWhile(() -> catalog.topology().needsTwoDisks(shard));
    var state = new ReplicatedStateStore(stateHost, sizes.statePages());
    stream.replica().pairWith(state.replica());
    var engine =
        new QueueEngine(
            shard,
            loop,
            stream,
            state,
            router.courier(),
            new CatalogNames(
                loop, catalog, index, new CatalogSubscribers(loop, catalog, index, admitsTopic)),
            sizes.engine(),
            workspace);
    var door =
        new ShardHost(shard, transport, engine, stream, state.replica(), catalog.revocations());
    door.start();
    var local =
        new LocalShard(
            shard,
            loop,
            stream,
            state,
            engine,
            engine.cleanup(),
            door.sends(),
            door.work(),
            streamHost.storage()::retainedBytes);
    stream.admitBy(holdings.add(local));
    var recovery = new ShardRecovery(shard, loop, engine, catalog, index);
    recovery.start();
    Runnable stopAndDrop =
        () -> {
          holdings.remove(local);
          recovery.close();
          door.close();
          engine.close();
          state.close();
          stream.close();
          stateHost.storage().drop();
          streamHost.storage().drop();
        };
    return new Hosted(
        transport.peers().self(),
        ImmutableSortedMap.of(
            streamHost.group(), stream.replica(), stateHost.group(), state.replica()),
        local,
        stopAndDrop,
        loop.nowMillis());
  }
}
