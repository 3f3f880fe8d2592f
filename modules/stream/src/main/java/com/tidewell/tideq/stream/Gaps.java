package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The live bodies of which this node is known to have no good copy. They are rows of the local
 * table, so a restart does not forget them, and the heap does not grow with them.
 */
final class Gaps {
  private static final class Row extends RowCache.Row {
    final PageId page;
    long slots;

    Row(PageId page, long slots) {
      this.page = page;
      this.slots = slots;
    }

    @Override
    int heapBytes() {
      return 0;
    }
  }

  private final Pages table;
  private final RowCache<Row> rows;
  private boolean isUnsaved;
  private long count;
  private long openedCount;
  private long filledCount;

  Gaps(Pages table, long cacheBytes) {
    rows = new RowCache<>(cacheBytes, this::load, this::store);
    this.table = table;
    var row = table.get(RowKind.GAP_COUNT.key());
    count = row == null ? 0 : new Decoder(row).number();
  }

  long count() {
    return count;
  }

  /** How many have been found since the start. */
  long openedCount() {
    return openedCount;
  }

  /** How many have been given a good copy since the start. */
  long filledCount() {
    return filledCount;
  }

  boolean has(long subject, long sequence) {
    return count > 0 && (slots(PageId.of(subject, sequence)) & bit(sequence)) != 0;
  }

  void open(long subject, long sequence) {
    open(PageId.of(subject, sequence), bit(sequence));
  }

  void open(PageId page, long missing) {
    long before = slots(page);
    int added = Long.bitCount(missing & ~before);
    if (added == 0) return;
    openedCount += added;
    write(page, before | missing, added);
  }

  /** Takes note that this node now has a good copy. */
  void fill(long subject, long sequence) {
    if (!has(subject, sequence)) return;
    filledCount++;
    forget(subject, sequence);
  }

  void forget(long subject, long sequence) {
    forget(PageId.of(subject, sequence), bit(sequence));
  }

  /** Takes note that these bodies are no longer wanted. */
  void forget(PageId page, long unwanted) {
    long before = count == 0 ? 0 : slots(page);
    if ((before & unwanted) != 0)
      write(page, before & ~unwanted, -Long.bitCount(before & unwanted));
  }

  /** The next pages with gaps from that key on, and those slots of each. */
  SortedMap<PageId, Long> from(Bytes key, int limit) {
    rows.writeBack();
    var pages = new TreeMap<PageId, Long>();
    table.scan(
        key,
        RowKind.GAPS.end(),
        (found, row) -> {
          pages.put(RowKind.pageOf(found), new Decoder(row).fixed64());
          return pages.size() < limit;
        });
    return pages;
  }

  void save() {
    rows.writeBack();
    if (isUnsaved) saveCount();
    isUnsaved = false;
  }

  private void saveCount() {
    if (count == 0) table.delete(RowKind.GAP_COUNT.key());
    else table.put(RowKind.GAP_COUNT.key(), new Encoder(10).number(count).toBytes());
  }

  long slots(PageId page) {
    return rows.get(page.subject(), page.number()).slots;
  }

  private void write(PageId page, long slots, int change) {
    var row = rows.get(page.subject(), page.number());
    row.slots = slots;
    rows.changed(row);
    count += change;
    // The first change to a page is what has a checkpoint taken.
    if (!isUnsaved) saveCount();
    isUnsaved = true;
  }

  private Row load(long subject, long number) {
    var page = new PageId(subject, number);
    var stored = table.get(RowKind.GAPS.key(page));
    return new Row(page, stored == null ? 0 : new Decoder(stored).fixed64());
  }

  private void store(Row row) {
    if (row.slots == 0) table.delete(RowKind.GAPS.key(row.page));
    else table.put(RowKind.GAPS.key(row.page), new Encoder(8).fixed64(row.slots).toBytes());
  }

  private static long bit(long sequence) {
    return 1L << PageId.slotOf(sequence);
  }
}
