package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.Storage;
import java.util.List;
import java.util.function.Supplier;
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
 * <p>{@link Runs} keeps that history and that mark, and {@link DoubtLedger} what has been found.
 */
public final class RollbackDetector implements Greeter {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private final Loop loop;
  private final Sightings sightings;
  private final DoubtLedger ledger;
  private final Runs runs;

  public RollbackDetector(Storage storage, Loop loop) {
    this.loop = loop;
    long recoveredAddress = storage.syncedAddress();
    var notebook = new Notebook(storage, loop);
    sightings = new Sightings(notebook, loop);
    ledger = new DoubtLedger(notebook);
    runs = new Runs(storage, loop, notebook, ledger, recoveredAddress);
    var age = runs.age();
    var condition = storage.condition();
    if (condition != Storage.Condition.SOUND) {
      LOG.warn(
          "The data directory is {}: its replicas are suspect until peers vouch for them",
          condition);
      ledger.raise(
          condition == Storage.Condition.COPIED
              ? Doubts::afterCopy
              : known -> known.afterLoss(Group.randomId(loop)));
      notebook.whenSynced(() -> storage.acknowledgeCondition(() -> {}));
    } else if (age == Age.OLD) {
      LOG.warn(
          "This disk has gone back: it lacks what this node wrote since the machine booted. Its"
              + " replicas count only once all their peers are up");
      ledger.raise(Doubts::afterCopy);
    } else if (age == Age.UNKNOWN) {
      LOG.info(
          "This machine has no recent mark of the disk, as after a reboot. Its replicas count once"
              + " all their peers are up");
      ledger.raise(Doubts::afterCopy);
    }
    if (age == Age.OLD) ledger.noteWentBack();
    runs.start();
  }

  /** Call it on the housekeeping loop. It is given the nodes that are to be kept told. */
  public void startWitnesses(Peers peers, Supplier<List<Integer>> choice) {
    new Witnesses(this, loop, peers, choice).start();
  }

  /** Takes an operator's word that the disk is current. What is known to be old stays so. */
  public void vouch() {
    LOG.warn("An operator has vouched for this node's disk");
    ledger.accept(new Proof(ledger.wentBackAtCopies(), doubts().copies()));
  }

  /** Whether the mark has shown the disk to lack something since a replica was cleared so. */
  boolean hasGoneBackSince(Doubts cleared) {
    return cleared.copies() < ledger.wentBackAtCopies();
  }

  Proof proof() {
    return ledger.proof();
  }

  Doubts doubts() {
    runs.checkForLeap();
    return ledger.ofNode();
  }

  /**
   * What concerns no group that begins after this call. It leaves out the count of copies, which an
   * older disk would reach a second time.
   */
  public Doubts doubtsSoFar() {
    return doubts().withCopies(0);
  }

  Doubts doubts(int group) {
    runs.checkForLeap();
    return ledger.ofGroup(group);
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
    return runs.boot();
  }

  /** Called by a group before it tells a peer of something that it has synced. */
  public void promise() {
    runs.promise();
  }

  @Override
  public Bytes greeting(int peer) {
    return new Greeting(
            boot(), ledger.ofNode().lossMark(), sightings.of(peer), sightings.rebuildsOf(peer))
        .toBytes();
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    var heard = Greeting.decode(greeting);
    loop.execute(() -> {
      heard.seen().forEach(sighting -> check(peer, sighting, heard.rebuilds()));
      ledger.whenSaved(proceed);
    });
  }

  @Override
  public long stamp() {
    return runs.promisedAddress();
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
        return own.boot() != boot() || meeting.isStale();
      }
    };
  }

  private void check(int peer, Sighting sighting, List<Rebuild> rebuilds) {
    if (sighting.boot() == boot()) {
      long ownRank = runs.ownRankIfForgotten(sighting.address());
      if (ownRank != 0) doubtAll(peer, ownRank);
      return;
    }
    var doubts = ledger.ofNode();
    long rank = runs.rankIfForgotten(sighting);
    if (rank == 0 || rank < doubts.soundFrom()) return;
    for (var rebuild : rebuilds) {
      if (rebuild.boot() == sighting.boot() && rebuild.lossMark() != doubts.lossMark()) {
        doubtOnly(peer, rebuild.groups(), rank);
        return;
      }
    }
    doubtAll(peer, rank);
  }

  private void doubtAll(int peer, long rank) {
    LOG.warn("Node {} has seen more on this node's disk than it holds", peer);
    runs.outrank(rank);
    ledger.raise(known -> known.withSoundFrom(rank + 1));
  }

  /** The forgotten run had another disk, such as the bare mount point of this one. */
  private void doubtOnly(int peer, List<Integer> groups, long rank) {
    var doubted = groups.stream().filter(group -> rank >= doubts(group).soundFrom()).toList();
    if (doubted.isEmpty()) return;
    LOG.warn("Node {} has seen this node at work on another disk, in the groups {}", peer, doubted);
    runs.outrank(rank);
    ledger.raiseOnly(doubted, rank + 1);
  }
}
