package com.tidewell.tideq.gateway.actions.admin;

import static com.tidewell.tideq.gateway.actions.admin.Diagnosis.vital;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.ClusterStatus.ReplicaStatus;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.gateway.actions.admin.Diagnosis.Condition;
import com.tidewell.tideq.gateway.actions.admin.Diagnosis.Shard;
import com.tidewell.tideq.gateway.encryption.Keyring;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What is wrong with a cluster now, the most urgent first, and what to do about it. */
final class Problems {
  /** As in the alerts. The heaviest tenant is refused from 78%, or earlier if it asks for much. */
  private static final long NEARLY_SPENT_PERCENT = 70;

  private static final long NOTABLE_BACKUP_SECONDS = 60;
  private static final long NOTABLE_ERRORS = 10;
  private static final String CHECK_LINKS =
      "Check the peer addresses in the nodes' settings, and the peer ports in both directions.";

  private static final String ADD_VOTERS =
      "A replica votes once it has caught up. Start each lost node with an empty data/, or drain it if other nodes can take over, or replace it: tideq join HOST --dir DIR --replaces ID, with --zone if nodes have zones";

  private static final String MAKE_ROOM =
      "Drain or purge the largest queues (tideq_queue_stored_bytes), or add room. Never delete files under data/.";

  private final Diagnosis cluster;
  private final List<String> aliasesWithoutKey;

  Problems(Diagnosis cluster, List<String> aliasesWithoutKey) {
    this.cluster = cluster;
    this.aliasesWithoutKey = aliasesWithoutKey;
  }

