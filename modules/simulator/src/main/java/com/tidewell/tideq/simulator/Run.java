package com.tidewell.tideq.simulator;

import com.google.common.base.Throwables;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.harness.check.Checker;
import com.tidewell.tideq.simulator.checks.Audit;
import com.tidewell.tideq.simulator.checks.BackupWatch;
import com.tidewell.tideq.simulator.checks.CopyAudit;
import com.tidewell.tideq.simulator.checks.CopyWatch;
import com.tidewell.tideq.simulator.checks.RaftWatch;
import com.tidewell.tideq.simulator.checks.StallBound;
import com.tidewell.tideq.simulator.clients.ForgottenQueues;
import com.tidewell.tideq.simulator.clients.Handouts;
import com.tidewell.tideq.simulator.clients.History;
import com.tidewell.tideq.simulator.clients.Ledger;
import com.tidewell.tideq.simulator.clients.MoveLedger;
import com.tidewell.tideq.simulator.clients.QuietShard;
import com.tidewell.tideq.simulator.clients.Redrives;
import com.tidewell.tideq.simulator.clients.TopicLedger;
import com.tidewell.tideq.simulator.clients.Workload;
import com.tidewell.tideq.simulator.faults.ColdBackup;
import com.tidewell.tideq.simulator.faults.MajorityLoss;
import com.tidewell.tideq.simulator.faults.Nemesis;
import com.tidewell.tideq.simulator.faults.TightDisks;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The story of one seed: found a cluster, break it under load, mend it, drain it, and check. */
final class Run {
  private static final long PATIENCE_MILLIS = 60_000;

  /** With the lull before it, this outlasts a dedup key and a finished record. */
  private static final long SECOND_LULL_MILLIS = 90_000;

  private final World world;
  private final Dice dice;
  private final History history;
  private final Workload workload;
  private final Nemesis nemesis;
  private final Audit audit;
  private final RaftWatch raftWatch;

  private Run(World world) {
    this.world = world;
    dice = world.dice;
    history = new History(world);
    workload = new Workload(world, history);
    nemesis = new Nemesis(world, history);
    audit = new Audit(world);
    raftWatch = new RaftWatch(world);
  }

  static Report of(long seed) {
    return in(new World(seed, null));
  }

  static Report in(World world) {
    var run = new Run(world);
    String failure = null;
    try {
      run.play();
    } catch (RuntimeException | AssertionError | Invariant.Broken e) {
      failure = explain(e);
    }
    long digest = world.simulation.eventCount() ^ world.simulation.random().nextLong();
    world.tally();
    return new Report(world.simulation.seed(), failure, digest, world.trace.tally());
  }

  private void play() {
    world.found();
    raftWatch.start();
    new CopyWatch(world).start();
    recover();
    if (dice.oneIn(4)) {
      nemesis.addShard();
      recover();
    }
    if (world.shape.hasGateways()) {
      GatewayRun.play(world, nemesis, this::recover);
      return;
    }
    workload.createQueues();
    var backup = world.store == null ? null : new BackupWatch(world, world.store);
    if (backup != null) backup.start();
    storm();
    if (backup != null) {
      workload.rest();
      phase("every cut is restored");
      backup.demandEveryCut(workload::checkRestored);
    }
    if (dice.oneIn(10)) outliveTheWindows();
    workload.rest();
    new CopyAudit(world).demandAllCopies();
    if (dice.oneIn(3)) serveWithoutOneNode();
    phase("all calls must succeed");
    workload.demandService(0, 1_000);
    // Before the drain, which would free a damaged segment whether or not repair works.
    world.demand("known damage is repaired", PATIENCE_MILLIS, world::isRepaired);
    if (dice.oneIn(4)) serveWithOneFullDisk();
    if (dice.oneIn(4)) refillATightDisk();
    phase("drain");
    workload.drain();
    checkHistory();
    if (backup != null) backUpAQuietShard(backup);
    audit.demandEqualReplicas();
    audit.demandEmptyLogs();
    boolean mayLose = workload.hasTopics() || Workload.hasRemovals(world);
    if (MajorityLoss.isPartOf(world.simulation.seed()) || (mayLose && dice.oneIn(3))) acceptALoss();
    else if (dice.oneIn(4)) restoreOneBackupAgainAndAgain(backup);
    else if (dice.oneIn(2)) boundAStall();
    if (backup != null) backup.demandAWholeArchive();
    if (ShortDisksRun.isPartOf(world)) catchUpOnShortDisks();
    if (!ReuseRun.isPartOf(world)) return;
    phase("dedup IDs are used again");
    new ReuseRun(world, raftWatch, this::recover).play(workload::makeRoomInCatalog);
  }

