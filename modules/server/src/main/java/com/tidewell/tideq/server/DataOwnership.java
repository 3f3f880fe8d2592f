package com.tidewell.tideq.server;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.cluster.catalog.SavedCopy;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.raft.RaftNode;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.Owner;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a node off another's data. What that data remembers of its own peers would make sound nodes
 * here doubt their disks, and its votes and entries would pass for this node's.
 */
final class DataOwnership {
  private final NodeConfig config;
  private final Path nodeDir;
  private final Disk disk;
  private final Owner own;

  DataOwnership(NodeConfig config, Path nodeDir, Disk disk) {
    this.config = config;
    this.nodeDir = nodeDir;
    this.disk = disk;
    var derived = Bytes.wrap(Crypto.derive(config.secretBytes(), "data directories"));
    own = new Owner(new Decoder(derived).fixed64(), config.id());
  }

  /** Refuses the directory if it is another's. It changes no data. */
  void check() {
    var marked = Owner.load(disk);
    if (marked == null) {
      checkUnmarked();
      return;
    }
    require(marked.cluster() == own.cluster(), "a node of a cluster with another secret");
    require(marked.node() == own.node(), "node " + marked.node() + " of this cluster");
  }

  /** Call it once the directory has passed the check, or has just been formatted. */
  void mark() {
    if (Owner.load(disk) == null) own.save(disk);
  }

  /** No node keeps sightings of itself, unless its data began as a copy of another node's. */
  private void checkUnmarked() {
    var inspector = new Inspector(disk);
    var key = SavedCopy.anyKey(inspector);
    require(
        key == null || new Vault(config.secretBytes()).canOpen(key),
        "a node of a cluster with another secret");
    var sighted = RaftNode.sightedNodes(inspector);
    require(
        !sighted.contains(config.id()) || sighted.containsAll(possibleWriters(inspector)),
        "another node of this cluster");
    require(!holdsAnothersShards(inspector, sighted), "another node of this cluster");
  }

  /**
   * Whether its replicas are just those of a member that it has never seen, and not those of this
   * node. Differing from this node's is not enough, since that also happens in a move.
   */
  private boolean holdsAnothersShards(Inspector inspector, List<Integer> sighted) {
    // Nothing has been checkpointed, and the catalog's copy would be older than the replicas.
    if (sighted.isEmpty()) return false;
    var founders = config.founders().stream().map(each -> each.toFounder().asMember()).toList();
    var placed = SavedCopy.shardsByMember(inspector, founders, config.shards(), config.cellSize());
    var own = placed.getOrDefault(config.id(), List.of());
    var others =
        placed.entrySet().stream()
            .filter(member -> !sighted.contains(member.getKey()))
            .map(Map.Entry::getValue)
            .filter(shards -> !shards.isEmpty() && !shards.equals(own))
            .toList();
    return !others.isEmpty() && others.contains(checkpointedShards(inspector));
  }

  private static List<Integer> checkpointedShards(Inspector inspector) {
    return inspector.report().groups().stream()
        .filter(group -> group.group() >= 0 && group.replayFrom() > 0)
        .map(group -> Groups.shardOf(group.group()))
        .distinct()
        .sorted()
        .toList();
  }

  private Set<Integer> possibleWriters(Inspector inspector) {
    var nodes = new HashSet<Integer>();
    config.founders().forEach(founder -> nodes.add(founder.id()));
    for (var member : SavedCopy.changedMembers(inspector)) {
      if (member.role() != Member.Role.REMOVED) nodes.add(member.id());
    }
    return nodes;
  }

  private void require(boolean isOwn, String writer) {
    UserException.require(
        isOwn,
        "%s was written by %s, and %s is that of node %d. Put this node's own data there, or correct that file. If its data is lost, start it on an empty directory."
            .formatted(NodeConfig.dataDir(nodeDir), writer, NodeConfig.file(nodeDir), config.id()));
  }
}
