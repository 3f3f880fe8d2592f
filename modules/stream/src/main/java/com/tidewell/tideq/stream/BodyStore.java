package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that this node holds: which log record each is in. A record is retained exactly while
 * a location page points to it, and a checkpoint saves both together.
 *
 * <p>It may lack a body that the index lists, and, around a snapshot, hold one that it does not.
 */
final class BodyStore {
  private final GroupStorage storage;
  private final Pages table;
  private final RowCache<LocationPage> pages;
  private final Manifest manifest;
  private final Gaps gaps;
  private final ArrayPool cells;
  private final RowWriter rows;
  private final Decoder cachedRecord = new Decoder();
  private final CRC32C crc = new CRC32C();

  /** Whether no body lies beyond its subject's last message, so that a new page has no row yet. */
  private boolean noneAhead;

  private boolean savedNoneAhead;
  private boolean aheadSincePruningBegan;

  BodyStore(GroupStorage storage, Pages table, long cacheBytes) {
    this.storage = storage;
    this.table = table;
    pages = new RowCache<>(cacheBytes * 6 / 8, this::load, this::write);
    manifest = new Manifest(table, storage.segmentBytes(), cacheBytes / 16);
    gaps = new Gaps(table, cacheBytes / 16);
    cells = new ArrayPool(cacheBytes / 8);
    rows = new RowWriter(table);
    savedNoneAhead = table.get(RowKind.NONE_AHEAD.key()) != null;
    noneAhead = savedNoneAhead || pagesFrom(RowKind.LOCATIONS.key(), 1).isEmpty();
  }

  Gaps gaps() {
    return gaps;
  }

  /** Whether this node has no copy, or one that is known to be bad. */
  boolean lacks(BodyRef ref) {
    return locate(ref.subject(), ref.sequence()) == null || gaps.has(ref.subject(), ref.sequence());
  }

  /** The same, for each slot of a page. */
  long lackingSlots(PageId id) {
    return ~peek(id).filled() | gaps.slots(id);
  }

  @Nullable Location locate(long subject, long sequence) {
    var page = pages.get(subject, PageId.numberOf(sequence));
    int slot = PageId.slotOf(sequence);
    return page.has(slot) ? page.location(slot) : null;
  }

  /** As {@link #place}, for a subject's newest message. It spares a new page the look on disk. */
  void placeLast(long subject, long sequence, long address, int length) {
    if (noneAhead && (PageId.slotOf(sequence) == 0 || sequence == 1)) {
      var id = PageId.of(subject, sequence);
      if (pages.cached(subject, id.number()) == null)
        pages.add(subject, id.number(), LocationPage.decode(id, null));
    }
    place(subject, sequence, address, length);
  }

  /** Must be called before a body is placed whose message the index has yet to reach. */
  void expectAhead() {
    aheadSincePruningBegan = true;
    noneAhead = false;
  }

  /** A snapshot has replaced the index. Every body that it does not list is about to be dropped. */
  void pruningBegins() {
    aheadSincePruningBegan = false;
    noneAhead = false;
  }

  void pruningEnded() {
    noneAhead = !aheadSincePruningBegan;
  }

  @Nullable LocationPage cachedPage(long subject, long sequence) {
    return pages.cached(subject, PageId.numberOf(sequence));
  }

  /** Records where a body is, and lets go of any earlier copy. */
  void place(long subject, long sequence, long address, int length) {
    var page = pages.get(subject, PageId.numberOf(sequence));
    int slot = PageId.slotOf(sequence);
    clear(page, 1L << slot);
    storage.retain(address, length);
    manifest.add(page, address);
    page.put(slot, address, length, cells);
    pages.changed(page);
    gaps.fill(subject, sequence);
  }

  /**
   * Switches to a {@linkplain GroupStorage#copy copy}. No sync is awaited: the old record is freed
   * only once a checkpoint covers the switch, and no checkpoint passes what is synced.
   */
  void place(long subject, long sequence, Location copy) {
    place(subject, sequence, copy.address(), copy.length());
  }

  void drop(PageId id, long slots) {
    gaps.forget(id, slots);
    var page = pages.get(id.subject(), id.number());
    if ((page.filled() & slots) == 0) return;
    page.spent |= page.lastSlot() == PageId.SLOTS - 1;
    clear(page, slots);
    if (page.spent && page.isEmpty()) {
      write(page);
      pages.remove(page);
    } else {
      pages.changed(page);
    }
  }

