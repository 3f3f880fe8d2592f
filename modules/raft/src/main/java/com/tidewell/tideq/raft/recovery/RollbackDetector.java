package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.recovery.Notebook.DOUBTS;
import static com.tidewell.tideq.raft.recovery.Notebook.GROUP_DOUBTS;
import static com.tidewell.tideq.raft.recovery.Notebook.HISTORY;
import static com.tidewell.tideq.raft.recovery.Notebook.WENT_BACK;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node has forgotten anything, and tells its peers whether they have.
 *
 * <p>A greeting is the sender's boot ID and loss mark, then its sightings of the receiver. A
 * sighting that is not in the receiver's own history proves that its disk went back in time.
 *
 * <p>That no peer objects proves nothing, since those that know may be away. So a disk is doubted
 * like a copy unless the machine's {@link Mark} shows it to be current.
 *
 * <p>A machine that seems to have been suspended may have been restored with its memory. So it
 * begins a new run, and what it writes from then on cannot pass for what it has forgotten. After a
 * long absence its mark is no evidence either. The mark carries the cluster's time from one process
 * to the next, so that an absence shows even if the node was stopped just then.
 */
public final class RollbackDetector implements Greeter {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private static final long NOTE_TIME_MILLIS = 1_000;

  private final Storage storage;
  private final Loop loop;
  private final Notebook notebook;
  private volatile long boot;
  private final BootHistory history;
  private final long bootRecordAddress;
  private final Sightings sightings;
  private final Witnesses witnesses;
  private final Mark mark;
  private final ClusterClock clock;

  /** The {@link Doubts#copies} of the last start at which the disk was behind its mark, or 0. */
  private final int wentBackAtCopies;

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

  private volatile Doubts doubts;
  private volatile Proof proof = Proof.NONE;

  /** The clock's long leaps that the doubts allow for. */
  private volatile int longLeaps;

  /** By group, a {@link Doubts#soundFrom} that concerns it alone. */
  private final Map<Integer, Long> groupSoundFrom = new ConcurrentHashMap<>();

  private int unsyncedDoubts;

  /** The most that this run is known to have promised before it went back in time. */
  private long forgottenAddress;

  public RollbackDetector(Storage storage, Loop loop) {
    this.storage = storage;
    this.loop = loop;
    long recoveredAddress = storage.syncedAddress();
    notebook = new Notebook(storage, loop);
    sightings = new Sightings(notebook, loop);
    var savedDoubts = notebook.read(DOUBTS);
    doubts = savedDoubts == null ? Doubts.NONE : Doubts.decode(savedDoubts);
    var savedGroups = notebook.read(GROUP_DOUBTS);
    while (savedGroups != null && savedGroups.remaining() > 0)
      groupSoundFrom.put(savedGroups.smallNumber(), savedGroups.fixed64());
    history =
        new BootHistory(notebook.read(HISTORY), recoveredAddress, loop.wallMillis(), loop.random());
    history.rankAtLeast(doubts.soundFrom());
    boot = history.boot();
    clock = loop.clusterClock();
    breaks = clock.breaks();
    longLeaps = clock.longLeaps();
    witnesses = new Witnesses(this, notebook, loop);
    mark = storage.mark();
    var age = Age.of(history, mark, storage.version());
    if (age == Age.CURRENT) mark.promise(history.previousBoot(), recoveredAddress);
    if (age == Age.CURRENT) mark.expectedTime().ifPresent(clock::expect);
    if (age == Age.UNKNOWN) mark.erase();
    mark.begin(boot);
    var condition = storage.condition();
    if (condition != Storage.Condition.SOUND || age == Age.OLD) witnesses.endWatch();
    if (condition != Storage.Condition.SOUND) {
      LOG.warn(
          "The data directory is {}: its replicas are suspect until peers vouch for them",
          condition);
      raise(
          condition == Storage.Condition.COPIED
              ? Doubts::afterCopy
              : known -> known.afterLoss(Group.randomId(loop)));
      notebook.whenSynced(() -> storage.acknowledgeCondition(() -> {}));
    } else if (age == Age.OLD) {
      LOG.warn(
          "This disk has gone back: it lacks what this node wrote since the machine booted. Its"
              + " replicas count only once all their peers are up");
      raise(Doubts::afterCopy);
    } else if (age == Age.UNKNOWN) {
      LOG.info(
          "This machine has no mark of the disk, as after a reboot. Its replicas count once other"
              + " nodes have shown that it is current");
      raise(Doubts::afterCopy);
    }
    wentBackAtCopies = age == Age.OLD ? recordWentBack() : readWentBack();
    bootRecordAddress = notebook.write(HISTORY, history).address();
    loop.execute(this::noteTime);
  }

