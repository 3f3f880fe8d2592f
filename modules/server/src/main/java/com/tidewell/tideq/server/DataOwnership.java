package com.tidewell.tideq.server;

import com.google.common.base.Throwables;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.storage.Owner;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Keeps a node off another's data. What that data remembers of its own peers would make sound nodes
 * here doubt their disks, and its votes and entries would pass for this node's.
 *
 * <p>A node runs only on a directory that is marked as its own. An unmarked one gets the mark if
 * its {@link Provenance} shows that it is, or leaves that open and the operator says so.
 */
public final class DataOwnership {
  private static final String OTHER_CLUSTER = "a node of a cluster with another secret";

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

  /**
   * Marks a stopped node's data as its own, unless it is known to be another's.
   *
   * @param confirm runs if only the operator can tell, and throws to leave the data as it is
   */
  public static void adopt(Path nodeDir, Runnable confirm) throws IOException {
    var config = NodeConfig.read(nodeDir);
    try (var disk = NodeServer.openDisk(nodeDir, config, Throwables::throwIfUnchecked)) {
      var ownership = new DataOwnership(config, nodeDir, disk);
      if (!ownership.isSurelyOwn()) confirm.run();
      ownership.mark();
    }
  }

  /** Refuses the directory unless it is known to be this node's. It changes no data. */
  void check() {
    UserException.require(
        isSurelyOwn(),
        "%s does not say whose it is, and another node could have written the same. If node %d of this cluster wrote it, run 'tideq adopt %s'. Otherwise put this node's own data there, or start it on an empty directory."
            .formatted(NodeConfig.dataDir(nodeDir), config.id(), nodeDir));
  }

  /** Call it once the directory has passed the check, or has just been formatted. */
  void mark() {
    if (Owner.load(disk) == null) own.save(disk);
  }

  /** Throws if it is surely another's. */
  private boolean isSurelyOwn() {
    var marked = Owner.load(disk);
    if (marked == null) {
      return switch (Provenance.of(disk, config)) {
        case OWN -> true;
        case UNKNOWN -> false;
        case OTHER_CLUSTER -> throw writtenBy(OTHER_CLUSTER);
        case OTHER_NODE -> throw writtenBy("another node of this cluster");
      };
    }
    if (marked.cluster() != own.cluster()) throw writtenBy(OTHER_CLUSTER);
    if (marked.node() != own.node()) throw writtenBy("node " + marked.node() + " of this cluster");
    return true;
  }

  private UserException writtenBy(String writer) {
    return new UserException(
        "%s was written by %s, and the settings are those of node %d. Put this node's own data there, or correct the settings. If its data is lost, start it on an empty directory."
            .formatted(NodeConfig.dataDir(nodeDir), writer, config.id()));
  }
}
