package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A tree of {@link SleepSummary}s over a subject's index pages, from that of its first sleeper on.
 * A count or search reads a few rows, however many messages there are.
 *
 * <p>Invariant: a node has the summary of each child that holds a message, and no other.
 */
final class SleepIndex {
  /** By level: what to shift a sequence number by for its page, its three nodes and the root. */
  private static final int[] SHIFTS = {6, 11, 16, 21, 63};

  private static final int ROOT = SHIFTS.length - 1;
  private static final int LEVEL_SHIFT = 56;

  private static final class Node extends RowCache.Row implements Encodable {
    final long subject;
    final long name;
    final Long2ObjectSortedMap<SleepSummary> children = new Long2ObjectRBTreeMap<>();

    Node(long subject, long name, @Nullable Bytes row) {
      this.subject = subject;
      this.name = name;
      if (row == null) return;
      for (var in = new Decoder(row); in.remaining() > 0; )
        children.put(in.number(), SleepSummary.decode(in));
    }

    SleepSummary total() {
      var total = SleepSummary.EMPTY;
      for (var child : children.values()) total = total.plus(child);
      return total;
    }

    @Override
    public void encode(Encoder out) {
      for (var child : children.long2ObjectEntrySet())
        out.number(child.getLongKey()).value(child.getValue());
    }

    @Override
    int heapBytes() {
      return 512 + 96 * children.size();
    }
  }

  private final MessageIndex index;
  private final SleepClock clock;
  private final RowCache<Node> nodes;

  SleepIndex(MessageIndex index, Pages table, long cacheBytes) {
    this.index = index;
    clock = new SleepClock(table);
    var rows = new RowWriter(table);
    nodes =
        new RowCache<>(
            cacheBytes,
            (subject, name) -> new Node(subject, name, table.get(RowKind.SLEEP.key(subject, name))),
            node -> {
              if (node.children.isEmpty()) rows.delete(RowKind.SLEEP, node.subject, node.name);
              else rows.put(RowKind.SLEEP, node.subject, node.name, node);
            });
  }

  SleepClock clock() {
    return clock;
  }

  /** Takes in the subject's last message. */
  void appended(Subject subject) {
    if (subject.sleepFrom == Subject.NEVER) {
      subject.sleepFrom = subject.tail.id().sequenceOf(0);
      changed(subject, subject.tail);
      return;
    }
    var added = summaryOf(subject.tail, PageId.slotOf(subject.last));
    for (int level = 1; level <= ROOT; level++) {
      var node = node(subject, level, subject.last >>> SHIFTS[level]);
      node.children.merge(subject.last >>> SHIFTS[level - 1], added, SleepSummary::plus);
      nodes.changed(node);
    }
  }

  /** Sums the page up again. */
  void changed(Subject subject, IndexPage page) {
    long first = page.number * PageId.SLOTS;
    if (first < subject.sleepFrom) return;
    var summary = sum(page, page.filled());
    for (int level = 1; level <= ROOT; level++) {
      var node = node(subject, level, first >>> SHIFTS[level]);
      if (summary.equals(SleepSummary.EMPTY)) node.children.remove(first >>> SHIFTS[level - 1]);
      else node.children.put(first >>> SHIFTS[level - 1], summary);
      nodes.changed(node);
      if (level < ROOT) summary = node.total();
    }
  }

  SleepSummary sumAfter(Subject subject, long after) {
    return subject.sleepFrom == Subject.NEVER
        ? SleepSummary.EMPTY
        : sum(subject, ROOT, 0, after <= subject.floor ? -1 : after);
  }

  /**
   * The first message after that one whose summary passes, or {@link Sleep#NEVER}. A sum must pass
   * if any of its parts does.
   */
  long firstAfter(Subject subject, long after, Predicate<SleepSummary> test) {
    for (long from = after; ; ) {
      long number = firstPageAfter(subject, from, test);
      if (number == Sleep.NEVER) return Sleep.NEVER;
      var page = index.page(subject, number);
      for (long rest = slotsAfter(page, from); rest != 0; rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        if (test.test(summaryOf(page, slot))) return page.id().sequenceOf(slot);
      }
      from = page.id().sequenceOf(PageId.SLOTS - 1);
    }
  }

  /** The same for the pages that end after that message. It gives a page's number. */
  long firstPageAfter(Subject subject, long after, Predicate<SleepSummary> test) {
    return subject.sleepFrom == Subject.NEVER
        ? Sleep.NEVER
        : firstPage(subject, ROOT, 0, after + 1, test);
  }

  SleepSummary summaryOf(IndexPage page, int slot) {
    long tag = page.tag(slot);
    long sleepMillis = SleepTag.seconds(tag) * 1000L;
    return SleepTag.isAsleep(tag)
        ? SleepSummary.asleepUntil(clock.at(page.timeMillis(slot)) + sleepMillis)
        : SleepSummary.awakeSince(page.timeMillis(slot) + sleepMillis);
  }

  static long slotsAfter(IndexPage page, long after) {
    return page.filled() & ~page.id().slotsThrough(after);
  }

  void save() {
    nodes.writeBack();
  }

  private long firstPage(
      Subject subject, int level, long number, long from, Predicate<SleepSummary> test) {
    if (level == 0) return number;
    var children = node(subject, level, number).children.tailMap(from >>> SHIFTS[level - 1]);
    for (var child : children.long2ObjectEntrySet()) {
      if (!test.test(child.getValue())) continue;
      long found = firstPage(subject, level - 1, child.getLongKey(), from, test);
      if (found != Sleep.NEVER) return found;
    }
    return Sleep.NEVER;
  }

  private SleepSummary sum(Subject subject, int level, long number, long after) {
    if (level == 0) {
      var page = index.page(subject, number);
      return sum(page, slotsAfter(page, after));
    }
    int shift = SHIFTS[level - 1];
    var total = SleepSummary.EMPTY;
    var children = node(subject, level, number).children.tailMap((after + 1) >>> shift);
    for (var child : children.long2ObjectEntrySet()) {
      boolean isWhole = child.getLongKey() << shift > after;
      total =
          total.plus(
              isWhole ? child.getValue() : sum(subject, level - 1, child.getLongKey(), after));
    }
    return total;
  }

  private SleepSummary sum(IndexPage page, long slots) {
    var total = SleepSummary.EMPTY;
    for (long rest = slots; rest != 0; rest &= rest - 1)
      total = total.plus(summaryOf(page, SlotPage.firstOf(rest)));
    return total;
  }

  private Node node(Subject subject, int level, long number) {
    return nodes.get(subject.id, (long) level << LEVEL_SHIFT | number);
  }
}
