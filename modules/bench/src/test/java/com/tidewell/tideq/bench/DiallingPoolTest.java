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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiallingPoolTest {
  private static final int CALLS = 3 * DiallingPool.MOST_OPENING;

  private final FakeCluster cluster = new FakeCluster();
  private final Client client = new Client(1);
  private final EventLoop loop = client.loops().getFirst();
  private final AtomicInteger mostIdle = new AtomicInteger(Integer.MAX_VALUE);
  private final Pool pool =
      new DiallingPool(
          new Nodes(cluster.file().endpoints(), client::connection),
          2 * CALLS,
          mostIdle::get,
          _ -> {});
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
            () -> IntStream.range(0, CALLS).mapToObj(_ -> takeAt(1).node()).toList(), loop);

    assertThat(nodes.join()).filteredOn(node -> node == 1).hasSize(DiallingPool.MOST_OPENING);
  }

  @Test
  void aNodeIsPassedOverOnlyIfItAnsweredNothingWhileACallFailed() {
    var nodes =
        CompletableFuture.supplyAsync(
            () -> {
              var slow = takeAt(0);
              takeAt(0).giveBack(true);
              slow.giveBack(false);
              var next = takeAt(0);
              next.giveBack(false);
              return List.of(next.node(), takeAt(0).node());
            },
            loop);

    assertThat(nodes.join().getFirst()).isZero();
    assertThat(nodes.join().getLast()).isNotZero();
  }

  @Test
  void trimmingClosesWhatABurstHasLeft() {
    var first = overlappingCalls(0);
    mostIdle.set(2);
    overlappingCalls(0);

    assertThat(overlappingCalls(0)).filteredOn(first::contains).hasSize(2);
  }

  private Lease takeAt(int leader) {
    var lease = new CompletableFuture<Lease>();
    pool.take(leader, Nodes.NONE, lease::complete);
    return lease.resultNow();
  }

  /** Each begins once the last has reached its node. Then all are answered. */
  private List<Lease> overlappingCalls(int leader) {
    var leases = IntStream.range(0, CALLS).mapToObj(_ -> callUntilHeld(leader)).toList();
    mayAnswer.release(CALLS);
    answered.acquireUninterruptibly(CALLS);
    return leases;
  }

  private Lease callUntilHeld(int leader) {
    var lease = CompletableFuture.supplyAsync(() -> takeAt(leader), loop).join();
    loop.execute(() ->
        lease.call(
            call,
            new Phases(0),
            _ -> {
              lease.giveBack(true);
              answered.release();
            }));
    arrived.acquireUninterruptibly();
    return lease;
  }
}
