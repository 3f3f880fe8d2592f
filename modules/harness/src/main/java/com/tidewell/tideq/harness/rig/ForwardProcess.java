package com.tidewell.tideq.harness.rig;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.harness.support.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code tideq forward} that reaches the nodes through proxies, so that it can be cut off. */
public final class ForwardProcess implements Closeable {
  private final Direction way = new Direction();
  private final List<Link> links = new ArrayList<>();
  private final Process process;

  /** It keeps its cluster file and its output in that new folder. */
  public ForwardProcess(LocalCluster cluster, Credentials key, Path dir, List<String> arguments)
      throws IOException {
    var direct = ClusterFile.read(cluster.clusterFile());
    var nodes = new ArrayList<ClusterFile.Node>();
    for (var node : direct.nodes()) {
      links.add(new Link(0, node.endpoint().getPort(), way, way));
      var proxy = URI.create("http://127.0.0.1:" + links.getLast().port());
      nodes.add(new ClusterFile.Node(node.id(), proxy, null, null));
    }
    Path file = Files.createDirectory(dir).resolve("cluster.json");
    direct.withNodes(nodes).write(file);
    var command =
        new ArrayList<>(
            List.of(
                Build.current().launcher().toString(), "--cluster", file.toString(), "forward"));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("forward.log").toFile());
    builder.environment().put("TIDEQ_ACCESS_KEY", key.accessKey());
    builder.environment().put("TIDEQ_SECRET_KEY", key.secretKey());
    process = builder.start();
  }

  /** What it sends meanwhile arrives late. */
  public void cutOffFor(int seconds) {
    way.cut();
    Wait.seconds(seconds);
    way.mend();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  /** As by Ctrl-C. */
  public void stop() {
    process.destroy();
  }

  @Override
  public void close() throws IOException {
    Commands.kill(process);
    for (Link link : links) link.close();
  }
}
