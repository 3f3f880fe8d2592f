package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 1 survives loss after loss, each time behind in its stream, its state store or both. */
class RepeatedLossTest extends LostShardScenario {
  private static final int LEASE_SECONDS = 3_000;

  /** What the queue must hold in the end, in order. */
  private final List<String> live = new ArrayList<>();

  private final Map<Long, String> jobById = new HashMap<>();
  private final Set<Long> claims = new HashSet<>();
  private int rounds;

  @ParameterizedTest
  @MethodSource("seeds")
  void lossAfterLossLeavesExactlyWhatTheSurvivorHoldsAndDoesNotKnowToBeGone(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    for (int loss = 0; loss < 3; loss++) {
      work(/* keepsSends= */ true, /* keepsDeletes= */ true);
      switch (random.nextInt(3)) {
        case 0 -> {
          starveNodeOne(Groups.stream(SHARD));
          work(/* keepsSends= */ false, /* keepsDeletes= */ true);
        }
        case 1 -> {
          starveNodeOne(Groups.state(SHARD));
          work(/* keepsSends= */ true, /* keepsDeletes= */ true);
        }
        default -> {
          starveNodeOne(Groups.stream(SHARD), Groups.state(SHARD));
          work(/* keepsSends= */ false, /* keepsDeletes= */ false);
        }
      }
      if (random.nextInt(3) == 0) beginARecovery();
      loseTheOthersAndRecover();
      assertThat(held()).isEqualTo(live.size());
    }
    work(/* keepsSends= */ true, /* keepsDeletes= */ true);

    cluster.simulation.runFor(400_000);
    cluster.kill(1, 4, 5);
    cluster.start(1, 4, 5);
    cluster.awaitReady();
    assertThat(held()).isEqualTo(live.size());
    for (var comparison : cluster.on(2, node -> node.admin().verify(SHARD)))
      assertThat(comparison.equal()).containsExactlyInAnyOrder(1, 4, 5);
    var listing = call(lost, new Call.ListMessages(0, 10_000)).messages();
    assertThat(listing)
        .map(listed -> call(lost, new Call.Get(listed.serial())).messages().getFirst())
        .map(message -> message.payload().asUtf8())
        .isEqualTo(live);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 16));
  }

  /** It leaves node 1 with numbers that have leapt, and stores that have yet to be reconciled. */
  private void beginARecovery() {
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    // Without the catalog the recovery waits.
    cluster.kill(2, 3);
    cluster.simulation.runUntil(() -> isRebuilt(4) && isRebuilt(5));
    cluster.kill(4, 5);
    cluster.start(2, 3);
  }

  /** It ends by giving the sweeper time to release what was deleted. */
  private void work(boolean keepsSends, boolean keepsDeletes) {
    var random = cluster.simulation.random();
    for (int left = random.nextInt(1, 6); left > 0; left--) {
      var jobs = send(lost, random.nextInt(1, 150), 0, " of round " + rounds++);
      if (keepsSends) live.addAll(jobs);
      for (int receives = random.nextInt(12); receives > 0; receives--) {
        for (var message : receive(lost, 10, random.nextBoolean() ? LEASE_SECONDS : 5)) {
          noteNumbers(message);
          if (random.nextInt(3) == 0) continue;
          assertThat(delete(lost, message)).isEqualTo(Reply.Verdict.OK);
          if (keepsDeletes) live.remove(message.payload().asUtf8());
        }
      }
      if (random.nextInt(10) == 0) {
        purge(lost);
        if (keepsDeletes) live.clear();
      }
      cluster.simulation.runFor(random.nextInt(1, 1_500));
    }
    cluster.simulation.runFor(random.nextInt(8) == 0 ? 400_000 : 3_000);
  }

  private void noteNumbers(Message message) {
    var job = message.payload().asUtf8();
    assertThat(jobById.computeIfAbsent(message.serial(), _ -> job)).isEqualTo(job);
    assertThat(claims.add(message.claim())).as("a receipt is new").isTrue();
  }

  private long held() {
    var counts = call(lost, new Call.Count());
    return counts.visible() + counts.inFlight();
  }

  @Test
  void statusShowsWhoHasNoVoteWhenTheSurvivorGoesBeforeTheOthersHaveOne() {
    send(lost, 1);
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    acceptLoss();
    cluster.simulation.runUntil(() -> knowsItHasNoVote(4));
    cluster.kill(1);
    cluster.simulation.runFor(5_000);

    var stream = cluster.on(2, node -> node.admin().status()).shards().get(SHARD).stream();

    assertThat(stream.leader()).isZero();
    assertThat(stream.replicas()).map(each -> each.learner()).containsExactly(false, true, true);
  }

  private boolean knowsItHasNoVote(int node) {
    return cluster.node(node).shards().getLast().stream().replica().status().members().stream()
        .anyMatch(member -> member.node() == node && !member.voter());
  }
}
