package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.api.WidePolls;
import com.tidewell.tideq.api.WideRedrives;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls and redrives over the parts of a wide queue. */
class WideQueueTest {
  private final TestCluster cluster = new TestCluster(72, 3, 6);
  private Queue wide =
      cluster.on(1, node -> node.directory().create(ACCOUNT, "wide", SETTINGS.withWidth(4)));
  private final Queue target = cluster.create(1, "target");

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

  private boolean startRedrive(long id, int perSecond) {
    return startRedrive(new WideRedrives.Order(id, 0, target, perSecond));
  }

  private boolean startRedrive(WideRedrives.Order order) {
    return cluster
        .<List<Redrive>>on(2, node -> WideRedrives.start(node.queues(), wide, order))
        .stream()
        .anyMatch(task -> task.id() == order.id());
  }

  private Redrive latestRedrive() {
    return cluster.<List<Redrive>>on(3, node -> WideRedrives.list(node.queues(), wide)).getFirst();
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

  @Test
  void redriveDrainsEveryPartAtOneRateForAll() {
    send(1, 80);
    send(2, 19);
    send(3, 1);
    assertThat(startRedrive(7, 10)).isTrue();
    cluster.simulation.runFor(5_000);

    assertThat(latestRedrive().moved()).isBetween(40L, 55L);
    assertThat(startRedrive(8, 10)).as("while only later parts are at work").isFalse();
    assertThat(startRedrive(7, 10)).as("a repeat").isTrue();

    cluster.simulation.runFor(6_000);
    assertThat(latestRedrive())
        .returns(Redrive.Status.COMPLETED, Redrive::status)
        .returns(100L, Redrive::moved)
        .returns(100L, Redrive::toMove);
    assertThat(cluster.drain(1, target)).hasSize(100);
  }

  @Test
  void cancellationEndsEvenAPartThatIsInALongPause() {
    send(0, 98);
    send(3, 2);
    assertThat(startRedrive(7, 1)).isTrue();
    cluster.simulation.runFor(3_000);

    assertThat(
            cluster.<Optional<Redrive>>on(1, node -> WideRedrives.cancel(node.queues(), wide, 7)))
        .isPresent();
    cluster.simulation.runFor(2_000);
    var task = latestRedrive();
    assertThat(task.status()).isEqualTo(Redrive.Status.CANCELLED);
    assertThat(cluster.drain(1, target)).hasSize((int) task.moved());
    assertThat(cluster.<Reply.Counts>on(1, node -> WideCalls.count(node.queues(), wide)).visible())
        .isEqualTo(100 - task.moved());
  }

  @Test
  void partsWithFewMessagesDoNotAllBeginAtOnce() {
    for (int part = 0; part < 4; part++) send(part, 2);
    assertThat(startRedrive(7, 1)).isTrue();

    cluster.simulation.runFor(500);
    assertThat(latestRedrive().moved()).isEqualTo(1);
    cluster.simulation.runFor(5_000);
    assertThat(latestRedrive().moved()).isBetween(5L, 6L);
  }

  @Test
  void retriedStartKeepsToThePartsThatItsTaskBeganWith() {
    assertThat(startRedrive(7, 0)).isTrue();
    wide = cluster.on(1, node -> node.directory().update(ACCOUNT, "wide", old -> old.withWidth(5)));
    send(4, 3);

    assertThat(startRedrive(7, 0)).isTrue();

    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @Test
  void retriedStartBeginsNoPartOfATaskThatWasCancelled() {
    send(0, 20);
    send(1, 3);
    var half = new Call.StartRedrive(7, target.parts().getFirst(), 1, 23);
    cluster.finish(cluster.call(1, wide, half));
    cluster.<Optional<Redrive>>on(1, node -> WideRedrives.cancel(node.queues(), wide, 7));

    assertThat(startRedrive(7, 0)).isTrue();

    cluster.simulation.runFor(2_000);
    assertThat(latestRedrive().toMove()).isEqualTo(20);
  }

  @Test
  void lateAttemptUnderADoubtfulIdStartsNoSecondTask() {
    assertThat(startRedrive(new WideRedrives.Order(7, 99, target, 0))).isTrue();
    cluster.simulation.runFor(2_000);
    send(0, 3);

    assertThat(startRedrive(new WideRedrives.Order(8, 99, target, 0))).isFalse();

    cluster.simulation.runFor(315_000);
    assertThat(cluster.drain(1, target)).isEmpty();
    assertThat(startRedrive(new WideRedrives.Order(9, 99, target, 0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyOneOfTwoRacingStartsSucceedsThoughTheFirstPartIsEmpty(boolean firstPartHasBegun) {
    send(1, 30);
    var resume = new CompletableFuture<Void>();
    var slow =
        cluster.begin(
            1,
            node ->
                WideRedrives.start(
                    holdingStarts(node.queues(), firstPartHasBegun ? 1 : 0, resume),
                    wide,
                    new WideRedrives.Order(7, 0, target, 1)));
    cluster.simulation.runFor(1_000);

    boolean quickHasStarted = startRedrive(8, 1);
    cluster.simulation.runFor(1_000);
    cluster.on(1, _ -> CompletableFuture.completedFuture(resume.complete(null)));

    boolean slowHasStarted = cluster.finish(slow).stream().anyMatch(task -> task.id() == 7);
    assertThat(slowHasStarted).isNotEqualTo(quickHasStarted);
    assertThat(latestRedrive().id()).isEqualTo(slowHasStarted ? 7 : 8);
    assertThat(latestRedrive().toMove()).isEqualTo(30);
  }

  @Test
  void startThatWasBrokenOffHoldsUpOthersOnlyForAWhile() {
    send(1, 3);
    var never = new CompletableFuture<Void>();
    var order = new WideRedrives.Order(7, 0, target, 0);
    var _ =
        cluster.begin(
            1, node -> WideRedrives.start(holdingStarts(node.queues(), 1, never), wide, order));
    cluster.simulation.runFor(31_000);

    assertThat(startRedrive(8, 0)).isTrue();
    cluster.simulation.runFor(2_000);
    assertThat(startRedrive(9, 0)).as("at once after a whole task").isTrue();
    assertThat(cluster.drain(1, target)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskWhoseGatewayStoppedAfterTheFirstPartDrainsThemAll(boolean firstLeaderDies) {
    send(1, 3);
    send(3, 2);
    var start = new Redrive.Start(99, 0, 4, "target");
    cluster.finish(
        cluster.call(1, wide, new Call.StartRedrive(7, target.parts().getFirst(), 0, 5, start)));
    if (firstLeaderDies) {
      int leader = cluster.leader(wide.parts().getFirst().shard());
      cluster.kill(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(15_000);

    assertThat(latestRedrive())
        .returns(Redrive.Status.COMPLETED, Redrive::status)
        .returns(5L, Redrive::moved);
    assertThat(cluster.drain(1, target)).hasSize(5);
  }

  @Test
  void cancellationThatOvertakesTheStartOnOtherPartsStopsThemToo() {
    send(0, 20);
    send(1, 20);
    // It names no width, so the first part's leader leaves the order of the calls to this test.
    var start = new Call.StartRedrive(7, target.parts().getFirst(), 1, 40);
    cluster.finish(cluster.call(1, wide, start));

    Optional<Redrive> cancelled =
        cluster.on(2, node -> WideRedrives.cancel(node.queues(), wide, 7));
    cluster.on(1, node -> node.queues().call(wide, wide.parts().get(1), start));
    cluster.simulation.runFor(10_000);

    assertThat(latestRedrive().status()).isEqualTo(Redrive.Status.CANCELLED);
    assertThat(cluster.drain(1, target)).hasSize((int) cancelled.orElseThrow().moved());
  }

  @Test
  void repeatedCancellationsOfOldTasksPushNoTaskOutOfANewPart() {
    send(0, 40);
    for (long id = 1; id <= 9; id++) {
      assertThat(startRedrive(id, 1)).isTrue();
      cancelRedrive(id);
      cluster.simulation.runFor(3_000);
    }
    wide = cluster.on(1, node -> node.directory().update(ACCOUNT, "wide", old -> old.withWidth(5)));
    send(4, 3);
    assertThat(startRedrive(10, 0)).isTrue();
    cluster.simulation.runFor(3_000);
    for (long id = 1; id <= 9; id++) cancelRedrive(id);
    long moved = latestRedrive().moved();

    assertThat(startRedrive(11, 0)).isTrue();

    List<Redrive> tasks = cluster.on(3, node -> WideRedrives.list(node.queues(), wide));
    assertThat(tasks.get(1)).returns(10L, Redrive::id).returns(moved, Redrive::moved);
  }

  @Test
  void retriedStartOfAnEndedTaskBeginsNoPartThatHasForgottenItMeanwhile() {
    for (long id = 1; id <= 10; id++) {
      assertThat(startRedrive(id, 0)).isTrue();
      cluster.simulation.runFor(2_000);
    }
    var resume = new CompletableFuture<Void>();
    var order = new WideRedrives.Order(1, 0, target, 0);
    var retry =
        cluster.begin(
            1, node -> WideRedrives.start(holdingStarts(node.queues(), 1, resume), wide, order));
    cluster.simulation.runFor(500);
    assertThat(startRedrive(11, 0)).isTrue();
    cluster.simulation.runFor(2_000);
    send(1, 3);

    cluster.on(1, _ -> CompletableFuture.completedFuture(resume.complete(null)));
    cluster.finish(retry);

    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @Test
  void startThatIsHeldUpWhileTenMoreTasksBeginDoesNotRunAgain() {
    var resume = new CompletableFuture<Void>();
    var order = new WideRedrives.Order(1, 0, target, 0);
    var held =
        cluster.begin(
            1, node -> WideRedrives.start(holdingStarts(node.queues(), 1, resume), wide, order));
    for (long id = 2; id <= 11; id++) {
      cluster.simulation.runFor(1_200);
      assertThat(startRedrive(id, 0)).isTrue();
    }
    cluster.simulation.runFor(1_200);
    send(1, 3);

    cluster.on(1, _ -> CompletableFuture.completedFuture(resume.complete(null)));
    cluster.simulation.runUntil(held::isDone);

    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @Test
  void retriedStartOfAnOldFailedTaskDoesNotRunAgainThoughANewOnePushesItOut() {
    send(0, 1);
    var toSources = new WideRedrives.Order(1, 0, null, 0);
    assertThat(startRedrive(toSources)).isTrue();
    cluster.simulation.runFor(60_000);
    assertThat(latestRedrive().status()).isEqualTo(Redrive.Status.FAILED_NO_SOURCE);
    for (long id = 2; id <= 10; id++) {
      assertThat(startRedrive(id, 0)).isTrue();
      cluster.simulation.runFor(60_000);
    }
    var resume = new CompletableFuture<Void>();
    var retry =
        cluster.begin(
            1,
            node -> WideRedrives.start(holdingStarts(node.queues(), 1, resume), wide, toSources));
    cluster.simulation.runFor(500);
    assertThat(startRedrive(11, 0)).isTrue();
    cluster.simulation.runFor(2_000);

    cluster.on(1, _ -> CompletableFuture.completedFuture(resume.complete(null)));
    cluster.finish(retry);

    assertThat(tasksOfPart(1).getFirst().id()).isEqualTo(11);
    cluster.simulation.runFor(60_000);
    assertThat(startRedrive(12, 0)).isTrue();
    assertThat(tasksOfPart(1)).extracting(Redrive::id).doesNotContain(1L);
  }

  @Test
  void lateCancellationOfAnotherTaskLeavesAPartsRunningOneAlone() {
    send(1, 20);
    assertThat(startRedrive(7, 5)).isTrue();

    var late = new Call.CancelRedrive(6, /* barsStart= */ true);
    cluster.on(1, node -> node.queues().call(wide, wide.parts().get(1), late));

    cluster.simulation.runFor(10_000);
    assertThat(latestRedrive())
        .returns(Redrive.Status.COMPLETED, Redrive::status)
        .returns(20L, Redrive::moved);
  }

  @Test
  void retriedCancellationSucceedsThoughAnotherPartHadFailed() {
    send(0, 50);
    send(1, 1);
    var start = new Call.StartRedrive(7, target.parts().getFirst(), 1, 0);
    cluster.finish(cluster.call(1, wide, start));
    var toSources = new Call.StartRedrive(7, null, 0, 0);
    cluster.on(1, node -> node.queues().call(wide, wide.parts().get(1), toSources));
    cluster.simulation.runFor(2_000);
    cancelRedrive(7);
    cluster.simulation.runFor(3_000);
    assertThat(latestRedrive().status()).isEqualTo(Redrive.Status.FAILED_NO_SOURCE);

    assertThat(
            cluster.<Optional<Redrive>>on(2, node -> WideRedrives.cancel(node.queues(), wide, 7)))
        .isPresent();
  }

  @Test
  void cancellationFindsNoTaskThatHadFailedByItself() {
    send(1, 1);
    var toSources = new WideRedrives.Order(7, 0, null, 0);
    cluster.on(1, node -> WideRedrives.start(node.queues(), wide, toSources));
    cluster.simulation.runFor(5_000);

    assertThat(
            cluster.<Optional<Redrive>>on(2, node -> WideRedrives.cancel(node.queues(), wide, 7)))
        .isEmpty();
  }

  @Test
  @KnownBug("A retried start of a move task can begin a second task")
  void retriedStartTakesNoNewerMessageAfterTenOtherTasks() {
    for (long id = 1; id <= 11; id++) {
      assertThat(startRedrive(id, 0)).isTrue();
      cluster.simulation.runFor(5_000);
    }
    send(0, 3);

    assertThat(startRedrive(1, 0)).isTrue();

    cluster.simulation.runFor(5_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  private List<Redrive> tasksOfPart(int index) {
    var part = wide.parts().get(index);
    return cluster.on(1, node -> node.queues().call(wide, part, new Call.ListRedrives())).tasks();
  }

  private void cancelRedrive(long id) {
    cluster.<Optional<Redrive>>on(1, node -> WideRedrives.cancel(node.queues(), wide, id));
  }

  private static Queues holdingStarts(Queues real, int fromPart, CompletableFuture<Void> until) {
    return new Queues() {
      @Override
      public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
        return call instanceof Call.StartRedrive && queue.parts().indexOf(part) >= fromPart
            ? until.thenCompose(_ -> real.call(queue, part, call))
            : real.call(queue, part, call);
      }
    };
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
