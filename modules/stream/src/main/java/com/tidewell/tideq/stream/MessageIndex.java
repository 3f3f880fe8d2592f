package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Stream.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of which messages exist and which are released.
 *
 * <p>A page below its subject's tail is <i>closed</i>. It gets its row as it closes and loses it as
 * its last message is released, both at once and not at the next save. So a seek in the table
 * always finds the next page that holds something, however wide the gap.
 */
final class MessageIndex {
  /** Told which slots of a page have just been released. */
  @FunctionalInterface
  interface ReleaseListener {
    void released(PageId page, long slots);
  }

  private static final int SUBJECTS_PER_SCAN = 1024;

  private final Pages table;
  private final ArrayPool cells;
  private final RowWriter rows;
  private final RowCache<Subject> subjects;
  private final RowCache<IndexPage> closedPages;
  private final LabelIndex labels;
  private final SleepIndex sleep;
  private long losses;

  MessageIndex(Pages table, long cacheBytes) {
    this.table = table;
    cells = new ArrayPool(cacheBytes / 8);
    rows = new RowWriter(table);
    labels = new LabelIndex(table, cacheBytes / 8);
    sleep = new SleepIndex(this, table, cacheBytes / 8);
    losses = lossesIn(table);
    subjects =
        new RowCache<>(
            cacheBytes / 2,
            (id, _) -> leapIfEmpty(readSubject(table, id)),
            subject -> rows.put(RowKind.SUBJECT, subject.id, 0, subject));
    closedPages =
        new RowCache<>(
            cacheBytes * 3 / 8,
            (subject, number) -> readPage(table, new PageId(subject, number)),
            this::write);
  }

  /** The slots of that page that a saved index, such as a snapshot's, shows as released. */
  static long releasedSlots(PageReader saved, PageId id) {
    var subject = readSubject(saved, id.subject());
    var page = id.number() == subject.tailNumber() ? subject.tail : readPage(saved, id);
    return id.slotsThrough(subject.last) & ~page.filled();
  }

  static long lossesIn(PageReader saved) {
    var row = saved.get(RowKind.LOSSES.key());
    return row == null ? 0 : new Decoder(row).number();
  }

  /** The bodies of a saved index's first subjects. */
  static long leastHeldBytes(PageReader saved) {
    var held = new LongArrayList();
    saved.scan(
        RowKind.SUBJECT.key(),
        RowKind.SUBJECT.end(),
        (key, row) ->
            held.add(Subject.decode(RowKind.pageOf(key).subject(), row).heldBytes)
                && held.size() < SUBJECTS_PER_SCAN);
    return held.longStream().sum();
  }

  /** For reading only. */
  Subject subject(long id) {
    return subjects.get(id, 0);
  }

  @Nullable Subject cachedSubject(long id) {
    return subjects.cached(id, 0);
  }

  /** Returns the new message's sequence number. */
  long append(Subject subject, long timeMillis, long tag, int bodyBytes, int checksum) {
    long sequence = ++subject.last;
    if (PageId.slotOf(sequence) == 0) {
      if (!subject.tail.isEmpty()) {
        write(subject.tail);
        closedPages.add(subject.id, subject.tail.number, subject.tail);
      }
      subject.tail = new IndexPage(PageId.of(subject.id, sequence));
    }
    subject.tail.put(PageId.slotOf(sequence), timeMillis, tag, bodyBytes, checksum, cells);
    subject.heldBytes += bodyBytes;
    if (sequence >= subject.labelledFrom)
      labels.add(subject.id, sequence, subject.label(sequence, tag));
    if (sequence >= subject.sleepFrom || SleepTag.isAsleep(tag)) sleep.appended(subject);
    subjects.changed(subject);
    return sequence;
  }

  long losses() {
    return losses;
  }

