package com.tidewell.tideq.server;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.cluster.Founder;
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
    var held = shardsIn(inspector.report());
    var founders = config.founding().stream().map(Founder::asMember).toList();
    var copy = new SavedCopy(inspector, founders, config.shards(), config.cellSize());
    var key = copy.anyKey();
    require(
        key == null || new Vault(config.secretBytes()).canOpen(key),
        "a node of a cluster with another secret");
    var sighted = RaftNode.sightedNodes(inspector);
    require(
        !sighted.contains(config.id()) || sighted.containsAll(possibleWriters(copy)),
        "another node of this cluster");
    require(
        held.isEmpty()
            || copy.members().stream()
                .noneMatch(member -> !sighted.contains(member) && fitsBetter(member, held, copy)),
        "another node of this cluster");
  }

  /**
   * Whether the replicas are just that member's and not this node's, or include one that only the
   * member can have had. Differing from this node's is not enough, since that happens in a move.
   */
  private boolean fitsBetter(int member, List<Integer> held, SavedCopy copy) {
    return (held.equals(copy.shardsOn(member)) && !held.equals(copy.shardsOn(config.id())))
        || (copy.mayHaveHeld(member, held) && !copy.mayHaveHeld(config.id(), held));
  }

  private static List<Integer> shardsIn(Inspector.Report report) {
    return report.groups().stream()
        .filter(group -> group.group() >= 0)
        .map(group -> Groups.shardOf(group.group()))
        .distinct()
        .sorted()
        .toList();
  }

  private Set<Integer> possibleWriters(SavedCopy copy) {
    var nodes = new HashSet<Integer>();
    config.founders().forEach(founder -> nodes.add(founder.id()));
    for (var member : copy.changedMembers()) {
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
