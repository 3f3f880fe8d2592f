package com.tidewell.tideq.gateway.actions.admin;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.GroupStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.ClusterStatus.ReplicaStatus;
import com.tidewell.tideq.api.ClusterStatus.ShardStatus;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.legacy.OldWorkReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is wrong with a cluster, going by its status, and what to do about it. The command line and
 * the console both show these words.
 */
final class Diagnosis {
  /** A replica under load is always a few entries behind. */
  private static final long NOTABLE_LAG_ENTRIES = 1_000;

  /** As in the alerts. The heaviest tenant is refused from 78%, or earlier if it asks for much. */
  private static final long NEARLY_SPENT_PERCENT = 70;

  private static final long NOTABLE_STALL_MILLIS = 5_000;
  private static final long NOTABLE_BACKUP_SECONDS = 60;
  private static final long NOTABLE_ERRORS = 10;
  private static final int REPLICAS = 3;
  private static final int NAMES_SHOWN = 8;
  private static final String CHECK_LINKS =
      "Check the peer addresses in the nodes' settings, and the peer ports in both directions.";
  private static final String ADD_VOTERS =
      "A replica votes once it has caught up. Start each lost node with an empty data/, or drain it if other nodes can take over, or replace it: tideq join HOST --dir DIR --replaces ID";
  private static final String RENEW =
      "Renew it. The node's metric tideq_certificate_left_seconds says which: see TideqCertificateRunsOut in docs/operations/alerts.md.";

  /** Only a node with a certificate that is overdue for renewal gives it. */
  private static final String CERTIFICATE_VITAL = "certificateSecondsLeft";

  private static final String MAKE_ROOM =
      "Drain or purge the largest queues (tideq_queue_stored_bytes), or add room. Never delete files under data/.";

  /** The worst that can be said of a shard. The most urgent comes first. */
  enum Condition {
    LEADERLESS,
    STALLED,
    FEW_VOTERS,
    SHORT,
    SUSPECT,
    LAGGING,
    INCOMPLETE,
    MOVING,
    SOUND
  }

  /** A shard, or the catalog, which has one group. */
  private record Shard(
      String name,
      List<GroupStatus> groups,
      int joining,
      int leaving,
      int closedQueues,
      boolean fitsNowhere) {
    static Shard of(ShardStatus shard) {
      return new Shard(
          Integer.toString(shard.shard()),
          List.of(shard.stream(), shard.state()),
          shard.joining(),
          shard.leaving(),
          shard.closedQueues(),
          shard.fitsNowhere());
    }

    Stream<ReplicaStatus> replicas() {
      return groups.stream().flatMap(group -> group.replicas().stream());
    }

    /** The newcomer of a move starts empty, and nothing depends on it yet. */
    Stream<ReplicaStatus> settled() {
      return replicas().filter(replica -> replica.node() != joining);
    }

    /** The nodes that its placement names. */
    Stream<Integer> placed() {
      return settled()
          .map(ReplicaStatus::node)
          .distinct()
          .filter(node -> joining != 0 || node != leaving);
    }
  }

  private final List<NodeStatus> nodes;
  private final List<Member> members;
  private final Set<Integer> down;
  private final Set<Integer> full;
  private final Set<Integer> stalled;
  private final long wantedVoters;
  private final OldWorkReport oldWork;
  private final Shard catalog;
  private final List<Shard> shards = new ArrayList<>();

  private final List<String> aliasesWithoutKey;
  private final int shardsToAdd;

  Diagnosis(
      ClusterStatus status, List<Member> members, List<String> aliasesWithoutKey, int shardsToAdd) {
    this.shardsToAdd = shardsToAdd;
    this.aliasesWithoutKey = aliasesWithoutKey;
    this.members = members;
    wantedVoters =
        Math.min(
            REPLICAS, members.stream().filter(each -> each.role() == Member.Role.ACTIVE).count());
    nodes = status.nodes();
    oldWork = new OldWorkReport(status);
    down =
        nodes.stream().filter(node -> !node.up()).map(NodeStatus::id).collect(Collectors.toSet());
    full = Set.copyOf(nodesWith("diskFull", 1));
    stalled = Set.copyOf(nodesWith("diskStalledMillis", NOTABLE_STALL_MILLIS));
    catalog = new Shard("catalog", List.of(status.catalog()), 0, 0, 0, false);
    shards.add(catalog);
    status.shards().forEach(shard -> shards.add(Shard.of(shard)));
  }

