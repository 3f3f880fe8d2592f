package com.tidewell.tideq.cluster.model;

import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.simkit.Simulation;
import java.util.List;

/**
 * The model's time. Steps are taken early in an era, and leases and delays end in its second half.
 * So no answer depends on how long a call or an election took.
 */
final class Eras {
  private static final int ERA_SECONDS = 200;
  private static final long BUSY_MILLIS = 40_000;

  private final Simulation simulation;
  private final List<ModelQueue> queues;
  private int era;
  private long beganMillis;

  Eras(Simulation simulation, List<ModelQueue> queues) {
    this.simulation = simulation;
    this.queues = queues;
  }

  /** A timeout or delay that is over so many eras from now. */
  static int seconds(int eras) {
    return Math.max(0, eras * ERA_SECONDS - ERA_SECONDS / 2);
  }

  /** For a call that began at that time. */
  void hide(Job job, State state, int eras, long calledMillis) {
    job.state = eras == 0 ? State.VISIBLE : state;
    job.dueEra = era + eras;
    job.dueMillis = calledMillis + seconds(eras) * 1000L;
  }

  boolean hasRoomForAStep() {
    return simulation.nowMillis() - beganMillis < BUSY_MILLIS;
  }

  void awaitNext() {
    era++;
    beganMillis += ERA_SECONDS * 1000L;
    simulation.runFor(beganMillis - simulation.nowMillis());
    for (var queue : queues)
      queue.where(job -> job.dueEra <= era).forEach(job -> job.state = State.VISIBLE);
  }
}
