package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The record pages used most lately. A changed page is written back when it leaves or is saved. */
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

  private static final class Slot {
    final Key key;
    RecordPage page;
    boolean unsaved;

    Slot(Key key, RecordPage page) {
      this.key = key;
      this.page = page;
    }
  }

  private final Pages table;
  private final int maxPages;
  private final LinkedHashMap<Key, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);
  private final List<Slot> changed = new ArrayList<>();

  PageCache(Pages table, int maxPages) {
    this.table = table;
    this.maxPages = maxPages;
  }

  RecordPage get(Space space, long number) {
    var key = new Key(space.id, number);
    var slot = slots.get(key);
    if (slot != null) return slot.page;
    if (!space.pages.contains(number)) return RecordPage.EMPTY;
    var stored = Invariant.present(table.get(Rows.page(space.id, number)), "a listed state page");
    return admit(key, new RecordPage(stored)).page;
  }

  void put(Space space, long number, RecordPage page) {
    var key = new Key(space.id, number);
    var slot = slots.get(key);
    if (slot == null) slot = admit(key, page);
    slot.page = page;
    if (!slot.unsaved) changed.add(slot);
    slot.unsaved = true;
  }

  void save() {
    changed.forEach(this::writeBack);
    changed.clear();
  }

  private Slot admit(Key key, RecordPage page) {
    if (slots.size() >= maxPages) writeBack(slots.pollFirstEntry().getValue());
    var slot = new Slot(key, page);
    slots.put(key, slot);
    return slot;
  }

  private void writeBack(Slot slot) {
    if (!slot.unsaved) return;
    slot.unsaved = false;
    var row = Rows.page(slot.key.space, slot.key.number);
    if (slot.page.isEmpty()) table.delete(row);
    else table.put(row, slot.page.bytes());
  }
}