  Condition ofCatalog() {
    return condition(catalog);
  }

  Condition of(ShardStatus shard) {
    return condition(Shard.of(shard));
  }

  /** What is wrong now. A move is no problem. */
  List<String> problems() {
    boolean allServe = List.of(catalog.name).containsAll(shardsThat(shard -> !serves(shard)));
    return Stream.of(
            problem(
                "Acknowledged changes were lost, and only replicas that have diverged keep them",
                "node",
                nodesWith("divergedReplicas", 1),
                "Those take no part, and the node's log names them. Keep its data/, and before any other remedy read 'A replica has diverged' in docs/operations/recovery.md."),
            problem(
                "Shards wait for a disk that nothing has shown to be current, as after a reboot",
                "node",
                nodesThat(this::mayBeVouchedFor),
                "They serve once their other nodes are up. If those stay away, and this disk was not put back to a snapshot or a backup, run 'tideq nodes vouch ID'. It discards nothing."),
            problem(
                "Shards wait, since a disk has gone back to an earlier state",
                "node",
                nodesWith(NodeStatus.DISK_WENT_BACK, 1),
                "Start their other nodes, which have what it lacks."),
            problem(
                "No leader, so calls fail",
                "shard",
                shardsThat(
                    shard -> condition(shard) == Condition.LEADERLESS && !awaitsProof(shard)),
                whomToBringBack()
                    + " If their data is gone, see 'tideq shard accept-loss --help'."),
            problem(
                "No leader until those disks count, so calls fail",
                "shard",
                shardsThat(this::awaitsProof),
                "No loss needs to be accepted for that."),
            problem(
                "Too few replicas take writes, so calls fail",
                "shard",
                shardsThatAre(Condition.STALLED),
                "The others are down, out of reach, stalled or without room. Mend one of them."),
            problem(
                "Only one replica votes, so sends fail",
                "shard",
                shardsThat(this::refusesSendsForWantOfVoters),
                "One disk must not acknowledge them. Receives and deletes work. " + ADD_VOTERS),
            problem(
                "Short of voters",
                "shard",
                shardsThat(shard ->
                    condition(shard) == Condition.FEW_VOTERS
                        && !refusesSendsForWantOfVoters(shard)),
                "One more failure would stop it. " + ADD_VOTERS),
            problem(
                "Queues refuse calls while their shard recovers from a loss",
                "shard",
                shardsThat(shard -> shard.closedQueues > 0),
                "Wait. That takes seconds, once the catalog has a leader."),
            oldBackup(),
            orphans(),
            aliasesWithoutKey.stream()
                .limit(NAMES_SHOWN)
                .map(alias ->
                    "Queues name "
                        + alias
                        + ", which has no key, so they refuse sends. Give every node its master-keys, and run 'tideq encryption use KEY_ID'."),
            problem(
                "A master key that is in use is missing, so its queues' sends and receives fail",
                "node",
                nodesWith(Keyring.LACKED_VITAL, 1),
                "Copy master-keys there. See 'tideq encryption status'."),
            problem(
                "Messages could not be decrypted in the last minute",
                "node",
                nodesWith(Keyring.UNREADABLE_VITAL, 1),
                "They stay in their queues. The node's log names the queue, and any key that is missing."),
            problem(
                "A certificate has run out, so handshakes fail",
                "node",
                nodesThat(node -> node.vitals().getOrDefault(CERTIFICATE_VITAL, 1L) == 0),
                RENEW),
            problem(
                "Down",
                "node",
                nodesThat(node -> !node.up() && !hasLostAVote(node.id())),
                (allServe ? "Every queue is still served by the others. " : "")
                    + "Read the end of the node's log, and start it again. If its host is lost: tideq join HOST --dir DIR --replaces ID"),
            problem(
                "Down, and without a vote",
                "node",
                nodesThat(node -> !node.up() && hasLostAVote(node.id())),
                "If accept-loss named it with --gone, never start it with its old data: tideq join HOST --dir DIR --replaces ID. Otherwise bring it back."),
            problem(
                "Up, but out of reach of the node that was asked",
                "node",
                nodesThat(NodeStatus::outOfReach),
                CHECK_LINKS),
            problem(
                "A replica is cut off from its leader",
                "shard",
                shardsThat(shard -> shard.settled().anyMatch(this::isCutOff)),
                CHECK_LINKS),
            problem(
                "Disk full",
                "node",
                nodesWith("diskFull", 1),
                "Its replicas fall behind, and a shard refuses sends unless two others have room. "
                    + MAKE_ROOM),
            problem(
                "Disk nearly full",
                "node",
                nodesThat(node -> vital(node, "diskShort") > vital(node, "diskFull")),
                "The tenants that hold the most may be refused. " + MAKE_ROOM),
            problem(
                "Memory for dedup keys is nearly spent",
                "node",
                nodesWith("dedupPercent", NEARLY_SPENT_PERCENT),
                "The heaviest senders may be refused. Find them with 'tideq tenant top' and set a quota, raise memoryMb, or add nodes."),
            problem(
                "Memory for messages in flight is nearly spent",
                "node",
                nodesWith("enginePercent", NEARLY_SPENT_PERCENT),
                "The tenants that hold the most leases, delays or long polls may be refused. Raise memoryMb, or add nodes."),
            problem(
                "Memory for the catalog is nearly spent",
                "node",
                nodesWith("catalogPercent", NEARLY_SPENT_PERCENT),
                "The largest tenants may be refused new queues, tags and keys. Have some deleted, or raise memoryMb on the smallest nodes."),
            problem(
                "Calls have failed in the last 10 s",
                "node",
                nodesWith("recentServerErrors", NOTABLE_ERRORS),
                "The node's log gives the reason. If it is overload, see 'tideq tenant top'."),
            problem(
                "Not ready",
                "node",
                nodesWith("notReady", 1),
                "It is catching up or stopping, or hears no leader. If this lasts, check its peer port in both directions."),
            problem(
                "Disk stalls",
                "node",
                nodesThat(node -> stalled.contains(node.id())),
                "Look at dmesg and iostat. If the disk is failing, run 'tideq nodes drain ID'."),
            problem(
                "Damage in the log is not yet repaired",
                "node",
                nodesWith("damagedSegments", 1),
                "It is mended from peers, so stop none. Then replace the disk."),
            problem(
                "One more failure would stop",
                "shard",
                shardsThatAre(Condition.SHORT),
                "Stop no other node until 'tideq nodes can-stop ID' allows it."),
            problem(
                "No node has room for a new replica",
                "shard",
                shardsThat(Shard::fitsNowhere),
                "Drain or purge the largest queues (tideq_queue_stored_bytes), or add a node with a larger disk."),
            problem(
                "A replica is being rebuilt",
                "shard",
                shardsThatAre(Condition.SUSPECT),
                "This ends by itself once all of the shard's nodes are up. Stop none of them meanwhile."),
            problem(
                "A replica lacks message bodies",
                "shard",
                shardsWithReplica(replica -> replica.missingBodies() > replica.lostBodies()),
                "It fetches them once a node that has them is up. Stop none of the shard's nodes meanwhile. Unless it was just rebuilt, look at its disk."),
            problem(
                "Message bodies are lost on every replica",
                "shard",
                shardsWithReplica(replica -> replica.lostBodies() > 0),
                "Those messages cannot be delivered, and hold up their FIFO groups. "
                    + (down.isEmpty()
                        ? "See 'found no copy' in the nodes' logs, and 'tideq shard delete-lost --help'."
                        : "A node that is down may still have them, even if it was replaced. Start it, or remove it if its data is gone, before you give them up.")),
            problem(
                "A replica lags",
                "shard",
                shardsThatAre(Condition.LAGGING),
                "If the lag does not fall, look at that node's disk and network, or run 'tideq nodes drain ID'."))
        .flatMap(each -> each)
        .toList();
  }

