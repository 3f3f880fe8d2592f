package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.base.NodeMemory.Share;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.base.SharedQuota;
import com.tidewell.tideq.raft.health.LatencyProbes;
import com.tidewell.tideq.raft.health.Ticker;
import com.tidewell.tideq.raft.log.WindowLimit;
import com.tidewell.tideq.raft.recovery.Notebook;
import com.tidewell.tideq.raft.recovery.RollbackDetector;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.raft.replica.RaftReplica;
import com.tidewell.tideq.raft.replica.Scratch;
import com.tidewell.tideq.raft.replication.CatchUpLine;
import com.tidewell.tideq.raft.replication.SlowPeers;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Consensus on one node: what its groups share, and where each gets its host. */
public final class RaftNode {
  private final int self;
  private final Storage storage;
  private final RaftSettings settings;
  private final RollbackDetector rollbackDetector;
  private final Loop housekeepingLoop;
  private final LatencyProbes latencyProbes;
  private final Semaphore snapshotSlots;
  private final Semaphore spareWindowEntries;
  private final Map<Loop, Ticker> tickers = new ConcurrentHashMap<>();
  private final Map<Loop, Scratch> scratches = new ConcurrentHashMap<>();
  private final CatchUpLine catchUpLine = new CatchUpLine();
  private final SlowPeers slowPeers = new SlowPeers();
  private final SharedQuota pendingBytes;
  private final SharedQuota changedKeyBytes;
  private volatile long rebuildingUntilMillis = Long.MIN_VALUE;

  /** Call it on the housekeeping loop, before any peer is heard. It attaches storage group -1. */
  public RaftNode(int self, Storage storage, Loop housekeepingLoop, RaftSettings settings) {
    this.self = self;
    this.storage = storage;
    this.settings = settings;
    this.rollbackDetector = new RollbackDetector(storage, housekeepingLoop);
    this.housekeepingLoop = housekeepingLoop;
    this.latencyProbes = new LatencyProbes(housekeepingLoop, storage, settings);
    this.snapshotSlots = new Semaphore(settings.concurrentSnapshots());
    this.spareWindowEntries = new Semaphore(settings.spareWindowEntries());
    this.pendingBytes = new SharedQuota(settings.nodePendingBytes(), settings.shards());
    this.changedKeyBytes =
        new SharedQuota(
            NodeMemory.beside(Share.UNAPPLIED, settings.nodePendingBytes(), Share.CHANGED_KEYS),
            2 * settings.shards() + 1);
  }

  /** The peers of which a node that has not started keeps sightings. */
  public static List<Integer> sightedNodes(Inspector inspector) {
    return Notebook.savedNumbers(inspector).stream().filter(number -> number > 0).toList();
  }

  /** What the transport must show every greeting and stamp to. */
  public Greeter greeter() {
    return rollbackDetector;
  }

  /** Attaches a group. Call it on the loop that is to own the group. */
  public GroupHost host(int group, Loop loop, Peers peers, Founders founders) {
    Invariant.check(peers.self() == self, "node %d was given the peers of %d", self, peers.self());
    return new Host(this, group, loop, peers, storage.attach(group, loop), founders);
  }

  /** Call it on the housekeeping loop. It is given the other members of each group here. */
  public void startLatencyProbes(Peers peers, Supplier<List<List<Integer>>> groups) {
    latencyProbes.start(peers, ticker(housekeepingLoop), groups);
  }

  public LatencyProbes latencyProbes() {
    return latencyProbes;
  }

  public ClusterVersion version() {
    return storage.version();
  }

  public RaftSettings settings() {
    return settings;
  }

  public RollbackDetector rollbackDetector() {
    return rollbackDetector;
  }

  /** Only ever tried, never waited for. */
  public Semaphore snapshotSlots() {
    return snapshotSlots;
  }

  public CatchUpLine catchUpLine() {
    return catchUpLine;
  }

  public SlowPeers slowPeers() {
    return slowPeers;
  }

  public Quota newPendingQuota() {
    return pendingBytes.newPart();
  }

  public Quota newChangedKeysQuota() {
    return changedKeyBytes.newPart();
  }

  /** Whether a replica here has just fetched a part of what rebuilds it. Safe for any loop. */
  public boolean isBeingRebuilt(long nowMillis) {
    return nowMillis < rebuildingUntilMillis;
  }

  /** It lasts long enough to span the pause before the next group's snapshot. */
  public void noteRebuilding(long nowMillis) {
    rebuildingUntilMillis = nowMillis + settings.electionMillis();
  }

  public WindowLimit newWindowLimit() {
    return new WindowLimit(settings.windowEntries(), spareWindowEntries);
  }

  public Ticker ticker(Loop loop) {
    return tickers.computeIfAbsent(
        loop, _ -> new Ticker(loop, storage, settings, latencyProbes, tickers.values()));
  }

  public Scratch scratch(Loop loop) {
    return scratches.computeIfAbsent(loop, _ -> new Scratch(settings));
  }

  private record Host(
      RaftNode node, int group, Loop loop, Peers peers, GroupStorage storage, Founders founders)
      implements GroupHost {
    @Override
    public <W extends Waiter> Replica<W> start(StateMachine<W> machine) {
      return new RaftReplica<>(new Group(node, this), founders, machine);
    }
  }
}
