package com.tidewell.tideq.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.restore.CutCheck;
import com.tidewell.tideq.backup.restore.Findings;
import com.tidewell.tideq.backup.restore.Findings.Verdict;
import com.tidewell.tideq.backup.restore.QueueReader;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.checks.BackupWatch;
import com.tidewell.tideq.simulator.checks.CopyAudit;
import com.tidewell.tideq.simulator.clients.QuietShard;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapThatAnEarlierReleaseLeftHealsByItself(boolean hasRun) throws IOException {
    shard.sendQuietly();
    shard.fill();
    backup.awaitCuts(2);
    world.machines().forEach(Machine::kill);
    addCutWithAGap(hasRun);
    assertThat(checkNewest().verdict()).isEqualTo(Verdict.FLAWED);

    world.machines().forEach(Machine::start);
    backup.awaitCuts(20);

    assertThat(checkNewest().verdict()).isEqualTo(Verdict.WHOLE);
  }

  @Test
  void aBodyThatACutLacksIsSoughtInEarlierOnesAndElseNamed() throws IOException {
    shard.sendQuietly();
    backup.awaitCuts(2);
    var objects = Run.namesOf(newestPart().bodies());
    world.machines().forEach(Machine::kill);
    addCutWithAGap(/* hasRun= */ true);
    assertThat(checkNewest().verdict()).isEqualTo(Verdict.FLAWED);

    for (var name : objects) store.delete(archive().chain() + "/" + name);

    assertThat(checkNewest().verdict()).isEqualTo(Verdict.LACKS_BODIES);
    assertThat(checkNewest().lines(newestCut().catalog()))
        .last(STRING)
        .contains("1 of the messages", shard.quietQueue());
  }

  @Test
  void oneQueueIsReadWholeFromACutThatLacksSomeOfItsBodies() throws IOException {
    for (int i = 0; i < 3; i++) shard.sendQuietly();
    backup.awaitCuts(2);
    world.machines().forEach(Machine::kill);
    var whole = readQuietQueue();

    addCutWithAGap(/* hasRun= */ true);

    assertThat(readQuietQueue()).hasSize(3).isEqualTo(whole);
  }

  @Test
  void aBodyThatWasUploadedAfterItsRepairIsReadInItsPlace() throws IOException {
    for (int i = 0; i < 3; i++) shard.sendQuietly();
    backup.awaitCuts(2);
    world.machines().forEach(Machine::kill);
    var whole = readQuietQueue();
    var records = new ArrayList<Bytes>();
    for (var name : Run.namesOf(newestPart().bodies())) {
      Records.readBodies(
          archive().read(name),
          (subject, sequence, body) -> records.add(recordOf(subject, sequence, body)));
      store.delete(archive().chain() + "/" + name);
    }

    addCut(records.reversed());

    assertThat(readQuietQueue()).hasSize(3).isEqualTo(whole);
  }

  @Test
  void aRepackKeepsTheLastGoodCopyOfABodyAndStopsNoCut() throws IOException {
    shard.sendQuietly();
    backup.awaitCuts(2);
    var audit = new CopyAudit(world);
    var body = requireNonNull(audit.read(audit.liveBodies(shard.shard())).getFirst().bytes());
    shard.fill();
    damageEveryCopyOf(body);

    shard.purge();
    backup.awaitCuts(20);

    assertThat(newestPart().repack()).isNotNull();
    assertThat(checkNewest().verdict()).isEqualTo(Verdict.WHOLE);
    assertThat(readQuietQueue()).hasSize(1);
  }

  @Test
  void cutsGoOnBesideMoreLostBodiesThanAPartCanName() throws IOException {
    store.behave(/* failOneIn= */ 1, 20);
    var body = Bytes.utf8("a body that every replica will lose");
    shard.fill(1_100, body);
    damageEveryCopyOf(body);
    shard.sendQuietly();
    store.behave(0, 20);

    backup.awaitCuts(3);
    assertThat(readQuietQueue()).hasSize(1);
    assertThat(checkNewest().lines(null)).last(STRING).contains("76 of the messages");

    shard.purge();
    backup.awaitCuts(6);
    assertThat(checkNewest().verdict()).isEqualTo(Verdict.WHOLE);
  }

  private void damageEveryCopyOf(Bytes body) {
    // Its place is under a checkpoint by then, so no restart finds the damage.
    world.simulation.runFor(5_000);
    for (var machine : world.machines()) {
      machine.kill();
      machine.hideDamage();
      var disk = machine.disk();
      for (var places = disk.find("log", body); !places.isEmpty(); places = disk.find("log", body))
        places.forEach(place -> disk.flipBit(place.file(), place.position()));
    }
    world.machines().forEach(Machine::start);
    world.demand("the cluster is sound", 60_000, world::isSound);
  }

  private List<Bytes> readQuietQueue() throws IOException {
    var queue = new SavedQueue("", QuietShard.ACCOUNT, shard.quietQueue(), false, Long.MAX_VALUE);
    var reader = new QueueReader(archive(), queue, List::of, 1 << 16);
    var payloads = new ArrayList<Bytes>();
    for (var token = SavedQueue.firstToken(-1); token.length() > 0; ) {
      var page = reader.read(token);
      payloads.addAll(page.payloads());
      token = page.next();
    }
    return payloads;
  }

  private static Bytes recordOf(long subject, long sequence, Bytes body) {
    var out = new Encoder(0);
    Records.writeBody(out, subject, sequence, body);
    return out.toBytes();
  }

  /** As a repack of 0.4.0 did, which left out all live bodies. */
  private void addCutWithAGap(boolean hasRun) throws IOException {
    addCut(hasRun ? List.of(recordOf(1, 1, Bytes.utf8("dead"))) : List.of());
  }

  /** It is the newest again, but for the shard's objects of bodies. */
  private void addCut(List<Bytes> objects) throws IOException {
    var cut = newestCut().manifest();
    var whole = newestPart();
    var run = new Run(cut.timeMillis(), 7, 0, 0);
    for (var object : objects) {
      var _ = archive().create(run.name(run.objects()), object);
      run = run.with(object.length());
    }
    var parts = new ArrayList<>(cut.parts());
    parts.set(
        whole.group(),
        new Part(
            whole.group(),
            whole.point(),
            whole.reachedMillis(),
            whole.lineage(),
            whole.rows(),
            whole.baseBytes(),
            objects.isEmpty() ? List.of() : List.of(run),
            List.of(),
            null));
    archive().add(new Manifest(cut.timeMillis() + 1, parts), List.of());
  }

  private Findings checkNewest() throws IOException {
    return new CutCheck(newestCut(), new Errands(Runnable::run), _ -> {}).ofAll();
  }

  private Cut newestCut() throws IOException {
    return Cut.read(archive(), archive().cuts().getLast());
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
    return newestCut().manifest().parts().get(Groups.stream(shard.shard()));
  }
}
