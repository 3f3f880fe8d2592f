package com.tidewell.tideq.server;

import com.tidewell.tideq.cluster.Founder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the addresses in {@code node.yaml}. A node that has moved has no links until its peers
 * know where it is, so they could not restart to learn that without losing their majority.
 */
final class MoveWatch {
  private static final Logger LOG = LoggerFactory.getLogger(MoveWatch.class);
  private static final long PERIOD_SECONDS = 2;

  private final Path file;
  private final NodeServer server;
  private NodeConfig inUse;
  private @Nullable String lastProblem;

  /** To parse the list of 1,000 founders at every look takes 2% of a core. */
  private byte @Nullable [] followed;

  MoveWatch(Path file, NodeConfig config, NodeServer server) {
    this.file = file;
    this.server = server;
    inUse = config;
  }

  void start() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("moves").daemon().factory())
            .scheduleWithFixedDelay(this::look, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  private void look() {
    try {
      byte[] text = Files.readAllBytes(file);
      if (!Arrays.equals(text, followed)) follow(NodeConfig.readFile(file));
      followed = text;
      lastProblem = null;
    } catch (IOException | UncheckedIOException | UserException e) {
      if (!Objects.equals(e.getMessage(), lastProblem))
        LOG.warn("The node keeps the addresses that it has: {}", e.getMessage());
      lastProblem = e.getMessage();
    }
  }

  private void follow(NodeConfig read) {
    UserException.require(
        read.id() == inUse.id()
            && read.secretBytes().equals(inUse.secretBytes())
            && foundersIds(read).equals(foundersIds(inUse)),
        file + " now has another id, secret or set of founders");
    if (read.founding().equals(inUse.founding()) && read.moved().equals(inUse.moved())) return;
    server.relocate(read);
    inUse = read;
    LOG.info("The node has taken up the addresses in {}", file);
  }

  private static List<Integer> foundersIds(NodeConfig config) {
    return config.founding().stream().map(Founder::id).sorted().toList();
  }
}
