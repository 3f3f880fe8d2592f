package com.tidewell.tideq.api;

import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.NodeMemory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What operators can ask, from one loop. Futures behave as those of {@link Directory}. */
public interface Admin {
  int MAX_SHARDS = 32_768;

  /** With this many shards for each node, the load spreads evenly. */
  int SHARDS_PER_NODE = 4;

  /** Stands for the catalog where a shard is asked for. */
  int CATALOG = -1;

  /** How long the replicas have for {@link #verify}. */
  long VERIFY_MILLIS = 3_600_000;

  CompletableFuture<Queue> queue(String tenant, String name);

  /** Asks every node, and reports those that do not answer as down. */
  CompletableFuture<ClusterStatus> status();

  Backups backups();

  /** Where messages are backed up, in the backup module's form. Empty if they are not. */
  CompletableFuture<Bytes> backupSetting();

  /** Why the last attempt at a cut failed, as far as this node has heard, or empty. */
  String backupProblem();

  /** It is rejected unless the setting is still the one that was seen. An empty one stops it. */
  CompletableFuture<Boolean> replaceBackup(Bytes seen, Bytes next);

  /** Any node can go on from any token. It is rejected if the backup has no such thing. */
  CompletableFuture<SavedQueue.Page> readBackup(SavedQueue queue, Bytes token);

  Orphans orphans();

  /** This node alone. */
  ClusterStatus.NodeStatus self();

  /** Whether this node has its copy of the catalog, has caught up, and is not cut off. */
  boolean isReady();

  /** Whether this node has been far slower than most of its peers. */
  boolean isSlow();

  /**
   * A node, and what is placed on it.
   *
   * @param replicas of shards and of the catalog, with those on their way in or out
   * @param leads the shards that it is meant to lead
   * @param leadTraffic the weight of those, in percent of the average node's
   * @param replicaTraffic like {@code replicaBytes}, the same for all its shards
   */
  record NodeLoad(
      Member member,
      int replicas,
      int leads,
      int leadTraffic,
      int replicaTraffic,
      int replicaBytes) {}

  /**
   * How a group's replicas compared with its leader's.
   *
   * @param group {@code stream}, {@code state} or {@code catalog}
   * @param index the entry at which they were compared, or 0 if they could not be
   * @param different also those that lack a body
   * @param bodies one for each replica of a stream that has read them all
   */
  record Comparison(
      String group,
      long index,
      List<Integer> equal,
      List<Integer> different,
      List<Integer> unchecked,
      List<BodyCheck> bodies) {}

  /**
   * What one replica found when it read its bodies.
   *
   * @param bad those that were damaged or absent, and have since been asked for
   * @param missing like {@code lost}, as in {@link ClusterStatus.ReplicaStatus}, afterwards
   */
  record BodyCheck(int node, long read, long bad, long missing, long lost) {}

  /** Every node that has not been removed, from this node's copy. Safe for any thread. */
  List<NodeLoad> nodes();

  /** The founders, removed or not, and the moved nodes, where this node's settings put them. */
  List<Member> locatedNodes();

  /** False for the newcomers to a cluster of one node, until they have copied every shard. */
  boolean hasJoined(int node);

  /**
   * Lets a node join, under an ID that was never used, or the next such if it is 0. Start it
   * afterwards, on a newly formatted directory and with the same founders as every other node.
   * Replicas then move to it unaided. This and the following calls may also fail with {@link
   * RejectedException}.
   */
  CompletableFuture<Member> addNode(Member node);

  /**
   * Starts or stops moving every replica off a node, alive or dead. {@link #nodes} shows progress.
   */
  CompletableFuture<Member> setDraining(int node, boolean draining, @Nullable CallStamp call);

  default CompletableFuture<Member> setDraining(int node, boolean draining) {
    return setDraining(node, draining, null);
  }

  /** Forgets a node that has been drained. */
  CompletableFuture<Member> removeNode(int node);

  /** How many there are, by this node's copy of the catalog. */
  int shards();

