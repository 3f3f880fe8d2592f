package com.tidewell.tideq.server.salvage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.local.LocalDisk;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A stopped node's directory, which is only read.
 *
 * @param shards those that it has a replica of, whether or not they are placed there
 * @param damage what a start would find, and leave out with all that follows it
 * @param fingerprint tells it from an earlier or later copy of the same node
 */
public record NodeCopy(
    Path dir, NodeConfig config, Set<Integer> shards, List<String> damage, String fingerprint) {

  /** Refuses the directory of a node that runs. */
  public static NodeCopy read(Path dir) throws IOException {
    UserException.require(
        Files.exists(NodeConfig.file(dir)),
        dir + " has no node.yaml. Name each copy of a node's directory.");
    var config = NodeConfig.read(dir);
    var data = NodeConfig.dataDir(dir);
    UserException.require(
        Files.exists(data.resolve("identity")), data + " holds no node's data. Copy all of it.");
    try (var disk = LocalDisk.openToInspect(data)) {
      var report = new Inspector(disk).report();
      var shards =
          report.groups().stream()
              .filter(each -> each.group() >= 0)
              .map(each -> Groups.shardOf(each.group()))
              .collect(Collectors.toSet());
      return new NodeCopy(dir.toRealPath(), config, shards, report.problems(), fingerprintOf(data));
    }
  }

  int id() {
    return config.id();
  }

  void copyDataTo(Path nodeDir) throws IOException {
    var data = NodeConfig.dataDir(dir);
    try (var _ = LocalDisk.openToInspect(data)) {
      for (var file : filesIn(data)) {
        var target = NodeConfig.dataDir(nodeDir).resolve(data.relativize(file));
        Files.createDirectories(target.resolveSibling(""));
        Files.copy(file, target);
      }
      UserException.require(
          fingerprintOf(data).equals(fingerprint), data + " has changed. Stop what writes there.");
    }
    var ceiling = dir.resolve("heap-mb");
    if (Files.exists(ceiling)) Files.copy(ceiling, nodeDir.resolve("heap-mb"));
  }

  private static String fingerprintOf(Path data) throws IOException {
    var hasher = Hashing.sha256().newHasher();
    for (var file : filesIn(data))
      hasher
          .putString(data.relativize(file).toString(), UTF_8)
          .putLong(Files.size(file))
          .putLong(Files.getLastModifiedTime(file).toMillis());
    return hasher.hash().toString();
  }

  /** Not the lock: to close that file would end it. */
  private static List<Path> filesIn(Path data) throws IOException {
    try (var all = Files.walk(data, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(file -> Files.isRegularFile(file) && !file.equals(data.resolve("lock")))
          .sorted()
          .toList();
    }
  }
}
