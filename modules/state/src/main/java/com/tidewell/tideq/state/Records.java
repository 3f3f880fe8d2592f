package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's records, and the rules by which a committed write changes them. Each write gives
 * its new revision, or {@link #CHANGED} or {@link #CLOSED}.
 */
final class Records {
  static final long CHANGED = -1;
  static final long CLOSED = -2;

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
  private final StoredSpaces storedSpaces;
  private final Decoder stored = new Decoder();
  private final Encoder encoded = new Encoder(64);
  private final Encoder rowKey = new Encoder(16);
  private final Change change = new Change();

  /** Invariant: every write that takes effect gets the next one, so none is ever used twice. */
  private long revision;

  private long reliedOn;

  /** No space from this one up has ever been archived, so new ones need no look there. */
  private long archivedBefore;

  private long losses;

  private boolean unsaved;

  Records(Pages table, int cachedPages, List<StateStore.Listener> listeners) {
    this.table = table;
    this.cache = new PageCache(table, cachedPages);
    this.bitmaps = new Bitmaps(table, Math.ceilDiv(cachedPages, RECORD_PAGES_PER_BITMAP));
    this.listeners = listeners;
    var header = table.get(Rows.HEADER);
    this.storedSpaces = new StoredSpaces(header == null);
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
      if (in.remaining() > 0) archivedBefore = in.number();
      if (in.remaining() > 0) losses = in.number();
      if (version == FIRST_FORMAT_VERSION) convertSpaces();
    }
  }

  void save() {
    if (!unsaved) return;
    unsaved = false;
    cache.save();
    saveSpaces();
    bitmaps.save();
    var header = new Encoder(32).u8(FORMAT_VERSION).number(revision).number(reliedOn);
    if (archivedBefore > 0 || losses > 0) header.number(archivedBefore);
    if (losses > 0) header.number(losses);
    table.put(Rows.HEADER, header.toBytes());
  }

  /** Receipts name revisions, and a restored store must not give one out again. */
  void begin(Epoch epoch) {
    revision = epoch.skipFrom(revision, 20);
    unsaved = true;
  }

  /** Unlike an epoch's skip, this holds under a clock that is days slow. */
  void leap(long newLosses) {
    revision += (newLosses - losses) << StateMachine.LEAP_BITS;
    losses = newLosses;
    unsaved = true;
  }

  long lastRevision() {
    return revision;
  }

  long losses() {
    return losses;
  }

  /** Begins the writes of one log entry. */
  void relyOn(long number) {
    reliedOn = Math.max(reliedOn, number);
    unsaved = true;
  }

  long create(long id, long key, Decoder value, boolean pinned) {
    var space = spaceToWrite(id);
    if (space.isClosedToCreate(key)) return CLOSED;
    var page = cache.findOrAdd(space, RecordPage.numberOf(key));
    if (page.contains(key)) return CHANGED;
    change.replacesNothing();
    return store(space, page, key, value, pinned);
  }

  long swap(long id, long key, long expected, Decoder value, boolean pinned) {
    var space = spaceToWrite(id);
    var page = cache.find(space, RecordPage.numberOf(key));
    if (page == null || !page.contains(key)) return absent(space, key);
    long head = page.read(key, stored);
    if (space.isUnderFloor(key) && !RecordPage.isPinned(head)) return CLOSED;
    if (RecordPage.revisionOf(head) != expected) return CHANGED;
    change.replaces(RecordPage.revisionOf(head), stored);
    return store(space, page, key, value, pinned);
  }

  /** Whether a swap at that revision, or a create for 0, would take effect now. */
  boolean wouldStore(long id, long key, long expected) {
    var space = space(id);
    if (space == null) return expected == 0;

    var page = cache.find(space, RecordPage.numberOf(key));
    long head = page == null ? 0 : page.read(key, stored);
    return RecordPage.revisionOf(head) == expected
        && (expected == 0
            ? !space.isClosedToCreate(key)
            : !space.isUnderFloor(key) || RecordPage.isPinned(head));
  }

  long retire(long id, long key, long expected) {
    var space = spaceToWrite(id);
    var page = cache.find(space, RecordPage.numberOf(key));
    if (page == null || !page.contains(key)) return absent(space, key);
    if (RecordPage.revisionOf(page.read(key, stored)) != expected) return CHANGED;
    encoded.clear();
    page.replace(key, encoded, cache.arrays);
    changed(space, page, /* wasEmpty= */ false);
    space.retire(key);
    touch(space);
    return ++revision;
  }

  long raiseFloor(long id, long expected, long floor) {
    var space = spaceToWrite(id);
    var before = space.floor();
    if (before.revision() != expected) return CHANGED;
    long to = Math.max(before.key(), floor);
    space.raiseFloor(new StateStore.Floor(to, ++revision));
    touch(space);
    if (to > before.key()) {
      for (var listener : listeners) listener.floorRaised(id, before.key(), to);
    }
    return revision;
  }

  long retireClosed(long id, long key) {
    var space = spaceToWrite(id);
    if (!space.isUnderFloor(key)) return CHANGED;
    long lastNumber = RecordPage.numberOf(key);
    for (long n = space.pages.ceiling(0);
        n != Runs.NONE && n <= lastNumber;
        n = space.pages.ceiling(n + 1)) {
      if (n > space.pinnedThroughPage && n < lastNumber) {
        cache.delete(space, n);
        space.pages.remove(n);
        touch(space);
      } else {
        var page = cache.findOrAdd(space, n);
        page.removeUnpinned(key, stored);
        changed(space, page, /* wasEmpty= */ false);
      }
    }
    return ++revision;
  }

  long reopen(long id) {
    var space = spaceToWrite(id);
    space.reopen(++revision);
    touch(space);
    return revision;
  }

  long archive(long id) {
    var space = space(id);
    if (space == null) return CHANGED;
    touch(space);
    space.archived = true;
    archivedBefore = Math.max(archivedBefore, id + 1);
    unload(id);
    return ++revision;
  }

  long reliedOn() {
    return reliedOn;
  }

  @Nullable Space space(long id) {
    var space = spaces.get(id);
    if (space != null) return space;
    var row = storedSpaces.mayContain(id) ? table.get(Rows.space(id)) : null;
    boolean archived = row == null && id < archivedBefore;
    if (archived) row = table.get(Rows.archivedSpace(id));
    if (row == null) return null;
    space = Space.decode(id, bitmaps, new Decoder(row));
    space.archived = archived;
    space.rowIsArchived = archived;
    spaces.put(id, space);
    return space;
  }

  /** Reads what writes to these spaces will need, one step of each chain of pointers at a time. */
  long prefetch(long[] ids, int count) {
    long sum = Prefetchable.start(cache);
    sum += change.prefetch() + stored.position() + encoded.array().length;
    for (int i = 0; i < listeners.size(); i++) sum += listeners.get(i).prefetch();
    for (int i = 0; i < count; i++) {
      var space = spaces.get(ids[i]);
      if (space != null) sum += space.prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      var space = spaces.get(ids[i]);
      if (space != null) sum += space.prefetchContents();
    }
    return sum;
  }

  long prefetch(long id) {
    var space = spaces.get(id);
    return space == null ? 0 : space.prefetchRecords() + Prefetchable.start(cache);
  }

  void attach(long id, @Nullable Prefetchable attachment) {
    var space = spaces.get(id);
    if (space != null) space.attachment = attachment;
  }

  void unload(long id) {
    var space = spaces.remove(id);
    if (space == null) return;
    if (!space.archived) storedSpaces.add(id);
    cache.evictNewest(space);
    if (space.rowUnsaved) saveSpaces();
  }

  /** In the order of their rows, which does not depend on this replica's history. */
  LongList spacesFrom(long first, int max) {
    saveSpaces();
    var ids = new LongArrayList();
    table.scan(
        Rows.space(first),
        Rows.SPACES_END,
        (row, _) -> ids.add(Rows.spaceOf(row)) && ids.size() < max);
    storedSpaces.listed(first, ids, ids.size() < max);
    return ids;
  }

  /** Returns the revision, or 0. */
  long read(Space space, long key, Decoder value) {
    var page = cache.find(space, RecordPage.numberOf(key));
    return page == null ? 0 : RecordPage.revisionOf(page.read(key, value));
  }

  long keyAfter(Space space, long afterKey) {
    for (long n = space.pages.ceiling(RecordPage.numberOf(afterKey + 1));
        n != Runs.NONE;
        n = space.pages.ceiling(n + 1)) {
      long key = cache.findOrAdd(space, n).ceiling(afterKey + 1);
      if (key != StateStore.NO_KEY) return key;
    }
    return StateStore.NO_KEY;
  }

  private Space spaceToWrite(long id) {
    var space = space(id);
    if (space == null) {
      space = new Space(id, bitmaps);
      spaces.put(id, space);
      touch(space);
    }
    return space;
  }

  private static long absent(Space space, long key) {
    return space.isClosedToCreate(key) ? CLOSED : CHANGED;
  }

  private long store(Space space, RecordPage page, long key, Decoder value, boolean pinned) {
    change.stores(space, key, ++revision, value);
    encoded.clear();
    RecordPage.encodeRecord(encoded, key, revision, pinned, value);
    boolean wasEmpty = page.isEmpty();
    page.replace(key, encoded, cache.arrays);
    changed(space, page, wasEmpty);
    if (pinned) space.pinnedThroughPage = Math.max(space.pinnedThroughPage, page.number);
    for (int i = 0; i < listeners.size(); i++) listeners.get(i).written(change);
    return revision;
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
      encoded.clear();
      encoded.value(space);
      if (space.archived) {
        table.delete(Rows.space(space.space));
        table.put(Rows.archivedSpace(space.space), encoded.toBytes());
      } else {
        if (space.rowIsArchived) table.delete(Rows.archivedSpace(space.space));
        table.put(Rows.space(space.space, rowKey), encoded);
      }
      space.rowIsArchived = space.archived;
      space.rowUnsaved = false;
    }
    unsavedSpaces.clear();
  }

  private void touch(Space space) {
    if (!space.rowUnsaved) unsavedSpaces.add(space);
    space.rowUnsaved = true;
    space.archived = false;
  }
}