  /** A move is no problem. */
  List<String> list() {
    boolean allServe =
        List.of(cluster.catalog.name())
            .containsAll(cluster.shardsThat(shard -> !cluster.serves(shard)));
    var voteless = cluster.withALostVote();
    return Stream.of(
            Finding.about(
                "Acknowledged changes were lost, and only replicas that have diverged keep them",
                "node",
                cluster.nodesWith("divergedReplicas", 1),
                "Those take no part, and the node's log names them. Keep its data/, and before any other remedy read 'A replica has diverged' in docs/operations/recovery.md."),
            Finding.about(
                "Shards wait for a disk that nothing has shown to be current, as after a reboot",
                "node",
                cluster.mayBeVouchedFor(),
                "They serve once their other nodes are up. If those stay away, and this disk was not put back to a snapshot or a backup, run 'tideq nodes vouch ID'. It discards nothing."),
            Finding.about(
                "Shards wait, since a disk has gone back to an earlier state",
                "node",
                cluster.nodesWith(NodeStatus.DISK_WENT_BACK, 1),
                "Start their other nodes, which have what it lacks."),
            Finding.about(
                "No leader, so calls fail",
                "shard",
                cluster.shardsThat(shard ->
                    cluster.condition(shard) == Condition.LEADERLESS
                        && !cluster.awaitsProof(shard)),
                whomToBringBack()
                    + " If their data is gone, see 'tideq shard accept-loss --help'."),
            Finding.about(
                "No leader until those disks count, so calls fail",
                "shard",
                cluster.shardsThat(cluster::awaitsProof),
                "No loss needs to be accepted for that."),
            Finding.about(
                "Too few replicas take writes, so calls fail",
                "shard",
                cluster.shardsThatAre(Condition.STALLED),
                "The others are down, out of reach, stalled or without room. Mend one of them."),
            Finding.about(
                "Only one replica votes, so sends fail",
                "shard",
                cluster.shardsThat(cluster::refusesSendsForWantOfVoters),
                "One disk must not acknowledge them. Receives and deletes work. " + ADD_VOTERS),
            Finding.about(
                "Short of voters",
                "shard",
                cluster.shardsThat(shard ->
                    cluster.condition(shard) == Condition.FEW_VOTERS
                        && !cluster.refusesSendsForWantOfVoters(shard)),
                "One more failure would stop it. " + ADD_VOTERS),
            Finding.about(
                "Queues refuse calls while their shard recovers from a loss",
                "shard",
                cluster.shardsThat(shard -> shard.closedQueues() > 0),
                "Wait. That takes seconds, once the catalog has a leader."),
            oldBackup(),
            orphans(),
            aliasesWithoutKey.stream()
                .limit(Finding.NAMES_SHOWN)
                .map(alias ->
                    "Queues name "
                        + alias
                        + ", which has no key, so they refuse sends. Give every node its master-keys, and run 'tideq encryption use KEY_ID'."),
            Finding.about(
                "A master key that is in use is missing, so its queues' sends and receives fail",
                "node",
                cluster.nodesWith(Keyring.LACKED_VITAL, 1),
                "Copy master-keys there. See 'tideq encryption status'."),
            Finding.about(
                "Messages could not be decrypted in the last minute",
                "node",
                cluster.nodesWith(Keyring.UNREADABLE_VITAL, 1),
                "They stay in their queues. The node's log names the queue, and any key that is missing."),
            Finding.about(
                "A certificate has run out, so handshakes fail",
                "node",
                cluster.nodesThat(
                    node -> node.vitals().getOrDefault(Warnings.CERTIFICATE_VITAL, 1L) == 0),
                Warnings.RENEW),
            Finding.about(
                "Down",
                "node",
                cluster.nodesThat(node -> !node.up() && !voteless.contains(node.id())),
                (allServe ? "Every queue is still served by the others. " : "")
                    + "Read the end of the node's log, and start it again. If its host is lost: tideq join HOST --dir DIR --replaces ID, with --zone if nodes have zones"),
            Finding.about(
                "Down, and without a vote",
                "node",
                cluster.nodesThat(node -> !node.up() && voteless.contains(node.id())),
                "If accept-loss named it with --gone, never start it with its old data: tideq join HOST --dir DIR --replaces ID, with --zone if nodes have zones. Otherwise bring it back."),
            Finding.about(
                "Up, but out of reach of the node that was asked",
                "node",
                cluster.nodesThat(NodeStatus::outOfReach),
                CHECK_LINKS),
            Finding.about(
                "A replica is cut off from its leader",
                "shard",
                cluster.shardsThat(shard -> shard.settled().anyMatch(cluster::isCutOff)),
                CHECK_LINKS),
            Finding.about(
                "Disk full",
                "node",
                cluster.nodesWith("diskFull", 1),
                "Its replicas fall behind, and a shard refuses sends unless two others have room. "
                    + MAKE_ROOM),
            Finding.about(
                "Disk nearly full",
                "node",
                cluster.nodesThat(node -> vital(node, "diskShort") > vital(node, "diskFull")),
                "The tenants that hold the most may be refused. " + MAKE_ROOM),
            Finding.about(
                "Memory for dedup keys is nearly spent",
                "node",
                cluster.nodesWith("dedupPercent", NEARLY_SPENT_PERCENT),
                "The heaviest senders may be refused. Find them with 'tideq tenant top' and set a quota, raise memoryMb, or add nodes."),
            Finding.about(
                "Memory for messages in flight is nearly spent",
                "node",
                cluster.nodesWith("enginePercent", NEARLY_SPENT_PERCENT),
                "The tenants that hold the most leases, delays or long polls may be refused. Raise memoryMb, or add nodes."),
            Finding.about(
                "Memory for the catalog is nearly spent",
                "node",
                cluster.nodesWith("catalogPercent", NEARLY_SPENT_PERCENT),
                "The largest tenants may be refused new queues, tags and keys. Have some deleted, or raise memoryMb on the smallest nodes."),
            Finding.about(
                "Calls have failed in the last 10 s",
                "node",
                cluster.nodesWith("recentServerErrors", NOTABLE_ERRORS),
                "The node's log gives the reason. If it is overload, see 'tideq tenant top'."),
            Finding.about(
                "Not ready",
                "node",
                cluster.nodesWith("notReady", 1),
                "It is catching up or stopping, or hears no leader. If this lasts, check its peer port in both directions."),
            Finding.about(
                "Disk stalls",
                "node",
                cluster.nodesThat(node -> cluster.stalled.contains(node.id())),
                "Look at dmesg and iostat. If the disk is failing, run 'tideq nodes drain ID'."),
            Finding.about(
                "Damage in the log is not yet repaired",
                "node",
                cluster.nodesWith("damagedSegments", 1),
                "It is mended from peers, so stop none. If the node's log says 'Cannot open', check that file's owner and permissions. Otherwise replace the disk afterwards."),
            Finding.about(
                "One more failure would stop",
                "shard",
                cluster.shardsThatAre(Condition.SHORT),
                "Stop no other node until 'tideq nodes can-stop ID' allows it."),
            Finding.about(
                "No node has room for a new replica",
                "shard",
                cluster.shardsThat(Shard::fitsNowhere),
                "Drain or purge the largest queues (tideq_queue_stored_bytes), or add a node with a larger disk."),
            Finding.about(
                "A replica is being rebuilt",
                "shard",
                cluster.shardsThatAre(Condition.SUSPECT),
                "This ends by itself once all of the shard's nodes are up. Stop none of them meanwhile."),
            Finding.about(
                "A replica lacks message bodies",
                "shard",
                cluster.shardsWithReplica(
                    replica -> replica.missingBodies() > replica.lostBodies()),
                "It fetches them once a node that has them is up. Stop none of the shard's nodes meanwhile. Unless it was just rebuilt, look at its disk, and for 'Cannot open' or 'Cannot read' in the nodes' logs."),
            Finding.about(
                "Message bodies are lost on every replica",
                "shard",
                cluster.shardsWithReplica(replica -> replica.lostBodies() > 0),
                "Those messages cannot be delivered, and hold up their FIFO groups and topics. "
                    + (cluster.down.isEmpty()
                        ? "See 'found no copy' in the nodes' logs, and 'tideq shard delete-lost --help'."
                        : "A node that is down may still have them, even if it was replaced. Start it, or remove it if its data is gone, before you give them up.")),
            Finding.about(
                "A replica lags",
                "shard",
                cluster.shardsThatAre(Condition.LAGGING),
                "If the lag does not fall, look at that node's disk and network, or run 'tideq nodes drain ID'."))
        .flatMap(each -> each)
        .toList();
  }

