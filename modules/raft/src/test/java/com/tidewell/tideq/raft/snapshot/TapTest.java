package com.tidewell.tideq.raft.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;

class TapTest {
  /** Each write is a row of its own, and the node has room for the keys of under 200. */
  @Story
  void changedKeysStayWithinTheNodesShareAndGiveItBack(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withSharedBuffers(96 << 10, 16), 0);
    var tap = trio.replica(trio.leader()).tap();
    trio.write(1, 1);
    long before = freeze(tap);

    trio.write(2, 400);
    long after = freeze(tap);
    assertThat(tap.changedBetween(before, after)).isNull();

    for (int cuts = 0; cuts < 8; cuts++) {
      before = freeze(tap);
      trio.write(1, 50);
      assertThat(tap.changedBetween(before, freeze(tap))).hasSize(50);
    }
  }

  private static long freeze(Tap tap) {
    var still = requireNonNull(tap.freezeIfLeader());
    still.pages().close();
    return still.point().index();
  }
}
