package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Soon after a widening, only the calls that a former part may know are looked up there. */
class FormerKeysTest {
  private static final int GATEWAY = 2;

  private TestCluster cluster = new TestCluster(71, 3, 6);
  private Queue queue = cluster.create(1, "jobs");

  /** First attempts from clocks that are right, slow and fast, and then the other kinds of key. */
  static long[] tags(long seconds) {
    return new long[] {
      AttemptTag.first(seconds),
      AttemptTag.first(seconds - 800),
      AttemptTag.first(seconds + 800),
      AttemptTag.ANY,
      AttemptTag.RETRY,
      AttemptTag.NAMED,
      AttemptTag.doubtful(1, 5),
      AttemptTag.repeatable(1, seconds, 6)
    };
  }

  @Test
  void everyKindOfResendFindsItsOriginalAcrossThreeWidenings() {
    var keys = new ArrayList<DedupKey>();
    var places = new ArrayList<WideCalls.Place>();
    for (int width : List.of(2, 3, 6)) {
      for (long tag : tags(cluster.node(1).backend(0).loop().wallMillis() / 1000)) {
        var some = newKeys(8, tag);
        keys.addAll(some);
        places.addAll(send(some));
      }
      widen(width);
      awaitFilters();

      assertThat(send(keys)).isEqualTo(places);
    }
    var counts = cluster.<Reply.Counts>on(1, node -> WideCalls.count(node.queues(), queue));
    assertThat(counts.visible()).isEqualTo(keys.size());
  }

  @Test
  void aRetriedReceiveIsRememberedAndOthersAreNot() {
    cluster.finish(
        cluster.call(1, queue, new Call.Receive(1, 600, 0, 7, true, Allowance.ANY, false, 2)));
    widen(4);
    awaitFilters();

    assertThat(mayRemember(7)).isTrue();
    assertThat(mayRemember(8)).isFalse();
  }

  @Test
  void aRetrysKeyIsRememberedAfterItHasLeftTheWindow() {
    var keys = newKeys(20, AttemptTag.RETRY);
    var places = send(keys);
    cluster.simulation.runFor(400_000);
    widen(4);
    awaitFilters();

    assertThat(send(keys)).isEqualTo(places);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterOfSeveralPagesHasEveryKeyWhateverBecomesOfItsLeader(boolean killsLeader) {
    int shard = TestCluster.shardOf(queue);
    if (cluster.leader(shard) != 1) cluster.passLead(shard, 1);
    var keys = newKeys(200_000, AttemptTag.ANY);
    for (var some : Lists.partition(keys, 500))
      cluster.finish(cluster.call(1, queue, new Call.Send(messages(some))));
    widen(4);
    var budget = cluster.node(GATEWAY).dedupBudget();
    long before = budget.usedBytes();
    while (budget.usedBytes() < before + 256_000) {
      var _ = lookUpsPerThousand();
      cluster.simulation.runUntil(after(100, () -> budget.usedBytes() >= before + 256_000));
    }
    if (killsLeader) cluster.kill(1);
    awaitFilters();

    assertThat(count(keys, key -> !queues().mayRemember(queue, 0, key.high()))).isZero();
  }

  @Test
  void aFewCallsAreNotWorthALargeFilter() {
    for (var some : Lists.partition(newKeys(50_000, AttemptTag.ANY), 500))
      cluster.finish(cluster.call(1, queue, new Call.Send(messages(some))));
    widen(4);

    for (int call = 0; call < 10; call++) {
      assertThat(mayRemember(call)).isTrue();
      cluster.simulation.runFor(1_000);
    }
    awaitFilters();
  }

  @Test
  void aClusterThatIsNotFinalizedLooksEveryMovedKeyUp() {
    cluster = TestCluster.unfinalized(71, 3, 6);
    queue = cluster.create(1, "jobs");
    widen(4);
    for (int second = 0; second < 5; second++) {
      assertThat(lookUpsPerThousand()).isGreaterThan(700);
      cluster.simulation.runFor(1_000);
    }

    cluster.finalizeUpgrade();
    awaitFilters();
  }

  @Test
  void aFilterIsChargedAndGivenBack() {
    widen(4);
    awaitFilters();
    assertThat(cluster.node(GATEWAY).dedupBudget().usedBytes()).isPositive();

    cluster.simulation.runFor(345_000);

    assertThat(cluster.running()).allMatch(id -> cluster.node(id).dedupBudget().usedBytes() == 0);
  }

  @Test
  void aFilterEndsWithItsLeaseAndNoneIsMadeWhileKeysMayBeLost() {
    cluster = new TestCluster(71, 5, 2);
    queue = cluster.queueOnEachShard(1).getLast();
    widen(2);
    awaitFilters();
    cluster.wipe(4);
    cluster.wipe(5);
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);
    assertThat(mayRemember(1)).isTrue();

    cluster.on(2, node -> node.admin().acceptLoss(1, Set.of()));
    for (int second = 0; second < 60; second++) {
      assertThat(lookUpsPerThousand()).isGreaterThan(400);
      cluster.simulation.runFor(1_000);
    }

    var key =
        newKeys(20, AttemptTag.ANY).stream()
            .filter(each -> Queue.partIndex(each.low(), 2) == 1)
            .findFirst()
            .orElseThrow();
    assertThat(cluster.refusal(beginSend(key))).isEqualTo(Refusal.KEY_MAY_BE_LOST);
  }

  private BooleanSupplier after(long millis, BooleanSupplier sooner) {
    long endMillis = cluster.simulation.nowMillis() + millis;
    return () -> sooner.getAsBoolean() || cluster.simulation.nowMillis() >= endMillis;
  }

  private void widen(int width) {
    String name = queue.name();
    queue =
        cluster.on(1, node -> node.directory().update(ACCOUNT, name, old -> old.withWidth(width)));
  }

  /** Three in four would be looked up at width 4. */
  private void awaitFilters() {
    cluster.eventually(5_000, 100, () -> lookUpsPerThousand() < 20);
  }

  private long lookUpsPerThousand() {
    return count(
        newKeys(1_000, AttemptTag.ANY),
        key -> WideCalls.formerHolders(queues(), queue, key.high(), key.low()) != 0);
  }

  private boolean mayRemember(long key) {
    return cluster.on(
        GATEWAY,
        node -> CompletableFuture.completedFuture(node.queues().mayRemember(queue, 0, key)));
  }

  private Queues queues() {
    return cluster.node(GATEWAY).backend(0).queues();
  }

  private long count(List<DedupKey> keys, Predicate<DedupKey> test) {
    return cluster.on(
        GATEWAY, _ -> CompletableFuture.completedFuture(keys.stream().filter(test).count()));
  }

  private List<DedupKey> newKeys(int count, long tag) {
    var random = cluster.simulation.random();
    return IntStream.range(0, count)
        .mapToObj(_ -> new DedupKey(random.nextLong(), random.nextLong(), tag))
        .toList();
  }

  private static List<Call.Outgoing> messages(List<DedupKey> keys) {
    return keys.stream().map(key -> new Call.Outgoing(key, 0, 0, Bytes.utf8("job"))).toList();
  }

  private List<WideCalls.Place> send(List<DedupKey> keys) {
    return keys.stream().map(key -> cluster.finish(beginSend(key))).toList();
  }

  private CompletableFuture<WideCalls.Place> beginSend(DedupKey key) {
    var part = queue.partFor(key);
    return cluster.begin(
        GATEWAY,
        node ->
            WideCalls.send(node.queues(), queue, part, messages(List.of(key)))
                .thenApply(sent -> new WideCalls.Place(sent.part(0, part), sent.sequence(0))));
  }
}
