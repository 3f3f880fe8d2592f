package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record pages used lately. A changed page is written back when it leaves or is saved.
 *
 * <p>Most reads find their page through its space, with no look-up. So the map is in the order of
 * arrival, not of use, and a page that was used gets a second chance.
 */
final class PageCache {
  private record Key(long space, long number) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.space == space && key.number == number;
    }

    /** Both numbers are small and dense, so the default hash would collide all the time. */
    @Override
    public int hashCode() {
      return Long.hashCode(space * 0x9E3779B97F4A7C15L + number);
    }
  }

  private final Pages table;
  private final int maxPages;
  private final LinkedHashMap<Key, Cached> pages = new LinkedHashMap<>();
  private final List<RecordPage> changed = new ArrayList<>();

  private record Cached(Space space, RecordPage page) {}

  PageCache(Pages table, int maxPages) {
    this.table = table;
    this.maxPages = maxPages;
  }

  /** Null if the space has no such page. It may be evicted by the next call. */
  @Nullable RecordPage find(Space space, long number) {
    var page = space.recentPage;
    if (page == null || page.number != number) {
      var cached = pages.get(new Key(space.id, number));
      if (cached == null) return space.pages.contains(number) ? load(space, number) : null;
      page = cached.page;
      // The space has been unloaded and loaded again, and an eviction must reach the new one.
      if (!cached.space.equals(space))
        pages.put(new Key(space.id, number), new Cached(space, page));
      space.recentPage = page;
    }
    page.used = true;
    return page;
  }

  RecordPage findOrAdd(Space space, long number) {
    var page = find(space, number);
    return page != null ? page : admit(space, number, Bytes.EMPTY);
  }

  void changed(RecordPage page) {
    if (!page.unsaved) changed.add(page);
    page.unsaved = true;
  }

  void save() {
    changed.forEach(this::writeBack);
    changed.clear();
  }

  private RecordPage load(Space space, long number) {
    return admit(
        space,
        number,
        Invariant.present(table.get(Rows.page(space.id, number)), "a listed state page"));
  }

  private RecordPage admit(Space space, long number, Bytes stored) {
    while (pages.size() >= maxPages) evictOrSpareOldest();
    var page = new RecordPage(space.id, number, stored);
    pages.put(new Key(space.id, number), new Cached(space, page));
    space.recentPage = page;
    return page;
  }

  private void evictOrSpareOldest() {
    var oldest = pages.pollFirstEntry();
    var cached = oldest.getValue();
    if (cached.page.used && !cached.page.isEmpty()) {
      cached.page.used = false;
      pages.put(oldest.getKey(), cached);
      return;
    }
    writeBack(cached.page);
    if (cached.page.equals(cached.space.recentPage)) cached.space.recentPage = null;
  }

  private void writeBack(RecordPage page) {
    if (!page.unsaved) return;
    page.unsaved = false;
    var row = Rows.page(page.space, page.number);
    if (page.isEmpty()) table.delete(row);
    else table.put(row, page.toBytes());
  }
}
