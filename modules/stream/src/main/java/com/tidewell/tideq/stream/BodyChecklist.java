package com.tidewell.tideq.stream;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.base.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ticks bodies off against a saved index, and stores none. It stands in for {@link SeededBodies}
 * where nothing may be written, at about 100 bytes of heap for each page of the index.
 */
public final class BodyChecklist {
  @FunctionalInterface
  public interface Visitor {
    void visit(long subject, long sequence);
  }

  private static final class Page {
    final long number;
    final long listed;
    long lacking;

    /** Of the lacking bodies. It is wrong from when one is offered that is no true copy. */
    long digest;

    Page(IndexRow row) {
      number = row.page.id().number();
      listed = row.page.filled();
      lacking = listed;
      row.forEach((ref, _) -> digest += hash(ref.sequence(), ref.bodyBytes(), ref.checksum()));
    }
  }

  private final Map<PageId, Page> closed = new HashMap<>();

  /** Under the number 0, since a subject's row outlasts its tail. */
  private final Map<PageId, Page> tails = new HashMap<>();

  /** Give it all rows, in the order in which they were written. A null value is a deletion. */
  public void list(Bytes key, @Nullable Bytes value) {
    var row = IndexRow.of(key, value);
    if (row == null) return;
    var pages = row.isTail() ? tails : closed;
    if (row.page.isEmpty()) pages.remove(RowKind.pageOf(key));
    else pages.put(RowKind.pageOf(key), new Page(row));
  }

  public void offer(long subject, long sequence, Bytes body) {
    var id = PageId.of(subject, sequence);
    var page = tails.get(new PageId(subject, 0));
    if (page == null || page.number != id.number()) page = closed.get(id);
    long slot = 1L << PageId.slotOf(sequence);
    if (page == null || (page.lacking & slot) == 0) return;
    page.lacking &= ~slot;
    page.digest -= hash(sequence, body.length(), BodyRef.checksumOf(body));
  }

  /** If a whole page has been offered and some body was wrong, all of that page count. */
  public void forEachLacking(Visitor visitor) {
    for (var entry : Iterables.concat(closed.entrySet(), tails.entrySet())) {
      var page = entry.getValue();
      var id = new PageId(entry.getKey().subject(), page.number);
      long slots = page.lacking == 0 && page.digest != 0 ? page.listed : page.lacking;
      for (long rest = slots; rest != 0; rest &= rest - 1)
        visitor.visit(id.subject(), id.sequenceOf(SlotPage.firstOf(rest)));
    }
  }

  private static long hash(long sequence, int bodyBytes, int checksum) {
    long content = (long) bodyBytes << Integer.SIZE | Integer.toUnsignedLong(checksum);
    return HashCommon.murmurHash3(HashCommon.murmurHash3(sequence) + content);
  }
}
