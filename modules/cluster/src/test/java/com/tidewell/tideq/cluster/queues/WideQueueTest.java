package com.tidewell.tideq.cluster.queues;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import com.tidewell.tideq.wide.WidePolls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls over the parts of a wide queue. */
class WideQueueTest {
  private final TestCluster cluster = new TestCluster(72, 3, 6);
  private final Queue wide =
      cluster.on(1, node -> node.directory().create(ACCOUNT, "wide", SETTINGS.withWidth(4)));

  private void send(int part, int messages) {
    for (int i = 0; i < messages; i++)
      cluster.on(
          1, node -> node.queues().call(wide, wide.parts().get(part), cluster.sendOf("job")));
  }

  /** Polls that wait on one node, as a gateway's do. */
  private List<CompletableFuture<Optional<WidePolls.Turn>>> waitOn(int id, int polls) {
    var backend = cluster.node(id).backend(1);
    var room = new WidePolls(backend.loop(), backend.queues(), new Unlimited());
    var waiting =
        IntStream.range(0, polls)
            .mapToObj(_ -> cluster.begin(id, _ -> room.await(wide, 15_000)))
            .toList();
    cluster.simulation.runFor(1_000);
    return waiting;
  }

  private void takeTurn(int id, CompletableFuture<Optional<WidePolls.Turn>> poll) {
    var turn = cluster.finish(poll).orElseThrow();
    cluster.on(
        id,
        node ->
            node.queues()
                .call(wide, turn.part(), new Call.Receive(1, 600, 0, 7, false))
                .thenAccept(reply -> turn.end(reply.messages().isEmpty())));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void messageInAnyPartGivesOnePollATurnThereAtOnce(int part) {
    var polls = waitOn(2, 3);
    send(part, 1);
    cluster.simulation.runFor(10);

    assertThat(polls).filteredOn(CompletableFuture::isDone).containsExactly(polls.getFirst());
    assertThat(polls.getFirst().join().orElseThrow().part()).isEqualTo(wide.parts().get(part));
  }

  @Test
  void noticeThatIsNotActedOnGoesToTheNextNode() {
    var first = waitOn(2, 1).getFirst();
    var second = waitOn(3, 1).getFirst();
    var _ =
        cluster.begin(
            1, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("job")));

    cluster.finish(first);
    cluster.simulation.runFor(2);
    assertThat(second).isNotDone();
    cluster.simulation.runFor(10);
    assertThat(second).isDone();
  }

  @Test
  void burstWakesEnoughPollsAndThePartIsThenWatchedAgain() {
    var polls = waitOn(2, 30);
    send(1, 5);
    for (int i = 0; i < 11; i++) takeTurn(2, polls.get(i));
    cluster.simulation.runFor(1_000);
    assertThat(polls.get(11)).isNotDone();
    assertThat(cluster.<Reply.Counts>on(1, node -> WideCalls.count(node.queues(), wide)).inFlight())
        .isEqualTo(5);

    send(1, 1);
    assertThat(cluster.finish(polls.get(11))).isPresent();
  }

  @Test
  void watchFollowsItsPartToANewLeader() {
    int leader = cluster.leader(wide.parts().getLast().shard());
    int other = leader % 3 + 1;
    var poll = waitOn(other, 1).getFirst();
    cluster.kill(leader);
    cluster.on(
        other, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("job")));
    cluster.simulation.runFor(100);

    assertThat(poll.getNow(Optional.empty()).orElseThrow().part())
        .isEqualTo(wide.parts().getLast());
  }

  private static final class Unlimited implements WidePolls.Allowance {
    @Override
    public boolean tryPark(long account, long bytes) {
      return true;
    }

    @Override
    public void unpark(long account, long bytes) {}
  }
}
