package com.tidewell.tideq.queue.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.topic.CopyCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CensusTest {
  private final SimulatedShards shards = new SimulatedShards(1);

  @Test
  void aSlowWorkersLapsedLeaseAndRefusedReceiptCountAgainstItsQueueAlone() {
    var slow = shards.queueOn(0, SimulatedShards.STANDARD);
    var healthy = shards.queueOn(0, SimulatedShards.STANDARD);
    slow.send("invoice");
    healthy.send("ping");
    healthy.delete(healthy.receiveOne(1));
    var first = slow.receiveOne(1);
    shards.simulation.runFor(2_000);
    slow.delete(slow.receiveOne(30));
    slow.delete(first);

    shards.simulation.runFor(3_000);
    var census = census(shards.leader(0));
    assertThat(census.queues())
        .containsExactly(new Figures(slow.part.subject(), 1, 0, 0, 0, 0, 0, 1, 1, 0, 2, 1, 0));
    assertThat(census(shards.leader(0) % 3 + 1))
        .isEqualTo(new Census(List.of(), 0, 0, 0, new CopyCounts.Totals(0, 0, 0)));
  }

  @Test
  void onlyLiveMessagesInTheLastFifthOfTheirRetentionAreNearingIt() {
    var queue = shards.queueOn(0, new Rules(false, 100, 1_000, null));
    queue.send("held", "done", "waiting");
    queue.receiveOne(600);
    queue.delete(queue.receiveOne(600));
    shards.simulation.runFor(70_000);
    queue.send("young");
    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isZero();

    shards.simulation.runFor(15_000);
    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isEqualTo(2);
  }

  @Test
  void aMessageThatWillExpireWhileItIsDelayedIsNearingItToo() {
    var queue = shards.queueOn(0, new Rules(false, 100, 1_000, null));
    queue.sendDelayed("never seen", 600);
    shards.simulation.runFor(70_000);
    queue.sendDelayed("young", 600);

    shards.simulation.runFor(15_000);

    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isEqualTo(1);
  }

  @Test
  void aMessageWhoseLongDelayHasJustEndedIsNotNearingIt() {
    var queue = shards.queueOn(0, new Rules(false, 1_100, 1_000, null));
    queue.send("old");
    queue.sendDelayed("just due", 1_000);

    shards.simulation.runFor(1_005_000);

    assertThat(queue.tally().visible()).isEqualTo(2);
    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isEqualTo(1);
  }

  @Test
  void longDelaysAmongManyGoneMessagesAreYoungWhenTheyEnd() {
    var queue = shards.queueOn(0, new Rules(false, 1_100, 10_000, null));
    var dead = shards.queueOn(1, SimulatedShards.STANDARD);
    queue.deadLetterTo(dead.part, 1);
    shards.nodes.powerCut(3);
    queue.sendAll(
        IntStream.range(0, 4_000)
            .mapToObj(n -> queue.outgoing("m", n % 2 == 0 ? 1_000 : 0, 0))
            .toList());
    for (int i = 0; i < 1_000 && queue.tally().visible() > 0; i++) queue.receive(10, 0);

    shards.simulation.runFor(1_005_000);

    long ageMillis = queue.call(new Call.Count()).oldestAgeMillis();
    var figures = census(shards.leader(0)).queues().getFirst();
    assertAll(
        () -> assertThat(queue.tally().visible()).isEqualTo(2_000),
        () -> assertThat(ageMillis).isLessThan(100_000),
        () -> assertThat(figures.nearingRetention()).isZero());
  }

  @Test
  void manyLongDelaysThatEndAmongOldMessagesAreNotCountedWithThem() {
    var queue = shards.queueOn(0, new Rules(false, 1_100, 10_000, null));
    queue.sendAll(
        IntStream.range(0, 6_000)
            .mapToObj(n -> queue.outgoing("m", n % 3 == 1 ? 0 : 1_000, 0))
            .toList());

    shards.simulation.runFor(1_005_000);

    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isEqualTo(2_000);
  }

  /** They share the shard's steps, so each takes as long as one would in a far deeper queue. */
  @Test
  void endedLongDelaysAreYoungHoweverLongTheyTakeToSort() {
    var queue = shards.queueOn(0, new Rules(false, 1_100, 10_000, null));
    queue.sendAll(
        IntStream.range(0, 6_000)
            .mapToObj(n -> queue.outgoing("m", n % 2 == 0 ? 0 : 1_000, 0))
            .toList());
    shards.simulation.runFor(1_005_000);
    var taken = new ArrayList<Census>();

    for (int i = 0; i < 500; i++) shards.local(shards.leader(0), 0).engine().census(taken::add);
    shards.simulation.runUntil(() -> taken.size() == 500);

    assertThat(taken.stream().map(each -> each.queues().getFirst().nearingRetention()).distinct())
        .containsExactlyInAnyOrder(3_000L, Figures.UNKNOWN);
    assertThat(census(shards.leader(0)).queues().getFirst().nearingRetention()).isEqualTo(3_000);
  }

  @Test
  void aPurgeOfLongDelaysIsNoExpiry() {
    var queue = shards.queueOn(0, new Rules(false, 60, 1_000, null));
    queue.sendDelayed("tomorrow", 86_400);
    shards.simulation.runFor(70_000);

    queue.purge();

    assertThat(census(shards.leader(0)).expiredMessages()).isZero();
  }

  @Test
  void messagesThatExpireAreCountedAndThoseDeletedOrPurgedAreNot() {
    var queue = shards.queueOn(0, new Rules(false, 60, 1_000, null));
    queue.send("held", "done", "waiting");
    queue.receiveOne(600);
    queue.delete(queue.receiveOne(600));
    shards.simulation.runFor(40_000);
    queue.send("purged");
    shards.simulation.runFor(30_000);
    queue.purge();

    var census = census(shards.leader(0));
    assertThat(census.expiredMessages()).isEqualTo(2);
    assertThat(census.queues().getFirst().expiredMessages()).isEqualTo(2);
  }

  @Test
  void aCensusThatTakesSeveralTurnsMissesNoQueue() {
    for (int i = 0; i < 300; i++) shards.queueOn(0, SimulatedShards.STANDARD).send("job");
    assertThat(census(shards.leader(0)).queues()).hasSize(300).doesNotHaveDuplicates();
  }

  private Census census(int node) {
    var taken = new AtomicReference<Census>();
    shards.local(node, 0).engine().census(taken::set);
    shards.simulation.runFor(100);
    return taken.get();
  }

  @Test
  void anExpiryThatCommitsUnderTheNextLeaderIsCounted() {
    var queue = shards.queueOn(0, new Rules(false, 60, 1_000, null));
    queue.send("old", "older");
    shards.simulation.runFor(59_000);
    int old = shards.leader(0);
    // The followers write the entry only after their leader has died.
    for (int node : shards.nodes.followers(SimulatedShards.stateGroup(0)))
      shards.nodes.disk(node).stall(2_500);
    shards.simulation.runFor(2_400);
    shards.nodes.powerCut(old);
    shards.simulation.runFor(5_000);

    assertThat(queue.tally().visible()).isZero();
    assertThat(census(shards.leader(0)).expiredMessages()).isEqualTo(2);
  }
}