  private void backUpAQuietShard(BackupWatch backup) {
    phase("a quiet shard is backed up");
    workload.makeRoomInCatalog();
    var quiet = new QuietShard(world);
    quiet.play(() -> backup.awaitCuts(1));
    backup.demandAWholeArchive();
    quiet.empty();
  }

  /** It comes last, since a loss undoes what the history has been promised. */
  private void acceptALoss() {
    phase("a majority loses its data");
    recover();
    var accounts = workload.turnToRedrives();
    workload.hustle();
    world.simulation.runFor(dice.between(2_000, 8_000));
    boolean survivorsHaveAll = !dice.oneIn(3);
    if (!survivorsHaveAll) accounts.forEach(Redrives::expectUndoing);
    var loss = new MajorityLoss(world);
    loss.strike(survivorsHaveAll, () -> accounts.forEach(Redrives::stir));
    if (!survivorsHaveAll) raftWatch.forgetThePast();
    accounts.forEach(Redrives::disksAreLost);
    loss.accept();
    for (int strikes = dice.between(0, 6); strikes > 0; strikes--) nemesis.strike();
    recover();
    world.simulation.runFor(dice.between(0, 20_000));
    workload.rest();
    accounts.forEach(Redrives::drain);
    workload.rest();
    audit.demandEqualReplicas();
    audit.demandEmptyLogs();
    acceptLossesWithAStoreBehind();
    acceptALossThatNoCopyCovers();
  }

  private void acceptLossesWithAStoreBehind() {
    phase("a survivor's stores are behind");
    var ledger = new Ledger(world);
    var moves = new MoveLedger(world, ledger.shard());
    var topics = workload.hasTopics() ? new TopicLedger(world, ledger.shard()) : null;
    var loss = new MajorityLoss(world);
    int stream = Groups.stream(ledger.shard());
    int state = Groups.state(ledger.shard());
    for (int losses = dice.between(1, 3); losses > 0; losses--) {
      ledger.work(/* streamFollows= */ true, /* stateFollows= */ true);
      moves.fill();
      if (topics != null) topics.fill();
      var behind = dice.anyOf(List.of(List.of(stream), List.of(state), List.of(stream, state)));
      // Bit rot after the last loss may have left the only good copy on a disk that goes next.
      new CopyAudit(world).demandAllCopies();
      loss.strikeWithASurvivorBehind(
          ledger.shard(),
          behind,
          () -> {
            ledger.work(!behind.contains(stream), !behind.contains(state));
            if (topics != null) topics.work(!behind.contains(stream));
            moves.work(!behind.contains(stream), !behind.contains(state));
          },
          nemesis.aimRotAtSpareCopies());
      if (topics != null) topics.disksAreLost();
      raftWatch.forgetThePast();
      loss.accept();
      for (int strikes = dice.between(0, 2); strikes > 0; strikes--) nemesis.strike();
      recover();
      moves.resend();
      if (topics != null) topics.resend();
      ledger.demandExactly();
      moves.drain();
      if (topics != null) topics.drain();
    }
    ledger.work(/* streamFollows= */ true, /* stateFollows= */ true);
    ledger.demandExactly();
    ledger.drain();
    audit.demandEqualReplicas();
    audit.demandEmptyLogs();
  }

  private void acceptALossThatNoCopyCovers() {
    phase("the catalog loses writes that no copy has");
    recover();
    var queues = new ForgottenQueues(world);
    var loss = new MajorityLoss(world);
    loss.strikeTheCatalogUnseen(queues::beginCreations, queues::createAndFill);
    raftWatch.forgetThePast();
    loss.accept();
    for (int strikes = dice.between(0, 2); strikes > 0; strikes--) nemesis.strike();
    recover();
    queues.demandThemBack();
    audit.demandEqualReplicas();
  }

