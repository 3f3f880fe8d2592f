package com.tidewell.tideq.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void promisesHoldForAThousandSeeds() {
    var sweep = new Sweep(10, _ -> {});

    sweep.run(1, 1_000, Runtime.getRuntime().availableProcessors());

    assertThat(sweep.failures().stream().map(Report::headline)).as("replay with bin/simulate --seed N").isEmpty();
    assertThat(sweep.tally()).as("the rare paths that the seeds must reach")
        .containsKeys("bytes evacuated", "cold reads", "crashes during recovery", "losses of data", "refused DISK_FULL", "Delete REFUSED", "Purge OK");
  }

  @Test
  void tracingASeedDoesNotChangeIt() {
    var lines = new ArrayList<String>();

    var traced = Run.in(new World(7, lines::add));

    assertThat(traced).isEqualTo(Run.of(7));
    assertThat(lines).anyMatch(line -> line.contains("leads group"));
  }
}