  private static boolean isUnproven(NodeStatus node) {
    return vital(node, NodeStatus.UNPROVEN) > 0 && vital(node, NodeStatus.DISK_WENT_BACK) == 0;
  }

  private boolean mayBeVouchedFor(NodeStatus node) {
    return isUnproven(node)
        && shards.stream()
            .filter(this::awaitsProof)
            .anyMatch(shard -> shard.placed().anyMatch(id -> id == node.id()));
  }

  /** Whether it has no leader, and would have a majority if the unproven disks were current. */
  private boolean awaitsProof(Shard shard) {
    if (condition(shard) != Condition.LEADERLESS) return false;
    var unproven = nodesThat(Diagnosis::isUnproven);
    Predicate<ReplicaStatus> waits = each -> each.suspect() && unproven.contains(each.node());
    Predicate<ReplicaStatus> counts = each -> !each.suspect() && !down.contains(each.node());
    return shard.settled().anyMatch(waits)
        && shard.groups.stream()
            .map(group -> group.replicas().stream().filter(each -> !each.learner()).toList())
            .allMatch(
                voters -> 2 * voters.stream().filter(waits.or(counts)).count() > voters.size());
  }

  /** Outside a move, only an accepted loss takes a replica's vote. */
  private boolean hasLostAVote(int node) {
    return shards.stream()
        .filter(shard -> shard.leaving != node)
        .flatMap(Shard::settled)
        .anyMatch(replica -> replica.node() == node && replica.learner());
  }

