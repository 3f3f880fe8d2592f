package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How far this node has seen each peer's log synced. Safe for any thread. */
final class Sightings {
  /** A peer's new run may speak before it has been told of its old one, which must survive that. */
  private static final int BOOTS_PER_PEER = 4;

  private static final long SAVE_MILLIS = 1_000;

  private static final class Peer {
    private final LinkedHashMap<Long, Long> addresses = new LinkedHashMap<>();
    private boolean unsaved;

    /**
     * The run that was met last. Boot IDs cannot say which run is alive, since a clock may have
     * been set back. Should a dead run be met late, the living one just greets again.
     */
    private long lastMet;

    /** Returns whether this is the first news since the last save. */
    synchronized boolean note(long boot, long address) {
      if (address <= addresses.getOrDefault(boot, 0L)) return false;
      addresses.put(boot, address);
      if (addresses.size() > BOOTS_PER_PEER) addresses.pollFirstEntry();
      boolean first = !unsaved;
      unsaved = true;
      return first;
    }

    synchronized List<Sighting> list() {
      return addresses.entrySet().stream()
          .map(e -> new Sighting(e.getKey(), e.getValue()))
          .toList();
    }

    synchronized void met(long boot) {
      lastMet = boot;
    }

    /** Whether that run is still the one to talk to, and has been told all about the others. */
    synchronized boolean isCurrent(long boot, List<Sighting> told) {
      if (boot != lastMet) return false;
      for (var seen : addresses.entrySet()) {
        if (seen.getKey() != boot && !told.contains(new Sighting(seen.getKey(), seen.getValue())))
          return false;
      }
      return true;
    }

    synchronized void markSaved() {
      unsaved = false;
    }
  }

  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Notebook notebook;
  private final Loop loop;

  Sightings(Notebook notebook, Loop loop) {
    this.notebook = notebook;
    this.loop = loop;
    notebook.readPositive((node, saved) -> {
      var peer = peer(node);
      saved.list(Sighting::decode).forEach(seen -> peer.note(seen.boot(), seen.address()));
      peer.markSaved();
    });
  }

  /**
   * A dead run's last messages can arrive after its successor has been greeted. They must not
   * count, since the successor may have forgotten what they promise. Their stamps still do, and the
   * successor must hear of them, since the dead run may have committed on the strength of its disk.
   */
  Meeting meet(int node, long boot, List<Sighting> told) {
    var peer = peer(node);
    peer.met(boot);
    return new Meeting() {
      @Override
      public void stamped(long stamp) {
        if (peer.note(boot, stamp)) saveSoon(node);
      }

      @Override
      public boolean isStale() {
        return !peer.isCurrent(boot, told);
      }
    };
  }

  List<Sighting> of(int node) {
    return peer(node).list();
  }

  /** Aligned, so that the news of all peers shares one write. */
  private void saveSoon(int node) {
    loop.execute(() -> loop.onNextBeat(SAVE_MILLIS, () -> save(node)));
  }

  private void save(int node) {
    peer(node).markSaved();
    notebook.write(node, out -> out.list(of(node)));
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