  /** How many more the nodes need to share the load evenly, or 0. */
  int shardsToAdd();

  /** Appends empty shards until there are at least that many, and gives their number. */
  CompletableFuture<Integer> addShards(int total);

  /**
   * Takes an operator's word that the node's disk has not gone back. Nothing is discarded. Gives
   * how many of its replicas were waiting for that; with none it does nothing.
   */
  CompletableFuture<Long> vouchForDisk(int node);

  /** Why the node cannot be stopped now, a sentence for each group at risk. Empty if it can. */
  CompletableFuture<List<String>> obstaclesToStop(int node);

  /**
   * Makes the current {@link ClusterVersion} the cluster's, for good. It is rejected while a member
   * runs an earlier build, or is silent and not named. It needs no majority, and is safe to repeat.
   *
   * @return the members that have yet to hear of it
   */
  CompletableFuture<List<Integer>> finalizeUpgrade(Set<Integer> goneNodes);

  /**
   * Has the replicas of a shard, or of {@link #CATALOG}, hash their state, and read and mend their
   * bodies. It may take minutes.
   */
  CompletableFuture<List<Comparison>> verify(int shard);

  /**
   * What one running replica holds of a group that has lost its majority.
   *
   * @param lastTerm with {@code lastIndex}, where its log ends
   * @param kept whether the group would go on from it
   */
  record Remnant(
      String group,
      int node,
      long lastTerm,
      long lastIndex,
      boolean suspect,
      long missingBodies,
      boolean kept) {
    /** Names this replica with just this log. */
    public String mark() {
      return group + ":" + node + ":" + lastTerm + ":" + lastIndex;
    }
  }

  /**
   * What an operator says of a loss.
   *
   * @param goneNodes nodes whose data will never return; every replica out of reach must be named
   * @param fromNode 0, or the node whose replicas are to be kept, whatever the others hold. The
   *     shard is placed there again if it has moved, and no copy of the catalog replaces them.
   */
  record Loss(int shard, Set<Integer> goneNodes, int fromNode) {}

  /** What {@link #acceptLoss} would choose from just now, or its refusal. It changes nothing. */
  CompletableFuture<List<Remnant>> previewLoss(Loss loss);

  default CompletableFuture<List<Remnant>> previewLoss(int shard, Set<Integer> goneNodes) {
    return previewLoss(new Loss(shard, goneNodes, 0));
  }

  /**
   * The last resort for a shard, or the {@link #CATALOG}, whose majority has lost its data: goes on
   * from the replica that holds most. Acknowledged work may be undone. Safe to repeat.
   *
   * @param keep unless it is empty, the call is rejected if it would keep a replica whose {@link
   *     Remnant#mark} is not among these
   * @return the nodes whose replicas were kept
   */
  CompletableFuture<List<Integer>> acceptLoss(Loss loss, Set<String> keep);

  default CompletableFuture<List<Integer>> acceptLoss(int shard, Set<Integer> goneNodes) {
    return acceptLoss(new Loss(shard, goneNodes, 0), Set.of());
  }

  /**
   * Deletes the visible messages of which every replica has said that it lacks the body.
   *
   * @return how many
   */
  CompletableFuture<Long> deleteLostMessages(int shard);

  /**
   * Waits a few seconds for every node to have all changes that this one knows of. Gives those that
   * have not confirmed it, and so may still go by earlier keys.
   */
  CompletableFuture<List<Integer>> awaitEveryNode(Set<Integer> goneNodes);

  /** The aliases of master keys that queues name, as far as this node's copy knows. */
  List<String> namedAliases();

  /** That share of the smallest node's memory, as far as this node's copy knows. */
  long smallestNodesBytes(NodeMemory.Share share);

  /**
   * Whether an operator can have given one account an orphan of the other, with a message in it
   * that has this {@link #lossMark}. Any thread may ask.
   */
  boolean mayHaveInherited(long heir, long former, long lossMark);

  /** What a message that is sent now carries, to show that no orphan so far has had it. Or 0. */
  long lossMark();
}
