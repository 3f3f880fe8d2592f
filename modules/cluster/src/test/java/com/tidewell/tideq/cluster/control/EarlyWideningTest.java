package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large queue is widened before it falls behind, and a small one's bad moment widens nothing. */
class EarlyWideningTest {
  private static final int NODES = 9;
  private static final int STEPS_PER_SECOND = 10;

  /** The sends a second that one node can lead. */
  private static final int CAPACITY = 8_500;

  private final TestCluster cluster = new TestCluster(92, NODES, 2 * NODES);
  private final Call.Outgoing repeat = cluster.sendOf("load").messages().getFirst();
  private final Map<String, Queue> routes = new TreeMap<>();
  private IntFunction<List<Call.Outgoing>> messages = count -> Collections.nCopies(count, repeat);
  private int capacity = CAPACITY;

  /** The most that any node was offered. */
  private int mostLed;

  @BeforeEach
  void settle() {
    routes.put("jobs", cluster.create(1, "jobs"));
    cluster.simulation.runFor(15_000);
  }

  /** Each node reports the load of what it leads. */
  private void offer(Map<String, Integer> perSecond, int seconds) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      var led = new HashMap<Integer, Integer>();
      new TreeMap<>(perSecond)
          .forEach((name, rate) -> {
            var route = routes.compute(name, (_, _) -> cluster.lookUp(1, name));
            int ofPart = rate / route.parts().size();
            for (var part : route.parts()) {
              led.merge(cluster.leader(part.shard()), ofPart, Integer::sum);
              var call = new Call.Send(messages.apply(Math.max(1, ofPart / STEPS_PER_SECOND)));
              var _ = cluster.begin(1, node -> node.queues().call(route, part, call));
            }
          });
      mostLed = Math.max(mostLed, Collections.max(led.values()));
      for (int id : cluster.running())
        cluster.process(id).setLoad(Math.min(1, (double) led.getOrDefault(id, 0) / capacity));
      cluster.simulation.runFor(1000 / STEPS_PER_SECOND);
    }
  }

  private void offer(int perSecond, int seconds) {
    offer(Map.of("jobs", perSecond), seconds);
  }

  private int width() {
    return cluster.lookUp(1, "jobs").parts().size();
  }

  @Test
  void aQueueThatRampsUpIsWidenedBeforeItsLeaderIsFull() {
    for (int second = 1; second <= 30; second++) offer(13_000 * second / 30, 1);

    assertThat(width()).isEqualTo(NODES);
    assertThat(mostLed).isLessThan(CAPACITY);
  }

  @Test
  void aStepBeyondItsShardIsMetInSeconds() {
    offer(10, 2);
    offer(10_000, 6);

    assertThat(width()).isEqualTo(NODES);
  }

  @Test
  void aLargeQueueWhoseLeaderHasNoReserveIsWidenedAsTheStatusAdvises() {
    capacity = 7_000;
    offer(4_300, 10);
    var advice = cluster.status(2).busyQueues();
    assertThat(width()).isEqualTo(1);

    offer(4_300, 25);

    assertThat(advice).singleElement().matches(busy -> busy.advisedWidth() == width());
    assertThat(cluster.status(2).busyQueues()).isEmpty();
  }

  @Test
  void theStatusNamesNoQueueWhosePartsBearThatLoadThoughItCouldBeWider() {
    capacity = 7_000;
    routes.put(
        "jobs",
        cluster.on(
            1,
            node -> node.directory().update(TestCluster.ACCOUNT, "jobs", old -> old.withWidth(3))));

    offer(4_300, 10);

    assertThat(cluster.status(2).busyQueues()).isEmpty();
    assertThat(width()).isEqualTo(3);
  }

  @Test
  void aQueueThatOutgrowsItsNewWidthIsWidenedAgainAtOnce() {
    cluster.on(1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(2)));

    offer(14_000, 8);

    assertThat(cluster.lookUp(1, "jobs").formerWidths()).containsExactly(1, 2);
  }

  @Test
  void aWeakLeaderThatServesLittleWhileSendsWaitIsRelievedInSeconds() {
    capacity = 3_000;
    var large = cluster.sendOf("x".repeat(1_000)).messages().getFirst();
    messages = count -> Collections.nCopies(count, large);

    offer(3_000, 8);

    assertThat(width()).isGreaterThan(1);
  }

  @Test
  void aVeryLargeQueueIsWidenedThoughItsThreadIsUnderHalfBusy() {
    capacity = 2 * CAPACITY;
    offer(6_500, 8);

    assertThat(width()).isEqualTo(NODES);
  }

  @Test
  void aLargeRateThatLeavesItsLeaderAReserveLeavesItNarrow() {
    capacity = 10 * CAPACITY;
    offer(10_000, 45);

    assertThat(width()).isEqualTo(1);
  }

  @Test
  void burstsOfASecondLeaveItNarrow() {
    for (int burst = 0; burst < 8; burst++) {
      offer(20_000, 1);
      offer(100, 4);
    }

    assertThat(width()).isEqualTo(1);
  }

  @Test
  void aBulkLoadLeavesItNarrow() {
    messages =
        count ->
            IntStream.range(0, count)
                .mapToObj(_ -> cluster.sendOf("x").messages().getFirst())
                .toList();
    offer(6_000, 12);

    assertThat(width()).isEqualTo(1);
  }

  @Test
  void theRushAfterAnOutageLeavesItNarrow() {
    int shard = TestCluster.shardOf(cluster.lookUp(1, "jobs"));
    var away = cluster.hosts(shard).stream().filter(id -> id != 1).limit(2).toList();
    away.forEach(id -> cluster.process(id).pause());
    cluster.simulation.runFor(20_000);
    away.forEach(id -> cluster.process(id).resume());

    offer(CAPACITY, 12);

    assertThat(width()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"diskFull", "diskStalledMillis"})
  void retriesAtDisksThatTakeNothingAndTheRushAfterwardsLeaveItNarrow(String vital) {
    var hosts = cluster.hosts(TestCluster.shardOf(cluster.lookUp(1, "jobs")));
    hosts.forEach(id -> cluster.node(id).shareVitals(() -> new TreeMap<>(Map.of(vital, 5_000L))));
    offer(CAPACITY, 40);
    hosts.forEach(id -> cluster.node(id).shareVitals(TreeMap::new));

    offer(CAPACITY, 12);

    assertThat(width()).isEqualTo(1);
  }
}