  private void catchUpOnShortDisks() {
    recover();
    workload.makeRoomInCatalog();
    phase("a deep replica catches up on short disks");
    new ShortDisksRun(world).play();
    recover();
    audit.demandEqualReplicas();
  }

  private void boundAStall() {
    phase("stalls must be short");
    new StallBound(world, this::recover).demand();
  }

  /** It comes last, since a restore undoes what the history has been promised. */
  private void restoreOneBackupAgainAndAgain(@Nullable BackupWatch cuts) {
    phase("restores");
    recover();
    var handouts = new Handouts(world);
    var backup = new ColdBackup(world);
    boolean clocksAreRight = true;
    for (int restores = dice.between(2, 3); restores > 0; restores--) {
      clocksAreRight &= !dice.oneIn(4);
      raftWatch.forgetThePast();
      backup.restore(clocksAreRight);
      recover();
      handouts.useAfterRestore(clocksAreRight);
    }
    if (cuts != null) cuts.startAgain();
    audit.demandEqualReplicas();
  }

  private void storm() {
    phase("faults");
    workload.hustle();
    long endMillis = world.simulation.nowMillis() + dice.between(8_000, 25_000);
    world.simulation.runFor(dice.anyScale(1_000));
    while (world.simulation.nowMillis() < endMillis) {
      if (dice.oneIn(3)) audit.spotCheck();
      nemesis.strike();
    }
    recover();
  }

  /**
   * Brings a second storm just as the first one's dedup keys expire and its records are retired.
   */
  private void outliveTheWindows() {
    var reuseKeys = workload.keysToReuse();
    if (dice.oneIn(2)) {
      suspendOneNodeUnderLoad();
      lull(dice.between(320_000, 360_000));
    } else {
      if (dice.oneIn(2)) nemesis.loseOneNode();
      lull(dice.between(260_000, 340_000));
    }
    storm();
    lull(SECOND_LULL_MILLIS);
    reuseKeys.run();
  }

  /**
   * Calls are under way in it, more wait in its sockets, and their clients retry them elsewhere.
   */
  private void suspendOneNodeUnderLoad() {
    world.simulation.runFor(dice.anyScale(1_000));
    nemesis.suspendOneNode();
    world.simulation.runFor(dice.anyScale(4_000));
  }

  private void lull(long millis) {
    phase("a lull");
    workload.trickle();
    world.simulation.runFor(millis);
  }

  private void serveWithoutOneNode() {
    phase("a majority must serve");
    recover();
    workload.demandService(nemesis.loseOneNode(), 2_000);
    recover();
  }

  private void serveWithOneFullDisk() {
    phase("a majority with room must serve");
    new TightDisks(world).fillOne();
    workload.demandService(0, 2_000);
    recover();
  }

  private void refillATightDisk() {
    phase("a damaged node must refill");
    new CopyAudit(world).demandAllCopies();
    new TightDisks(world).damageOne();
    world.demand("the refill fits", PATIENCE_MILLIS, world::isSound);
    recover();
  }

  private void recover() {
    phase("recovery");
    nemesis.mendAll();
    world.demand("the cluster is sound", PATIENCE_MILLIS, nemesis::tend);
    // Nodes take a moment to see that their peers' disks have room again.
    world.simulation.runFor(1_000);
  }

  private void checkHistory() {
    var verdict = Checker.check(history.events(), history.reach());
    verdict.evidence().forEach(world.trace::count);
    if (!verdict.passed())
      throw new AssertionError("history: " + verdict.broken() + "\n" + verdict);
  }

  private void phase(String name) {
    world.trace.say("run", "--- %s", name);
  }

  /** A failed check speaks for itself. Anything else was thrown by a node, which would stop. */
  private static String explain(Throwable thrown) {
    var cause = Throwables.getRootCause(thrown);
    return cause instanceof AssertionError
        ? String.valueOf(cause.getMessage())
        : "a node stopped: " + Throwables.getStackTraceAsString(cause);
  }
}
