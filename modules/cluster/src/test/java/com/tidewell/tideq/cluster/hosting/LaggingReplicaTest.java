package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard serves while some replica is behind in just one of its two groups. */
class LaggingReplicaTest {
  private static final int STREAM = Groups.stream(0);
  private static final int STATE = Groups.state(0);

  private final TestCluster cluster = new TestCluster(5, 3, 1);
  private Queue queue;
  private int preferred;
  private List<Integer> others;

  @BeforeEach
  void settle() {
    queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(15_000);
    preferred = cluster.leader(0);
    others = cluster.running().stream().filter(id -> id != preferred).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1_100})
  void leadsThatAreWonByNodesBehindInEachOthersGroupMeetOnTheThird(int missedJobs) {
    cluster.starve(others.getFirst(), STREAM);
    cluster.starve(others.getLast(), STATE);
    for (int job = 0; job < missedJobs; job++) {
      cluster.send(preferred, queue, "job");
      cluster.finish(cluster.poll(preferred, queue, 0));
    }

    cluster.kill(preferred);
    cluster.simulation.runFor(500);
    assertThat(cluster.node(others.getFirst()).replicas().get(STATE).leader())
        .isEqualTo(others.getFirst());
    assertThat(cluster.node(others.getLast()).replicas().get(STREAM).leader())
        .isEqualTo(others.getLast());
    cluster.start(preferred);

    var send = cluster.call(preferred, queue, cluster.sendOf("served"));
    cluster.simulation.runUntil(1_000, send::isDone);
    assertThat(send).isCompleted();
    cluster.simulation.runFor(1_500);
    assertThat(cluster.leaders(STATE)).containsExactly(preferred);
    assertThat(cluster.leaders(STREAM)).containsExactly(preferred);
  }

  @Test
  void preferredNodeWhoseStreamIsStuckJustBehindIsNotGivenTheShard() {
    cluster.starve(preferred, STREAM);
    cluster.kill(preferred);
    cluster.send(others.getFirst(), queue, "missed");
    cluster.start(preferred);

    for (int round = 0; round < 100; round++) {
      var send = cluster.call(others.getFirst(), queue, cluster.sendOf("job"));
      cluster.simulation.runFor(300);
      assertThat(send).as("round %d", round).isCompleted();
    }
  }
}
