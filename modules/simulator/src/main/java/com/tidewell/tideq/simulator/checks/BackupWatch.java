package com.tidewell.tideq.simulator.checks;

import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.backup.Setting;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.restore.CutCheck;
import com.tidewell.tideq.backup.restore.Findings;
import com.tidewell.tideq.backup.restore.NodeRestore;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simulator.world.Boot;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import com.tidewell.tideq.storage.NodeStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Has the cluster backed up throughout, and restores its cuts as clusters of their own. */
public final class BackupWatch {
  private static final long PATIENCE_MILLIS = 120_000;
  private static final String CHAIN = Archive.newChain(1, 1);

  /**
   * Judges a restored cluster, and the archive whose newest cut it has, which was taken then. It
   * may undo the deletes that were not over when the first node was told to be ready for it.
   */
  @FunctionalInterface
  public interface Check {
    void run(World site, Archive archive, Range<Long> nanos, long readyNanos);
  }

  /** A cut in a copy of the store, and when it was taken. */
  private record Taken(Archive archive, long timeMillis, Range<Long> nanos) {}

  private final World world;
  private final Dice dice;
  private final SimStore store;
  private final AppliedTimes times;
  private final long everyMillis;
  private final long keepMillis;
  private final List<Taken> taken = new ArrayList<>();
  private boolean isCollecting = true;
  private Bytes row = Bytes.EMPTY;
  private boolean isSet;
  private long newestMillis;
  private long newestNanos;
  private long claimedMillis;
  private int cuts;

  public BackupWatch(World world, SimStore store) {
    this.world = world;
    this.store = store;
    dice = world.dice;
    times = new AppliedTimes(world);
    everyMillis = dice.between(500, 3_000);
    keepMillis = dice.between(1, 30) * everyMillis;
  }

  public void start() {
    times.start();
    surely(() -> {
      archiveIn(store).begin(SimStore.SITE);
      return true;
    });
    store.onCreate(this::created);
    store.behave(dice.oneIn(3) ? dice.between(20, 200) : 0, dice.oneIn(4) ? 1_000 : 20);
    set(-1);
  }

  /**
   * For a sound cluster that has gone back to a cold copy. It may store no cut until its operator
   * says so.
   */
  public void startAgain() {
    if (!isSet) return;
    store.behave(0, 20);

    int before = cuts;
    world.demand(
        "the backup goes on, or says why not", PATIENCE_MILLIS, () -> cuts > before || isRefused());
    if (cuts > before) return;
    world.trace.count("chains refused as another past's", 1);
    set(newestMillis);
    world.demand("the backup is started again", PATIENCE_MILLIS, () -> isSet);
  }

  private boolean isRefused() {
    return world.machines().stream()
        .map(Machine::boot)
        .filter(Boot::isListening)
        .map(boot -> boot.node().backupDesk().standing())
        .anyMatch(standing -> standing != null && standing.problem().contains("past"));
  }

  /** For a sound cluster whose clients rest. Every cut so far must hold what the history says. */
  public void demandEveryCut(Check check) {
    demandAFreshCut();
    isCollecting = false;
    times.stop();
    for (var cut : taken) {
      world.trace.say("run", "restoring the cut of %d, taken in %s", cut.timeMillis, cut.nanos);
      check.run(
          restore(cut.archive, cut.timeMillis),
          cut.archive,
          cut.nanos,
          store.readyNanosBy(cut.nanos.lowerEndpoint() + AppliedTimes.LOOK_MILLIS * 1_000_000));
      world.trace.count("cuts restored and checked", 1);
    }
  }

  /** Whatever has befallen the cluster, it takes cuts again, and expiry has left each one whole. */
  public void demandAWholeArchive() {
    if (!isSet) return;
    demandAFreshCut();
    var archive = archiveIn(store.copy());
    for (long time : surely(archive::cuts)) {
      var cut = surely(() -> Cut.read(archive, time));
      demandWhole(cut, surely(new CutCheck(cut, new Errands(Runnable::run), _ -> {})::ofAll));
    }
    var _ = restore(archive, newestMillis);
  }

  private void demandAFreshCut() {
    store.behave(0, 20);
    awaitCuts(2);
  }