  /** Gives null unless this node has a true copy. The callback may run inside this call. */
  void read(BodyRef ref, Consumer<@Nullable Bytes> done) {
    var location = locate(ref.subject(), ref.sequence());
    if (location == null) {
      done.accept(null);
      return;
    }
    var cached = new Encoder(0);
    if (readCached(ref.subject(), ref.sequence(), ref.bodyBytes(), ref.checksum(), cached))
      done.accept(cached.toBytes());
    else storage.read(location, record -> take(ref, location, record, done));
  }

  /** Adds the body to the output, if a true copy is in memory. It is the tail of its record. */
  boolean readCached(long subject, long sequence, int bodyBytes, int checksum, Encoder out) {
    var page = pages.get(subject, PageId.numberOf(sequence));
    int slot = PageId.slotOf(sequence);
    boolean found =
        page.has(slot)
            && storage.readCached(page.address(slot), page.length(slot), cachedRecord)
            && copyBody(bodyBytes, checksum, out);
    cachedRecord.forget();
    return found;
  }

  private boolean copyBody(int bodyBytes, int checksum, Encoder out) {
    if (cachedRecord.remaining() < bodyBytes) return false;
    cachedRecord.skip(cachedRecord.remaining() - bodyBytes);
    crc.reset();
    crc.update(cachedRecord.array(), cachedRecord.position(), bodyBytes);
    if ((int) crc.getValue() != checksum) return false;
    out.raw(cachedRecord, bodyBytes);
    return true;
  }

  /** As {@link #read}, but a good copy in memory does not hide a bad one on the disk. */
  void readFromDisk(BodyRef ref, Consumer<@Nullable Bytes> done) {
    var location = locate(ref.subject(), ref.sequence());
    if (location == null) done.accept(null);
    else storage.readFromDisk(location, record -> take(ref, location, record, done));
  }

  /** For reading only. */
  LocationPage peek(PageId id) {
    return pages.peek(id.subject(), id.number());
  }

  /** For reading only, and only until the next call. */
  LocationPage page(PageId id) {
    return pages.get(id.subject(), id.number());
  }

  long bodiesIn(long segment) {
    return manifest.bodiesIn(segment);
  }

  void addPagesIn(long segment, Set<PageId> pages) {
    manifest.addPagesIn(segment, pages);
  }

  /** The next pages that hold a body, in the order of their keys, from that key on. */
  List<PageId> pagesFrom(Bytes key, int limit) {
    pages.writeBack();
    var ids = new ArrayList<PageId>();
    table.scan(
        key,
        RowKind.LOCATIONS.end(),
        (found, _) -> {
          ids.add(RowKind.pageOf(found));
          return ids.size() < limit;
        });
    return ids;
  }

  void save() {
    pages.writeBack();
    manifest.save();
    gaps.save();
    if (noneAhead == savedNoneAhead) return;
    if (noneAhead) table.put(RowKind.NONE_AHEAD.key(), Bytes.EMPTY);
    else table.delete(RowKind.NONE_AHEAD.key());
    savedNoneAhead = noneAhead;
  }

  /** A record that was moved and freed during its read is no sign of damage. */
  private void take(
      BodyRef ref, Location from, @Nullable LogRecord record, Consumer<@Nullable Bytes> done) {
    var body = ref.takeFrom(record);
    if (body != null || from.equals(locate(ref.subject(), ref.sequence()))) done.accept(body);
    else read(ref, done);
  }

  private void clear(LocationPage page, long slots) {
    long held = page.filled() & slots;
    if (held == 0) return;
    for (long rest = held; rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      storage.release(page.address(slot), page.length(slot));
      manifest.remove(page.address(slot));
    }
    page.clear(held, cells);
  }

  private LocationPage load(long subject, long number) {
    var id = new PageId(subject, number);
    return LocationPage.decode(id, table.get(RowKind.LOCATIONS.key(id)));
  }

  private void write(LocationPage page) {
    if (!page.isEmpty()) {
      rows.put(RowKind.LOCATIONS, page.subject, page.number, page);
    } else if (page.inTable) {
      rows.delete(RowKind.LOCATIONS, page.subject, page.number);
    }
    page.inTable = !page.isEmpty();
  }
}
