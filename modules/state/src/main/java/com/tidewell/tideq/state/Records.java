package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.state.WriteOutcome.Refused;
import com.tidewell.tideq.state.WriteOutcome.Written;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's records, and the rules by which a committed write changes them. */
final class Records {
  private static final int FORMAT_VERSION = 2;

  /** It had no bitmaps. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int RECORD_PAGES_PER_BITMAP = 32;
  private static final int SPACES_PER_SCAN = 1024;

  private final Pages table;
  private final PageCache cache;
  private final Bitmaps bitmaps;
  private final List<StateStore.Listener> listeners;
  private final Long2ObjectMap<Space> spaces = new Long2ObjectOpenHashMap<>();
  private final List<Space> unsavedSpaces = new ArrayList<>();

  /** Invariant: every write that takes effect gets the next one, so none is ever used twice. */
  private long revision;

  private long reliedOn;
  private boolean unsaved;

  Records(Pages table, int cachedPages, List<StateStore.Listener> listeners) {
    this.table = table;
    this.cache = new PageCache(table, cachedPages);
    this.bitmaps = new Bitmaps(table, Math.ceilDiv(cachedPages, RECORD_PAGES_PER_BITMAP));
    this.listeners = listeners;
    var header = table.get(Rows.HEADER);
    if (header != null) {
      var in = new Decoder(header);
      int version = in.u8();
      Invariant.check(
          version == FORMAT_VERSION || version == FIRST_FORMAT_VERSION,
          "state format %d is not %d",
          version,
          FORMAT_VERSION);
      revision = in.number();
      reliedOn = in.number();
      if (version == FIRST_FORMAT_VERSION) convertSpaces();
    }
  }

  void save() {
    if (!unsaved) return;
    unsaved = false;
    cache.save();
    saveSpaces();
    bitmaps.save();
    table.put(
        Rows.HEADER,
        new Encoder(32).u8(FORMAT_VERSION).number(revision).number(reliedOn).toBytes());
  }

  /** Receipts name revisions, and a restored store must not give one out again. */
  void begin(Epoch epoch) {
    revision = epoch.skipFrom(revision, 20);
    unsaved = true;
  }

  /** Begins the writes of one log entry. */
  void relyOn(long number) {
    reliedOn = Math.max(reliedOn, number);
    unsaved = true;
  }

  WriteOutcome apply(Write write) {
    var space = space(write.space());
    if (space == null) {
      space = new Space(write.space(), bitmaps);
      spaces.put(space.id, space);
      touch(space);
    }
    return switch (write) {
      case Write.Create create -> create(space, create);
      case Write.Swap swap -> swap(space, swap);
      case Write.Retire retire -> retire(space, retire);
      case Write.RaiseFloor raise -> raiseFloor(space, raise);
      case Write.RetireClosed retire -> retireClosed(space, retire.key());
    };
  }

  long reliedOn() {
    return reliedOn;
  }

  @Nullable Space space(long id) {
    var space = spaces.get(id);
    if (space != null) return space;
    var row = table.get(Rows.space(id));
    if (row == null) return null;
    space = Space.decode(id, bitmaps, new Decoder(row));
    spaces.put(id, space);
    return space;
  }

  void unload(long id) {
    var space = spaces.remove(id);
    if (space != null && space.unsaved) saveSpaces();
  }

  /** In the order of their rows, which does not depend on this replica's history. */
  LongList spacesFrom(long first, int max) {
    saveSpaces();
    var ids = new LongArrayList();
    table.scan(
        Rows.space(first),
        Rows.SPACES_END,
        (row, _) -> ids.add(Rows.spaceOf(row)) && ids.size() < max);
    return ids;
  }

  @Nullable Revisioned get(Space space, long key) {
    var page = cache.find(space, RecordPage.numberOf(key));
    return page == null ? null : page.get(key);
  }

  void scan(Space space, long afterKey, StateStore.Visitor visitor) {
    long number = space.pages.ceiling(RecordPage.numberOf(afterKey + 1));
    while (number != Runs.NONE && cache.findOrAdd(space, number).scan(afterKey, visitor)) {
      number = space.pages.ceiling(number + 1);
    }
  }

