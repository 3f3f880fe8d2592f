package com.tidewell.tideq.backup.archive;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * A shelf, and those in the places that the backup has moved to since. It ends at the site that
 * holds the backup now. Every call blocks.
 */
public final class Trail implements AutoCloseable {
  private final List<Shelf> shelves = new ArrayList<>();
  private final List<Store> opened = new ArrayList<>();
  private List<Sequel> sequels = List.of();
  private String breach = "";

  private Trail() {}

  /** The shelf must have a chain. */
  public static Trail from(Shelf first, Function<Place, Store> stores) throws IOException {
    var trail = new Trail();
    trail.shelves.add(first);
    try {
      while (trail.followOn(stores)) {}
    } catch (BadObjectException e) {
      trail.breach = Errands.explain(e);
    }
    return trail;
  }

  private boolean followOn(Function<Place, Store> stores) throws IOException {
    // Nothing of an earlier shelf may be left standing if this one's cannot be read.
    sequels = List.of();
    sequels = Sequel.of(newest());
    var onward = shelves.getLast().onward();
    if (onward == null) return false;
    var place = onward.place();
    if (place == null || shelves.stream().anyMatch(shelf -> shelf.has(onward.chain())))
      throw new BadObjectException(Shelf.missing(onward.chain()));
    var store = stores.apply(place);
    opened.add(store);
    try {
      var next = Shelf.ownIn(store, newest().envelope());
      if (!next.has(onward.chain())) throw new IOException(onward.chain() + " is missing there");
      shelves.add(next);
      return true;
    } catch (IOException e) {
      throw new BadObjectException(
          "the backup went on in %s, which cannot be read: %s"
              .formatted(place, Errands.explain(e)));
    }
  }

  /**
   * Why a site might serve on in spite of a seal, or empty.
   *
   * @param mayRepeat whether the restore at those addresses may have sealed the backup already
   */
  public String whyUnstoppable(List<String> heir, boolean mayRepeat) throws IOException {
    if (!breach.isEmpty()) return breach;
    if (newest().hasSeal()) {
      return mayRepeat && isLastRestoredAt(heir)
          ? ""
          : "an earlier restore has made a site that is not backed up here. If it is elsewhere, restore from there";
    }
    if (!sequels.isEmpty()) return "the backup was stopped, so its site looks for no seal";
    // It may be the very site that this restore has made on other hosts.
    return overlap(Shelf.beginningOf(newest()).site(), heir)
        ? "a site at the new addresses is backed up here already"
        : "";
  }

  /** Whether the last thing that happened to the backup was a restore at those addresses. */
  public boolean isLastRestoredAt(List<String> heir) {
    var last = Iterables.getLast(sequels, null);
    return last != null && last.kind() == Sequel.Kind.RESTORED && overlap(last.site(), heir);
  }

  /** Stops whichever site looks for a seal, in favour of the one at those addresses. */
  public void sealFor(List<String> heir) throws IOException {
    // It comes first, so a host that restores beside this one never finds a seal with no heir.
    var restored = Sequel.restoredAt(heir);
    if (sequels.isEmpty() || !sequels.getLast().equals(restored)) restored.addTo(newest());
    for (var shelf : shelves.reversed()) shelf.seal();
  }

  /** The last cut of each chain that has any later than that one of the first shelf, in order. */
  public List<Shelf.Entry> endsAfter(Shelf.Entry cut) throws IOException {
    if (!breach.isEmpty()) throw new BadObjectException(breach);
    var later = new ArrayList<Shelf.Entry>();
    for (var end : shelves.getFirst().ends()) {
      if (shelves.getFirst().isLater(end, cut)) later.add(end);
    }
    for (int i = 1; i < shelves.size(); i++) {
      var link = shelves.get(i - 1).onward();
      for (var end : shelves.get(i).ends()) {
        if (link == null || end.archive().chain().compareTo(link.chain()) >= 0) later.add(end);
      }
    }
    return later;
  }

  /** Whether the site at those addresses is the one that last held the backup, or its heir. */
  public boolean isHeldBy(List<String> site) throws IOException {
    var last = Iterables.getLast(sequels, null);
    if (last != null && overlap(last.site(), site)) return true;
    if (!newest().hasSeal()) return overlap(Shelf.beginningOf(newest()).site(), site);
    // A restore by 0.4.0 named no heir.
    return sequels.stream().noneMatch(sequel -> sequel.kind() == Sequel.Kind.RESTORED);
  }

  /** Some addresses of the site that holds the backup. */
  public List<String> holder() throws IOException {
    var addresses = new ArrayList<>(Shelf.beginningOf(newest()).site());
    sequels.forEach(sequel -> addresses.addAll(sequel.site()));
    return addresses;
  }

  /** The same for every site that ever did. */
  public List<String> allHolders() throws IOException {
    var addresses = new ArrayList<>(holder());
    for (var shelf : shelves) {
      for (var chain : shelf.chains()) addresses.addAll(Shelf.beginningOf(chain).site());
    }
    return addresses;
  }

  /** The chain with that name, wherever it is. */
  public Archive chain(String name) throws IOException {
    return shelves.stream()
        .flatMap(shelf -> shelf.chains().stream())
        .filter(chain -> chain.chain().equals(name))
        .findFirst()
        .orElseThrow(() -> new BadObjectException(name + " is missing"));
  }

  private Archive newest() {
    return shelves.getLast().chains().getLast();
  }

  private static boolean overlap(List<String> site, List<String> other) {
    return !Collections.disjoint(site, other);
  }

  @Override
  public void close() {
    opened.forEach(Store::close);
  }
}
