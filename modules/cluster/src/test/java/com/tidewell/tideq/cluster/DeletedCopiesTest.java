package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.stream.ReplicatedStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 1 survives further losses. Its stream has missed a copy, and its state store has not. */
class DeletedCopiesTest extends LostShardScenario {
  /** Thirteen such bodies make a page of the copy. */
  private static final String PADDING = "x".repeat(20_000);

  private final List<String> live = new ArrayList<>();

  @Test
  void secondLossBringsBackNothingThatTheSurvivorsStateStoreKnowsToBeDeleted() {
    fill(3, "");
    acceptLoss();
    salvageWithoutNodeOnesStream();
    delete(_ -> true);

    loseAgain();

    assertOnlyLiveAreLeft();
  }

  @Test
  void deletionsWhoseRecordsAreRetiredStillHold() {
    fill(40, "");
    acceptLoss();
    salvageWithoutNodeOnesStream();
    delete(job -> number(job) < 10 || number(job) % 3 == 0);
    cluster.simulation.runFor(420_000);

    loseAgain();

    assertOnlyLiveAreLeft();
  }

  @Test
  void purgeOfTheCopyStillHolds() {
    fill(40, "");
    acceptLoss();
    salvageWithoutNodeOnesStream();
    purge();

    loseAgain();

    assertOnlyLiveAreLeft();
  }

  /** Gaps shift the copies' numbers, and each salvage is missed from another point on. */
  @ParameterizedTest
  @MethodSource("seeds")
  void lossAfterLossLeavesExactlyWhatWasNotDeleted(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    fill(150, PADDING);
    delete(_ -> random.nextInt(4) == 0);
    long subject = subject();
    acceptLoss();
    for (int loss = 0; loss < 3; loss++) {
      letNodeOneMissTheCopy();
      cluster.start(1, 2, 3);
      if (random.nextBoolean()) {
        followCopy(subject, random.nextInt(60));
      }
      awaitSalvage();
      subject = subject();
      delete(_ -> random.nextInt(4) == 0);
      cluster.kill(4, 5);
      cluster.feedAll();
      acceptLoss();
    }
    awaitSalvage();

    assertOnlyLiveAreLeft();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 16));
  }

  @Test
  void thirdLossAfterOneAmidTheCopyLosesNothing() {
    loseThriceAndOnceAmidTheCopy();

    assertThat(numbers(cluster.drain(2, queue(lost))))
        .containsSubsequence(numbers(live))
        .doesNotHaveDuplicates();
  }

  @Test
  @KnownBug("Losses that follow each other closely can bring back deleted messages")
  void thirdLossAfterOneAmidTheCopyBringsBackNothing() {
    loseThriceAndOnceAmidTheCopy();

    assertOnlyLiveAreLeft();
  }

  private void loseThriceAndOnceAmidTheCopy() {
    fill(150, PADDING);
    long subject = subject();
    acceptLoss();
    letNodeOneMissTheCopy();
    List.of(4, 5).forEach(node -> cluster.disk(node).setLatency(20_000, 20_000));
    cluster.start(1, 2, 3);
    cluster.simulation.runUntil(() -> stream(4).releasedThrough(subject) > 60);
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    salvageWithoutNodeOnesStream();
    delete(job -> number(job) % 2 == 0);
    loseAgain();
  }

  /** Node 1's stream keeps up for about that many messages. */
  private void followCopy(long subject, int messages) {
    cluster.feedAll();
    long end = Math.min(stream(4).releasedThrough(subject) + messages, stream(4).last(subject));
    cluster.simulation.runUntil(() -> stream(4).releasedThrough(subject) >= end);
    cluster.starve(1, Groups.stream(SHARD));
  }

  private long subject() {
    return queue(lost).parts().getFirst().subject();
  }

  private ReplicatedStream stream(int node) {
    return cluster.node(node).shards().getLast().stream();
  }

  private void fill(int count, String padding) {
    live.addAll(send(lost, count, 0, padding));
    cluster.simulation.runFor(500);
  }

  private void salvageWithoutNodeOnesStream() {
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    awaitSalvage();
  }

  /** The others are left in flight, which a salvage ends. */
  private void delete(Predicate<String> chosen) {
    while (call(lost, new Call.Count()).visible() > 0) {
      long attempt = cluster.simulation.random().nextLong() | 1;
      for (var held : call(lost, new Call.Receive(10, 6_000, 0, attempt, false)).messages()) {
        var job = held.payload().asUtf8();
        if (!chosen.test(job)) continue;
        call(lost, new Call.Delete(List.of(new Receipt(held.sequence(), held.claim()))));
        live.remove(job);
      }
    }
    cluster.simulation.runFor(1_000);
  }

  private void purge() {
    call(lost, new Call.Purge(new DedupKey(1, 2, 0)));
    live.clear();
    cluster.simulation.runFor(1_000);
  }

  private void loseAgain() {
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    awaitSalvage();
  }

  private void assertOnlyLiveAreLeft() {
    assertThat(numbers(cluster.drain(2, queue(lost)))).isEqualTo(numbers(live));
  }

  private List<Integer> numbers(List<String> jobs) {
    return jobs.stream().map(this::number).toList();
  }

  private int number(String job) {
    return Integer.parseInt(job.substring(lost.length() + 1).replace("x", ""));
  }
}
