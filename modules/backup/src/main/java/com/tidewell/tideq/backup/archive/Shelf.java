package com.tidewell.tideq.backup.archive;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.store.Store;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of one cluster's chains in a store, by their numbers. Every call blocks.
 *
 * <p>Invariant: <b>an older cut never stands in for one that is missing.</b> Where that may be so,
 * the choice is refused, and the older cut is given only to one who names its time.
 */
public record Shelf(List<Archive> chains) {
  /** Names a cut. */
  public record Entry(Archive archive, long timeMillis) {
    public Manifest read() throws IOException {
      return archive.cut(timeMillis);
    }
  }

  /** Longer than two cuts lie apart. */
  public static final long GAP_MILLIS = 60_000;

  /** Other clusters' chains are left out. If there are only such, it says so. */
  public static Shelf in(Store store, Envelope envelope) throws IOException {
    var all = Archive.allIn(store, envelope);
    var own = of(all);
    if (own.chains.isEmpty() && !all.isEmpty()) {
      var _ = all.getLast().beginning();
    }
    return own;
  }

  /** The same, but a store with only other clusters' chains gives an empty one. */
  public static Shelf ownIn(Store store, Envelope envelope) throws IOException {
    return of(Archive.allIn(store, envelope));
  }

  private static Shelf of(List<Archive> all) throws IOException {
    var own = new ArrayList<Archive>();
    for (var archive : all) {
      if (archive.isUnderItsKey()) own.add(archive);
    }
    return new Shelf(own);
  }

  /** Begins the next chain in that store. It and the one before name each other. */
  public Archive begin(Store store, Envelope envelope, List<String> site, long random)
      throws IOException {
    long number =
        Archive.allIn(store, envelope).stream().mapToLong(Archive::number).max().orElse(0);
    var next = new Archive(store, envelope, Archive.newChain(number + 1, random));
    if (chains.isEmpty()) {
      next.begin(Beginning.first(site));
    } else {
      long afterMillis = cuts().stream().mapToLong(Entry::timeMillis).max().orElse(-1);
      next.begin(new Beginning(site, chains.getLast().chain(), afterMillis));
      long lastMillis = Iterables.getLast(chains.getLast().cuts(), -1L);
      Sequel.movedTo(null, next.chain(), site, lastMillis).addTo(chains.getLast());
    }
    return next;
  }

  /** With that chain as the newest, as it is for the site that writes it. */
  public Shelf endingWith(Archive own) {
    var ordered = new ArrayList<>(chains);
    ordered.remove(own);
    ordered.add(own);
    return new Shelf(ordered);
  }

  /** By their times. */
  public List<Entry> cuts() throws IOException {
    var cuts = new ArrayList<Entry>();
    for (var archive : chains) archive.cuts().forEach(time -> cuts.add(new Entry(archive, time)));
    cuts.sort(Comparator.comparingLong(Entry::timeMillis));
    return cuts;
  }

  /** The newest that is no later than that. The end of time asks for the newest chain's last. */
  public Entry cutAt(long timeMillis) throws IOException {
    var cuts = cuts();
    if (cuts.isEmpty()) throw new IOException("the store holds no cut of this cluster");
    if (cuts.getFirst().timeMillis > timeMillis)
      throw new IOException("the oldest cut is of " + textOf(cuts.getFirst()));
    var chosen =
        timeMillis == Long.MAX_VALUE
            ? newestOf(cuts)
            : cuts.stream().filter(cut -> cut.timeMillis <= timeMillis).toList().getLast();
    if (chosen.timeMillis == timeMillis || !chosen.equals(lastOf(chosen.archive, cuts)))
      return chosen;
    String gap = gapAfter(chosen, timeMillis);
    if (gap.isEmpty()) return chosen;
    throw new IOException(
        "%s. To take the last cut before that, give --at %s".formatted(gap, textOf(chosen)));
  }

  private Entry newestOf(List<Entry> cuts) throws IOException {
    var latest = cuts.getLast();
    var newest = latest;
    for (var chain : chains) {
      var last = lastOf(chain, cuts);
      if (last != null) newest = last;
    }
    if (isLater(latest, newest))
      throw new IOException(
          "%s was begun after %s, yet its last cut has the earlier time. Choose with --at %s or --at %s"
              .formatted(
                  newest.archive.chain(), latest.archive.chain(), textOf(newest), textOf(latest)));
    return newest;
  }

