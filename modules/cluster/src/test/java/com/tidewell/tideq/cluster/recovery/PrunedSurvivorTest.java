package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full replica drops the bodies that its leader has released. It then survives alone. */
class PrunedSurvivorTest extends UndoneMovesScenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bodiesThatNoReplicaHasWereThoseOfDeletedMessages(boolean hearsOfTheDeletes) {
    cluster.kill(1);
    cluster.disk(1).setCapacity(4 << 20);
    cluster.start(1);
    cluster.awaitReady();
    var filler = neighbour("filler");
    var jobs = send(lost, 100);
    for (int i = 0; i < 100; i++) {
      send(filler, 10, 0, "x".repeat(8_000));
      cluster.simulation.runFor(100);
    }
    if (!hearsOfTheDeletes) fallBehind(Behind.STATE);
    for (int i = 0; i < 4; i++) receive(lost, 10, 30).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(60_000);
    loseBothDisks();
    long subject = queue(lost).parts().getFirst().subject();
    var stream = cluster.node(1).shards().getLast().stream();
    stream.read(subject, 1, _ -> {});
    cluster.eventually(60_000, () -> stream.copies().health().missing() > 0);

    loseTheOthersAndRecover();

    if (!hearsOfTheDeletes) {
      cluster.simulation.runFor(90_000);
      assertThat(stream.copies().health().missing()).isEqualTo(40);
      cluster.on(2, node -> node.admin().deleteLostMessages(SHARD));
    }
    assertThat(call(lost, new Call.Count()).visible()).isEqualTo(60);
    assertThat(drain(lost)).isEqualTo(jobs.subList(40, 100));
    cluster.simulation.runFor(30_000);
    for (int node : cluster.hosts(SHARD))
      assertThat(cluster.node(node).shards().getLast().stream().copies().health().missing())
          .isZero();
  }
}
