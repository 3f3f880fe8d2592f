package com.tidewell.tideq.raft;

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

  void note(int node, long boot, long address) {
    if (!peer(node).note(boot, address)) return;
    // Aligned, so that the news of all peers shares one write.
    loop.execute(() -> loop.schedule(Ticker.untilNext(loop, SAVE_MILLIS), () -> save(node)));
  }

  List<Sighting> of(int node) {
    return peer(node).list();
  }

  private void save(int node) {
    peer(node).markSaved();
    notebook.write(node, out -> out.list(of(node)));
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