  private synchronized void noteTime() {
    loop.onNextBeat(NOTE_TIME_MILLIS, this::noteTime);
    if (!clock.isShared()) return;
    long sharedMillis = clock.shared(clock.nowMillis());
    // A leap in that reading must end the mark before the mark hides it.
    doubtAfterLeap();
    mark.noteTime(sharedMillis, loop.wallMillis());
  }

  /** The mark tells it only once, since this run or a reboot replaces that. */
  private int recordWentBack() {
    int copies = doubts.copies();
    if (storage.version().atLeast(ClusterVersion.V9))
      notebook.write(WENT_BACK, out -> out.number(copies));
    return copies;
  }

  private int readWentBack() {
    var saved = notebook.read(WENT_BACK);
    return saved == null ? 0 : saved.smallNumber();
  }

  /** Call it on the housekeeping loop. It is given the nodes that are to watch this one. */
  public void startWitnesses(Peers peers, Supplier<List<Integer>> choice) {
    witnesses.start(peers, storage.version(), choice);
  }

  /** Takes an operator's word that the disk is current. What is known to be old stays so. */
  public void vouch() {
    LOG.warn("An operator has vouched for this node's disk");
    accept(new Proof(wentBackAtCopies, doubts().copies()));
  }

  /** Whether the mark has shown the disk to lack something since a replica was cleared so. */
  boolean hasGoneBackSince(Doubts cleared) {
    return cleared.copies() < wentBackAtCopies;
  }

  synchronized void accept(Proof given) {
    if (given.toCopies() != proof.toCopies() || given.fromCopies() < proof.fromCopies())
      proof = given;
  }

  Proof proof() {
    return proof;
  }

  /** The clock hears of a leap before any message is handled, so no loop may wait to be told. */
  Doubts doubts() {
    if (clock.longLeaps() != longLeaps) doubtAfterLeap();
    return doubts;
  }

  private synchronized void doubtAfterLeap() {
    int leaps = clock.longLeaps();
    if (leaps == longLeaps) return;
    if (mark.isNeeded()) {
      LOG.warn(
          "This machine was suspended, or restored with its memory. Its replicas count once other"
              + " nodes have shown that its disk is current");
      // Should the process die before the doubt is saved, its next start has the same.
      mark.erase();
      doubts = doubts.afterCopy();
      loop.execute(() -> raise(known -> known));
    }
    longLeaps = leaps;
  }

  /**
   * What concerns no group that begins after this call. It leaves out the count of copies, which an
   * older disk would reach a second time.
   */
  public Doubts doubtsSoFar() {
    return doubts().withCopies(0);
  }

  Doubts doubts(int group) {
    Long rank = groupSoundFrom.isEmpty() ? null : groupSoundFrom.get(group);
    return rank == null ? doubts() : doubts().withSoundFrom(rank);
  }

  /** Called by a group in which that member is trusted, or can be vouched for. */
  public void noteLed(int member, int group) {
    sightings.noteLed(member, group);
  }

