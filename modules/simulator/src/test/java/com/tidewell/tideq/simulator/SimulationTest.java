package com.tidewell.tideq.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.tidewell.tideq.simulator.clients.Workload;
import com.tidewell.tideq.simulator.world.Shape;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
  @Test
  void promisesHoldForAThousandSeeds() {
    var sweep = new Sweep(10, _ -> {});

    sweep.run(1, 1_000, Runtime.getRuntime().availableProcessors());

    assertThat(sweep.failures().stream().map(Report::headline))
        .as("replay with bin/simulate --seed N")
        .isEmpty();
    assertThat(sweep.tally())
        .as("the rare paths that the seeds must reach")
        .containsKeys(
            "bytes evacuated",
            "cold reads",
            "crashes during recovery",
            "losses of data",
            "refused DISK_FULL",
            "Delete REFUSED",
            "Purge OK",
            "redriven deliveries",
            "messages seen to expire");
  }

  @Test
  void promisesHoldWhileAQueueIsWidened() {
    var sweep = new Sweep(10, _ -> {});

    sweep.run(
        Workload.FIRST_WIDE_SEED,
        Workload.FIRST_WIDE_SEED + 199,
        Runtime.getRuntime().availableProcessors());

    assertThat(sweep.failures().stream().map(Report::headline))
        .as("replay with bin/simulate --seed N")
        .isEmpty();
    assertThat(sweep.tally()).containsKey("widenings");
  }

  @Test
  void promisesHoldWhileLeadsAndReplicasFollowTheLoad() throws InterruptedException {
    var sweep = new Sweep(10, _ -> {});

    sweep.run(
        Shape.FIRST_WEIGHED_SEED,
        Shape.FIRST_WEIGHED_SEED + 99,
        Runtime.getRuntime().availableProcessors());

    assertThat(sweep.failures().stream().map(Report::headline))
        .as("replay with bin/simulate --seed N")
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seedsThatOnceFailed")
  void seedThatOnceFailedPasses(long seed) {
    assertThat(Run.of(seed).failure()).isNull();
  }

  static Stream<Long> seedsThatOnceFailed() throws IOException {
    return Resources.readLines(Resources.getResource("failed-seeds.txt"), UTF_8).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .flatMap(line -> Splitter.on(' ').splitToStream(line))
        .map(Long::valueOf);
  }

  @Test
  void tracingASeedDoesNotChangeIt() {
    var lines = new ArrayList<String>();

    var traced = Run.in(new World(7, lines::add));

    assertThat(traced).isEqualTo(Run.of(7));
    assertThat(lines).anyMatch(line -> line.contains("leads group"));
  }
}
