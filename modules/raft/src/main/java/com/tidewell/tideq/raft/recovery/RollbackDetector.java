package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node has forgotten anything, and tells its peers whether they have.
 *
 * <p>A greeting is the sender's boot ID and loss mark, then its sightings of the receiver. A
 * sighting that is not in the receiver's own history proves that its disk went back in time.
 *
 * <p>A machine that seems to have been suspended may have been restored with its memory. So it
 * begins a new run, and what it writes from then on cannot pass for what it has forgotten.
 */
public final class RollbackDetector implements Greeter {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  // Positive numbers in the notebook are the peers' sightings.
  private static final int HISTORY = -1;
  private static final int DOUBTS = -2;
  private static final int GROUP_DOUBTS = -3;

  private record Greeting(long boot, long lossMark, List<Sighting> seen, List<Rebuild> rebuilds)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.fixed64(boot).fixed64(lossMark).list(seen).list(rebuilds);
    }

    static Greeting decode(Bytes bytes) {
      var in = new Decoder(bytes);
      return new Greeting(
          in.fixed64(), in.fixed64(), in.list(Sighting::decode), in.list(Rebuild::decode));
    }
  }

  private final Storage storage;
  private final Loop loop;
  private final Notebook notebook;
  private volatile long boot;
  private final BootHistory history;
  private final long bootRecordAddress;
  private final Sightings sightings;

  /**
   * The synced address as of Raft's last promise. The plain synced address would move with every
   * saved sighting, and two idle witnesses would keep each other writing for ever.
   */
  private final AtomicLong promisedAddress = new AtomicLong();

  /** The clock's breaks before this run. After another, it promises no more. */
  private int breaks;

  private boolean isEnding;

  private volatile Doubts doubts;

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
    breaks = loop.clusterClock().breaks();
    var condition = storage.condition();
    if (condition != Storage.Condition.SOUND) {
      LOG.warn(
          "The data directory is {}: its replicas are suspect until peers vouch for them",
          condition);
      raise(
          condition == Storage.Condition.COPIED
              ? doubts.afterCopy()
              : doubts.afterLoss(Group.randomId(loop)));
      notebook.whenSynced(() -> storage.acknowledgeCondition(() -> {}));
    }
    bootRecordAddress = notebook.write(HISTORY, history).address();
  }

  Doubts doubts(int group) {
    Long rank = groupSoundFrom.isEmpty() ? null : groupSoundFrom.get(group);
    return rank == null ? doubts : doubts.withSoundFrom(rank);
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
    if (loop.clusterClock().breaks() == breaks) {
      promisedAddress.accumulateAndGet(address, Math::max);
    } else {
      isEnding = true;
      loop.execute(this::endRun);
    }
  }

  private void endRun() {
    long end = Math.max(promisedAddress.get(), forgottenAddress);
    history.beginRun(end, loop.wallMillis(), loop.random());
    notebook.write(HISTORY, history);
    notebook.whenSynced(this::beginRun);
  }

  /** Meetings of the old run turn stale before the stamp rises. */
  private synchronized void beginRun() {
    boot = history.boot();
    breaks = loop.clusterClock().breaks();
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
    raise(doubts.withSoundFrom(rank + 1));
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

  private void outrank(long rank) {
    history.rankAtLeast(rank + 1);
    notebook.write(HISTORY, history);
  }

  private void raise(Doubts raised) {
    record(DOUBTS, raised);
    doubts = raised;
  }

  private void record(int number, Encodable raised) {
    notebook.write(number, raised);
    unsyncedDoubts++;
    notebook.whenSynced(() -> unsyncedDoubts--);
  }
}
