package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The record pages in memory. A changed page is written back when it leaves or is saved.
 *
 * <p>A {@link Space} holds its newest page itself, and most reads and writes want no other. Older
 * pages are mostly never wanted again, so they go first, and all that lie unused from one save to
 * the next go then. Each kind is in the order of arrival, and one that was used gets a second
 * chance.
 */
final class PageCache {
  /**
   * What a page's records are charged. A full one of leases takes twice that, and most far less.
   */
  static final int BYTES_PER_PAGE = 1024;

  /** Spare arrays may take this much for each page of the cache. */
  private static final int SPARE_BYTES_PER_PAGE = 128;

  /** Their table never shrinks below this, or it would do so at each save. */
  private static final int USUAL_OLDER_PAGES = 256;

  private static final class ByPlace implements Hash.Strategy<RecordPage> {
    /** Both numbers are small and dense, so a plain sum would collide all the time. */
    @Override
    public int hashCode(RecordPage page) {
      return Long.hashCode(page.space * 0x9E3779B97F4A7C15L + page.number);
    }

    @Override
    public boolean equals(@Nullable RecordPage a, @Nullable RecordPage b) {
      if (a == null || b == null) return a == null && b == null;
      return a.space == b.space && a.number == b.number;
    }
  }

  final PageArrays arrays;

  private final Pages table;
  private final int maxPages;
  private final SequencedSet<RecordPage> newest = new ObjectLinkedOpenHashSet<>();
  private final ObjectLinkedOpenCustomHashSet<RecordPage> older =
      new ObjectLinkedOpenCustomHashSet<>(USUAL_OLDER_PAGES, new ByPlace());
  private final Encoder rowKey = new Encoder(32);
  private final Decoder rowValue = new Decoder();
  private final RecordPage probe = new RecordPage(0);
  private final List<RecordPage> changed = new ArrayList<>();

  PageCache(Pages table, int maxPages) {
    this.table = table;
    this.maxPages = maxPages;
    this.arrays = new PageArrays((long) maxPages * SPARE_BYTES_PER_PAGE);
  }

  /**
   * Null if the space has no such page. The next call may evict it, or move it to another object.
   */
  @Nullable RecordPage find(Space space, long number) {
    while (arrays.usedBytes() > (long) maxPages * BYTES_PER_PAGE && size() > 1) evictOne();
    var page = inMemory(space, number);
    if (page == null) return space.pages.contains(number) ? load(space, number) : null;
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

  /** Deletes a page without reading it. */
  void delete(Space space, long number) {
    var page = inMemory(space, number);
    if (page != null) drop(page);
    table.delete(Rows.page(space.space, number, rowKey));
  }

  /** For a space that leaves memory. */
  void evictNewest(Space space) {
    if (space.number != RecordPage.NO_PAGE) evict(space);
  }

  void save() {
    changed.forEach(this::writeBack);
    changed.clear();
    for (int left = older.size(); left > 0; left--) evictOrSpareFirst(older);
  }

  private @Nullable RecordPage inMemory(Space space, long number) {
    if (space.number == number) return space;
    probe.space = space.space;
    probe.number = number;
    return older.get(probe);
  }

  private RecordPage load(Space space, long number) {
    var stored = table.get(Rows.page(space.space, number));
    return admit(space, number, Invariant.present(stored, "a listed state page"));
  }

  private RecordPage admit(Space space, long number, Bytes stored) {
    while (size() >= maxPages) evictOne();
    if (number < space.number) {
      var page = new RecordPage(space.space);
      page.open(number, stored, arrays);
      older.add(page);
      return page;
    }
    if (space.number == RecordPage.NO_PAGE) {
      newest.add(space);
    } else {
      boolean unsaved = space.unsaved;
      var former = space.moveToNewPage();
      older.add(former);
      if (unsaved) changed(former);
    }
    space.open(number, stored, arrays);
    return space;
  }

  private int size() {
    return newest.size() + older.size();
  }

  /** Or gives one its second chance. */
  private void evictOne() {
    evictOrSpareFirst(older.size() > size() / 4 || newest.isEmpty() ? older : newest);
  }

  private void evictOrSpareFirst(SequencedSet<RecordPage> pages) {
    var page = pages.getFirst();
    if (page.used && !page.isEmpty()) {
      page.used = false;
      pages.add(pages.removeFirst());
    } else {
      evict(page);
    }
  }

  private void evict(RecordPage page) {
    writeBack(page);
    drop(page);
  }

  private void drop(RecordPage page) {
    (page instanceof Space ? newest : older).remove(page);
    page.close(arrays);
  }

  private void writeBack(RecordPage page) {
    if (!page.unsaved) return;
    page.unsaved = false;
    var row = Rows.page(page.space, page.number, rowKey);
    if (page.isEmpty()) table.delete(row);
    else table.put(row, page.stored(rowValue));
  }
}
