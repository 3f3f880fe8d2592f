package com.tidewell.tideq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.checks.BackupWatch;
import com.tidewell.tideq.simulator.clients.QuietShard;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A cluster with no faults, which is backed up, and has one shard in use. */
class WholeCutsTest {
  private final World world = new World(SimStore.FIRST_SEED, null);
  private final SimStore store = Invariant.present(world.store, "the store");
  private final BackupWatch backup;
  private final QuietShard shard;

  WholeCutsTest() {
    world.found();
    world.demand("the cluster is sound", 60_000, world::isSound);
    backup = new BackupWatch(world, store);
    backup.start();
    store.behave(0, 20);
    shard = new QuietShard(world);
    world.simulation.runFor(5_000);
  }

  @Test
  void aRepackKeepsTheSendThatWasItsShardsLastEntry() throws IOException {
    repackBehindASend();

    backup.demandAWholeArchive();
  }

  private void repackBehindASend() throws IOException {
    shard.fill();
    backup.awaitCuts(2);
    long filledBytes = Run.bytesOf(newestPart().bodies());
    shard.purge();
    shard.sendQuietly();
    backup.awaitCuts(6);
    assertThat(Run.bytesOf(newestPart().bodies())).isLessThan(filledBytes / 10);
  }

  private Archive archive() throws IOException {
    return Archive.allIn(store, SimStore.ENVELOPE).getLast();
  }

  private Part newestPart() throws IOException {
    return archive().cut(archive().cuts().getLast()).parts().get(Groups.stream(shard.shard()));
  }
}
