package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideningTest {
  private record Place(Part part, long sequence) {}

  private final TestCluster cluster = new TestCluster(71, 3, 6);
  private final Queue narrow = cluster.create(1, "jobs");
  private final List<Call.Outgoing> messages =
      IntStream.range(0, 60)
          .mapToObj(i -> cluster.sendOf("job " + i).messages().getFirst())
          .toList();

  @CanIgnoreReturnValue
  private Queue widen(int width) {
    return cluster.on(
        1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(width)));
  }

  @CanIgnoreReturnValue
  private List<Place> send(Queue route, List<Call.Outgoing> some) {
    return some.stream()
        .map(message -> {
          var part = route.partFor(message.key());
          Place place =
              cluster.on(
                  2,
                  node ->
                      WideCalls.send(node.queues(), route, part, List.of(message))
                          .thenApply(sent -> new Place(sent.part(0, part), sent.sequence(0))));
          return place;
        })
        .toList();
  }

  private long visible(Queue route) {
    return cluster.<Reply.Counts>on(3, node -> WideCalls.count(node.queues(), route)).visible();
  }

  private void purge(Queue route, long key) {
    cluster.on(3, node -> WideCalls.purge(node.queues(), route, new DedupKey(key, key, 0)));
  }

  @Test
  void partsGetSubjectsShardsAndLeadersOfTheirOwn() {
    var parts = widen(3).parts();

    assertThat(parts.getFirst()).isEqualTo(narrow.parts().getFirst());
    assertThat(parts)
        .extracting(part -> cluster.leader(part.shard()))
        .containsExactlyInAnyOrder(1, 2, 3);
    assertThat(widen(6).parts()).extracting(Part::shard).doesNotHaveDuplicates();
    assertThat(widen(64).parts()).extracting(Part::subject).hasSize(64).doesNotHaveDuplicates();
  }

  @Test
  void resendsFindTheirOriginalsAcrossTwoWidenings() {
    var places = new ArrayList<>(send(narrow, messages.subList(0, 20)));
    places.addAll(send(widen(2), messages.subList(20, 40)));
    var wide = widen(5);
    places.addAll(send(wide, messages.subList(40, 60)));

    cluster.simulation.runFor(290_000);

    assertThat(send(cluster.lookUp(2, "jobs"), messages)).isEqualTo(places);
    assertThat(visible(wide)).isEqualTo(60);
    assertThat(places.stream().map(Place::part).distinct()).hasSize(5);
  }

  @Test
  void lookUpsEndAfterOneDedupWindow() {
    widen(4);

    cluster.simulation.runFor(315_000);
    assertThat(cluster.lookUp(2, "jobs").formerWidths()).containsExactly(1);

    cluster.simulation.runFor(30_000);
    assertThat(cluster.lookUp(2, "jobs").formerWidths()).isEmpty();
  }

  @Test
  void theEndOfLookUpsWaitsForAPartThatIsDownAndStopsNoOther() {
    var wide = widen(2);
    int port = Ports.shard(wide.parts().getLast().shard());
    cluster.running().forEach(id -> cluster.starvePort(id, port));

    cluster.simulation.runFor(345_000);
    cluster.send(2, cluster.lookUp(2, "jobs"), "job");

    cluster.feedAll();
    cluster.simulation.runFor(30_000);
    assertThat(cluster.lookUp(2, "jobs").formerWidths()).isEmpty();
  }

  @Test
  void narrowRouteCanNeitherSendNorCountNorWait() {
    var poll = cluster.poll(2, narrow, 20_000);
    cluster.simulation.runFor(100);

    widen(2);

    assertThat(cluster.refusal(poll)).isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.refusal(cluster.call(2, narrow, cluster.sendOf("late"))))
        .isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.refusal(cluster.call(2, narrow, new Call.Count())))
        .isEqualTo(Refusal.STALE_ROUTE);
  }

  @Test
  void lateCopyOfANarrowPurgeSparesTheNewParts() {
    purge(narrow, 1);
    var wide = widen(4);
    send(wide, messages);

    purge(wide, 1);
    assertThat(visible(wide)).isEqualTo(60);

    purge(wide, 2);
    assertThat(visible(wide)).isZero();
  }

  @Test
  void statusNamesAQueueUntilItIsWideEnough() {
    assertThat(busyUnderLoad(narrow)).as("while its leader has time to spare").isEmpty();

    cluster.running().forEach(id -> cluster.process(id).setLoad(0.6));
    assertThat(busyUnderLoad(narrow))
        .singleElement()
        .satisfies(busy -> {
          assertThat(busy.name()).isEqualTo("jobs");
          assertThat(busy.sendsPerSecond()).isBetween(3_500L, 4_500L);
          assertThat(busy.advisedWidth()).isEqualTo(3);
        });
    assertThat(busyUnderLoad(widen(3))).isEmpty();
  }

  private List<ClusterStatus.BusyQueue> busyUnderLoad(Queue route) {
    var same = new Call.Send(messages.subList(0, 40));
    for (int i = 0; i < 700; i++) {
      var part = route.parts().get(i % route.parts().size());
      var _ = cluster.begin(1, node -> node.queues().call(route, part, same));
      cluster.simulation.runFor(10);
    }
    return cluster.status(2).busyQueues();
  }
}
