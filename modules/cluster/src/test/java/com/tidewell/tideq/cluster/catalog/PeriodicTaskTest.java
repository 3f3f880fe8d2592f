package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void thousandsOfTasksThatNeverEndHoldUpNoNewOne() {
    var loop = new SimProcess(simulation).newLoop();
    var tasks = new ArrayList<PeriodicTask.Task<Boolean>>();
    for (int key = 0; key < 4_000; key++) tasks.add(new PeriodicTask.Task<>(key, true, _ -> {}));
    loop.execute(new PeriodicTask<>(loop, () -> true, 2_000, tasks::stream)::start);
    simulation.runFor(5_000);

    var begun = new CompletableFuture<Boolean>();
    tasks.add(new PeriodicTask.Task<>("new", true, job -> job.succeed(begun.complete(true))));
    simulation.runFor(4_000);

    assertThat(begun).isDone();
  }

  @Test
  void thousandsOfTasksThatNeverEndAreAllTriedAgain() {
    var loop = new SimProcess(simulation).newLoop();
    var tasks = new ArrayList<PeriodicTask.Task<Boolean>>();
    int[] tries = new int[4_000];
    for (int i = 0; i < tries.length; i++) {
      int key = i;
      tasks.add(new PeriodicTask.Task<>(key, true, _ -> tries[key]++));
    }
    loop.execute(new PeriodicTask<>(loop, () -> true, 0, tasks::stream)::start);

    simulation.runFor(40_000);

    assertThat(tries).doesNotContain(0, 1);
  }
}
