package com.tidewell.tideq.cluster.queues;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.TestCluster.shardOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.SimProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dead letter is on its way to another shard, and cannot get there, when its source is purged.
 */
class PurgeAndMovesTest {
  private TestCluster cluster;
  private Queue source;
  private Queue dead;

  /** Two nodes without which only the dead-letter queue's shard has no majority. */
  private int[] pair;

  private int via;

  private void createQueues(long seed, int... starvedPorts) {
    cluster = new TestCluster(seed, 5, 5);
    for (int port : starvedPorts) cluster.running().forEach(id -> cluster.starvePort(id, port));
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    for (var from : queues) {
      for (var to : queues) {
        var others = new ArrayList<>(cluster.hosts(shardOf(to)));
        others.removeAll(cluster.hosts(shardOf(from)));
        if (others.size() < 2 || cluster.leader(shardOf(from)) == cluster.leader(shardOf(to)))
          continue;
        source = from;
        dead = to;
        pair = Ints.toArray(others);
      }
    }
    via = cluster.leader(shardOf(source));
    var policy = new Rules.DeadLetter(dead.parts().getFirst(), 1);
    source =
        cluster.on(
            via,
            node ->
                node.directory()
                    .update(
                        ACCOUNT, source.name(), _ -> SETTINGS.withDeadLetter(dead.name(), policy)));
  }

  private void beginAMove(String body) {
    cluster.send(via, source, body);
    for (int attempt = 1; attempt <= 2; attempt++)
      cluster.finish(
          cluster.call(
              via, source, new Call.Receive(1, 0, 0, body.length() + attempt * 100L, false)));
  }

  private void holdBackTheSecondOfTwoMoves() {
    beginAMove("in time");
    // Any other node would pass the call on.
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.RELAY));
    for (int host : cluster.hosts(shardOf(dead))) {
      if (host != via) cluster.network.delay(via, host, 7_000);
    }
    beginAMove("held back");
  }

  private void purge() {
    var key = cluster.sendOf("").messages().getFirst().key();
    cluster.finish(cluster.call(via, source, new Call.Purge(key)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void purgeIsAnsweredWhileTheTargetHasNoMajority(long seed) {
    createQueues(seed);
    cluster.kill(pair);
    cluster.simulation.runFor(3_000);
    beginAMove("purged");

    purge();

    beginAMove("sent afterwards");
    cluster.start(pair);
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(via, dead)).containsExactly("sent afterwards");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void moveThatTheNetworkHeldBackDoesNotArriveAfterThePurge(long seed) {
    // A leader that timed its links would find them slow, and hand over.
    createQueues(seed, Ports.PULSE);
    int target = cluster.leader(shardOf(dead));
    holdBackTheSecondOfTwoMoves();

    purge();

    assertThat(cluster.drain(target, dead)).containsExactly("in time");
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(target, dead)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void heldBackMoveThatTheNextLeaderMakesIsThereWhenThePurgeIsAnswered(long seed) {
    createQueues(seed);
    int target = cluster.leader(shardOf(dead));
    holdBackTheSecondOfTwoMoves();
    var undelayed = new ArrayList<>(cluster.hosts(shardOf(source)));
    undelayed.removeIf(host -> host == via || cluster.hosts(shardOf(dead)).contains(host));
    cluster.simulation.runFor(100);
    cluster.passLead(shardOf(source), undelayed.getFirst());

    purge();

    assertThat(cluster.finish(cluster.call(target, dead, new Call.Count())).visible()).isEqualTo(2);
    assertThat(cluster.drain(target, dead)).containsExactly("in time", "held back");
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(target, dead)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void heldBackMoveThatTheNextLeaderMayMakeIsThereWhenThePurgeIsAnsweredOrNever(long seed) {
    createQueues(seed);
    int target = cluster.leader(shardOf(dead));
    holdBackTheSecondOfTwoMoves();

    purge();

    long counted = cluster.finish(cluster.call(target, dead, new Call.Count())).visible();
    assertThat(counted).isBetween(1L, 2L);
    assertThat(cluster.drain(target, dead))
        .isEqualTo(List.of("in time", "held back").subList(0, (int) counted));
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(target, dead)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void targetThatHasTheMoveUncommittedDoesNotDenyItAfterThePurge(long seed) {
    createQueues(seed);
    beginAMove("first");
    int target = cluster.leader(shardOf(dead));
    assertThat(cluster.drain(target, dead)).containsExactly("first");
    for (int host : pair) cluster.disk(host).stall(8_000);
    beginAMove("written slowly");

    purge();

    var counted = cluster.call(target, dead, new Call.Count());
    cluster.simulation.runFor(20_000);
    assertThat(counted.join().visible()).isEqualTo(cluster.drain(target, dead).size());
  }

  /** The target's log time stands still in the pause, so the attempt's deadline does not pass. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void moveThatOutlastsAPauseOfItsTargetDoesNotArriveOnceThatHasDeniedIt(long seed) {
    createQueues(seed, Ports.PULSE);
    int target = pair[0];
    var paused = pauseTheTargetBehindAMove();

    purge();
    paused.forEach(SimProcess::resume);

    assertThat(cluster.drain(target, dead)).containsExactly("in time");
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(target, dead)).isEmpty();
  }

  private List<SimProcess> pauseTheTargetBehindAMove() {
    if (cluster.leader(shardOf(dead)) != pair[0]) cluster.passLead(shardOf(dead), pair[0]);
    beginAMove("in time");
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.RELAY));
    for (int host : cluster.hosts(shardOf(dead))) {
      if (host != via) cluster.network.delay(via, host, 5_000);
    }
    var paused = Arrays.stream(pair).mapToObj(cluster::process).toList();
    paused.forEach(SimProcess::pause);
    beginAMove("held back");
    return paused;
  }
}
