package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.check.Checker;
import com.tidewell.tideq.harness.check.Verdict;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;

/**
 * Every scenario that runs on real processes. docs/internals/fault-tests.md describes the main
 * ones.
 */
public enum Scenario {
  RANDOM(RandomFaults::run),
  TOPICS(RandomFaults::runOnTopics),
  STALE_READS(StaleReads::laggingFollowers),
  RETRY_STORM(RetryStorm::run),
  CLEANUP_RACE(CleanupRace::run),
  OVERLOAD(Overload::run),
  HOSTILE_CLIENTS(HostileClients::run),
  ROLLING_KILLS(Failovers::rollingKills),
  ROLLING_UPGRADE(RollingUpgrade::run),
  KEY_ROTATION(KeyRotation::run),
  LOST_MAJORITY(Failovers::lostMajority),
  CLOCK_JUMPS(Leases::clockJumps),
  RESTORED_CLUSTER(RestoredCluster::run),
  DEDUP_AFTER_PURGE(Failovers::dedupAfterPurge),
  REUSED_IDS(ReusedIds::run),
  ISOLATED_LEADER(Failovers::isolatedLeader),
  RESTARTED_FOLLOWER(StaleReads::restartedFollower),
  PAUSED_LEADER(StaleReads::pausedLeader),
  SUSPENDED_LEADER(Suspensions::suspendedLeader),
  LATE_ATTEMPTS(LateAttempts::everyCall),
  IMPATIENT_CLIENTS(LateAttempts::impatientClients),
  LAGGING_CANDIDATE(Elections::laggingCandidate),
  RETENTION(Limits::retention),
  SPENT_QUOTA(Limits::spentQuota),
  FORWARD(Forwarding::run),
  CONTENDED_RECEIVE(Leases::contendedReceive),
  EXPIRY_RACE(Leases::expiryRace),
  DEEP_PURGE(Backlogs::deepPurge),
  LONG_DELAYS(Backlogs::longDelays),
  LISTING_CHURN(Backlogs::listingChurn),
  STALLED_DISKS(BadDisks::stalledDisks),
  DAMAGED_FILES(BadDisks::damagedFiles),
  DAMAGED_MOVES(DamagedMoves::run),
  WIPED_VOTER(BadDisks::wipedVoter),
  KILLS_DURING_CLEANUP(Backlogs::killsDuringCleanup),
  STUCK_MESSAGES(Backlogs::stuckMessages),
  FULL_DISK(BadDisks::fullDisk),
  DELETE_HOLES(Backlogs::deleteHoles),
  HOARDED_LEASES(HoardedLeases::run),
  SMALL_HEAP(Backlogs::smallHeap);

  interface Script {
    void play(Run run) throws IOException;
  }

  @SuppressWarnings("ImmutableEnumChecker") // each is a reference to a static method
  private final Script script;

  Scenario(Script script) {
    this.script = script;
  }

  /** Plays the scenario and checks its history. Whatever goes wrong is in the report's failures. */
  public void run(Options options, Report report) throws IOException {
    report.say("%s, seed %d, in %s", this, options.seed(), options.dir());
    try (var run = new Run(options, report)) {
      try {
        script.play(run);
        run.healAndDrain();
        run.checkNoBodyIsOnDisk();
      } catch (IOException | RuntimeException e) {
        report.fail(e);
      }
    }
    Thread.interrupted(); // a second node may have aborted the run, and the check must not be
    if (Files.exists(options.historyFile())) {
      Verdict verdict = Checker.check(options.historyFile());
      report.say("%s", verdict);
      report.expect(verdict.passed(), "broke " + verdict.broken());
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
