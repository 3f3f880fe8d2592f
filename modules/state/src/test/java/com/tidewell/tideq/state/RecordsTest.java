package com.tidewell.tideq.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.MemoryPages;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private static final long SPACE = 6;
  private static final int RUNS = 200_000;

  private static Records open(MemoryPages table) {
    return new Records(table, 2, List.of());
  }

  private static long create(Records records, long key) {
    records.relyOn(0);
    return records.create(SPACE, key, new Decoder(), false);
  }

  private static MemoryPages withEvenKeysRetired() {
    var table = new MemoryPages();
    var records = open(table);
    for (long key = 2; key <= 2 * RUNS; key += 2) records.retire(SPACE, key, create(records, key));
    records.save();
    return table;
  }

  @Test
  void pagesThatGrowInTheCacheStayWithinItsBytesAndLoseNothing() {
    int pages = 100;
    var cache = new PageCache(new MemoryPages(), pages);
    var bitmaps = new Bitmaps(new MemoryPages(), 1);
    var spaces = IntStream.range(0, pages).mapToObj(id -> new Space(id, bitmaps)).toList();
    var record = new Encoder(64);

    for (int key = 0; key < 32; key++) {
      record.clear();
      RecordPage.encodeRecord(record, key, 1, false, new Decoder(Bytes.wrap(new byte[40])));
      for (var space : spaces) {
        var page = cache.findOrAdd(space, 0);
        page.replace(key, record, cache.arrays);
        cache.changed(page);
        space.pages.add(0);
        assertThat(cache.arrays.usedBytes())
            .isLessThanOrEqualTo((pages + 2L) * PageCache.BYTES_PER_PAGE);
      }
    }

    for (var space : spaces) {
      for (int key = 0; key < 32; key++)
        assertThat(cache.findOrAdd(space, 0).contains(key)).isTrue();
    }
  }

  @Test
  void retiredKeysInManyRunsTakeSmallRowsThatGoWithTheFloor() {
    var table = withEvenKeysRetired();

    assertThat(table.rows.values()).allMatch(row -> row.length() <= 4097).hasSizeLessThan(20);
    var records = open(table);
    assertThat(create(records, RUNS)).isEqualTo(Records.CLOSED);
    records.raiseFloor(SPACE, 0, 2 * RUNS);
    records.save();
    assertThat(table.rows.keySet()).containsExactly(Rows.HEADER, Rows.space(SPACE));
  }

  @Test
  void rowsDependOnTheWritesAloneWhateverWasCachedSavedOrUnloaded() {
    var random = new SplittableRandom(1);
    var roomyTable = new MemoryPages();
    var roomy = new Records(roomyTable, 10_000, List.of());
    var tightTable = new MemoryPages();
    var tight = open(tightTable);
    for (int step = 0; step < 50_000; step++) {
      long seed = random.nextLong();
      assertThat(writeAnything(tight, step, seed)).isEqualTo(writeAnything(roomy, step, seed));
      if (random.nextInt(50) == 0) tight.unload(random.nextInt(4));
      if (random.nextInt(50) == 0) roomy.save();
      if (random.nextInt(500) > 0) continue;
      tight.save();
      roomy.save();
      assertThat(tightTable.rows).isEqualTo(roomyTable.rows);
      tight = open(tightTable);
      tight.spacesFrom(0, random.nextInt(1, 6));
    }
  }

  @Test
  void newAndAbsentSpacesCostNoReadOnceTheStoredOnesAreListed() {
    var table = new MemoryPages();
    var first = open(table);
    create(first, 1);
    first.save();
    var records = open(table);
    records.spacesFrom(0, 10);
    // A read would find this row, and choke on it.
    table.put(Rows.space(SPACE - 1), Bytes.EMPTY);

    assertThat(records.space(SPACE - 1)).isNull();
    assertThat(records.space(SPACE)).isNotNull();
  }

  @Test
  void archivedSpaceAnswersAsBeforeAndIsListedAgainOnceItChanges() {
    var table = new MemoryPages();
    var first = open(table);
    long revision = create(first, 9);
    long floorRevision = first.raiseFloor(SPACE, 0, 5);
    first.archive(SPACE);
    first.save();

    var records = open(table);
    assertThat(records.spacesFrom(0, 10).toLongArray()).isEmpty();
    assertThat(records.read(records.space(SPACE), 9, new Decoder())).isEqualTo(revision);
    assertThat(create(records, 5)).isEqualTo(Records.CLOSED);

    records.raiseFloor(SPACE, floorRevision, 6);
    assertThat(records.spacesFrom(0, 10).toLongArray()).containsExactly(SPACE);
    assertThat(table.rows).doesNotContainKey(Rows.archivedSpace(SPACE));
  }

  private static long writeAnything(Records records, int step, long seed) {
    var random = new SplittableRandom(seed);
    long id = random.nextInt(4);
    long key = step / 10 + random.nextLong(1, 200);
    var space = records.space(id);
    long revision = space == null ? 0 : records.read(space, key, new Decoder());
    var floor = space == null ? new StateStore.Floor(0, 0) : space.floor();
    var value = new Decoder(Bytes.utf8("v".repeat(random.nextInt(150))));
    boolean pinned = id == 0 && random.nextInt(50) == 0;
    records.relyOn(0);
    return switch (random.nextInt(1_000)) {
      case 0, 1, 2 -> records.raiseFloor(id, floor.revision(), key - 100);
      case 3, 4 -> records.retireClosed(id, floor.key());
      case 5, 6, 7, 8, 9 -> records.archive(id);
      default -> {
        if (revision == 0) yield records.create(id, key, value, pinned);
        yield random.nextInt(4) == 0
            ? records.retire(id, key, revision)
            : records.swap(id, key, revision, value, pinned);
      }
    };
  }

  @Test
  void formatOneBecomesTheRowsOfAReplicaThatAppliedTheSameWritesAnew() {
    var old = new MemoryPages();
    old.put(Rows.HEADER, new Encoder(8).u8(1).number(2 * RUNS).number(0).toBytes());
    var row = new Encoder(2 * RUNS).number(0).number(0).number(RUNS);
    for (int run = 0; run < RUNS; run++) row.number(2).number(0);
    old.put(Rows.space(SPACE), row.number(0).toBytes());

    open(old).save();

    assertThat(old.rows).isEqualTo(withEvenKeysRetired().rows);
  }
}
