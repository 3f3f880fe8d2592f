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
  private final Pages table;
  private long count;
  private long openedCount;
  private long filledCount;

  Gaps(Pages table) {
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
    if (has(subject, sequence)) return;
    var page = PageId.of(subject, sequence);
    openedCount++;
    write(page, slots(page) | bit(sequence), 1);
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

  private long slots(PageId page) {
    var row = table.get(RowKind.GAPS.key(page));
    return row == null ? 0 : new Decoder(row).fixed64();
  }

  private void write(PageId page, long slots, int change) {
    if (slots == 0) table.delete(RowKind.GAPS.key(page));
    else table.put(RowKind.GAPS.key(page), new Encoder(8).fixed64(slots).toBytes());
    count += change;
    if (count == 0) table.delete(RowKind.GAP_COUNT.key());
    else table.put(RowKind.GAP_COUNT.key(), new Encoder(10).number(count).toBytes());
  }

  private static long bit(long sequence) {
    return 1L << PageId.slotOf(sequence);
  }
}
