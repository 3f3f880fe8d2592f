package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** How far this node has seen each peer's log synced. Safe for any thread. */
final class Sightings {
  /** A peer's new run may speak before it has been told of its old one, which must survive that. */
  private static final int BOOTS_PER_PEER = 4;

  private static final long SAVE_MILLIS = 1_000;

  private static final class Peer {
    private final Long2LongLinkedOpenHashMap addresses =
        new Long2LongLinkedOpenHashMap(BOOTS_PER_PEER + 1);
    private final Map<Long, Rebuild> rebuilds = new LinkedHashMap<>();
    private boolean unsaved;

    /**
     * The run that was met last. Boot IDs cannot say which run is alive, since a clock may have
     * been set back. Should a dead run be met late, the living one just greets again.
     */
    private long lastMet;

    /** Rises with all that can make a current meeting stale, so that each frame need not ask. */
    private final AtomicLong version = new AtomicLong(1);

    /** Returns whether this is the first news since the last save. */
    synchronized boolean note(long boot, long address) {
      if (address <= addresses.get(boot)) return false;
      addresses.put(boot, address);
      if (addresses.size() > BOOTS_PER_PEER) addresses.removeFirstLong();
      if (boot != lastMet) version.incrementAndGet();
      return markUnsaved();
    }

    /** Returns whether this is the first news since the last save. */
    synchronized boolean noteLed(int group) {
      return noteLed(lastMet, group);
    }

    /** Returns whether this is the first news since the last save. */
    synchronized boolean noteLed(Newcomer run, int group) {
      long boot = run.seen().boot();
      boolean first = note(boot, run.seen().address());
      if (!rebuilds.containsKey(boot)) beginRebuild(boot, run.lossMark());
      first |= noteLed(boot, group);
      return first;
    }

    private boolean noteLed(long boot, int group) {
      var rebuild = rebuilds.isEmpty() ? null : rebuilds.get(boot);
      if (rebuild == null || rebuild.groups().contains(group)) return false;
      rebuilds.put(boot, rebuild.with(group));
      return markUnsaved();
    }

    synchronized @Nullable Newcomer lastRun(int node) {
      long address = addresses.get(lastMet);
      if (address == 0) return null;
      var rebuild = rebuilds.get(lastMet);
      return new Newcomer(
          node, new Sighting(lastMet, address), rebuild == null ? 0 : rebuild.lossMark());
    }

    synchronized void restore(Rebuild rebuild) {
      rebuilds.put(rebuild.boot(), rebuild);
    }

    synchronized List<Rebuild> rebuilds() {
      return List.copyOf(rebuilds.values());
    }

    synchronized List<Sighting> list() {
      return addresses.long2LongEntrySet().stream()
          .map(e -> new Sighting(e.getLongKey(), e.getLongValue()))
          .toList();
    }

    synchronized void met(long boot, long lossMark) {
      lastMet = boot;
      beginRebuild(boot, lossMark);
      version.incrementAndGet();
    }

    private void beginRebuild(long boot, long lossMark) {
      if (lossMark != 0) {
        var groups =
            rebuilds.values().stream()
                .filter(earlier -> earlier.lossMark() == lossMark)
                .flatMap(earlier -> earlier.groups().stream());
        rebuilds.put(boot, new Rebuild(boot, lossMark, groups.distinct().toList()));
      }
      rebuilds
          .keySet()
          .removeIf(run -> run != boot && run != lastMet && !addresses.containsKey((long) run));
    }

    /** Whether that run is still the one to talk to, and has been told all about the others. */
    synchronized boolean isCurrent(long boot, List<Sighting> told) {
      if (boot != lastMet) return false;
      for (var seen : list()) {
        if (seen.boot() != boot && !told.contains(seen)) return false;
      }
      return true;
    }

    synchronized void markSaved() {
      unsaved = false;
    }

    private boolean markUnsaved() {
      boolean first = !unsaved;
      unsaved = true;
      return first;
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
      // Formats 1 and 2 end here.
      if (saved.remaining() > 0) saved.list(Rebuild::decode).forEach(peer::restore);
      peer.markSaved();
    });
  }

  /**
   * A dead run's last messages can arrive after its successor has been greeted. They must not
   * count, since the successor may have forgotten what they promise. Their stamps still do, and the
   * successor must hear of them, since the dead run may have committed on the strength of its disk.
   */
  Meeting meet(int node, long boot, long lossMark, List<Sighting> told) {
    var peer = peer(node);
    peer.met(boot, lossMark);
    return new Meeting() {
      private volatile long currentAtVersion;

      @Override
      public void stamped(long stamp) {
        if (peer.note(boot, stamp)) saveSoon(node);
      }

      @Override
      public boolean isStale() {
        long version = peer.version.get();
        if (version == currentAtVersion) return false;
        if (!peer.isCurrent(boot, told)) return true;
        currentAtVersion = version;
        return false;
      }
    };
  }

  List<Sighting> of(int node) {
    return peer(node).list();
  }

  List<Rebuild> rebuildsOf(int node) {
    return peer(node).rebuilds();
  }

  void noteLed(int node, int group) {
    if (peer(node).noteLed(group)) saveSoon(node);
  }

  void noteLed(Newcomer run, int group) {
    if (peer(run.node()).noteLed(run, group)) saveSoon(run.node());
  }

  @Nullable Newcomer lastRunOf(int node) {
    return peer(node).lastRun(node);
  }

  /** Aligned, so that the news of all peers shares one write. */
  private void saveSoon(int node) {
    loop.execute(() -> loop.onNextBeat(SAVE_MILLIS, () -> save(node)));
  }

  private void save(int node) {
    peer(node).markSaved();
    notebook.write(node, out -> out.list(of(node)).list(rebuildsOf(node)));
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
