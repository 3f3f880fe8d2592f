package com.tidewell.tideq.raft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import java.util.ArrayList;

class BarrierTest {
  /** A node answered from its old state just after a restart (nats-server issue 4162). */
  @Story
  void drainWaitsForWhatWasProposedInItsTurn(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();

    trio.replica(leader).propose(Ledger.command(7, 0), Replica.NO_DEADLINE, null);

    assertThat(trio.simulation.<Boolean>await(trio.replica(leader)::drain)).isTrue();
    assertThat(trio.values(leader)).containsExactly(7L);
    assertThat(trio.simulation.<Boolean>await(trio.replica(trio.follower(0))::drain)).isFalse();
  }

  @Story
  void restartedFollowerAnswersNothingOldFromItsFirstMoment(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 10);
    int leader = trio.leader();
    int follower = trio.follower(0);
    trio.nodes.crash(follower);
    trio.write(11, 50);
    trio.nodes.network().delay(leader, follower, 300);
    trio.nodes.restart(follower);
    var answers = new ArrayList<Integer>();

    for (int millis = 0; millis < 3_000; millis += 10) {
      trio.replica(follower)
          .barrier(passed -> {
            if (passed) answers.add(trio.values(follower).size());
          });
      trio.simulation.runFor(10);
    }

    assertThat(answers).isNotEmpty().containsOnly(50);
  }

  /** Reads were stale after a pause, through confirmations of earlier ones (etcd issue 20418). */
  @Story
  void resumedLeaderServesNoNewReadFromOldConfirmations(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 10);
    int old = trio.leader();
    trio.nodes.network().setWeather(new Weather(100, 400, 0, 0.5, 0.2, 400));
    trio.replica(old).barrier(_ -> {});
    trio.simulation.afterMicros(100, () -> trio.nodes.pause(old));
    trio.simulation.runFor(5_000);
    trio.write(11, 20);
    var answers = new ArrayList<Integer>();
    Runnable read =
        () ->
            trio.replica(old)
                .barrier(passed -> {
                  if (passed) answers.add(trio.values(old).size());
                });

    read.run();
    trio.nodes.resume(old);
    for (int millis = 0; millis < 3_000; millis += 10) {
      read.run();
      trio.simulation.runFor(10);
    }

    assertThat(answers).isNotEmpty().containsOnly(20);
  }

  @Story
  void barrierFailsWithoutAMajority(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int follower = trio.follower(0);

    trio.nodes.isolate(leader);
    trio.nodes.isolate(follower);

    assertThat(trio.barrier(leader)).isFalse();
    assertThat(trio.barrier(follower)).isFalse();
  }
}
