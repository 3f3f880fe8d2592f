package com.tidewell.tideq.gateway.actions.admin;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.GroupStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.ClusterStatus.ReplicaStatus;
import com.tidewell.tideq.api.ClusterStatus.ShardStatus;
import com.tidewell.tideq.api.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges a cluster's shards and nodes by its status. The command line and the console both show the
 * {@link Problems} and {@link Warnings} that follow.
 */
final class Diagnosis {
  /** A replica under load is always a few entries behind. */
  private static final long NOTABLE_LAG_ENTRIES = 1_000;

  private static final long NOTABLE_STALL_MILLIS = 5_000;
  private static final int REPLICAS = 3;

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
  record Shard(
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

  final List<NodeStatus> nodes;
  final Set<Integer> down;
  private final Set<Integer> full;
  final Set<Integer> stalled;
  private final Set<Integer> unproven;
  private final long wantedVoters;
  private final Problems problems;
  private final Warnings warnings;
  final Shard catalog;
  final List<Shard> shards = new ArrayList<>();

  Diagnosis(
      ClusterStatus status, List<Member> members, List<String> aliasesWithoutKey, int shardsToAdd) {
    problems = new Problems(this, aliasesWithoutKey);
    warnings = new Warnings(this, status, members, shardsToAdd);
    wantedVoters =
        Math.min(
            REPLICAS, members.stream().filter(each -> each.role() == Member.Role.ACTIVE).count());
    nodes = status.nodes();
    down =
        nodes.stream().filter(node -> !node.up()).map(NodeStatus::id).collect(Collectors.toSet());
    full = Set.copyOf(nodesWith("diskFull", 1));
    stalled = Set.copyOf(nodesWith("diskStalledMillis", NOTABLE_STALL_MILLIS));
    unproven = Set.copyOf(nodesThat(Diagnosis::isUnproven));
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

  List<String> problems() {
    return problems.list();
  }

  List<String> warnings() {
    return warnings.list();
  }

  private static boolean isUnproven(NodeStatus node) {
    return vital(node, NodeStatus.UNPROVEN) > 0 && vital(node, NodeStatus.DISK_WENT_BACK) == 0;
  }

  List<Integer> mayBeVouchedFor() {
    return shards.stream()
        .filter(this::awaitsProof)
        .flatMap(Shard::placed)
        .filter(unproven::contains)
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether it has no leader, and would have a majority if the unproven disks were current. */
  boolean awaitsProof(Shard shard) {
    if (condition(shard) != Condition.LEADERLESS) return false;
    Predicate<ReplicaStatus> waits = each -> each.suspect() && unproven.contains(each.node());
    Predicate<ReplicaStatus> counts = each -> !each.suspect() && !down.contains(each.node());
    return shard.settled().anyMatch(waits)
        && shard.groups.stream()
            .map(group -> group.replicas().stream().filter(each -> !each.learner()).toList())
            .allMatch(
                voters -> 2 * voters.stream().filter(waits.or(counts)).count() > voters.size());
  }

  /** Outside a move, only an accepted loss takes a replica's vote. */
  Set<Integer> withALostVote() {
    return shards.stream()
        .flatMap(shard ->
            shard.settled().filter(replica -> replica.learner() && replica.node() != shard.leaving))
        .map(ReplicaStatus::node)
        .collect(Collectors.toSet());
  }

  Condition condition(Shard shard) {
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
  boolean serves(Shard shard) {
    return condition(shard) != Condition.LEADERLESS
        && !refusesSendsForWantOfVoters(shard)
        && shard.closedQueues == 0
        && hasMajority(shard, replica -> takesWrites(replica) && !full.contains(replica.node()));
  }

  /** The first of two groups is the stream. */
  boolean refusesSendsForWantOfVoters(Shard shard) {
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
  boolean isCutOff(ReplicaStatus replica) {
    return replica.cutOff() && !down.contains(replica.node()) && !full.contains(replica.node());
  }

  List<String> shardsThatAre(Condition wanted) {
    return shardsThat(shard -> condition(shard) == wanted);
  }

  /** Whatever else is wrong with them. */
  List<String> shardsWithReplica(Predicate<ReplicaStatus> test) {
    return shardsThat(shard -> shard.replicas().anyMatch(test));
  }

  List<String> shardsThat(Predicate<Shard> test) {
    return shards.stream().filter(test).map(Shard::name).toList();
  }

  static long vital(NodeStatus node, String name) {
    return node.vitals().getOrDefault(name, 0L);
  }

  List<Integer> nodesWith(String vital, long atLeast) {
    return nodesThat(node -> vital(node, vital) >= atLeast);
  }

  List<Integer> nodesThat(Predicate<NodeStatus> test) {
    return nodes.stream().filter(test).map(NodeStatus::id).toList();
  }
}
