package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes of a wide queue that meet a part whose shard is down. */
class PartDownTest {
  private final TestCluster cluster = new TestCluster(71, 3, 6);
  private final Queue wide =
      cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", SETTINGS.withWidth(2)));
  private final List<Call.Outgoing> messages =
      IntStream.range(0, 60)
          .mapToObj(i -> cluster.sendOf("job " + i).messages().getFirst())
          .toList();

  private static QueueSettings tag(QueueSettings old) {
    return old.with(draft -> draft.tags.put("team", "billing"));
  }

  private void stop(Part part) {
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(part.shard())));
  }

  /** A node that does not lead the part, since its own calls would still arrive there. */
  private int awayFrom(Part part) {
    return cluster.leader(part.shard()) % 3 + 1;
  }

  private CompletableFuture<Queue> change(int id, UnaryOperator<QueueSettings> change) {
    return cluster.begin(id, node -> node.directory().update(ACCOUNT, "jobs", change));
  }

  /** The part answers the change's first question, and fails before it is told. */
  private void stopAmid(Part part, UnaryOperator<QueueSettings> change) {
    int id = awayFrom(part);
    var directory = cluster.node(id).backend(1).directory();
    cluster.simulation.runFor(1_000);
    long revision = directory.revision();
    var outcome = change(id, change);
    cluster.simulation.runUntil(() -> directory.revision() > revision);
    stop(part);
    assertThat(cluster.refusal(outcome)).isEqualTo(Refusal.UNAVAILABLE);
  }

  private List<Call.Outgoing> acknowledged(int id, Queue route) {
    var sends =
        messages.stream()
            .map(message ->
                cluster.begin(
                    id,
                    node ->
                        WideCalls.send(
                            node.queues(), route, route.partFor(message.key()), List.of(message))))
            .toList();
    cluster.simulation.runFor(2_000);
    return IntStream.range(0, sends.size())
        .filter(i -> sends.get(i).state() == Future.State.SUCCESS)
        .mapToObj(messages::get)
        .toList();
  }

  private List<Call.Outgoing> thoseOf(Part part) {
    return messages.stream().filter(message -> wide.partFor(message.key()).equals(part)).toList();
  }

  @Test
  void aChangeOrDeletionThatFindsAPartDownIsNotBegun() {
    int id = awayFrom(wide.parts().getLast());
    stop(wide.parts().getLast());

    assertThat(cluster.refusal(change(id, PartDownTest::tag))).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.refusal(id, node -> node.directory().delete(ACCOUNT, "jobs")))
        .isEqualTo(Refusal.UNAVAILABLE);

    for (int each : cluster.running()) assertThat(cluster.lookUp(each, "jobs")).isEqualTo(wide);
  }

  @Test
  void theOtherPartServesIfOneFailsAmidAChangeWhichIsNotShownUntilBothHaveIt() {
    int id = awayFrom(wide.parts().getFirst());
    stopAmid(wide.parts().getFirst(), PartDownTest::tag);

    var route = cluster.lookUp(id, "jobs");
    assertThat(route.version()).isGreaterThan(wide.version());
    assertThat(acknowledged(id, route)).isEqualTo(thoseOf(wide.parts().getLast()));
    assertThat(cluster.refusal(id, node -> node.directory().whenPartsFollow(route)))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster.feedAll();
    cluster.simulation.runFor(5_000);
    assertThat(acknowledged(id, route)).isEqualTo(messages);
    assertThat(cluster.<Queue>on(id, node -> node.directory().whenPartsFollow(route)))
        .isEqualTo(route);
  }

  /**
   * A send with no ID keeps away from silent parts, and asks which they are as it gets its route.
   */
  @Test
  void onlyThePartThatMissedAChangeIsSilentForTheFirstCalls() {
    int id = awayFrom(wide.parts().getLast());
    stopAmid(wide.parts().getLast(), PartDownTest::tag);

    assertThat(silentAsTheRouteIsGiven(id)).containsExactly(false, true);
  }

  @Test
  void soAreAddedPartsThatWaitForTheFirst() {
    int id = awayFrom(wide.parts().getFirst());
    stopAmid(wide.parts().getFirst(), old -> old.withWidth(4));

    assertThat(silentAsTheRouteIsGiven(id)).containsExactly(true, false, true, true);
  }

  private List<Boolean> silentAsTheRouteIsGiven(int id) {
    return cluster.on(
        id,
        node ->
            node.directory()
                .queue(ACCOUNT, "jobs")
                .thenApply(route -> route.parts().stream().map(node.calls()::isSilent).toList()));
  }

  @Test
  void aWideningThatOnePartMissesStopsOnlyThatPartsKeysAndDoublesNone() {
    int id = awayFrom(wide.parts().getLast());
    stopAmid(wide.parts().getLast(), old -> old.withWidth(4));

    var route = cluster.lookUp(id, "jobs");
    assertThat(route.parts()).hasSize(4);
    assertThat(acknowledged(id, route)).isEqualTo(thoseOf(wide.parts().getFirst()));
    assertThat(acknowledged(id, wide)).isEmpty();

    assertEachIsStoredOnceAfterTheOutage(id, route);
  }

  @Test
  void addedPartsServeIfTheFirstFailsAmidALaterChangeAndItsLookUpsEndOnTime() {
    var first = wide.parts().getFirst();
    int id = awayFrom(first);
    var wider = cluster.finish(change(id, old -> old.withWidth(4)));
    stopAmid(first, PartDownTest::tag);

    assertThat(cluster.finish(countLastPart(id)).visible()).isZero();

    cluster.simulation.runFor(360_000);
    assertThat(acknowledged(id, cluster.lookUp(id, "jobs")))
        .isEqualTo(
            messages.stream().filter(each -> !wider.partFor(each.key()).equals(first)).toList());
  }

  @Test
  void addedPartsWaitWhileTheFirstMayStillConfirmTheNarrowRoute() {
    int id = awayFrom(wide.parts().getFirst());
    stopAmid(wide.parts().getFirst(), old -> old.withWidth(4));

    assertThat(cluster.refusal(countLastPart(id))).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void partsOfASettledWideningServeIfTheFirstFailsAmidTheNext() {
    int id = awayFrom(wide.parts().getFirst());
    var settled = cluster.finish(change(id, old -> old.withWidth(3))).parts().getLast();
    stopAmid(wide.parts().getFirst(), old -> old.withWidth(4));
    var route = cluster.lookUp(id, "jobs");

    var count = cluster.begin(id, node -> node.queues().call(route, settled, new Call.Count()));
    cluster.simulation.runUntil(count::isDone);

    assertThat(count).isCompleted();
    assertThat(cluster.refusal(countLastPart(id))).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void andTheyDoubleNoSendOfAnyWidth() {
    int id = awayFrom(wide.parts().getFirst());
    assertThat(acknowledged(id, wide)).isEqualTo(messages);
    cluster.finish(change(id, old -> old.withWidth(3)));
    stopAmid(wide.parts().getFirst(), old -> old.withWidth(4));
    var route = cluster.lookUp(id, "jobs");

    assertThat(acknowledged(id, route))
        .isEqualTo(
            thoseOf(wide.parts().getLast()).stream()
                .filter(each -> !route.partFor(each.key()).equals(route.parts().getLast()))
                .toList());

    assertEachIsStoredOnceAfterTheOutage(id, route);
  }

  private void assertEachIsStoredOnceAfterTheOutage(int id, Queue route) {
    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(acknowledged(id, route)).isEqualTo(messages);
    assertThat(
            cluster.<Reply.Counts>on(id, node -> WideCalls.count(node.queues(), route)).visible())
        .isEqualTo(messages.size());
  }

  private CompletableFuture<Reply.Counts> countLastPart(int id) {
    var route = cluster.lookUp(id, "jobs");
    return cluster.begin(
        id, node -> node.queues().call(route, route.parts().getLast(), new Call.Count()));
  }

  @Test
  void sendsStopLookingInAFirstPartThatIsDownOnceItCanHoldNoneOfTheirKeys() {
    var first = wide.parts().getFirst();
    int id = awayFrom(first);
    var wider = cluster.finish(change(id, old -> old.withWidth(4)));
    stop(first);

    cluster.simulation.runFor(360_000);

    assertThat(acknowledged(id, cluster.lookUp(id, "jobs")))
        .isEqualTo(
            messages.stream().filter(each -> !wider.partFor(each.key()).equals(first)).toList());
  }
}
