package com.tidewell.tideq.cluster.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;

/** Changes to the set of nodes. Each expects a copy of the catalog that has just been synced. */
final class Roster {
  /** Raft keeps a node's ID in the low bits of a term. */
  private static final int MAX_ID = 65_535;

  private final Catalog catalog;
  private final Topology topology;

  Roster(Catalog catalog) {
    this.catalog = catalog;
    this.topology = catalog.topology();
  }

  List<Admin.NodeLoad> loads() {
    var replicas = HashMultiset.<Integer>create();
    var leads = HashMultiset.<Integer>create();
    var leadTraffic = HashMultiset.<Integer>create();
    var traffic = HashMultiset.<Integer>create();
    var bytes = HashMultiset.<Integer>create();
    topology
        .placements()
        .forEach((shard, placement) -> {
          replicas.addAll(placement.hosts());
          if (shard == Groups.CATALOG_SHARD) return;
          var weight = topology.weight(shard);
          leads.add(placement.preferred());
          leadTraffic.add(placement.preferred(), weight.traffic());
          for (int node : placement.replicas()) {
            traffic.add(node, weight.traffic());
            bytes.add(node, weight.bytes());
          }
        });
    return topology.members().stream()
        .map(member ->
            new Admin.NodeLoad(
                member,
                replicas.count(member.id()),
                leads.count(member.id()),
                percentOfAverage(leadTraffic, member, traffic.elementSet().size()),
                percentOfAverage(traffic, member, traffic.elementSet().size()),
                percentOfAverage(bytes, member, traffic.elementSet().size())))
        .toList();
  }

  private static int percentOfAverage(Multiset<Integer> amounts, Member member, int nodes) {
    return (int) Math.round(100.0 * amounts.count(member.id()) * nodes / amounts.size());
  }

  /** A node with ID 0 gets the next free one, and another if it loses that to a concurrent join. */
  void add(Job<Member> job, Member asked) {
    long asOf = catalog.revision();
    var node =
        new Member(
            asked.id() == 0 ? topology.highestId() + 1 : asked.id(),
            asked.peer(),
            asked.endpoint(),
            asked.zone(),
            asked.machine(),
            asked.role());
    var known = topology.member(node.id());
    if (node.equals(known)) {
      job.succeed(node);
    } else if (known != null) {
      job.reject("The ID %d has been used. Give the new node one that never was.", node.id());
    } else if (node.id() < 1 || node.id() > MAX_ID) {
      job.reject("A node's ID must be from 1 to %d.", MAX_ID);
    } else if (topology.members().stream().anyMatch(member -> member.peer().equals(node.peer()))) {
      job.reject(
          "Another node has the address %s. Choose another peer port. To keep the address, start that node again with an empty data/ instead.",
          node.peer());
    } else {
      catalog.write(
          job,
          asOf,
          List.of(catalog.tables().members.put(node.id(), node)),
          _ -> add(job, node.equals(topology.member(node.id())) ? node : asked));
    }
  }

  /** It writes even the role that the node has, to stop the write of a call that was given up. */
  void assign(Job<Member> job, int id, Member.Role role, ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var member = topology.member(id);
    int held = topology.shardsOn(id).size();
    long others =
        topology.members().stream()
            .filter(other -> other.id() != id && other.role() == Member.Role.ACTIVE)
            .count();
    boolean hasRole = member != null && member.role() == role;
    boolean isFinal = role == Member.Role.REMOVED || attempt.isLate();
    if (member != null && (attempt.hasSucceeded() || (hasRole && isFinal))) {
      job.succeed(member);
    } else if (member == null || member.role() == Member.Role.REMOVED) {
      job.reject("There is no node %d.", id);
    } else if (role == Member.Role.REMOVED && held > 0) {
      job.reject(
          "Node %d still holds %d replicas. Drain it, and wait until it holds none.", id, held);
    } else if (role == Member.Role.DRAINING
        && !hasRole
        && held > 0
        && others < topology.placement(Groups.CATALOG_SHARD).replicas().size()) {
      job.reject(
          "Only %d other nodes could take the replicas of node %d. Add a node first.", others, id);
    } else {
      attempt.write(
          job,
          asOf,
          List.of(catalog.tables().members.put(id, member.withRole(role))),
          revision -> {
            if (revision == 0) assign(job, id, role, attempt);
            else job.succeed(member.withRole(role));
          });
    }
  }
}