  /** The same for a run that only the group's leader may have met. */
  public void noteLed(Newcomer run, int group) {
    sightings.noteLed(run, group);
  }

  /** The run of that peer that was met last, or null if it has promised nothing. */
  public @Nullable Newcomer runOf(int peer) {
    return sightings.lastRunOf(peer);
  }

  long boot() {
    return boot;
  }

  /** Called by a group before it tells a peer of something that it has synced. */
  public void promise() {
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
    raise(known -> known);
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

  @Override
  public Bytes greeting(int peer) {
    return new Greeting(boot, doubts.lossMark(), sightings.of(peer), sightings.rebuildsOf(peer))
        .toBytes();
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    var heard = Greeting.decode(greeting);
    loop.execute(() -> {
      heard.seen().forEach(sighting -> check(peer, sighting, heard.rebuilds()));
      if (unsyncedDoubts > 0) notebook.whenSynced(proceed);
      else proceed.run();
    });
  }

  @Override
  public long stamp() {
    return promisedAddress.get();
  }

  @Override
  public Meeting meet(int peer, Bytes said, Bytes heard) {
    var other = Greeting.decode(heard);
    var own = Greeting.decode(said);
    var meeting = sightings.meet(peer, other.boot(), other.lossMark(), own.seen());
    return new Meeting() {
      @Override
      public void stamped(long stamp) {
        meeting.stamped(stamp);
      }

      @Override
      public boolean isStale() {
        return own.boot() != boot || meeting.isStale();
      }
    };
  }

  private void check(int peer, Sighting sighting, List<Rebuild> rebuilds) {
    if (sighting.boot() == boot) {
      checkOwnRun(peer, sighting.address());
      return;
    }
    long rank = history.rankIfForgotten(sighting);
    if (rank == 0 || rank < doubts.soundFrom()) return;
    for (var rebuild : rebuilds) {
      if (rebuild.boot() == sighting.boot() && rebuild.lossMark() != doubts.lossMark()) {
        doubtOnly(peer, rebuild.groups(), rank);
        return;
      }
    }
    doubtAll(peer, rank);
  }

  /** A machine that is restored with its memory is in the same run until it writes. */
  private void checkOwnRun(int peer, long address) {
    if (address <= Math.max(promisedAddress.get(), forgottenAddress)) return;
    forgottenAddress = address;
    doubtAll(peer, history.rank());
  }

  private void doubtAll(int peer, long rank) {
    LOG.warn("Node {} has seen more on this node's disk than it holds", peer);
    outrank(rank);
    raise(known -> known.withSoundFrom(rank + 1));
  }

  /** The forgotten run had another disk, such as the bare mount point of this one. */
  private void doubtOnly(int peer, List<Integer> groups, long rank) {
    var doubted = groups.stream().filter(group -> rank >= doubts(group).soundFrom()).toList();
    if (doubted.isEmpty()) return;
    LOG.warn("Node {} has seen this node at work on another disk, in the groups {}", peer, doubted);
    outrank(rank);
    var raised = new TreeMap<>(groupSoundFrom);
    doubted.forEach(group -> raised.put(group, rank + 1));
    record(GROUP_DOUBTS, out -> raised.forEach((group, from) -> out.number(group).fixed64(from)));
    groupSoundFrom.putAll(raised);
  }

  /**
   * Peers remember only IDs, so a later disk learns this rank only from the ID of a further run.
   */
  private synchronized void outrank(long rank) {
    isOutranked |= history.boot() < rank;
    history.rankAtLeast(rank + 1);
    notebook.write(HISTORY, history);
  }

  private synchronized void raise(UnaryOperator<Doubts> change) {
    var raised = change.apply(doubts);
    record(DOUBTS, raised);
    doubts = raised;
  }

  private void record(int number, Encodable raised) {
    notebook.write(number, raised);
    unsyncedDoubts++;
    notebook.whenSynced(() -> unsyncedDoubts--);
  }
}
