package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.recovery.Notebook.HISTORY;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.storage.Storage;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's runs, and how far the present one has promised its log to be synced. It keeps the
 * machine's {@link Mark} in step. Safe for any thread.
 *
 * <p>A machine that seems to have been suspended may have been restored with its memory. So it
 * begins a new run, and what it writes from then on cannot pass for what it has forgotten. After a
 * long absence its mark is no evidence either. The mark carries the cluster's time from one process
 * to the next, so that an absence shows even if the node was stopped just then.
 */
final class Runs {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);
  private static final long NOTE_TIME_MILLIS = 1_000;

  private final Storage storage;
  private final Loop loop;
  private final Notebook notebook;
  private final DoubtLedger ledger;
  private final Age age;
  private final BootHistory history;
  private final Mark mark;
  private final ClusterClock clock;
  private volatile long boot;
  private long bootRecordAddress;

  /**
   * The synced address as of Raft's last promise. The plain synced address would move with every
   * saved sighting, and two idle witnesses would keep each other writing for ever.
   */
  private final AtomicLong promisedAddress = new AtomicLong();

  /** The clock's breaks before this run. After another, it promises no more. */
  private int breaks;

  private boolean isEnding;

  /** Whether this run has heard of a forgotten one with a higher ID. It then promises no more. */
  private boolean isOutranked;

  /** The clock's long leaps that the doubts allow for. */
  private volatile int longLeaps;

  /** The most that this run is known to have promised before it went back in time. */
  private long forgottenAddress;

  Runs(Storage storage, Loop loop, Notebook notebook, DoubtLedger ledger, long recoveredAddress) {
    this.storage = storage;
    this.loop = loop;
    this.notebook = notebook;
    this.ledger = ledger;
    history =
        new BootHistory(notebook.read(HISTORY), recoveredAddress, loop.wallMillis(), loop.random());
    history.rankAtLeast(ledger.ofNode().soundFrom());
    boot = history.boot();
    clock = loop.clusterClock();
    breaks = clock.breaks();
    longLeaps = clock.longLeaps();
    mark = storage.mark();
    age = Age.of(history, mark, storage.version());
    if (age == Age.CURRENT) mark.promise(history.previousBoot(), recoveredAddress);
    if (age == Age.CURRENT) mark.expectedTime().ifPresent(clock::expect);
    if (age == Age.UNKNOWN) mark.erase();
    mark.begin(boot);
  }

  /** What the mark said of the disk at this start. */
  Age age() {
    return age;
  }

  /** Call it once this start's doubts are raised, which must be on the disk before its run. */
  void start() {
    bootRecordAddress = notebook.write(HISTORY, history).address();
    loop.execute(this::noteTime);
  }

  long boot() {
    return boot;
  }

  long promisedAddress() {
    return promisedAddress.get();
  }

  /** The rank of the run that the sighting shows to have promised more than the disk has, or 0. */
  long rankIfForgotten(Sighting sighting) {
    return history.rankIfForgotten(sighting);
  }

  /** The same for this run: a machine that is restored with its memory is in it until it writes. */
  long ownRankIfForgotten(long address) {
    if (address <= Math.max(promisedAddress.get(), forgottenAddress)) return 0;
    forgottenAddress = address;
    return history.rank();
  }

  /**
   * Peers remember only IDs, so a later disk learns this rank only from the ID of a further run.
   */
  synchronized void outrank(long rank) {
    isOutranked |= history.boot() < rank;
    history.rankAtLeast(rank + 1);
    notebook.write(HISTORY, history);
  }

  /** The clock hears of a leap before any message is handled, so no loop may wait to be told. */
  void checkForLeap() {
    if (clock.longLeaps() != longLeaps) doubtAfterLeap();
  }

  void promise() {
    long synced = storage.syncedAddress();
    // A run that a crash could still erase from the history must not be sighted.
    if (synced > bootRecordAddress && synced > promisedAddress.get()) promise(synced);
  }

  private synchronized void promise(long address) {
    if (isEnding) return;
    if (clock.breaks() == breaks && !isOutranked) {
      mark.promise(boot, promisedAddress.accumulateAndGet(address, Math::max));
    } else {
      isEnding = true;
      loop.execute(this::endRun);
    }
  }

  private synchronized void endRun() {
    breaks = clock.breaks();
    isOutranked = false;
    doubtAfterLeap();
    // The new run leaves a mark again, so the doubts must be on the disk before it.
    ledger.raise(known -> known);
    long end = Math.max(promisedAddress.get(), forgottenAddress);
    // Until the disk has the next run, the mark must name this one, even if it promised nothing.
    if (mark.nextRun() == boot) mark.promise(boot, promisedAddress.get());
    history.beginRun(end, loop.wallMillis(), loop.random());
    mark.begin(history.boot());
    notebook.write(HISTORY, history);
    notebook.whenSynced(this::beginRun);
  }

  /** Meetings of the old run turn stale before the stamp rises. */
  private synchronized void beginRun() {
    boot = history.boot();
    isEnding = false;
    promise();
  }

  private synchronized void noteTime() {
    loop.onNextBeat(NOTE_TIME_MILLIS, this::noteTime);
    if (!clock.isShared()) {
      mark.noteAlive();
      return;
    }
    long sharedMillis = clock.shared(clock.nowMillis());
    // A leap in that reading must end the mark before the mark hides it.
    doubtAfterLeap();
    mark.noteTime(sharedMillis, loop.machineWallMillis());
  }

  private synchronized void doubtAfterLeap() {
    int leaps = clock.longLeaps();
    if (leaps == longLeaps) return;
    if (mark.isNeeded()) {
      LOG.warn(
          "This machine was suspended, or restored with its memory. Its replicas count once all"
              + " their peers are up");
      // Should the process die before the doubt is saved, its next start has the same.
      mark.erase();
      ledger.raiseUnsaved(Doubts::afterCopy);
      loop.execute(() -> ledger.raise(known -> known));
    }
    longLeaps = leaps;
  }
}
