package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.Storage;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node has forgotten anything, and tells its peers whether they have.
 *
 * <p>A greeting is the sender's boot ID, then its sightings of the receiver. A sighting that is not
 * in the receiver's own history proves that its disk went back in time.
 */
final class Witness implements Greeter {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

  // Positive numbers in the notebook are the peers' sightings.
  private static final int HISTORY = -1;
  private static final int DOUBTS = -2;

  private record Greeting(long boot, List<Sighting> seen) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.fixed64(boot).list(seen);
    }

    static Greeting decode(Bytes bytes) {
      var in = new Decoder(bytes);
      return new Greeting(in.fixed64(), in.list(Sighting::decode));
    }
  }

  private final Storage storage;
  private final Loop loop;
  private final Notebook notebook;
  private final long boot;
  private final BootHistory history;
  private final long bootRecordAddress;
  private final Sightings sightings;

  /**
   * The synced address as of Raft's last promise. The plain synced address would move with every
   * saved sighting, and two idle witnesses would keep each other writing for ever.
   */
  private final AtomicLong promisedAddress = new AtomicLong();

  private volatile Doubts doubts;

  private int unsyncedDoubts;

  Witness(Storage storage, Loop loop) {
    this.storage = storage;
    this.loop = loop;
    long recoveredAddress = storage.syncedAddress();
    notebook = new Notebook(storage, loop);
    sightings = new Sightings(notebook, loop);
    var savedDoubts = notebook.read(DOUBTS);
    doubts = savedDoubts == null ? Doubts.NONE : Doubts.decode(savedDoubts);
    history =
        new BootHistory(notebook.read(HISTORY), recoveredAddress, loop.wallMillis(), loop.random());
    history.rankAtLeast(doubts.soundFrom());
    boot = history.boot();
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

  Doubts doubts() {
    return doubts;
  }

  long boot() {
    return boot;
  }

  /** Called by a group before it tells a peer of something that it has synced. */
  void promise() {
    long synced = storage.syncedAddress();
    // A run that a crash could still erase from the history must not be sighted.
    if (synced > bootRecordAddress && synced > promisedAddress.get()) {
      promisedAddress.accumulateAndGet(synced, Math::max);
    }
  }

  @Override
  public Bytes greeting(int peer) {
    return new Greeting(boot, sightings.of(peer)).toBytes();
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    var seen = Greeting.decode(greeting).seen();
    loop.execute(() -> {
      seen.forEach(sighting -> check(peer, sighting));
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
    return sightings.meet(peer, Greeting.decode(heard).boot(), Greeting.decode(said).seen());
  }

  private void check(int peer, Sighting sighting) {
    long rank = history.rankIfForgotten(sighting);
    if (rank == 0 || rank < doubts.soundFrom()) return;
    LOG.warn("Node {} has seen more on this node's disk than it holds", peer);
    history.rankAtLeast(rank + 1);
    notebook.write(HISTORY, history);
    raise(doubts.withSoundFrom(rank + 1));
  }

  private void raise(Doubts raised) {
    notebook.write(DOUBTS, raised);
    doubts = raised;
    unsyncedDoubts++;
    notebook.whenSynced(() -> unsyncedDoubts--);
  }
}
