package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More sends than a whole shard has room for, through a node that has no replica of it. */
class BackPressureTest {
  private static final int GATEWAY = 4;
  private static final int SENDS = 300;
  private static final String PADDING = "x".repeat(3_000);

  private final TestCluster cluster = new TestCluster(3, 4, 1);
  private final Queue queue = cluster.create(GATEWAY, "jobs");
  private int leader;

  @BeforeEach
  void settle() {
    cluster.simulation.runFor(5_000);
    cluster.send(GATEWAY, queue, "first");
    leader = cluster.leader(0);
  }

  @Test
  void whileTheDisksAreBehindSendsWaitAndEachIsAppendedOnce() {
    var stream = cluster.node(leader).replicas().get(Groups.stream(0));
    long entriesBefore = stream.appliedIndex();
    for (int node = 1; node <= 3; node++) cluster.disk(node).stall(250);

    var sends = burst();
    cluster.simulation.runFor(200);
    assertThat(cluster.node(GATEWAY).flow().line(LineName.CREDIT).depth()).isPositive();
    sends.forEach(cluster::finish);

    assertThat(cluster.node(GATEWAY).flow().resent()).isZero();
    assertThat(stream.appliedIndex() - entriesBefore).isBetween((long) SENDS, SENDS + 5L);
  }

  @Test
  void receivesAndDeletesGoOnWhileSendsWaitForCredit() {
    for (int node = 1; node <= 3; node++) {
      if (node != leader) cluster.starve(node, Groups.stream(0));
    }
    var sends = burst();
    cluster.simulation.runFor(50);

    var message = cluster.finish(cluster.poll(GATEWAY, queue, 0)).messages().getFirst();
    var delete = new Call.Delete(List.of(new Receipt(message.sequence(), message.claim())));
    cluster.finish(cluster.call(GATEWAY, queue, delete));

    assertThat(sends).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.node(GATEWAY).flow().line(LineName.CREDIT).depth()).isPositive();
  }

  @Test
  void theCreditThatADeadLeaderHeldIsGrantedAgainByTheNext() {
    cluster.disk(leader).stall(5_000);
    cluster.network.isolate(leader);
    var sends = burst();
    cluster.simulation.runFor(100);
    assertThat(cluster.node(GATEWAY).flow().line(LineName.CREDIT).depth())
        .isBetween(1L, SENDS - 1L);

    cluster.kill(leader);
    sends.forEach(cluster::finish);
    // One call may go with no credit, so a leak shows only when the route audits, at its next tick.
    cluster.simulation.runFor(1_000);

    assertThat(cluster.drain(GATEWAY, queue)).hasSize(1 + SENDS).doesNotHaveDuplicates();
    assertThat(cluster.node(GATEWAY).flow().line(LineName.CREDIT).depth()).isZero();
  }

  @Test
  void aPollThatIsCancelledWhileItWaitsForRoomClaimsNothing() {
    cluster.network.congest(leader, GATEWAY);
    var large = new Allowance(1 << 20, false);
    var poll = cluster.call(GATEWAY, queue, new Call.Receive(1, 600, 20_000, 1, false, large));
    cluster.simulation.runFor(100);
    assertThat(cluster.node(leader).flow().backlogBytes()).isPositive();

    poll.cancel(false);
    cluster.simulation.runFor(100);
    cluster.network.heal();
    cluster.simulation.runFor(100);

    assertThat(cluster.drain(GATEWAY, queue)).containsExactly("first");
  }

  @Test
  void aPollThatIsCancelledWhileItWaitsForItsTurnClaimsNothing() {
    var empty = cluster.create(GATEWAY, "empty");
    cluster.send(GATEWAY, empty, "gone");
    cluster.drain(GATEWAY, empty);
    cluster.process(leader).pause();
    for (int i = 1; i <= SENDS; i++) {
      var _ = cluster.call(GATEWAY, empty, new Call.Receive(1, 600, 1_000, 1 + i, false));
    }
    var poll = cluster.call(GATEWAY, queue, new Call.Receive(1, 600, 20_000, 1, false));
    cluster.simulation.runFor(20);
    poll.cancel(false);
    cluster.simulation.runFor(20);

    cluster.process(leader).resume();
    cluster.simulation.runFor(100);

    assertThat(cluster.node(leader).flow().line(LineName.TURN).waited()).isPositive();
    assertThat(cluster.drain(GATEWAY, queue)).containsExactly("first");
  }

  private List<CompletableFuture<Reply.Sent>> burst() {
    var backend = cluster.node(GATEWAY).backend(1);
    var part = queue.parts().getFirst();
    var calls =
        IntStream.range(0, SENDS)
            .mapToObj(i -> backend.queues().call(queue, part, cluster.sendOf(i + PADDING)));
    return cluster.simulation.await(
        begun -> backend.loop().execute(() -> begun.accept(calls.toList())));
  }
}
