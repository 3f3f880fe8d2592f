package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.ShardLanes;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.raft.Founders;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.storage.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the replicas on this node match the placement in its copy of the catalog. It belongs to the
 * home loop, except where a method says otherwise.
 *
 * <p>A placement is on disk before a replica is started or dropped for it. Otherwise a restart
 * could find the first placement and no data, and found the group a second time.
 */
public final class Hosting {
  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);
  private static final long POLL_MILLIS = 50;
  private static final long HAND_OVER_MILLIS = LaneHost.SPREAD_MILLIS + 3_000;
  private static final long LONGEST_RUSH_MILLIS = 10_000;

  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final Topology topology;
  private final List<LaneHost> lanes;
  private final Homecoming homecoming;
  private final ShardLanes shardLanes;

  /** The shards that their loops have been told to run. */
  private final Set<Integer> running = new TreeSet<>();

  /** The shards that run here, or have data here. */
  private final Set<Integer> present = new TreeSet<>();

  /** The shards whose moves away from here began with a reading of the other copies. */
  private final Set<Integer> checked = new TreeSet<>();

  /** The shards that have moved, and run here only until their bodies can be spared. */
  private final Set<Integer> bequeathing = new TreeSet<>();

  private BiConsumer<Integer, Runnable> beforeDrop = (_, spared) -> spared.run();
  private boolean reviewDue;
  private boolean dropping;
  private volatile boolean ready;
  private volatile boolean leaving;

  public Hosting(int self, Catalog catalog, List<LaneHost> lanes, Homecoming homecoming) {
    this.homecoming = homecoming;
    this.self = self;
    this.home = lanes.getFirst().loop();
    this.catalog = catalog;
    this.topology = catalog.topology();
    this.lanes = lanes;
    shardLanes =
        new ShardLanes(
            topology.firstPlacements(),
            (int) lanes.stream().filter(lane -> lane.loop().takesShards()).count());
  }

  /** Sets what runs its task once a shard that has moved needs no body from here, or is back. */
  public void guardDropsBy(BiConsumer<Integer, Runnable> procedure) {
    beforeDrop = procedure;
  }

  /** Call it once the catalog's copy is loaded. */
  public void start(Storage storage) {
    storage.groups().stream()
        .filter(group -> group >= 0)
        .map(Groups::shardOf)
        .forEach(present::add);
    catalog.tables().placements.listen((shard, _, after) -> placementChanged(shard, after));
    catalog.tables().addedShards.listen((_, _, _) -> reviewSoon());
    catalog.tables().members.listen((_, _, _) -> reviewSoon());
    new Replanner(self, home, catalog, plan -> lanes.forEach(lane -> lane.plan = plan)).start();
    catalog
        .tables()
        .eras
        .listen((group, _, _) -> {
          var lane = lane(Groups.shardOf(group));
          lane.loop().execute(() -> lane.heedEras(Groups.shardOf(group)));
        });
    catalog
        .tables()
        .losses
        .listen(
            (shard, _, _) -> lane(shard).loop().execute(() -> lane(shard).lossesChanged(shard)));
    lanes.forEach(lane -> lane.loop().execute(lane::tick));
    review();
    // One that has moved may have diverged. To drop it needs the catalog, and to read it must not.
    if (present.contains(Groups.CATALOG_SHARD) && running.add(Groups.CATALOG_SHARD))
      onLaneWhenDurable(
          Groups.CATALOG_SHARD, lane -> lane.start(Groups.CATALOG_SHARD, Founders.NONE));
    awaitReadiness();
  }

  /** Safe for any thread. */
  public boolean isReady() {
    return ready && !leaving && !isCutOff();
  }

  /** One that has moved hears from no leader, and does not count. */
  public boolean hasReplicas() {
    return running.stream().anyMatch(this::belongsHere);
  }

  /** Safe for any thread. */
  public List<LocalShard> shards() {
    var shards = new ArrayList<LocalShard>();
    for (var each : hosted()) {
      if (each.local != null) shards.add(each.local);
    }
    shards.sort(Comparator.comparingInt(LocalShard::shard));
    return shards;
  }

  /** By group. Safe for any thread, though each replica belongs to its own loop. */
  public SortedMap<Integer, Replica<?>> replicas() {
    var replicas = new TreeMap<Integer, Replica<?>>();
    hosted().forEach(each -> replicas.putAll(each.replicas));
    return replicas;
  }

  /** See {@code Node#divergedShards}. Safe for any thread. */
  public List<Integer> divergedShards() {
    return replicas().entrySet().stream()
        .filter(each -> each.getValue().hasDiverged())
        .map(each -> Groups.shardOf(each.getKey()))
        .distinct()
        .toList();
  }

  /** How many have no leader, and wait for a proof that this disk is current. */
  public long shardsAwaitingProof() {
    return replicas().entrySet().stream()
        .filter(each -> each.getValue().awaitsProof())
        .map(each -> Groups.shardOf(each.getKey()))
        .distinct()
        .count();
  }

  /** Whether one of those is known to have gone back. */
  public boolean waitsWithAnOldDisk() {
    return replicas().values().stream().anyMatch(each -> each.awaitsProof() && each.hasGoneBack());
  }

  /** Works on a replica on its own loop, and gives the result on the home loop. */
  public <R> void withReplica(
      int group, R ifAbsent, BiConsumer<Replica<?>, Consumer<R>> work, Consumer<R> done) {
    int shard = Groups.shardOf(group);
    var lane = lane(shard);
    lane.loop()
        .execute(() -> {
          var hosted = lane.hosted.get(shard);
          var replica = hosted == null ? null : hosted.replicas.get(group);
          Consumer<R> answer = result -> home.execute(() -> done.accept(result));
          if (replica == null) {
            answer.accept(ifAbsent);
          } else {
            work.accept(replica, answer);
          }
        });
  }

  /** See {@code Node#afterFirstRush}. Safe for any thread. */
  public void afterFirstRush(Runnable done) {
    home.execute(() -> awaitCalm(home.nowMillis() + LONGEST_RUSH_MILLIS, done));
  }

  private void awaitCalm(long deadlineMillis, Runnable done) {
    var hosted = hosted();
    boolean rushes =
        hosted.size() < running.size()
            || (hosted.stream().anyMatch(Hosted::isCatchingUp) && !homecoming.isNeeded());
    if (rushes && home.nowMillis() < deadlineMillis) {
      home.schedule(POLL_MILLIS, () -> awaitCalm(deadlineMillis, done));
    } else {
      done.run();
    }
  }

  /** See {@code Node#declineLeads}. Safe for any thread. */
  public void declineLeads(boolean declines) {
    lanes.forEach(lane -> lane.declinesLeads = declines);
  }

  /** Whether it stops, warms up, or is still taking its leads back. Safe for any thread. */
  public boolean declinesLeads() {
    return leaving || lanes.getFirst().holdsBack();
  }

  /** Safe for any thread. */
  public boolean leadsAHotShard() {
    var paces = new ArrayList<ShardPace>();
    hosted().forEach(each -> paces.add(each.pace));
    return ShardPace.isAHotOneLed(paces);
  }

  /** The other replicas of each shard that runs here. */
  public List<List<Integer>> partners() {
    return running.stream()
        .map(shard ->
            topology.placement(shard).replicas().stream().filter(node -> node != self).toList())
        .toList();
  }

  /** Passes this node's leads on. It gives up after a few seconds. Safe for any thread. */
  public void handOver(Runnable done) {
    leaving = true;
    home.execute(() -> handOverUntil(home.nowMillis() + HAND_OVER_MILLIS, done));
  }

  private void handOverUntil(long deadlineMillis, Runnable done) {
    Gather.<LaneHost, Boolean>all(
        lanes,
        (lane, result) ->
            lane.loop()
                .execute(() -> {
                  boolean leads = lane.handOver();
                  home.execute(() -> result.accept(leads));
                }),
        leads -> {
          if (leads.contains(true) && home.nowMillis() < deadlineMillis) {
            home.schedule(POLL_MILLIS, () -> handOverUntil(deadlineMillis, done));
          } else {
            done.run();
          }
        });
  }

  /** The others have read their bodies for the move of that revision, and need none from here. */
  public void noteSpared(int shard, long moveRevision) {
    if (catalog.tables().placements.revisionOf(shard) == moveRevision) checked.add(shard);
  }

  private void placementChanged(int shard, @Nullable Placement after) {
    if (after != null && after.replicas().contains(self)) checked.remove(shard);
    reviewSoon();
  }

  private void reviewSoon() {
    if (reviewDue) return;
    reviewDue = true;
    home.execute(() -> {
      reviewDue = false;
      review();
    });
  }

  private void review() {
    shardLanes.extend(topology.firstPlacements());
    for (int shard : topology.shardsOn(self)) {
      if (!running.add(shard)) continue;
      present.add(shard);
      var founders = topology.foundersOf(shard, self);
      onLaneWhenDurable(shard, lane -> lane.start(shard, founders));
    }
    if (!dropping && !strays().isEmpty()) dropStrays();
  }

  /**
   * A copy that was damaged may be too old to know that a replica belongs here, so a quorum is
   * asked.
   */
  private void dropStrays() {
    dropping = true;
    Job<Boolean> job = Job.detached(home);
    job.whenOver(() -> {
      dropping = false;
      reviewSoon();
    });
    catalog.sync(
        job,
        () -> {
          for (int shard : strays()) {
            if (shard == Groups.CATALOG_SHARD || checked.remove(shard)) drop(shard);
            else bequeath(shard);
          }
          job.succeed(true);
        });
  }

  /** A catalog that does not know this node, or a shard, cannot say that it is safe elsewhere. */
  private List<Integer> strays() {
    if (topology.member(self) == null) return List.of();
    return present.stream()
        .filter(shard -> shard < topology.shards())
        .filter(shard -> !belongsHere(shard) && !bequeathing.contains(shard))
        .toList();
  }

  private void bequeath(int shard) {
    LOG.info("Offering the bodies of {}, which has moved", Groups.describe(shard));
    bequeathing.add(shard);
    if (running.add(shard)) onLaneWhenDurable(shard, lane -> lane.start(shard, Founders.NONE));
    beforeDrop.accept(
        shard,
        () -> {
          bequeathing.remove(shard);
          if (!belongsHere(shard)) checked.add(shard);
          reviewSoon();
        });
  }

  private void drop(int shard) {
    present.remove(shard);
    running.remove(shard);
    onLaneWhenDurable(shard, lane -> lane.drop(shard));
  }

  private void onLaneWhenDurable(int shard, Consumer<LaneHost> task) {
    var lane = lane(shard);
    catalog.whenDurable(() -> lane.loop().execute(() -> task.accept(lane)));
  }

  /** While any of its groups has a leader, taking the node from a load balancer mends nothing. */
  private boolean isCutOff() {
    var placed =
        lanes.stream()
            .flatMap(lane -> lane.hosted.entrySet().stream())
            .filter(each -> belongsHere(each.getKey()))
            .toList();
    return !placed.isEmpty() && placed.stream().allMatch(each -> each.getValue().isOutOfTouch());
  }

  private void awaitReadiness() {
    var hosted = hosted();
    ready =
        catalog.hasCopy()
            && hosted.size() >= running.size()
            && hosted.stream().allMatch(each -> each.hasCaughtUp() || each.isLeaderless())
            && (catalog.isInTouch() || hosted.stream().anyMatch(Hosted::hasCaughtUp));
    if (!ready) home.schedule(POLL_MILLIS, this::awaitReadiness);
  }

  private boolean belongsHere(int shard) {
    return topology.placement(shard).hosts().contains(self);
  }

  private List<Hosted> hosted() {
    return lanes.stream().flatMap(lane -> lane.hosted.values().stream()).toList();
  }

  private LaneHost lane(int shard) {
    return lanes.get(shardLanes.of(shard));
  }
}
