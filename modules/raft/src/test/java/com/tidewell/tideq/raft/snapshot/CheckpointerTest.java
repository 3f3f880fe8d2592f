package com.tidewell.tideq.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.Trio;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class CheckpointerTest {
  private static final int COMMANDS = 200;
  private static final int COMMAND_BYTES = 5_000;

  /** Its loop waits meanwhile, and most when the group is behind already. */
  @Test
  void aPageOfManyUnappliedCommandsDoesNotGrowByDoubling() {
    var trio = new Trio(1);
    trio.write(1, 1);
    var leader = trio.replica(trio.leader());
    trio.nodes.isolate(trio.leader());
    for (int value = 2; value < 2 + COMMANDS; value++) {
      leader.propose(
          Ledger.command(value, COMMAND_BYTES), Replica.NO_DEADLINE, Outcomes.ofOne(_ -> {}));
    }
    trio.simulation.runFor(50);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    leader.close();

    // The page itself, and the copy that the storage takes.
    assertThat((double) (threads.getCurrentThreadAllocatedBytes() - before))
        .isBetween(1.0 * COMMANDS * COMMAND_BYTES, 2.2 * COMMANDS * COMMAND_BYTES);
  }
}
