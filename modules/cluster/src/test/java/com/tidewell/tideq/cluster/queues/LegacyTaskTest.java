package com.tidewell.tideq.cluster.queues;

import static com.tidewell.tideq.api.Reply.Started.Decision.BUSY;
import static com.tidewell.tideq.api.Reply.Started.Decision.STARTED;
import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.TestTasks;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Move tasks that a gateway of version 6 starts, as a copy on each part. */
class LegacyTaskTest {
  private final TestCluster cluster = TestCluster.unfinalized(72, 3, 6);
  private final Queue wide =
      cluster.on(1, node -> node.directory().create(ACCOUNT, "wide", SETTINGS.withWidth(2)));
  private final Queue target = cluster.create(1, "target");
  private final TestTasks tasks = new TestTasks(cluster, 2, wide);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskWhoseGatewayStoppedAfterTheFirstPartDrainsThemAll(boolean firstLeaderDies) {
    send(1, 5, "old");
    startOn(0, 0, 5);
    if (firstLeaderDies) {
      int leader = cluster.leader(wide.parts().getFirst().shard());
      cluster.kill(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(15_000);

    assertThat(copies()).map(Redrive::status).containsExactly(Status.COMPLETED, Status.COMPLETED);
    assertThat(cluster.drain(1, target)).hasSize(5);
  }

  @Test
  void cancellationThatOvertakesTheStartOnAPartStopsItToo() {
    send(1, 20, "old");
    on(1, new Call.CancelRedrive(7, /* barsStart= */ true));

    startOn(1, 0, 20);

    cluster.simulation.runFor(5_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startThatIsHeldUpWhileManyMoreTasksBeginDoesNotRunAgain(int part) {
    for (long id = 7; id < 30; id++) {
      var start = new Redrive.Start(0, 0, 2, "target", id - 1);
      on(0, new Call.StartRedrive(id, target.parts().getFirst(), 0, 0, start));
      cluster.simulation.runFor(1_200);
    }
    assertThat(tasks.list()).hasSize(23);
    send(part, 3, "new");

    startOn(part, 0, 3);

    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @Test
  void runningTaskEndsAtItsRateAfterFinalizingAndKeepsNewOnesOutUntilThen() {
    send(1, 30, "old");
    startOn(0, 2, 30);
    startOn(1, 2, 30);
    send(0, 3, "new");
    send(1, 3, "new");
    cluster.simulation.runFor(3_000);

    cluster.finalizeUpgrade();
    cluster.simulation.runFor(2_000);
    assertThat(copies()).map(Redrive::status).containsExactly(Status.COMPLETED, Status.RUNNING);
    assertThat(tasks.start(8, target, 0)).isEqualTo(BUSY);
    assertThat(tasks.start(7, target, 0)).as("a retry").isEqualTo(STARTED);

    cluster.simulation.runFor(20_000);
    assertThat(copies().getLast())
        .returns(Status.COMPLETED, Redrive::status)
        .returns(30L, Redrive::moved);
    assertThat(cluster.drain(1, target)).hasSize(30).containsOnly("old");

    assertThat(tasks.start(9, target, 0)).isEqualTo(STARTED);
    cluster.simulation.runFor(2_000);
    assertThat(tasks.list()).map(Redrive::id).containsExactly(9L, 7L);
    assertThat(cluster.drain(1, target)).hasSize(6).containsOnly("new");
  }

  @Test
  void cancelledTaskCountsWhatHasArrived() {
    send(0, 20, "old");
    send(1, 20, "old");
    startOn(0, 4, 40);
    startOn(1, 4, 40);
    cluster.simulation.runFor(3_000);

    for (int part = 0; part < 2; part++) on(part, new Call.CancelRedrive(7));

    cluster.simulation.runFor(2_000);
    var whole = copies().stream().reduce(Redrive::plus).orElseThrow();
    assertThat(whole.status()).isEqualTo(Status.CANCELLED);
    assertThat(whole.moved()).isBetween(10L, 14L);
    assertThat(cluster.drain(1, target)).hasSize((int) whole.moved());
  }

  private void send(int part, int messages, String body) {
    for (int i = 0; i < messages; i++) on(part, cluster.sendOf(body));
  }

  private void startOn(int part, int perSecond, long inAllParts) {
    var start = new Redrive.Start(0, part, 2, "target");
    on(part, new Call.StartRedrive(7, target.parts().getFirst(), perSecond, inAllParts, start));
  }

  private void on(int part, Call<?> call) {
    cluster.on(1, node -> node.queues().call(wide, wide.parts().get(part), call));
  }

  private List<Redrive> copies() {
    List<Reply.Redrives> parts =
        cluster.on(1, node -> WideCalls.onEveryPart(node.queues(), wide, new Call.ListRedrives()));
    return parts.stream().flatMap(part -> part.find(7).stream()).toList();
  }
}
