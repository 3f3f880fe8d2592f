package com.tidewell.tideq.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.Verdict;
import java.util.ArrayList;

class VerifyTest {
  private static final RaftSettings SMALL_BATCHES =
      RaftSettings.defaults().withBuffers(1 << 20, 256, 1 << 20);

  @Story
  void replicasAreEqualAtOneEntryWhileWritesGoOn(long seed) {
    var trio = new Trio(seed, SMALL_BATCHES, 0);
    trio.write(1, 100);
    var verdicts = new ArrayList<Verdict>();

    trio.replica(trio.leader()).verify(verdicts::add);
    trio.write(101, 200);
    trio.simulation.runUntil(() -> !verdicts.isEmpty());

    assertThat(verdicts.getFirst().allEqual()).isTrue();
  }

  @Story
  void replicaWithAChangedPageIsNamed(long seed) {
    var trio = new Trio(seed, SMALL_BATCHES, 0);
    trio.write(1, 100);
    trio.simulation.runFor(3_000);
    int odd = trio.follower(0);
    trio.nodes.get(odd).tamper();

    Verdict verdict = trio.simulation.await(trio.replica(trio.leader())::verify);

    assertThat(verdict.different()).containsExactly(odd);
    assertThat(verdict.allEqual()).isFalse();
  }

  @Story
  void whatCouldNotBeComparedIsNeverCalledEqual(long seed) {
    var trio = new Trio(seed);
    int down = trio.follower(0);
    trio.nodes.crash(down);

    Verdict ofLeader = trio.simulation.await(trio.replica(trio.leader())::verify);
    Verdict ofFollower = trio.simulation.await(trio.replica(trio.follower(1))::verify);

    assertThat(ofLeader.unchecked()).containsExactly(down);
    assertThat(ofLeader.allEqual()).isFalse();
    assertThat(ofFollower.allEqual()).isFalse();
  }
}