  /** After an accepted loss, its survivor alone may have a vote. */
  private String whomToBringBack() {
    boolean someLackAVote =
        shards.stream()
            .filter(shard -> condition(shard) == Condition.LEADERLESS)
            .flatMap(Shard::settled)
            .anyMatch(ReplicaStatus::learner);
    return someLackAVote
        ? "Some replicas have no vote yet, and do not count. Bring back those that have one."
        : "Bring two replicas of each back.";
  }

  /** What is left to do, and what the layout would not survive, though nothing is wrong now. */
  List<String> warnings() {
    var zones = members.stream().map(Member::zone).distinct().sorted().toList();
    var twins =
        zones.stream()
            .flatMap(zone ->
                zones.stream()
                    .filter(other -> abbreviates(zone, other))
                    .map(other ->
                        "Zones '%s' and '%s' may be one, and a shard may have replicas in both. If so, replace the misnamed nodes with 'tideq join --replaces'."
                            .formatted(zone, other)));
    return Stream.of(
            upgrade(),
            oldWork(),
            overdueCertificates(),
            unevenKeys(),
            unusedKey(),
            twins,
            fewShards(),
            crowded("zone", Member::zone),
            crowded("machine", Member::machine))
        .flatMap(each -> each)
        .toList();
  }

  private Stream<String> fewShards() {
    return shardsToAdd == 0
        ? Stream.empty()
        : Stream.of(
            "The shards are too few to load this many nodes evenly. Run 'tideq shard add %d'."
                .formatted(shardsToAdd));
  }

