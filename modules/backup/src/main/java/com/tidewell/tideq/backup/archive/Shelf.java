package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.backup.store.Store;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** All of one cluster's chains in a store, oldest first. Every call blocks. */
public record Shelf(List<Archive> chains) {
  /** Names a cut. */
  public record Entry(Archive archive, long timeMillis) {
    public Manifest read() throws IOException {
      return archive.cut(timeMillis);
    }
  }

  /** Chains that the key does not open are left out. If there are only such, it says why. */
  public static Shelf in(Store store, Envelope envelope) throws IOException {
    var own = new ArrayList<Archive>();
    BadObjectException foreign = null;
    for (var archive : Archive.allIn(store, envelope)) {
      try {
        var _ = archive.site();
        own.add(archive);
      } catch (BadObjectException e) {
        foreign = e;
      }
    }
    if (own.isEmpty() && foreign != null) throw foreign;
    return new Shelf(own);
  }

  /** Oldest first. */
  public List<Entry> cuts() throws IOException {
    var cuts = new ArrayList<Entry>();
    for (var archive : chains) archive.cuts().forEach(time -> cuts.add(new Entry(archive, time)));
    cuts.sort(Comparator.comparingLong(Entry::timeMillis));
    return cuts;
  }

  /** The newest that is no later than that. */
  public Entry cutAt(long timeMillis) throws IOException {
    var cuts = cuts();
    if (cuts.isEmpty()) throw new IOException("the store holds no cut of this cluster");
    for (var cut : cuts.reversed()) {
      if (cut.timeMillis <= timeMillis) return cut;
    }
    throw new IOException(
        "the oldest cut is of " + Instant.ofEpochMilli(cuts.getFirst().timeMillis));
  }

  /**
   * Whether a site with none of those addresses has stored a cut after that time, and may go on.
   */
  public boolean isInUseBeside(List<String> site, long sinceMillis) throws IOException {
    for (var chain : chains) {
      if (Collections.disjoint(chain.site(), site)
          && !chain.isSealed()
          && !chain.cutsAfter(sinceMillis).isEmpty()) return true;
    }
    return false;
  }

  /**
   * Stops the site that wrote that chain, which may have begun later ones. If it was sealed before,
   * those are of the site that replaced it, and are left open.
   *
   * @return false if it has left such a site running
   */
  public boolean seal(Archive chain) throws IOException {
    if (chain.isSealed()) return chains.getLast().isSealed();
    var cuts = cuts();
    long newestMillis = cuts.isEmpty() ? -1 : cuts.getLast().timeMillis;
    for (var each : chains.subList(chains.indexOf(chain), chains.size()).reversed()) {
      var _ = each.seal(newestMillis);
    }
    return true;
  }
}
