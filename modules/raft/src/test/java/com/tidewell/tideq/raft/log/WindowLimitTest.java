package com.tidewell.tideq.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.message.Message.Chunk;

class WindowLimitTest {
  /** With windows of 16, a node can lend this to one group at a time. */
  private static final int ENTRIES = 300;

  @Story
  void replicaThatLeavesAmidAPeersSnapshotGivesBackWhatItBorrowed(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withWindow(16, 1 << 20), 0);
    int laggard = trio.follower(0);
    trio.nodes.crash(laggard);
    trio.write(1, 100);
    trio.nodes.restart(laggard);
    trio.nodes.get(laggard).prepareMillis = 60_000;
    trio.simulation.runUntil(() -> !trio.sent(Chunk.class).isEmpty());
    trio.simulation.runFor(500);
    trio.write(101, 100 + ENTRIES);
    trio.simulation.runFor(500);

    for (int node : Trio.FOUNDERS) {
      if (node == laggard) continue;
      assertThat(canLend(trio, node)).isFalse();
      trio.replica(node).close();
      assertThat(canLend(trio, node)).isTrue();
    }
  }

  private static boolean canLend(Trio trio, int node) {
    var limit = trio.nodes.raft(node).newWindowLimit();
    boolean isLent = limit.stretchTo(ENTRIES);
    limit.giveBack();
    return isLent;
  }
}
