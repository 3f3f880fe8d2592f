package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.rig.Build;
import com.tidewell.tideq.harness.rig.Cores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * HAProxy with a build's {@code deploy/haproxy.cfg} and TLS on both sides, on the generators'
 * cores.
 */
final class Balancer implements AutoCloseable {
  /** Each takes two of a process's 20,000 open files. */
  static final int MOST_CALLS = 8_000;

  private static final int PORT = 8443;

  /** That of no node. Each answer says which node it came through. */
  private static final int ID = 1_000;

  private final Path clusterFile;
  private final Process process;

  Balancer(Path launcher, ClusterFile nodes, Path dir, Cores cores) throws IOException {
    Path tls = dir.resolve("node1/tls");
    Path identity =
        Files.writeString(
            tls.resolve("balancer.pem"),
            Files.readString(tls.resolve("node.pem"))
                + Files.readString(tls.resolve("node-key.pem")));
    String servers =
        nodes.nodes().stream()
            .map(node ->
                "    server node%d %s id %1$d\n"
                    .formatted(node.id(), node.endpoint().getAuthority()))
            .collect(
                Collectors.joining(
                    "", "    http-after-response set-header Tideq-Via %[srv_id]\n", ""));
    String settings =
        Files.readString(launcher.toRealPath().resolveSibling("../deploy/haproxy.cfg"))
            .replace("[::]:443 v4v6", "127.0.0.1:" + PORT)
            // As the file advises, for the two thirds of these cores that it comes to use.
            .replace("maxsslrate 300", "maxsslrate " + 100 * cores.count() * 2 / 3)
            .replace("/etc/haproxy/queues.pem", identity.toString())
            .replace("/etc/haproxy/tideq-ca.pem", tls.resolve("ca.pem").toString())
            .replaceAll("(    server node.*\n)+", servers);
    var command = new ArrayList<>(cores.pin());
    Path file = Files.writeString(dir.resolve("haproxy.cfg"), settings);
    Collections.addAll(
        command,
        Build.install("haproxy").resolve("haproxy").toString(),
        "-db",
        "-f",
        file.toString());
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("haproxy.log").toFile())
            .start();
    clusterFile = dir.resolve("balancer.json");
    var self = new ClusterFile.Node(ID, URI.create("https://localhost:" + PORT), null, null);
    nodes.withNodes(List.of(self)).write(clusterFile);
  }

  ProcessHandle process() {
    return process.toHandle();
  }

  /** Lists the balancer as the only node. */
  Path clusterFile() {
    return clusterFile;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
