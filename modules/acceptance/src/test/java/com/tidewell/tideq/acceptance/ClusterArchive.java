package com.tidewell.tideq.acceptance;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A whole cluster's directory in a tar file. */
final class ClusterArchive {
  private static final Pattern PORT = Pattern.compile("(?<=127.0.0.1:)\\d+");

  private ClusterArchive() {}

  /** Kills every node, and packs the directory without what belongs to this run alone. */
  static void pack(DevCluster cluster, Path archive) throws IOException, InterruptedException {
    cluster.ids().forEach(cluster::kill);
    var nodes =
        cluster.file().nodes().stream()
            .map(node -> new ClusterFile.Node(node.id(), node.endpoint(), null, null));
    cluster.file().withNodes(nodes.toList()).write(cluster.clusterFile());
    Program.run(
            "tar",
            "-cSzf",
            archive,
            "-C",
            cluster.clusterFile().getParent(),
            "--exclude=node.log",
            "--exclude=tls",
            "--exclude=ballast",
            "--exclude=reserve",
            "--exclude=founding.yaml",
            "--exclude=LOG*",
            "--exclude=OPTIONS*",
            ".")
        .succeeds();
  }

  /**
   * Starts the cluster in the archive, on ports that are free now. It seems to have just stopped,
   * since dedup IDs from before version 9 age by the dates of its files.
   */
  static DevCluster start(Path archive) throws IOException, InterruptedException {
    var dir = Files.createTempDirectory("tideq-test");
    Program.run("tar", "--touch", "-xf", archive, "-C", dir).succeeds();
    var nodes = ClusterFile.read(dir.resolve("cluster.json")).nodes();
    int port = FreePorts.take(nodes.size());
    int shift = port - nodes.getFirst().endpoint().getPort();
    var settings = new ArrayList<>(List.of(dir.resolve("cluster.json")));
    nodes.forEach(node -> settings.add(dir.resolve("node" + node.id()).resolve("node.yaml")));
    for (var file : settings) {
      var ports = PORT.matcher(Files.readString(file));
      Files.writeString(
          file, ports.replaceAll(old -> "" + (Integer.parseInt(old.group()) + shift)));
    }
    return new DevCluster(DevCluster.LAUNCHER, dir, nodes.size(), port);
  }

  /** The same on the archive's own version. */
  static DevCluster startUnfinalized(Path archive) throws IOException, InterruptedException {
    var cluster = stopped(archive);
    for (int id : cluster.ids()) cluster.restart(id);
    for (int id : cluster.ids()) cluster.awaitReady(id);
    return cluster;
  }

  /** With no node running. {@code tideq dev} migrates and finalizes, so the data is put back. */
  static DevCluster stopped(Path archive) throws IOException, InterruptedException {
    var cluster = start(archive);
    cluster.ids().forEach(cluster::kill);
    for (int id : cluster.ids())
      MoreFiles.deleteRecursively(
          cluster.nodeDir(id).resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    Program.run(
            "tar",
            "--touch",
            "-xf",
            archive,
            "-C",
            cluster.clusterFile().getParent(),
            "--wildcards",
            "*/data/*")
        .succeeds();
    return cluster;
  }
}
