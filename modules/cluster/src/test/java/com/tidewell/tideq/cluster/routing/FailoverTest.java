package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.TestCluster.bodies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simkit.SimNetwork;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard on nodes 1 to 3, called from node 4, which holds no replica. */
class FailoverTest {
  private static final int GATEWAY = 4;

  private final TestCluster cluster = new TestCluster(11, 4, 1);
  private final Queue queue = cluster.create(GATEWAY, "jobs");
  private final int leader = settledLeader();

  private int settledLeader() {
    cluster.simulation.runFor(5_000);
    return cluster.leader(0);
  }

  private void awaitOtherLeader() {
    cluster.simulation.runUntil(() ->
        cluster.leaders(Groups.state(0)).stream().anyMatch(id -> id != leader)
            && cluster.leaders(Groups.stream(0)).stream().anyMatch(id -> id != leader));
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off"})
  void heldSendAndParkedPollFollowTheElection(String fate) {
    var poll = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(4_000);
    switch (fate) {
      case "killed" -> cluster.kill(leader);
      case "paused" -> cluster.process(leader).pause();
      default -> cluster.network.isolate(leader);
    }
    int survivor = leader % 3 + 1;
    var send = cluster.call(survivor, queue, cluster.sendOf("job"));
    awaitOtherLeader();

    cluster.simulation.runUntil(300, () -> send.isDone() && poll.isDone());

    assertThat(bodies(poll.join())).containsExactly("job");
  }

  @Test
  void groupKeepsThreeVotersWhileADeadOneIsReplaced() {
    var cluster = new TestCluster(1, 5, 1);
    int leader = cluster.leader(0);
    int dead = cluster.hosts(0).stream().filter(node -> node != leader).findFirst().orElseThrow();
    var replica = cluster.node(leader).replicas().get(Groups.state(0));
    replica.onApplied(() ->
        assertThat(replica.status().members().stream().filter(member -> member.voter()))
            .hasSizeGreaterThan(2));

    cluster.kill(dead);

    cluster.eventually(
        120_000,
        () -> replica.status().members().stream().noneMatch(member -> member.node() == dead));
  }

  @Test
  void gatewayThatWasIdleWhileTheLeaderMovedAwayFindsTheNextAtOnce() {
    int gateway = leader % 3 + 1;
    cluster.send(gateway, queue, "before");
    cluster.on(gateway, node -> node.admin().setDraining(leader, true));
    cluster.eventually(8_000, () -> !cluster.hosts(0).contains(leader));

    var send = cluster.call(gateway, queue, cluster.sendOf("after"));

    cluster.simulation.runUntil(20, send::isDone);
    assertThat(send).isCompleted();
  }

  @Test
  void pollThatMovedWaitsOnlyForWhatIsLeft() {
    long start = cluster.simulation.nowMillis();
    var poll = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(12_000);
    cluster.kill(leader);

    assertThat(cluster.finish(poll).messages()).isEmpty();
    assertThat(cluster.simulation.nowMillis() - start).isBetween(20_000L, 20_300L);
  }

  @Test
  void cancelledPollClaimsNothing() {
    var poll = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(100);
    poll.cancel(false);
    cluster.simulation.runFor(100);

    cluster.send(1, queue, "job");

    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  @Test
  void pollOfAKilledGatewayClaimsNothing() {
    var _ = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(100);
    cluster.kill(GATEWAY);
    cluster.simulation.runFor(100);

    cluster.send(1, queue, "job");

    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  @Test
  void receiveWhoseAnswerWasLostGetsItsMessages() {
    cluster.send(GATEWAY, queue, "job");
    cluster.network.cut(leader, GATEWAY);
    var poll = cluster.poll(GATEWAY, queue, 0);
    cluster.simulation.runFor(500);
    cluster.network.heal();

    assertThat(bodies(cluster.finish(poll))).containsExactly("job");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatKnowsNoLeaderIsNotTakenForAWayToTheShard(boolean isOwn) {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    int apart = wider.hosts(0).getLast();
    int caller = isOwn ? apart : GATEWAY;
    wider.send(caller, jobs, "before");
    for (int replica : wider.hosts(0).subList(0, 2)) {
      for (int node : List.of(apart, caller)) {
        wider.network.cut(replica, node);
        wider.network.cut(node, replica);
      }
    }

    wider.send(caller, jobs, "cut off");

    assertThat(wider.drain(caller, jobs)).containsExactlyInAnyOrder("before", "cut off");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollThatWasDroppedWithAPartedLinkIsRepeatedAtOnce(boolean itsAnswer) {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    assertThat(wider.drain(GATEWAY, jobs)).isEmpty();
    int leader = wider.leader(0);
    if (itsAnswer) wider.network.cut(leader, GATEWAY);
    else wider.network.cut(GATEWAY, leader);
    var poll = wider.poll(GATEWAY, jobs, 20_000);
    wider.send(leader, jobs, "job");
    wider.simulation.runFor(50);
    wider.network.heal();

    wider.network.partLink(GATEWAY, leader);
    wider.simulation.runFor(500);

    assertThat(poll).isDone();
    assertThat(bodies(poll.join())).containsExactly("job");
  }

  @Test
  void sendThatWasDroppedWithAPartedLinkIsRepeatedAtOnce() {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    int leader = wider.leader(0);
    wider.network.cut(leader, GATEWAY);
    var send = wider.call(GATEWAY, jobs, wider.sendOf("job"));
    wider.simulation.runFor(50);
    wider.network.heal();

    wider.network.partLink(GATEWAY, leader);
    wider.simulation.runFor(50);

    assertThat(send).isDone();
    assertThat(wider.drain(GATEWAY, jobs)).containsExactly("job");
  }

  @Test
  void pollWhoseRepeatIsLostFetchesWhatItsFirstAttemptClaimed() {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    assertThat(wider.drain(GATEWAY, jobs)).isEmpty();
    int leader = wider.leader(0);
    var poll = wider.poll(GATEWAY, jobs, 20_000);
    wider.simulation.runFor(500);
    wider.network.cut(GATEWAY, leader);
    wider.network.partLink(GATEWAY, leader);
    wider.simulation.runFor(20);
    wider.network.heal();

    wider.send(leader, jobs, "job");
    wider.simulation.runFor(500);

    assertThat(poll).isDone();
    assertThat(bodies(poll.join())).containsExactly("job");
  }

  @Test
  void relayIsBelievedWhenItNamesANewLeader() {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    wider.send(GATEWAY, jobs, "before");
    int leader = wider.leader(0);
    var followers = wider.hosts(0).stream().filter(node -> node != leader).toList();
    int relay = followers.getLast();
    for (int replica : List.of(leader, followers.getFirst())) {
      wider.network.cut(replica, GATEWAY);
      wider.network.cut(GATEWAY, replica);
    }
    wider.send(GATEWAY, jobs, "relayed");
    // The relay falls behind in both logs, so that it cannot be elected.
    wider.network.cut(leader, relay);
    wider.send(leader, jobs, "unseen");
    assertThat(wider.drain(leader, jobs)).containsExactlyInAnyOrder("before", "relayed", "unseen");
    wider.kill(leader);

    wider.send(GATEWAY, jobs, "after");

    assertThat(wider.leader(0)).isEqualTo(followers.getFirst());
    assertThat(wider.drain(GATEWAY, jobs)).containsExactly("after");
  }

  @Test
  void shardWhoseReplicasAreAllOutOfReachIsCalledThroughAnotherNode() {
    var wider = new TestCluster(3, 6, 1);
    var jobs = wider.create(GATEWAY, "jobs");
    wider.send(GATEWAY, jobs, "before");
    for (int replica : wider.hosts(0)) {
      wider.network.cut(replica, GATEWAY);
      wider.network.cut(GATEWAY, replica);
    }

    wider.send(GATEWAY, jobs, "cut off");
    wider.kill(wider.leader(0));
    wider.send(GATEWAY, jobs, "failed over");
    wider.kill(5);
    wider.send(GATEWAY, jobs, "by the last");

    assertThat(wider.drain(GATEWAY, jobs))
        .containsExactlyInAnyOrder("before", "cut off", "failed over", "by the last");
  }

  @Test
  void leaderOutOfReachIsCalledThroughAFollower() {
    cluster.network.cut(leader, GATEWAY);
    cluster.network.cut(GATEWAY, leader);

    cluster.send(GATEWAY, queue, "job");

    assertThat(cluster.drain(GATEWAY, queue)).containsExactly("job");
  }

  @Test
  void attemptThatArrivesAfterItsDeadlineDoesNothing() {
    cluster.send(GATEWAY, queue, "prompt");
    for (int replica = 1; replica <= 3; replica++) cluster.network.delay(GATEWAY, replica, 16_000);

    assertThat(cluster.refusal(cluster.call(GATEWAY, queue, cluster.sendOf("late"))))
        .isEqualTo(Refusal.UNAVAILABLE);
    cluster.simulation.runFor(20_000);

    assertThat(cluster.drain(1, queue)).containsExactly("prompt");
  }

  @Test
  void timeThatASendWaitedInItsNodeComesOffItsDeadline() {
    cluster.send(GATEWAY, queue, "prompt");
    for (int replica = 1; replica <= 3; replica++) cluster.network.delay(GATEWAY, replica, 6_000);
    var part = queue.parts().getFirst();

    var _ = cluster.call(GATEWAY, queue, cluster.sendOf("young"));
    var old =
        cluster.begin(
            GATEWAY,
            node ->
                node.queues()
                    .call(
                        queue,
                        part,
                        cluster.sendOf("old"),
                        node.loop().clusterClock().nowMillis() - 9_000,
                        0));

    assertThat(cluster.refusal(old)).isEqualTo(Refusal.UNAVAILABLE);
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(1, queue)).containsExactly("prompt", "young");
  }

  @Test
  void longPauseFailsHeldCalls() {
    var poll = cluster.poll(GATEWAY, queue, 500);
    cluster.network.isolate(GATEWAY);
    var send = cluster.call(GATEWAY, queue, cluster.sendOf("old"));
    cluster.process(GATEWAY).pause();
    cluster.simulation.runFor(11_000);
    cluster.network.heal();
    cluster.process(GATEWAY).resume();

    cluster.simulation.runUntil(100, () -> poll.isDone() && send.isDone());

    assertThat(cluster.refusal(poll)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.refusal(send)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.drain(1, queue)).isEmpty();
  }

  @Test
  void parkedPollOutlivesAPauseWithinItsWait() {
    var poll = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(1_000);
    cluster.process(GATEWAY).pause();
    cluster.simulation.runFor(11_000);
    cluster.process(GATEWAY).resume();
    cluster.simulation.runFor(3_000);

    cluster.send(1, queue, "job");

    assertThat(bodies(cluster.finish(poll))).containsExactly("job");
  }

  @Test
  void parkedPollClaimsNothingAfterAPauseBeyondItsWait() {
    var poll = cluster.poll(GATEWAY, queue, 20_000);
    cluster.simulation.runFor(1_000);
    cluster.process(GATEWAY).pause();
    cluster.simulation.runFor(40_000);
    cluster.send(1, queue, "job");
    cluster.process(GATEWAY).resume();

    cluster.simulation.runUntil(100, poll::isDone);

    assertThat(poll.isCompletedExceptionally() || poll.join().messages().isEmpty()).isTrue();
    cluster.simulation.runFor(3_000);
    assertThat(cluster.drain(1, queue)).containsExactly("job");
  }

  @Test
  void callsBeyondTheBudgetAreRefusedAtOnce() {
    cluster.kill(1, 2);
    var body = "x".repeat(100_000);
    var sends =
        IntStream.range(0, 40)
            .mapToObj(_ -> cluster.call(GATEWAY, queue, cluster.sendOf(body)))
            .toList();

    assertThat(cluster.refusal(sends.getLast())).isEqualTo(Refusal.NO_MEMORY);
    assertThat(sends.getFirst()).isNotDone();
  }

  @Test
  void aBurstThatFillsTheShardsBuffersForAMomentIsNotRefused() {
    var bodies = IntStream.range(0, 40).mapToObj(i -> i + "x".repeat(8_000)).toList();

    var sends =
        bodies.stream().map(body -> cluster.call(GATEWAY, queue, cluster.sendOf(body))).toList();

    sends.forEach(cluster::finish);
    assertThat(cluster.drain(GATEWAY, queue)).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void everySendGetsThroughOnceInFoulWeather() {
    cluster.network.setWeather(SimNetwork.Weather.FOUL);
    var sent = IntStream.range(0, 200).mapToObj(i -> "job " + i).toList();
    sent.forEach(body -> cluster.send(GATEWAY, queue, body));
    cluster.network.setWeather(SimNetwork.Weather.FAIR);

    assertThat(cluster.drain(GATEWAY, queue)).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  @KnownBug("An unexpected exception in one read stops its shard's leader, and then the next")
  void aSearchThatThrowsStopsNoNode() {
    var faulty = new TestCluster(1, 3, 1);
    var queue = faulty.create(1, "jobs");
    faulty.send(1, queue, "job");
    faulty.matchers =
        _ ->
            new Matcher() {
              @Override
              public Function<Bytes, Result> compile(Bytes criteria) {
                throw new IllegalArgumentException("a bug in a search");
              }

              @Override
              public @Nullable Refusal authenticate(Decoder payload, long owner, long wallMillis) {
                return null;
              }
            };
    faulty.start(1, 2, 3);
    faulty.awaitReady();

    assertThatCode(
            () -> {
              var _ =
                  faulty.call(1, queue, new Call.Search(0, Long.MAX_VALUE, 10, Bytes.utf8("job")));
              faulty.simulation.runFor(5_000);
            })
        .doesNotThrowAnyException();
    assertThat(faulty.running()).hasSize(3);
  }
}
