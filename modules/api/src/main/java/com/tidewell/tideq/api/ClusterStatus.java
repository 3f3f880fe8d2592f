package com.tidewell.tideq.api;

import com.tidewell.tideq.base.ClusterVersion;
import java.util.List;
import java.util.Map;

/** The nodes of a cluster, and each group's leader, replicas and lag. */
public record ClusterStatus(
    List<NodeStatus> nodes,
    GroupStatus catalog,
    List<ShardStatus> shards,
    List<BusyQueue> busyQueues) {
  /** A standard queue that puts more than a node's share of all sends on one shard. */
  public record BusyQueue(
      String tenant, String name, long sendsPerSecond, int width, int advisedWidth) {}

  /**
   * One node.
   *
   * @param outOfReach it is up, but the node that was asked heard it only through another
   * @param vitals what its process says of its disk and its calls; empty if it is down
   */
  public record NodeStatus(
      int id,
      String endpoint,
      boolean up,
      boolean outOfReach,
      long cpuMillis,
      Map<String, Long> vitals) {
    public static final String SLOW = "slow";

    /** What its replicas have yet to fetch, for which it keeps room. */
    public static final String FILL_BYTES_LEFT = "fillBytesLeft";

    /** How many of its shards have no leader, and wait for a proof that its disk is current. */
    public static final String UNPROVEN = "unprovenReplicas";

    /** Comes with {@link #UNPROVEN} if the machine's memory has shown that the disk is not. */
    public static final String DISK_WENT_BACK = "diskWentBack";

    /** A vital while a backup is set: the seconds since its newest cut, or else its start. */
    public static final String BACKUP_AGE = "backupAgeSeconds";

    /**
     * Beside {@link #BACKUP_AGE}: 1 if it knows of a cut. If not, that is the age of the setting.
     */
    public static final String BACKUP_HAS_CUT = "backupHasCut";

    public static final String VERSION = "version";
    public static final String BUILD_VERSION = "buildVersion";

    /** The {@link ClusterVersion} that it writes, or 0 if it is down. */
    public int version() {
      return versionIn(VERSION);
    }

    /** The newest that its build knows, or 0 if it is down. */
    public int buildVersion() {
      return versionIn(BUILD_VERSION);
    }

    private int versionIn(String vital) {
      return vitals.getOrDefault(vital, 0L).intValue();
    }
  }

  /**
   * One shard.
   *
   * @param joining like {@code leaving}, a node in the move that is under way, or 0
   * @param closedQueues those that take no calls until the shard has recovered from a loss
   * @param fitsNowhere a replica is missing, down or drained, and no node has room for another
   */
  public record ShardStatus(
      int shard,
      GroupStatus stream,
      GroupStatus state,
      int joining,
      int leaving,
      int closedQueues,
      boolean fitsNowhere) {}

  /**
   * One Raft group.
   *
   * @param leader 0 if it has none
   */
  public record GroupStatus(int leader, long term, List<ReplicaStatus> replicas) {}

  /**
   * One replica.
   *
   * @param learner it has no vote yet
   * @param cutOff its group has a leader, which does not hear it or can send it nothing
   * @param overdue it still lacks an entry that was committed seconds ago
   * @param missingBodies the live bodies that it is known to lack; only a stream has any
   * @param lostBodies those of them that every other replica lacks too
   */
  public record ReplicaStatus(
      int node,
      long lag,
      boolean learner,
      boolean suspect,
      boolean cutOff,
      boolean overdue,
      long missingBodies,
      long lostBodies) {}
}
