package com.tidewell.tideq.simulator;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.SavedQueue.Page;
import com.tidewell.tideq.backup.Setting;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.restore.QueueReader;
import com.tidewell.tideq.backup.restore.QueueReadings;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simulator.clients.QuietShard;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.Shape;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A cluster that stores a cut each second, and keeps it for a day, meets one fault. */
class BackupFaultsTest {
  private static final long PATIENCE_MILLIS = 120_000;

  /** Some node leads more groups than it uploads at once. */
  private final World world =
      LongStream.iterate(Shape.FIRST_DIVIDED_SEED + SimStore.FIRST_SEED, seed -> seed + 1)
          .mapToObj(seed -> new World(seed, null))
          .filter(each -> each.shape.nodes() == 5 && each.shape.shards() == 8)
          .findFirst()
          .orElseThrow();

  private final SimStore store = Invariant.present(world.store, "the store");
  private final Archive first = chain(1);
  private final Archive second = chain(2);
  private final QuietShard shard;
  private Bytes setting = Bytes.EMPTY;

  BackupFaultsTest() throws IOException {
    world.found();
    await(world::isSound);
    shard = new QuietShard(world);
    first.begin(SimStore.SITE);
    second.begin(SimStore.SITE);
  }

  @Test
  @KnownBug("A restore from a place that the backup has left may take its old cut")
  void aFormerPlaceHearsOfTheMoveThoughItsWriterRestarts() {
    backUpTo(first);
    awaitCuts(first, 2);
    store.hangWrites(name -> name.startsWith(first.chain()));
    backUpTo(second);
    world.simulation.runFor(5_000);
    world.machines().forEach(Machine::kill);
    store.hangWrites(_ -> false);
    world.machines().forEach(Machine::start);
    awaitCuts(second, 30);

    assertThatThrownBy(() -> new Shelf(List.of(first)).cutAt(Long.MAX_VALUE))
        .hasMessageContaining("went on");
  }

  @Test
  @KnownBug("A store that fails now and then can keep a deep shard from its first cut")
  void anUploadGoesOnWhereItFailed() {
    shard.fill(150, Bytes.wrap(new byte[1 << 16]));
    store.behave(/* failOneIn= */ 10, 5);
    backUpTo(first);

    boolean hasCut = world.comesTrue(60_000, () -> !cuts(first).isEmpty());

    store.behave(0, 5);
    awaitCuts(first, 1);
    assertThat(hasCut).as("a cut beside the failures").isTrue();
  }

  @Test
  @KnownBug("Once a backup's directory hangs, the backup cannot be moved")
  void uploadsThatHangDoNotHoldUpAnotherStore() {
    store.hangWrites(name -> name.startsWith(first.chain()));
    backUpTo(first);
    world.simulation.runFor(10_000);

    backUpTo(second);

    assertThat(world.comesTrue(60_000, () -> !cuts(second).isEmpty()))
        .as("a cut in the sound store")
        .isTrue();
  }

  @Test
  @KnownBug("If some nodes upload slowly, `--before-purge` comes to refuse")
  void aStoredCutEndsThePurgesNoteOnANodeThatFinishedEarly() throws IOException {
    backUpTo(first);
    awaitCuts(first, 2);
    var leader = Groups.state(shard.shard());
    store.slowDown(node -> node == world.leader(leader).map(Machine::id).orElse(0) ? 0 : 11_000);
    awaitCuts(first, 1);
    shard.sendQuietly();
    shard.empty();

    for (int i = 0; i < 4; i++) awaitCuts(first, 1);

    var cut = newestCut();
    verify(cut.listedMillis() >= 0, "a cut lists the purge");
    assertThat(cut.listedMillis()).as("the last that lists it").isLessThan(cut.timeMillis());
  }

  @Test
  @KnownBug("A short outage of the store ends `restore-queue` half done")
  void aReadThatTheStoreFailsMayBeRepeated() {
    backUpTo(first);
    awaitCuts(first, 2);
    var loop = world.machines().getFirst().boot().node().backend(0).loop();
    var readings =
        new QueueReadings(
            loop,
            new Errands(Runnable::run),
            queue -> new QueueReader(first, queue, List::of, 1 << 16));
    var queue = new SavedQueue("", QuietShard.ACCOUNT, shard.quietQueue(), false, Long.MAX_VALUE);
    store.behave(/* failOneIn= */ 1, 5);

    boolean isFinal =
        world.simulation.<Boolean>await(done ->
            loop.execute(() -> {
              var _ =
                  Job.<Page>start(loop, job -> readings.read(job, queue, SavedQueue.firstToken(-1)))
                      .handle((_, failure) -> failure instanceof RejectedException)
                      .thenAccept(done);
            }));

    assertThat(isFinal).as("the call is rejected for good").isFalse();
  }

  @Test
  @KnownBug("After an election, no cut is stored until the shard's index is uploaded whole")
  void aNewLeaderBuildsOnTheRowsThatAreStored() throws IOException {
    shard.fill(500, Bytes.utf8("job"));
    // The leads are spread out first.
    world.simulation.runFor(60_000);
    backUpTo(first);
    awaitCuts(first, 2);
    int group = Groups.stream(shard.shard());
    var stored = newestCut().parts().get(group).rows().getFirst().name(0);

    world.leader(group).orElseThrow().kill();
    awaitCuts(first, 3);

    assertThat(newestCut().parts().get(group).rows().getFirst().name(0)).isEqualTo(stored);
  }

  @Test
  @KnownBug("If most clocks jump ahead, earlier cuts expire")
  void aCutIsKeptForItsTimeWhateverTheClocksSay() {
    backUpTo(first);
    awaitCuts(first, 2);
    long cut = cuts(first).getLast();

    for (var machine : world.machines())
      machine.boot().process().jumpWallClock(Duration.ofDays(2).toMillis());
    world.simulation.runFor(70_000);
    awaitCuts(first, 2);

    assertThat(cuts(first)).contains(cut);
  }

  private Archive chain(int number) {
    return new Archive(store, SimStore.ENVELOPE, Archive.newChain(number, 1));
  }

  /** Each chain passes for a place of its own. */
  private void backUpTo(Archive chain) {
    var seen = setting;
    var place = Place.directory("/" + chain.chain());
    setting =
        new Setting(
                place, chain.chain(), SimStore.SITE, 0, -1, 1_000, Duration.ofDays(1).toMillis())
            .close(SimStore.ENVELOPE);
    var backend = world.machines().getFirst().boot().node().backend(0);
    boolean isSet =
        world.simulation.<Boolean>await(done ->
            backend
                .loop()
                .execute(() -> {
                  var _ =
                      backend
                          .admin()
                          .replaceBackup(seen, setting)
                          .whenComplete((_, failure) -> done.accept(failure == null));
                }));
    verify(isSet, "the backup is set");
  }

  private void awaitCuts(Archive chain, int count) {
    var known = cuts(chain);
    long last = known.isEmpty() ? -1 : known.getLast();
    await(() -> cuts(chain).stream().filter(time -> time > last).count() >= count);
  }

  /** An assertion that failed here would pass for the known bug. */
  private void await(BooleanSupplier condition) {
    verify(world.comesTrue(PATIENCE_MILLIS, condition), "the test's set-up is stuck");
  }

  private Manifest newestCut() throws IOException {
    return first.cut(cuts(first).getLast());
  }

  private List<Long> cuts(Archive chain) {
    try {
      return new Archive(store.copy(), SimStore.ENVELOPE, chain.chain()).cuts();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
