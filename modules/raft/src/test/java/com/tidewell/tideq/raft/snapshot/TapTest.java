package com.tidewell.tideq.raft.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

class TapTest {
  /** Each write is a row of its own, and the node has room for the keys of under 200. */
  @Story
  void changedKeysStayWithinTheNodesShareAndGiveItBack(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults().withSharedBuffers(96 << 10, 16), 0);
    var tap = trio.replica(trio.leader()).tap();
    trio.write(1, 1);
    var before = freeze(tap);

    trio.write(2, 400);
    assertThat(changedSince(before, tap)).isNull();

    for (int cuts = 0; cuts < 8; cuts++) {
      before = freeze(tap);
      trio.write(1, 50);
      assertThat(changedSince(before, tap)).hasSize(50);
    }
  }

  @Story
  void aRowThatACutAlteredIsStoredAgainThoughNothingIsWritten(long seed) {
    var trio = new Trio(seed);
    var tap = trio.replica(trio.leader()).tap();
    trio.write(1, 1);
    var altered = freeze(tap);
    tap.noteAltered(altered, Bytes.utf8("row"));
    trio.simulation.runFor(1_000);

    assertThat(changedSince(altered, tap)).isNull();
    assertThat(changedSince(freeze(tap), tap)).isEmpty();
    trio.write(2, 2);
    assertThat(changedSince(altered, tap)).contains(Bytes.utf8("row"));
  }

  private static @Nullable SortedSet<Bytes> changedSince(Tap.Still earlier, Tap tap) {
    return tap.changedSince(earlier.point().index(), earlier.reachedMillis(), freeze(tap));
  }

  private static Tap.Still freeze(Tap tap) {
    var still = requireNonNull(tap.freezeIfLeader());
    still.pages().close();
    return still;
  }
}