  /** A node that has just started, or is cut off, may not have heard of the newest cut. */
  private Stream<String> oldBackup() {
    boolean hasCut = !nodesWith(NodeStatus.BACKUP_HAS_CUT, 1).isEmpty();
    return nodes.stream()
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

  private Stream<String> overdueCertificates() {
    long seconds =
        nodes.stream()
            .mapToLong(node -> vital(node, CERTIFICATE_VITAL))
            .filter(left -> left > 0)
            .min()
            .orElse(0);
    long days = Math.ceilDiv(seconds, Duration.ofDays(1).toSeconds());
    return problem(
        "A certificate runs out within " + (days == 1 ? "a day" : days + " days"),
        "node",
        nodesWith(CERTIFICATE_VITAL, 1),
        RENEW);
  }

  private Stream<String> unevenKeys() {
    var keys = MasterKeyActions.heldAnywhere(nodes);
    return problem(
        "Without a master key that other nodes have",
        "node",
        nodesThat(node -> keys.stream().anyMatch(key -> MasterKeyActions.lacks(node, key))),
        "Copy master-keys there. See 'tideq encryption status'.");
  }

  /** That is also how a rotation shows that the catalog has lost. */
  private Stream<String> unusedKey() {
    return nodesWith(Keyring.UNUSED_VITAL, 1).isEmpty()
        ? Stream.empty()
        : Stream.of(
            "The newest master key is not in use. See 'tideq encryption status', and run 'tideq encryption use KEY_ID'.");
  }

  private Stream<String> oldWork() {
    return Stream.of(Leftover.MOVES, Leftover.TASKS, Leftover.PUBLISHES, Leftover.SALVAGES)
        .flatMap(kind ->
            problem(
                "Old %s, from before format 8, are not finished"
                    .formatted(Ascii.toLowerCase(kind.name())),
                "shard",
                oldWork.shardsWith(kind),
                "They finish by themselves. Until then, an accepted loss can lose or double their messages."));
  }

  private Stream<String> upgrade() {
    if (nodes.stream().anyMatch(node -> node.version() == ClusterVersion.CURRENT))
      return Stream.empty();
    var old = nodesThat(node -> node.up() && node.buildVersion() < ClusterVersion.CURRENT);
    boolean isMigrated = nodes.stream().noneMatch(node -> node.version() == ClusterVersion.V8);
    return old.isEmpty()
        ? Stream.of(
            "The upgrade is not finalized%s. To finish it, run 'tideq upgrade finalize'."
                .formatted(isMigrated ? "" : ", so nodes can still go back"))
        : problem(
            "Still on the last release",
            "node",
            old,
            "Upgrade one at a time, and then run 'tideq upgrade finalize'.");
  }

  /** A cluster that lies wholly in one zone or on one machine makes no claim to outlive it. */
  private Stream<String> crowded(String level, Function<Member, String> name) {
    var domains = new HashMap<Integer, String>();
    for (var member : members) {
      if (!name.apply(member).isEmpty()) domains.put(member.id(), name.apply(member));
    }
    if (Set.copyOf(domains.values()).size() < 2) return Stream.empty();
    return problem(
        "The loss of one %s would stop".formatted(level),
        "shard",
        shardsThat(shard -> sharesDomain(shard, domains)),
        "Each has two replicas there. They are moved apart once there are nodes in three %ss."
            .formatted(level));
  }

  /** A move within a domain has two replicas there for a while, of which only one counts. */
  private static boolean sharesDomain(Shard shard, Map<Integer, String> domains) {
    var used = shard.placed().filter(domains::containsKey).map(domains::get).toList();
    return Set.copyOf(used).size() < used.size();
  }

  /** As b does eu-west-1b, and 1 does not 11. */
  private static boolean abbreviates(String zone, String other) {
    if (zone.isEmpty() || other.length() <= zone.length() || !other.endsWith(zone)) return false;
    char before = other.charAt(other.length() - zone.length() - 1);
    return Character.getType(before) != Character.getType(zone.charAt(0));
  }

  private Stream<String> orphans() {
    long count = nodes.stream().mapToLong(node -> vital(node, Orphans.VITAL)).max().orElse(0);
    if (count == 0) return Stream.empty();
    return Stream.of(
        "Queues that the catalog has lost are set aside with their messages: %d. Restore or delete each: see 'tideq orphan list'."
            .formatted(count));
  }

  private Condition condition(Shard shard) {
    if (shard.groups.stream().anyMatch(group -> group.leader() == 0)) return Condition.LEADERLESS;
    if (!hasMajority(shard, this::takesWrites)) return Condition.STALLED;
    if (refusesSendsForWantOfVoters(shard)
        || shard.groups.stream().anyMatch(group -> voters(group) < wantedVoters))
      return Condition.FEW_VOTERS;
    if (shard.settled().anyMatch(replica -> replica.cutOff() || down.contains(replica.node())))
      return Condition.SHORT;
    if (shard.settled().anyMatch(ReplicaStatus::suspect)) return Condition.SUSPECT;
    if (shard
        .settled()
        .anyMatch(replica -> replica.overdue() || replica.lag() > NOTABLE_LAG_ENTRIES))
      return Condition.LAGGING;
    if (shard.replicas().anyMatch(replica -> replica.missingBodies() > 0))
      return Condition.INCOMPLETE;
    return shard.joining != 0 || shard.leaving != 0 ? Condition.MOVING : Condition.SOUND;
  }

  /** Whether its queues take all calls, sends too. */
  private boolean serves(Shard shard) {
    return condition(shard) != Condition.LEADERLESS
        && !refusesSendsForWantOfVoters(shard)
        && shard.closedQueues == 0
        && hasMajority(shard, replica -> takesWrites(replica) && !full.contains(replica.node()));
  }

  /** The first of two groups is the stream. */
  private boolean refusesSendsForWantOfVoters(Shard shard) {
    var first = shard.groups.getFirst();
    return shard.groups.size() > 1
        && first.leader() != 0
        && voters(first) == 1
        && (shard.placed().count() > 1 || voters(catalog.groups.getFirst()) > 1);
  }

  private static long voters(GroupStatus group) {
    return group.replicas().stream().filter(replica -> !replica.learner()).count();
  }

  private boolean takesWrites(ReplicaStatus replica) {
    return !replica.cutOff() && !down.contains(replica.node()) && !stalled.contains(replica.node());
  }

  /** Four voters are two sets of three, during a move, so two of them may do as well. */
  private static boolean hasMajority(Shard shard, Predicate<ReplicaStatus> test) {
    return shard.groups.stream()
        .map(group -> group.replicas().stream().filter(replica -> !replica.learner()).toList())
        .allMatch(voters -> voters.stream().filter(test).count() >= Math.min(2, voters.size()));
  }

  /** A node that is down, or has no room for entries, is a problem with its own remedy. */
  private boolean isCutOff(ReplicaStatus replica) {
    return replica.cutOff() && !down.contains(replica.node()) && !full.contains(replica.node());
  }

  private List<String> shardsThatAre(Condition wanted) {
    return shardsThat(shard -> condition(shard) == wanted);
  }

  /** Whatever else is wrong with them. */
  private List<String> shardsWithReplica(Predicate<ReplicaStatus> test) {
    return shardsThat(shard -> shard.replicas().anyMatch(test));
  }

  private List<String> shardsThat(Predicate<Shard> test) {
    return shards.stream().filter(test).map(Shard::name).toList();
  }

  private static long vital(NodeStatus node, String name) {
    return node.vitals().getOrDefault(name, 0L);
  }

  private List<Integer> nodesWith(String vital, long atLeast) {
    return nodesThat(node -> vital(node, vital) >= atLeast);
  }

  private List<Integer> nodesThat(Predicate<NodeStatus> test) {
    return nodes.stream().filter(test).map(NodeStatus::id).toList();
  }

  private static Stream<String> problem(String what, String noun, List<?> names, String remedy) {
    if (names.isEmpty()) return Stream.empty();
    int unnamed = names.size() - NAMES_SHOWN;
    return Stream.of(
        "%s: %s %s%s. %s"
            .formatted(
                what,
                names.size() == 1 ? noun : noun + "s",
                Joiner.on(", ").join(Iterables.limit(names, NAMES_SHOWN)),
                unnamed > 0 ? ", and " + unnamed + " more" : "",
                remedy));
  }
}
