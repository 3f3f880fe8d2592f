package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodePoolTest {
  private static final int CALLS = 3 * NodePool.MOST_OPENING;

  private final FakeCluster cluster = new FakeCluster();
  private final Client client = new Client(1);
  private final EventLoop loop = client.loops().getFirst();
  private final NodePool pool =
      new NodePool(cluster.file().endpoints(), 2 * CALLS, client::connection);
  private final Call call =
      new Call(cluster.file().admin(), Actions.admin("NodeInfo"), "{}".getBytes(UTF_8));
  private final Semaphore arrived = new Semaphore(0);
  private final Semaphore mayAnswer = new Semaphore(0);
  private final Semaphore answered = new Semaphore(0);

  @BeforeEach
  void holdEveryCall() {
    cluster.beforeCall =
        _ -> {
          arrived.release();
          mayAnswer.acquireUninterruptibly();
        };
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void slowAnswersDoNotKeepCallsFromTheirLeader() {
    overlappingCalls(0);

    assertThat(overlappingCalls(1)).allMatch(lease -> lease.node() == 1);
  }

  @Test
  void callsToOneNodeCloseNoConnectionToAnother() {
    var first = overlappingCalls(0);
    overlappingCalls(1);

    assertThat(overlappingCalls(0)).hasSameElementsAs(first);
  }

  @Test
  void atTheLimitOnFilesADialClosesAnIdleConnection() {
    var first = overlappingCalls(0);
    overlappingCalls(1);
    overlappingCalls(2);

    assertThat(overlappingCalls(0)).filteredOn(first::contains).hasSize(CALLS / 2);
  }

  @Test
  void burstForANewLeaderBorrowsIdleConnectionsWhileAFewOpen() {
    overlappingCalls(0);

    var nodes =
        CompletableFuture.supplyAsync(
            () -> IntStream.range(0, CALLS).mapToObj(_ -> pool.takeAt(1).node()).toList(), loop);

    assertThat(nodes.join()).filteredOn(node -> node == 1).hasSize(NodePool.MOST_OPENING);
  }

  @Test
  void aNodeIsPassedOverOnlyIfItAnsweredNothingWhileACallFailed() {
    var nodes =
        CompletableFuture.supplyAsync(
            () -> {
              var slow = pool.takeAt(0);
              pool.giveBack(pool.takeAt(0), true);
              pool.giveBack(slow, false);
              var next = pool.takeAt(0);
              pool.giveBack(next, false);
              return List.of(next.node(), pool.takeAt(0).node());
            },
            loop);

    assertThat(nodes.join().getFirst()).isZero();
    assertThat(nodes.join().getLast()).isNotZero();
  }

  /** Each begins once the last has reached its node. Then all are answered. */
  private List<NodePool.Lease> overlappingCalls(int leader) {
    var leases = IntStream.range(0, CALLS).mapToObj(_ -> callUntilHeld(leader)).toList();
    mayAnswer.release(CALLS);
    answered.acquireUninterruptibly(CALLS);
    return leases;
  }

  private NodePool.Lease callUntilHeld(int leader) {
    var lease = CompletableFuture.supplyAsync(() -> pool.takeAt(leader), loop).join();
    lease
        .connection()
        .call(
            call,
            _ -> {
              pool.giveBack(lease, true);
              answered.release();
            });
    arrived.acquireUninterruptibly();
    return lease;
  }
}
