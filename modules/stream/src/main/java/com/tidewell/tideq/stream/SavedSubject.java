package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a stretch of one subject's index from a stream's saved rows, with no replica. It keeps
 * only the first pages after a message, so a queue of any depth can be read in stretches.
 */
public final class SavedSubject {
  private final long subject;
  private final long afterSequence;
  private final int mostPages;
  private final NavigableMap<Long, Bytes> pages = new TreeMap<>();
  private @Nullable Bytes tailRow;

  /** The first page that it has had no room for. */
  private long endPage = Long.MAX_VALUE;

  public SavedSubject(long subject, long afterSequence, int mostPages) {
    this.subject = subject;
    this.afterSequence = afterSequence;
    this.mostPages = mostPages;
  }

  /** Give it all rows, in the order in which they were written. A null value is a deletion. */
  public void offer(Bytes key, @Nullable Bytes value) {
    boolean isTail = RowKind.SUBJECT.owns(key);
    if (!isTail && !RowKind.INDEX_PAGE.owns(key)) return;
    var id = RowKind.pageOf(key);
    if (id.subject() != subject) return;
    if (isTail) tailRow = value == null ? null : value.compact();
    else if (value == null) pages.remove(id.number());
    else if (id.number() >= PageId.numberOf(afterSequence + 1) && id.number() < endPage)
      pages.put(id.number(), value.compact());
    if (pages.size() > mostPages) endPage = pages.pollLastEntry().getKey();
  }

  /** Where the stretch ends, or {@link Long#MAX_VALUE} if the subject has nothing after it. */
  public long lastSequence() {
    return endPage == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : new PageId(subject, endPage).sequenceOf(0) - 1;
  }

  /** The tag of each unreleased message of the stretch, by its sequence number. */
  public Long2LongMap tags() {
    var tags = new Long2LongOpenHashMap();
    var tail = Subject.decode(subject, tailRow).tail;
    pages
        .headMap(tail.id().number())
        .forEach((number, row) -> add(IndexPage.decode(new PageId(subject, number), row), tags));
    if (tail.id().number() < endPage) add(tail, tags);
    return tags;
  }

  /** Whether the stretch lists just this body under that number. */
  public boolean isTrueCopy(long sequence, Bytes body) {
    var id = PageId.of(subject, sequence);
    var tail = Subject.decode(subject, tailRow).tail;
    var page = tail.id().equals(id) ? tail : IndexPage.decode(id, pages.get(id.number()));
    int slot = PageId.slotOf(sequence);
    return page.has(slot) && page.ref(slot).matches(body);
  }

  private void add(IndexPage page, Long2LongMap tags) {
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      long sequence = page.id().sequenceOf(slot);
      if (sequence > afterSequence) tags.put(sequence, page.tag(slot));
    }
  }
}
