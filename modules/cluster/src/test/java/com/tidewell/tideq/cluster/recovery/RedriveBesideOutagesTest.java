package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redrive returns dead letters to three sources, and the shards of two are down. */
class RedriveBesideOutagesTest extends LostShardScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachSourceGetsItsOwnOnceItsShardIsUp(boolean isFifo) {
    cluster = new TestCluster(71, 3, 3);
    var settings = QueueSettings.plain(new Rules(isFifo, 345_600, 120_000, null), 3_600, 1 << 20);
    var dead = queueOn(0, "dead", settings);
    var sources =
        IntStream.of(2, 1, 0)
            .mapToObj(shard -> queueOn(shard, "source" + shard, settings))
            .toList();
    sources.forEach(source -> link(source, dead));
    var jobs = ArrayListMultimap.<String, String>create();
    for (int turn = 0; turn < 9; turn++) {
      var source = sources.get(turn % 3);
      jobs.putAll(source, send(source, 40, 0, " of turn " + turn));
      failAll(source);
      awaitVisible(dead, jobs.size());
    }
    stop(1);
    stop(2);

    startRedrive(dead, null, 20);

    for (int shard = 0; shard < 3; shard++) {
      var source = sources.get(2 - shard);
      cluster.simulation.runFor(60_000);
      var listed = call(source, new Call.ListMessages(0, 1_000)).messages();
      var bodies =
          listed.stream()
              .flatMap(
                  each -> TestCluster.bodies(call(source, new Call.Get(each.serial()))).stream())
              .toList();
      if (isFifo) assertThat(bodies).isEqualTo(jobs.get(source));
      else assertThat(bodies).containsExactlyInAnyOrderElementsOf(jobs.get(source));
      cluster.feedAll();
      if (shard == 0) stop(2);
    }
    assertThat(drain(dead)).isEmpty();
  }

  private void stop(int shard) {
    cluster.running().forEach(node -> cluster.starve(node, Groups.state(shard)));
    cluster.simulation.runFor(5_000);
  }
}
