package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeProcess;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "format",
    description =
        "Prepare a volume for a node that has never run. Never use it in place of lost data.")
final class FormatCommand implements Callable<Integer> {
  private static final int CONNECT_MILLIS = 1_000;

  @Mixin private NodeLocation location = new NodeLocation();

  @Override
  public Integer call() throws IOException {
    var config = NodeConfig.readFile(location.configFile());
    if (config.founders().stream().anyMatch(founder -> founder.id() == config.id()))
      requireNoneRunning(config);
    NodeProcess.format(location.dir(), config);
    System.out.println("Formatted " + location.dir() + " for node " + config.id() + ".");
    return 0;
  }

  /** A founder that has lost its data would pass for one that has promised nothing. */
  private static void requireNoneRunning(NodeConfig config) {
    var running = config.founders().parallelStream().filter(FormatCommand::listens).findFirst();
    if (running.isEmpty()) return;
    throw new UserException(
        "node %d already runs at %s, and founders are formatted before any starts. If node %d has lost its data, start it on an empty directory, and its peers rebuild it."
            .formatted(running.get().id(), running.get().peer(), config.id()));
  }

  private static boolean listens(NodeConfig.Member founder) {
    var peer = NodeConfig.address("peer", founder.peer());
    try {
      return Arrays.stream(InetAddress.getAllByName(peer.getHost()))
          .anyMatch(each -> accepts(new InetSocketAddress(each, peer.getPort())));
    } catch (UnknownHostException _) {
      return false;
    }
  }

  private static boolean accepts(InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.connect(address, CONNECT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
