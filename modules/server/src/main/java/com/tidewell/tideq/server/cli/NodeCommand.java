package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.NodeProcess;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.monitor.LogOutput;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "node", description = "Run one node in the foreground, until it is told to stop.")
final class NodeCommand implements Callable<Integer> {
  /** EX_CONFIG. The systemd unit does not restart a node after it. */
  private static final int EXIT_REMOVED = 78;

  @Mixin private NodeLocation location = new NodeLocation();

  @Override
  public Integer call() throws IOException {
    requireOneOf("TIDEQ_LOG_LEVEL", "OFF", "ERROR", "WARN", "INFO", "DEBUG", "TRACE");
    requireOneOf("TIDEQ_LOG_FORMAT", "text", "json");
    // System.out would hide a write that fails.
    LogOutput.ofProcess().writeTo(new FileOutputStream(FileDescriptor.out));
    var node = NodeProcess.start(location.dir(), location.configFile());
    // Before the port opens, so that a node which has said that it is ready always stops in order.
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "stop"));
    node.serveClients();
    node.awaitRemoval();
    return EXIT_REMOVED;
  }

  /** Logback would take any other level for DEBUG, which logs every failed call. */
  private static void requireOneOf(String variable, String... allowed) {
    String value = System.getenv(variable);
    UserException.require(
        value == null || Stream.of(allowed).anyMatch(value::equalsIgnoreCase),
        "%s must be one of %s, not '%s'".formatted(variable, String.join(", ", allowed), value));
  }
}
