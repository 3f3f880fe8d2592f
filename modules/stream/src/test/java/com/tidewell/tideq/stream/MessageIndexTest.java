package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.raft.MemoryPages;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.stream.Stream.Range;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MessageIndexTest {
  private static final int SUBJECTS = 3;

  private record Message(long sequence, long timeMillis, long tag, int bodyBytes) {}

  /** What the index should say of one subject. */
  private static final class Model {
    final NavigableMap<Long, Message> held = new TreeMap<>();
    long last;
  }

  @Property(tries = 60)
  void agreesWithAModelAndSavesTheSameRowsWhateverItsCacheAndRestarts(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var calmTable = new MemoryPages();
    var calm = new MessageIndex(calmTable, 1 << 20);
    var harriedTable = new MemoryPages();
    var harried = new MessageIndex(harriedTable, random.nextInt(1, 20_000));
    var models = List.of(new Model(), new Model(), new Model());
    long timeMillis = 0;

    for (int step = 0; step < 300; step++) {
      int subject = random.nextInt(SUBJECTS);
      var model = models.get(subject);
      if (random.nextBoolean()) {
        for (int i = random.nextInt(1 << random.nextInt(9)); i >= 0; i--) {
          timeMillis += random.nextInt(2);
          var message = new Message(++model.last, timeMillis, random.nextLong(), random.nextInt(9));
          model.held.put(model.last, message);
          append(calm, subject, message);
          append(harried, subject, message);
        }
      } else {
        long first = random.nextLong(-2, model.last + 5);
        var range = new Range(subject, first, first + random.nextInt(1 << random.nextInt(10)));
        var gone = model.held.subMap(range.first(), true, range.last(), true);
        assertThat(release(calm, range)).isEqualTo(List.copyOf(gone.keySet()));
        assertThat(release(harried, range)).isEqualTo(List.copyOf(gone.keySet()));
        gone.clear();
      }
      if (random.nextInt(10) == 0) {
        harried.save();
        harried = new MessageIndex(harriedTable, random.nextInt(1, 20_000));
      }
      for (var index : List.of(calm, harried)) check(index, subject, model, timeMillis, random);
    }

    calm.save();
    harried.save();
    assertThat(harriedTable.rows).isEqualTo(calmTable.rows);
    assertThat(walk(calmTable)).isEqualTo(models.stream().mapToInt(m -> m.held.size()).sum());
  }

  @Test
  void holesBehindAStuckMessageLeaveNoRowsAndCostNoReads() {
    var table = new MemoryPages();
    var index = new MessageIndex(table, 1 << 20);
    for (long sequence = 1; sequence <= 200_000; sequence++) {
      append(index, 7, new Message(sequence, sequence, 0, 1));
      if (sequence % 100 == 0) {
        release(index, new Range(7, sequence - 49, sequence));
        release(index, new Range(7, Math.max(2, sequence - 99), sequence - 50));
      }
    }
    index.save();

    assertThat(table.rows).hasSize(2);
    var restarted = new MessageIndex(table, 1 << 20);
    table.reads = 0;
    assertThat(scan(restarted, 7, 0)).extracting(Message::sequence).containsExactly(1L);
    release(restarted, new Range(7, 1, 1));
    assertThat(restarted.subject(7).floor).isEqualTo(200_000);
    assertThat(table.reads).isLessThan(10);
  }

  private static void check(
      MessageIndex index, long subject, Model model, long nowMillis, RandomGenerator random) {
    var held = model.held;
    assertThat(index.subject(subject).last).isEqualTo(model.last);
    assertThat(index.subject(subject).floor)
        .isEqualTo(held.isEmpty() ? model.last : held.firstKey() - 1);
    assertThat(index.subject(subject).heldBytes)
        .isEqualTo(held.values().stream().mapToLong(Message::bodyBytes).sum());

    long sequence = random.nextLong(1, model.last + 3);
    assertThat(index.isReleased(subject, sequence))
        .isEqualTo(sequence <= model.last && !held.containsKey(sequence));
    assertThat((index.heldSlots(PageId.of(subject, sequence)) >>> PageId.slotOf(sequence) & 1) == 1)
        .isEqualTo(held.containsKey(sequence));
    assertThat(scan(index, subject, sequence - 1))
        .isEqualTo(List.copyOf(held.tailMap(sequence).values()));

    long time = random.nextLong(nowMillis + 2);
    var firstYoung =
        held.values().stream().filter(message -> message.timeMillis >= time).findFirst();
    assertThat(index.lastBefore(subject, time))
        .isEqualTo(firstYoung.map(m -> m.sequence - 1).orElse(model.last));
  }

  private static void append(MessageIndex index, long subject, Message message) {
    index.append(index.subject(subject), message.timeMillis, message.tag, message.bodyBytes, 0);
  }

  @CanIgnoreReturnValue
  private static List<Long> release(MessageIndex index, Range range) {
    var released = new ArrayList<Long>();
    index.release(
        range,
        (page, slots) -> {
          for (long rest = slots; rest != 0; rest &= rest - 1)
            released.add(page.sequenceOf(SlotPage.firstOf(rest)));
        });
    return released;
  }

  private static List<Message> scan(MessageIndex index, long subject, long after) {
    var seen = new ArrayList<Message>();
    index.scan(
        subject,
        after,
        (sequence, time, tag, bytes) -> seen.add(new Message(sequence, time, tag, bytes)));
    return seen;
  }

  private static int walk(PageReader table) {
    var seen = new ArrayList<BodyRef>();
    for (var cursor = BacklogCursor.atStart(); !cursor.isFinished(); )
      seen.addAll(cursor.next(table, 100, _ -> true));
    assertThat(new HashSet<>(seen)).hasSameSizeAs(seen);
    return seen.size();
  }
}
