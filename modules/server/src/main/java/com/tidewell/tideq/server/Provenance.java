package com.tidewell.tideq.server;

import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.cluster.Founder;
import com.tidewell.tideq.cluster.catalog.SavedCopy;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.raft.RaftNode;
import com.tidewell.tideq.storage.Inspector;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who wrote a data directory that does not name its owner, as far as its contents show.
 *
 * <p>Only a tenant's key shows the cluster, by the secret that opens it. The node is found by
 * elimination: it is none that the directory has sighted, and can have held all its replicas.
 */
enum Provenance {
  /** This node did, or nobody has left anything in it that a start would use. */
  OWN,
  OTHER_CLUSTER,
  OTHER_NODE,

  /** This node may have, and so may another. */
  UNKNOWN;

  static Provenance of(Disk disk, NodeConfig config) {
    var inspector = new Inspector(disk);
    var report = inspector.report();
    var founders = config.founding().stream().map(Founder::asMember).toList();
    var copy = new SavedCopy(inspector, founders, config.shards(), config.cellSize());
    var key = copy.anyKey();
    if (key != null && !new Vault(config.secretBytes()).canOpen(key)) return OTHER_CLUSTER;
    if (report.groups().isEmpty()) return OWN;

    int self = config.id();
    var held = shardsIn(report);
    var writers = unsighted(self, copy, RaftNode.sightedNodes(inspector));
    if (!writers.contains(self)) return OTHER_NODE;
    if (!held.isEmpty()) writers.removeIf(node -> !copy.mayHaveHeld(node, held));
    if (!writers.contains(self)) return writers.isEmpty() ? UNKNOWN : OTHER_NODE;
    // Outside a move a node holds just what is placed on it.
    if (writers.stream().anyMatch(node -> copy.shardsOn(node).equals(held)))
      writers.removeIf(node -> !copy.shardsOn(node).equals(held));
    return key != null && writers.equals(Set.of(self)) ? OWN : UNKNOWN;
  }

  /** Data that has sighted every node began as a copy of another's, so any may have run on it. */
  private static Set<Integer> unsighted(int self, SavedCopy copy, List<Integer> sighted) {
    var nodes = new TreeSet<>(copy.members());
    nodes.add(self);
    if (!sighted.containsAll(nodes)) sighted.forEach(nodes::remove);
    return nodes;
  }

  private static List<Integer> shardsIn(Inspector.Report report) {
    return report.groups().stream()
        .filter(group -> group.group() >= 0)
        .map(group -> Groups.shardOf(group.group()))
        .distinct()
        .sorted()
        .toList();
  }
}
