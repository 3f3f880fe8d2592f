package com.tidewell.tideq.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.UnreadableException;
import com.tidewell.tideq.cluster.Petition;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.transport.LoopGroup;
import com.tidewell.tideq.transport.Mesh;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a start past failed reads. It tries again for as long as they last, and gives those data up
 * only once a {@link Petition} is granted.
 */
final class UnreadableDisk {
  @FunctionalInterface
  interface Start {
    NodeServer on(Disk disk, FailedReads failedReads) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(UnreadableDisk.class);
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /** A rebuild can take hours, so an error gets that many pauses to pass. */
  private static final int ATTEMPTS_BEFORE_ASKING = 6;

  private UnreadableDisk() {}

  static NodeServer outlast(NodeConfig config, Path nodeDir, Start start) throws IOException {
    var failedReads = FailedReads.STOP_THE_START;
    for (int attempt = 1; ; attempt++) {
      var disk = NodeServer.openDisk(nodeDir, config, NodeProcess::fail);
      try {
        return start.on(disk, failedReads);
      } catch (UnreadableException e) {
        if (failedReads == FailedReads.ARE_DAMAGE) throw e;
        disk.close();
        LOG.error("The node cannot read its data, and will try again: {}", e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      if (attempt < ATTEMPTS_BEFORE_ASKING) continue;
      var obstacles = askPeers(config, nodeDir);
      if (obstacles.isEmpty()) failedReads = FailedReads.ARE_DAMAGE;
      else
        LOG.error(
            "The node keeps what it cannot read, since its peers could not rebuild it now. {}",
            obstacles.getFirst());
    }
  }

  private static List<String> askPeers(NodeConfig config, Path nodeDir) throws IOException {
    var petition =
        new Petition(
            config.id(), config.founding(), config.moved(), config.shards(), config.cellSize());
    var addresses = new PeerAddresses(HostNames.ofSystem(nodeDir));
    addresses.learnFrom(petition::peerAddress);
    var security = new NodeTls(config, nodeDir).linkSecurity();
    long unsentBytes = new NodeMemory(config.memoryBytes()).offHeap().linkBytes();
    var joined = new CompletableFuture<Mesh>();
    var answer = new CompletableFuture<List<String>>();
    var loops = new LoopGroup(1, NodeProcess::fail);
    try {
      var loop = loops.loops().getFirst();
      loop.execute(() ->
          petition.ask(
              loop,
              greeter -> {
                joined.complete(
                    new Mesh(
                        security,
                        config.id(),
                        loops,
                        petition.version(),
                        greeter,
                        addresses,
                        unsentBytes));
                return joined.join()::peers;
              },
              answer::complete));
      var listener =
          joined
              .join()
              .listen(
                  NodeServer.socketAddress("peerListen", config.peerListen()),
                  OpenFiles.ofThisProcess().forStrangers());
      var obstacles = answer.join();
      listener.close().awaitUninterruptibly();
      return obstacles;
    } finally {
      loops.close();
    }
  }
}
