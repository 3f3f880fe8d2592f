package com.tidewell.tideq.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.core.spi.FilterReply;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeTls;
import com.tidewell.tideq.transport.tls.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class RehearsalTest {
  @TempDir private Path dir;

  @Test
  void messagesFlowAfterTheCrashAndTheReturnAndNothingIsLeft() throws Exception {
    rehearse(/* tls= */ true, 2 * Rehearsal.MESSAGES_PER_ACT + 1_000);
  }

  @Test
  void aStopWithCallsUnderWayLeavesNothing() throws Exception {
    rehearse(/* tls= */ false, 100);
  }

  @Test
  void aStopAtOnceLeavesNothing() throws Exception {
    rehearse(/* tls= */ false, 0);
  }

  @Test
  void aDirectoryThatCannotBeMadeEndsOnlyTheRehearsal() throws IOException {
    var file = Files.createFile(dir.resolve("file"));
    var rehearsal = new Rehearsal(model(/* tls= */ false), file);

    assertThatThrownBy(rehearsal.start()::join).hasMessageContaining(file.toString());
  }

  @Test
  void clearingFollowsNoLink() throws IOException {
    var data = Files.createFile(Files.createDirectory(dir.resolve("data")).resolve("log"));
    var link = Files.createSymbolicLink(dir.resolve("warm-up"), data.getParent());

    Rehearsal.clear(dir);

    assertThat(link).doesNotExist();
    assertThat(data).exists();
  }

  @Test
  void onlyTheScratchClustersThreadsAreKeptFromTheLog() {
    var filter = new ScratchLogFilter();
    var reply = new CompletableFuture<FilterReply>();
    Runnable startChild = () -> new Thread(() -> reply.complete(filter.decide(null))).start();

    new Thread(Rehearsal.THREADS, startChild).start();

    assertThat(reply.join()).isEqualTo(FilterReply.DENY);
    assertThat(filter.decide(null)).isEqualTo(FilterReply.NEUTRAL);
  }

  private void rehearse(boolean tls, int messages) throws Exception {
    var authority = Authority.create();
    NodeTls.create(
        dir, authority.identity().certificate(), authority.issue(1, List.of("127.0.0.1")));
    var rehearsal = new Rehearsal(model(tls), dir);
    var ended = rehearsal.start();
    await(() -> ended.isDone() || rehearsal.messages() >= messages);

    rehearsal.stop();
    ended.join();

    assertThat(rehearsal.messages()).isGreaterThanOrEqualTo(messages);
    assertThat(Rehearsal.scratchDir(dir)).doesNotExist();
    await(() -> Rehearsal.THREADS.activeCount() == 0);
  }

  private NodeConfig model(boolean tls) throws IOException {
    return config(dir, "tlsOnLoopback: " + tls);
  }

  static NodeConfig config(Path dir, String setting) throws IOException {
    Files.writeString(
        NodeConfig.file(dir),
        """
        id: 1
        secret: %s
        shards: 32
        clientListen: 127.0.0.1:1
        peerListen: 127.0.0.1:2
        founders: [{id: 1, peer: "127.0.0.1:2", endpoint: "http://127.0.0.1:1"}]
        %s
        """
            .formatted(NodeConfig.newSecret(), setting));
    return NodeConfig.read(dir);
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) Thread.sleep(10);
  }
}
