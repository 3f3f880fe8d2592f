package com.tidewell.tideq.cluster.model;

/** Makes other views answer: a follower's, or one that was loaded from the stores. */
record FaultSteps(Trial trial) {
  /** Runs that while the shard's leader is down, so on the view that a follower has kept. */
  void onAFollower(int shard, Runnable action) {
    int leader = trial.cluster.leader(shard);
    trial.cluster.kill(leader);
    action.run();
    trial.cluster.start(leader);
    trial.cluster.awaitReady();
  }

  void restartAll() {
    trial.cluster.running().forEach(trial.cluster::cutPower);
    trial.cluster.start(1, 2, 3);
    trial.cluster.awaitReady();
  }

  /** For while moves or copies are under way. */
  void strike() {
    trial.cluster.simulation.runFor(trial.random.nextInt(trial.oneOf(10, 500)));
    int shard = trial.oneOf(0, 1);
    if (trial.oneIn(2)) restartAll();
    else onAFollower(shard, () -> trial.cluster.leader(shard));
  }
}