  /** Why cuts from between a chain's last and that time may be missing, or empty. */
  private String gapAfter(Entry last, long untilMillis) throws IOException {
    int index = chains.indexOf(last.archive);
    if (index == chains.size() - 1) {
      var onward = onward();
      if (onward == null) return "";
      return onward.place() == null
          ? missing(onward.chain())
          : "the backup went on in " + onward.place();
    }
    var next = chains.get(index + 1);
    String previous = beginningOf(next).previous();
    if (!previous.isEmpty() && !has(previous)) return missing(previous);
    return untilMillis - last.timeMillis > GAP_MILLIS
        ? "the backup went on in %s, which has no cut%s"
            .formatted(next.chain(), untilMillis == Long.MAX_VALUE ? "" : " up to that time")
        : "";
  }

  static String missing(String chain) {
    return "the backup went on in %s, which is missing or damaged".formatted(chain);
  }

  /** Where the newest chain was continued, which is not on this shelf. */
  @Nullable Sequel onward() throws IOException {
    return Sequel.of(chains.getLast()).stream()
        .filter(sequel -> sequel.kind() == Sequel.Kind.CONTINUED)
        .reduce((_, later) -> later)
        .orElse(null);
  }

  /** Whether that chain is the newest, is sound, and has not been followed by one that is gone. */
  public boolean mayGoOnIn(String chain) throws IOException {
    return chains.getLast().chain().equals(chain) && faults().isEmpty() && onward() == null;
  }

  boolean has(String chain) {
    return chains.stream().anyMatch(each -> each.chain().equals(chain));
  }

  /** The newest chain's small objects that are missing or damaged. Its cuts do not need them. */
  public List<String> faults() throws IOException {
    try {
      if (chains.isEmpty()) return List.of();
      var _ = chains.getLast().beginning();
      var _ = chains.getLast().hasSeal();
      var _ = onward();
      return List.of();
    } catch (BadObjectException e) {
      return List.of(Errands.explain(e));
    }
  }

  /**
   * Each chain's last cut, in the order in which they were taken. A seal fixes which that is, so
   * all who ask afterwards get the same.
   */
  List<Entry> ends() throws IOException {
    var ends = new ArrayList<Entry>();
    for (var chain : chains) {
      long untilMillis = chain.hasSeal() ? chain.sealedMillis() : Long.MAX_VALUE;
      var times = chain.cuts().stream().filter(time -> time <= untilMillis).toList();
      if (times.isEmpty()) continue;
      var end = new Entry(chain, times.getLast());
      int at = ends.size();
      while (at > 0 && isLater(ends.get(at - 1), end)) at--;
      ends.add(at, end);
    }
    return ends;
  }

  /** By their chains' numbers, unless the earlier chain went on after the later one had begun. */
  boolean isLater(Entry one, Entry other) throws IOException {
    int order = chains.indexOf(one.archive) - chains.indexOf(other.archive);
    if (order == 0) return one.timeMillis > other.timeMillis;
    if (order > 0) return !isLater(other, one);
    return one.timeMillis > Math.max(other.timeMillis, beginningOf(other.archive).afterMillis());
  }

  /** Stops the site, whichever chain it runs in. */
  void seal() throws IOException {
    for (var chain : chains.reversed()) {
      var _ = chain.seal(Iterables.getLast(chain.cuts(), -1L));
    }
  }

  /** One that cannot be read says no more than one of 0.4.0, and names no site. */
  static Beginning beginningOf(Archive chain) throws IOException {
    try {
      return chain.beginning();
    } catch (BadObjectException _) {
      return Beginning.first(List.of());
    }
  }

  private static @Nullable Entry lastOf(Archive chain, List<Entry> cuts) {
    return cuts.reversed().stream()
        .filter(cut -> cut.archive.equals(chain))
        .findFirst()
        .orElse(null);
  }

  private static Instant textOf(Entry cut) {
    return Instant.ofEpochMilli(cut.timeMillis);
  }
}
