package com.tidewell.tideq.stream.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.MemoryPages;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Stream;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DedupTableTest {
  private static final long WINDOW = Stream.DEDUP_WINDOW_MILLIS;

  private final DedupBudget budget = new DedupBudget(1 << 30);

  private record Original(long sequence, long timeMillis) {}

  @Property(tries = 30)
  void agreesWithAModelAndSavesTheSameRowsWhateverItsRestarts(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var calmTable = new MemoryPages();
    var calm = open(calmTable);
    var harriedTable = new MemoryPages();
    var harried = open(harriedTable);
    var model = new HashMap<Long, Original>();
    // Just short of where the 32 bits of time that an entry keeps wrap around.
    long now = (1L << 32) - random.nextLong(3 * WINDOW);

    for (int burst = 0; burst < 40; burst++) {
      now += random.nextInt(20) == 0 ? 1L << 32 : random.nextLong(WINDOW / 2);
      for (int i = random.nextInt(1 << random.nextInt(13)); i >= 0; i--) {
        now += random.nextInt(20);
        long id = random.nextLong(10_000);
        var original = model.get(id);
        boolean known = original != null && now - original.timeMillis < WINDOW;
        if (!known) model.put(id, new Original(random.nextLong(1L << 40), now));
        for (var table : List.of(calm, harried)) {
          table.expire(now);
          assertThat(table.find(key(id), now).orElse(-1)).isEqualTo(known ? original.sequence : -1);
          if (!known) table.add(key(id), model.get(id).sequence, now);
        }
      }
      if (random.nextBoolean()) harried.save();
      if (random.nextInt(4) == 0) harried = restart(harried, harriedTable);
    }

    restart(calm, calmTable).close();
    restart(harried, harriedTable).close();
    assertThat(harriedTable.rows).isEqualTo(calmTable.rows);
  }

  @Test
  void aKeyLastsExactlyOneWindow() {
    var table = open(new MemoryPages());
    table.add(key(1), 42, 1_000);

    table.expire(1_000 + WINDOW - 1);
    assertThat(table.find(key(1), 1_000 + WINDOW - 1)).hasValue(42);
    assertThat(table.find(key(1), 1_000 + WINDOW)).isEmpty();
  }

  @Test
  void aKeyMatchesOnlyUnderItsOwnSubjectAndUse() {
    var table = open(new MemoryPages());
    var key = new Stream.Key(1, 2, 0);
    table.add(DedupTable.Scoped.of(DedupTable.Use.APPEND, 7, key), 42, 0);

    assertThat(table.find(DedupTable.Scoped.of(DedupTable.Use.APPEND, 7, key), 0)).hasValue(42);
    assertThat(table.find(DedupTable.Scoped.of(DedupTable.Use.APPEND, 8, key), 0)).isEmpty();
    assertThat(table.find(DedupTable.Scoped.of(DedupTable.Use.MARK, 7, key), 0)).isEmpty();
  }

  @Test
  void twoFirstAttemptsDifferAndARetryMatchesTheNewer() {
    var table = open(new MemoryPages());
    table.add(new DedupTable.Scoped(1, 2, 100), 41, 0);
    assertThat(table.find(new DedupTable.Scoped(1, 2, 200), 0)).isEmpty();
    table.add(new DedupTable.Scoped(1, 2, 200), 42, 0);

    assertThat(table.find(new DedupTable.Scoped(1, 2, 100), 0)).hasValue(41);
    assertThat(table.find(new DedupTable.Scoped(1, 2, 0), 0)).hasValue(42);
  }

  @Test
  void memoryLevelsOffUnderLoadAndAllOfItReturnsAfterwards() {
    var rows = new MemoryPages();
    var table = open(rows);
    long busyUntil = 3 * WINDOW;
    for (long now = 0; now < busyUntil + 3 * WINDOW; now += now < busyUntil ? 1 : 1_000) {
      table.expire(now);
      table.add(key(now), now, now);
      if (now % 1_000 != 0) continue;
      table.save();
      assertThat(budget.usedBytes()).isLessThan(13 * WINDOW);
      long oldest = Math.max(0, now - WINDOW + 1_000);
      assertThat(table.find(key(oldest), now)).hasValue(oldest);
    }
    assertThat(budget.usedBytes()).isLessThan(100_000);

    table.expire(8 * WINDOW);
    table.save();

    assertThat(budget.usedBytes()).isZero();
    assertThat(rows.rows).hasSize(1);
  }

  @Test
  void aNewKeyAlmostNeverCostsARead() {
    var rows = new MemoryPages();
    var table = open(rows);
    for (long id = 0; id < 200_000; id++) table.add(key(id), id, 0);
    rows.reads = 0;

    for (long id = 200_000; id < 400_000; id++) assertThat(table.find(key(id), 0)).isEmpty();

    assertThat(rows.reads).as("reads for keys that share a fingerprint").isBetween(1L, 40L);
    table.close();
  }

  @Test
  void aTableOffTheHeapFollowsItsLoopToAnotherThread() throws Exception {
    var table = open(new MemoryPages());
    // Enough to outgrow the heap, and then to outgrow that memory too.
    long keys = 100_000;
    for (long id = 0; id < keys; id++) table.add(key(id), id, 0);

    try (var otherThread = Executors.newSingleThreadExecutor()) {
      Runnable growAndRead =
          () -> {
            for (long id = keys; id < 3 * keys; id++) table.add(key(id), id, 0);
            assertThat(table.find(key(7), 0)).hasValue(7);
          };
      otherThread.submit(growAndRead).get();
    }

    assertThat(table.find(key(2 * keys), 0)).hasValue(2 * keys);
    table.close();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aTableLoadedInSlicesFindsEveryKeyAndTakesMore() {
    for (int keys : List.of(0, 1, 127, 128, 256, 257, 1_000)) {
      var rows = new MemoryPages();
      var first = open(rows);
      for (int i = 0; i < keys; i++) first.add(key(i), i, 0);
      first.save();
      first.close();

      var table = DedupTable.toBeLoaded(rows, budget.newShare());
      int steps = 1;
      while (!table.load(2)) steps++;
      table.add(key(keys), keys, 0);

      assertThat(steps).isEqualTo(Math.max(1, Math.ceilDiv(keys, 256)));
      for (int i = 0; i <= keys; i++) assertThat(table.find(key(i), 0)).hasValue(i);
      table.close();
    }
  }

  private DedupTable open(Pages rows) {
    return new DedupTable(rows, budget.newShare());
  }

  private DedupTable restart(DedupTable table, Pages rows) {
    table.save();
    table.close();
    return open(rows);
  }

  private static DedupTable.Scoped key(long id) {
    return DedupTable.Scoped.of(DedupTable.Use.APPEND, id % 3, new Stream.Key(0, id, 0));
  }
}