  /**
   * Makes every subject go on from the first number of that loss. The numbers in between read as
   * released. Only subjects that hold messages are written: the others leap as they are read.
   */
  void leap(long newLosses) {
    subjects.evictAll();
    losses = newLosses;
    table.put(RowKind.LOSSES.key(), new Encoder(10).number(losses).toBytes());
    for (var ids = subjectsAfter(0, SUBJECTS_PER_SCAN);
        !ids.isEmpty();
        ids = subjectsAfter(ids.getLong(ids.size() - 1), SUBJECTS_PER_SCAN)) {
      for (long id : ids) {
        var subject = readSubject(table, id);
        if (!subject.holdsMessages()) continue;
        if (!subject.tail.isEmpty()) write(subject.tail);
        subject.leapTo(losses << StateMachine.LEAP_BITS);
        rows.put(RowKind.SUBJECT, id, 0, subject);
      }
    }
  }

  LongList subjectsAfter(long after, int max) {
    subjects.writeBack();
    var ids = new LongArrayList();
    table.scan(
        RowKind.SUBJECT.key(after + 1, 0),
        RowKind.SUBJECT.end(),
        (key, _) -> ids.add(RowKind.pageOf(key).subject()) && ids.size() < max);
    return ids;
  }

  private Subject leapIfEmpty(Subject subject) {
    long start = losses << StateMachine.LEAP_BITS;
    if (subject.last < start) subject.leapTo(start);
    return subject;
  }

  void fence(Subject subject, long version) {
    if (version <= subject.fencedVersion) return;
    subject.fencedVersion = version;
    subjects.changed(subject);
  }

  void indexLabels(Subject subject) {
    subject.labelledFrom = Math.min(subject.labelledFrom, subject.last + 1);
    subjects.changed(subject);
  }

  void noteLastTraced(Subject subject) {
    subject.tracedThrough = subject.last;
    subjects.changed(subject);
  }

  LabelIndex labels() {
    return labels;
  }

  SleepIndex sleep() {
    return sleep;
  }

  void tagsChanged(Subject subject, IndexPage page) {
    sleep.changed(subject, page);
    if (page.number == subject.tailNumber()) subjects.changed(subject);
    else closedPages.changed(page);
  }

  void seal(Subject subject) {
    subject.sealed = true;
    subjects.changed(subject);
  }

  /** Ignores the part of the range that has not been appended yet. */
  void release(Range range, ReleaseListener listener) {
    var subject = subject(range.subject());
    if (range.last() <= subject.floor) return;
    long first = Math.max(range.first(), subject.floor + 1);
    long last = Math.min(range.last(), subject.last);
    if (first > last) return;
    for (long number = PageId.numberOf(first); number <= PageId.numberOf(last); ) {
      var page = ceiling(subject, number);
      long slots =
          page.filled() & page.id().slotsThrough(last) & ~page.id().slotsThrough(first - 1);
      if (slots != 0) {
        clear(subject, page, slots);
        listener.released(page.id(), slots);
      }
      number = page.number + 1;
    }
    if (first == subject.floor + 1) subject.floor = nextHeld(subject, last) - 1;
    subjects.changed(subject);
  }

  /** Null if the message is released, or has not been appended. */
  @Nullable BodyRef find(long subject, long sequence) {
    var page = pageHolding(subject, sequence);
    return page == null ? null : page.ref(PageId.slotOf(sequence));
  }

  /** Likewise. The page is for reading only, and only until the next call. */
  @Nullable IndexPage pageHolding(long subjectId, long sequence) {
    var subject = subject(subjectId);
    if (sequence <= subject.floor || sequence > subject.last) return null;
    var page = page(subject, PageId.numberOf(sequence));
    return page.has(PageId.slotOf(sequence)) ? page : null;
  }

  boolean holds(BodyRef ref) {
    return ref.equals(find(ref.subject(), ref.sequence()));
  }

  boolean isReleased(long subject, long sequence) {
    return sequence <= subject(subject).last && pageHolding(subject, sequence) == null;
  }

  long heldSlots(PageId id) {
    var subject = subject(id.subject());
    if (id.number() < PageId.numberOf(subject.floor) || id.number() > subject.tailNumber())
      return 0;
    return page(subject, id.number()).filled();
  }