  private WriteOutcome create(Space space, Write.Create create) {
    if (space.isClosedToCreate(create.key())) return Refused.CLOSED;
    if (get(space, create.key()) != null) return Refused.CHANGED;
    return store(space, create.key(), null, create.value(), create.pinned());
  }

  private WriteOutcome swap(Space space, Write.Swap swap) {
    var before = get(space, swap.key());
    if (before == null) return absent(space, swap.key());
    if (space.isUnderFloor(swap.key()) && !before.pinned()) return Refused.CLOSED;
    if (before.revision() != swap.revision()) return Refused.CHANGED;
    return store(space, swap.key(), before, swap.value(), swap.pinned());
  }

  private WriteOutcome retire(Space space, Write.Retire retire) {
    var before = get(space, retire.key());
    if (before == null) return absent(space, retire.key());
    if (before.revision() != retire.revision()) return Refused.CHANGED;
    replace(space, retire.key(), null);
    space.retire(retire.key());
    touch(space);
    return new Written(++revision);
  }

  private WriteOutcome raiseFloor(Space space, Write.RaiseFloor raise) {
    var before = space.floor();
    if (before.revision() != raise.revision()) return Refused.CHANGED;
    long to = Math.max(before.key(), raise.floor());
    space.raiseFloor(new StateStore.Floor(to, ++revision));
    touch(space);
    if (to > before.key()) {
      for (var listener : listeners) listener.floorRaised(space.id, before.key(), to);
    }
    return new Written(revision);
  }

  private WriteOutcome retireClosed(Space space, long key) {
    if (!space.isUnderFloor(key)) return Refused.CHANGED;
    long lastNumber = RecordPage.numberOf(key);
    for (long n = space.pages.ceiling(0);
        n != Runs.NONE && n <= lastNumber;
        n = space.pages.ceiling(n + 1)) {
      var page = cache.findOrAdd(space, n);
      page.removeUnpinned(key);
      changed(space, page, /* wasEmpty= */ false);
    }
    return new Written(++revision);
  }

  private static Refused absent(Space space, long key) {
    return space.isClosedToCreate(key) ? Refused.CLOSED : Refused.CHANGED;
  }

  private Written store(
      Space space, long key, @Nullable Revisioned before, Bytes value, boolean pinned) {
    var after = new Revisioned(++revision, value, pinned);
    replace(space, key, after);
    for (var listener : listeners) listener.written(space.id, key, before, after);
    return new Written(after.revision());
  }

  private void replace(Space space, long key, @Nullable Revisioned record) {
    var page = cache.findOrAdd(space, RecordPage.numberOf(key));
    boolean wasEmpty = page.isEmpty();
    page.put(key, record);
    changed(space, page, wasEmpty);
  }

  private void changed(Space space, RecordPage page, boolean wasEmpty) {
    cache.changed(page);
    if (wasEmpty == page.isEmpty()) return;
    if (page.isEmpty()) space.pages.remove(page.number);
    else space.pages.add(page.number);
    touch(space);
  }

  /** All at once, or replicas would differ by which spaces each had happened to use. */
  private void convertSpaces() {
    for (var ids = spacesFrom(0, SPACES_PER_SCAN);
        !ids.isEmpty();
        ids = spacesFrom(ids.getLong(ids.size() - 1) + 1, SPACES_PER_SCAN)) {
      for (long id : ids) {
        var space = Invariant.present(space(id), "a listed space");
        if (space.settle()) touch(space);
        unload(id);
      }
    }
    unsaved = true;
  }

  private void saveSpaces() {
    for (var space : unsavedSpaces) {
      table.put(Rows.space(space.id), space.toRow());
      space.unsaved = false;
    }
    unsavedSpaces.clear();
  }

  private void touch(Space space) {
    if (!space.unsaved) unsavedSpaces.add(space);
    space.unsaved = true;
  }
}