  /** Returns soon after so many more are stored. */
  public void awaitCuts(int count) {
    int wanted = cuts + count;
    world.demand("the backup takes a cut", PATIENCE_MILLIS, () -> !isSet || cuts >= wanted);
  }

  private void set(long throughMillis) {
    claimedMillis = throughMillis;
    var seen = row;
    row =
        new Setting(
                Place.directory("/"),
                CHAIN,
                SimStore.SITE,
                0,
                claimedMillis,
                everyMillis,
                keepMillis)
            .close(SimStore.ENVELOPE);
    isSet = false;
    replace(seen);
  }

  private void replace(Bytes seen) {
    if (isSet) return;
    world.simulation.afterMillis(500, () -> replace(seen));
    var boot = dice.anyOf(world.machines()).boot();
    if (!boot.isListening()) return;
    var backend = boot.node().backend(0);
    backend
        .loop()
        .execute(() -> {
          var _ = backend.admin().replaceBackup(seen, row).thenRun(() -> isSet = true);
        });
  }

  private void created(String name) {
    if (!name.contains("/cuts/")) return;
    cuts++;
    long time = Long.parseLong(name.substring(name.lastIndexOf('/') + 1));
    if (world.isUndone(newestNanos) && newestMillis > claimedMillis)
      throw new AssertionError("backups: a cold copy has added a cut to another site's chain");
    newestMillis = Math.max(newestMillis, time);
    newestNanos = world.nowNanos();
    if (!isCollecting) return;
    var archive = archiveIn(store.copy());
    // A deposed leader's cut can arrive after its successor's, and checks read the newest.
    for (long later : surely(() -> archive.cutsAfter(time))) {
      surely(() -> {
        archive.store().delete(name.replace("%015d".formatted(time), "%015d".formatted(later)));
        return true;
      });
    }
    taken.add(new Taken(archive, time, times.of(surely(() -> archive.cut(time)))));
  }

  private World restore(Archive archive, long timeMillis) {
    var cut = surely(() -> Cut.read(archive, timeMillis));
    var site = world.elsewhere();
    boolean hasJoiner = cut.catalog().tables().members.get(world.shape.joiner()) != null;
    int nodes = hasJoiner ? world.shape.joiner() : world.shape.nodes();
    for (int node = 1; node <= nodes; node++) fill(site, site.addStoppedMachine(), cut);
    site.machines().forEach(Machine::start);
    site.demand("a restored cluster is sound", PATIENCE_MILLIS, site::isSound);
    return site;
  }

  /** Some restores are cut short, and resumed. */
  private static void fill(World site, Machine machine, Cut cut) {
    while (true) {
      var process = new SimProcess(site.simulation);
      var storage = NodeStorage.open(machine.disk().mount(process), site.shape.storage());
      var loop = process.newLoop();
      var outcome =
          new NodeRestore(cut, machine.id(), storage, loop, new Errands(loop), false).start();
      if (site.dice.oneIn(4)) site.simulation.runFor(site.dice.anyScale(100));
      else site.simulation.runUntil(PATIENCE_MILLIS, outcome::isDone);
      machine.disk().cutPower();
      process.kill();
      if (outcome.isCompletedExceptionally())
        throw new AssertionError("backups: a restore fails: " + outcome.exceptionNow());
      if (!outcome.isDone()) continue;
      demandWhole(cut, outcome.resultNow());
      break;
    }
    // It may be written on one machine, and carried to another.
    if (site.dice.oneIn(2)) machine.tamper().copyFrom(machine.disk().image());
  }

  private static void demandWhole(Cut cut, Findings findings) {
    if (findings.verdict() != Findings.Verdict.WHOLE)
      throw new AssertionError("backups: a cut is not whole: " + findings.lines(cut.catalog()));
  }

  private static Archive archiveIn(Store place) {
    return new Archive(place, SimStore.ENVELOPE, CHAIN);
  }

  @CanIgnoreReturnValue
  private static <T> T surely(Errands.Call<T> call) {
    try {
      return call.run();
    } catch (IOException e) {
      throw new AssertionError("backups: " + e.getMessage(), e);
    }
  }
}