  void scan(long subjectId, long afterSequence, Stream.Visitor visitor) {
    var subject = subject(subjectId);
    long after = Math.max(afterSequence, subject.floor);
    while (after < subject.last) {
      var page = ceiling(subject, PageId.numberOf(after + 1));
      for (long rest = page.filled() & ~page.id().slotsThrough(after);
          rest != 0;
          rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        long sequence = page.id().sequenceOf(slot);
        if (!visitor.visit(sequence, page.timeMillis(slot), page.tag(slot), page.bodyBytes(slot))) {
          return;
        }
      }
      after = page.id().sequenceOf(PageId.SLOTS - 1);
    }
  }

  long lastBefore(long subjectId, long timeMillis) {
    var subject = subject(subjectId);
    if (!subject.holdsMessages()) return subject.last;
    long low = PageId.numberOf(subject.floor + 1);
    long high = subject.tailNumber();
    // The oldest page is tried first, since retention mostly finds nothing old enough.
    for (long middle = low; low < high; middle = (low + high) >>> 1) {
      var page = ceiling(subject, middle);
      if (page.number < high && page.timeMillis(page.lastSlot()) < timeMillis) {
        low = page.number + 1;
      } else {
        high = middle;
      }
    }
    var page = ceiling(subject, low);
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      if (page.timeMillis(slot) >= timeMillis) return page.id().sequenceOf(slot) - 1;
    }
    return subject.last;
  }

  void save() {
    subjects.writeBack();
    closedPages.writeBack();
    labels.save();
    sleep.save();
  }

  private void clear(Subject subject, IndexPage page, long slots) {
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      subject.heldBytes -= page.bodyBytes(slot);
      long sequence = page.number * PageId.SLOTS + slot;
      if (sequence >= subject.labelledFrom)
        labels.remove(subject.id, sequence, subject.label(sequence, page.tag(slot)));
    }
    page.clear(slots, cells);
    sleep.changed(subject, page);
    if (page.number == subject.tailNumber()) return;
    if (page.isEmpty()) {
      rows.delete(RowKind.INDEX_PAGE, page.subject, page.number);
      closedPages.remove(page);
    } else {
      closedPages.changed(page);
    }
  }

  /** The first unreleased sequence number after that one, or the next to be appended. */
  long nextHeld(Subject subject, long after) {
    while (after < subject.last) {
      var page = ceiling(subject, PageId.numberOf(after + 1));
      long slots = page.filled() & ~page.id().slotsThrough(after);
      if (slots != 0) return page.id().sequenceOf(SlotPage.firstOf(slots));
      after = page.id().sequenceOf(PageId.SLOTS - 1);
    }
    return subject.last + 1;
  }

  /** It lasts until the next call. */
  IndexPage page(Subject subject, long number) {
    if (number >= subject.tailNumber()) return subject.tail;
    return closedPages.get(subject.id, number);
  }

  /** The first page from that number on that holds something, or else the tail. */
  private IndexPage ceiling(Subject subject, long number) {
    var page = page(subject, number);
    if (!page.isEmpty() || number >= subject.tailNumber()) return page;
    // Remembering the gap spares the next seek the tombstones of the rows that were there.
    long from = Math.max(page.emptyUntil, number + 1);
    page.emptyUntil = subject.tailNumber();
    if (from < page.emptyUntil) {
      table.scan(
          RowKind.INDEX_PAGE.key(subject.id, from),
          RowKind.INDEX_PAGE.key(subject.id, page.emptyUntil),
          (key, _) -> {
            page.emptyUntil = RowKind.pageOf(key).number();
            return false;
          });
    }
    return page(subject, page.emptyUntil);
  }

  private void write(IndexPage page) {
    rows.put(RowKind.INDEX_PAGE, page.subject, page.number, page);
  }

  private static Subject readSubject(PageReader table, long id) {
    return Subject.decode(id, table.get(RowKind.SUBJECT.key(id, 0)));
  }

  private static IndexPage readPage(PageReader table, PageId id) {
    return IndexPage.decode(id, table.get(RowKind.INDEX_PAGE.key(id)));
  }
}