  /** After an accepted loss, its survivor alone may have a vote. */
  private String whomToBringBack() {
    boolean someLackAVote =
        cluster.shards.stream()
            .filter(shard -> cluster.condition(shard) == Condition.LEADERLESS)
            .flatMap(Shard::settled)
            .anyMatch(ReplicaStatus::learner);
    return someLackAVote
        ? "Some replicas have no vote yet, and do not count. Bring back those that have one."
        : "Bring two replicas of each back.";
  }

  /** A node that has just started, or is cut off, may not have heard of the newest cut. */
  private Stream<String> oldBackup() {
    boolean hasCut = !cluster.nodesWith(NodeStatus.BACKUP_HAS_CUT, 1).isEmpty();
    return cluster.nodes.stream()
        .map(node -> node.vitals().get(NodeStatus.BACKUP_AGE))
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .filter(seconds -> !hasCut || seconds > NOTABLE_BACKUP_SECONDS)
        .map(seconds ->
            !hasCut
                ? "The backup has no cut of this cluster yet, as far as the nodes know, so a lost site may lose everything. The first uploads all that is held. See TideqBackupIsOld in docs/operations/alerts.md."
                : "The backup has stored no cut for %d s, and a lost site would lose all since. See TideqBackupIsOld in docs/operations/alerts.md."
                    .formatted(seconds))
        .stream();
  }

  private Stream<String> orphans() {
    long count =
        cluster.nodes.stream().mapToLong(node -> vital(node, Orphans.VITAL)).max().orElse(0);
    if (count == 0) return Stream.empty();
    return Stream.of(
        "Queues that the catalog has lost are set aside with their messages: %d. Restore or delete each: see 'tideq orphan list'."
            .formatted(count));
  }
}
