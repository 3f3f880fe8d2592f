package com.tidewell.tideq.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Pages behave like a sorted map, whichever of their layers holds each key. */
class PagesPropertyTest {
  private static final List<Integer> TABLES = List.of(0, 1, 255);

  private record Snapshot(Pages.Frozen pages, NavigableMap<Bytes, Bytes> expected) {}

  @Property(tries = 150, seed = "1")
  void readsMatchAMapThroughCheckpointsFreezesAndCrashes(@ForAll long seed) {
    check(seed, /* fillsDevice= */ false);
  }

  @Property(tries = 150, seed = "1")
  void soTheyDoWhileRoomComesAndGoes(@ForAll long seed) {
    check(seed, /* fillsDevice= */ true);
  }

  @Test
  void aReadAsideOutlastsItsTablesClosingButIsThenNotAnswered() {
    var node = TestNode.started(1);
    var pages = node.group(0).pages(0);
    pages.put(Bytes.utf8("order"), Bytes.utf8("open"));
    var kept = pages.freeze();
    var closed = pages.freeze();
    pages.delete(Bytes.utf8("order"));
    var read = new ArrayList<Bytes>();
    var answered = new ArrayList<Pages.Frozen>();

    for (var frozen : List.of(kept, closed))
      frozen.readAside(
          table -> read.add(requireNonNull(table.get(Bytes.utf8("order")))),
          _ -> answered.add(frozen));
    closed.close();
    assertThat(read).isEmpty();
    node.simulation.runFor(1_000);

    assertThat(read).containsExactly(Bytes.utf8("open"), Bytes.utf8("open"));
    assertThat(answered).containsExactly(kept);
  }

  private static void check(long seed, boolean fillsDevice) {
    var node = TestNode.started(seed);
    var random = node.simulation.random();
    var model = new TreeMap<Integer, NavigableMap<Bytes, Bytes>>();
    TABLES.forEach(table -> model.put(table, new TreeMap<>()));
    var snapshots = new ArrayList<Snapshot>();

    for (int step = 0; step < 200; step++) {
      if (fillsDevice && random.nextInt(10) == 0) node.disk.withholdRoom();
      if (fillsDevice && random.nextInt(50) == 0) node.disk.freeUp();
      int table = TABLES.get(random.nextInt(TABLES.size()));
      var pages = node.group(-1).pages(table);
      var expected = model.get(table);
      change(pages, expected, random);
      node.group(0).pages(table).put(key(random), Bytes.utf8("a neighbour's"));
      switch (random.nextInt(30)) {
        case 0 -> snapshots.add(new Snapshot(pages.freeze(), new TreeMap<>(expected)));
        case 1, 2, 3 -> node.group(-1).checkpoint(() -> {});
        case 4 -> {
          node.checkpoint(-1);
          node.group(-1).pages(table).put(key(random), Bytes.utf8("never saved"));
          node.disk.cutPower();
          // A start needs room.
          node.disk.freeUp();
          node.start();
          snapshots.clear();
        }
        default -> node.simulation.runFor(random.nextInt(2));
      }
      assertReads(node.group(-1).pages(table), expected, random);
      snapshots.forEach(snapshot -> assertReads(snapshot.pages, snapshot.expected, random));
    }
  }

  private static void change(Pages pages, Map<Bytes, Bytes> expected, RandomGenerator random) {
    var key = key(random);
    int kind = random.nextInt(40);
    if (kind == 0) {
      pages.clear();
      expected.clear();
    } else if (kind < 14) {
      pages.delete(key);
      expected.remove(key);
    } else {
      expected.put(key, key(random));
      pages.put(key, expected.get(key));
    }
  }

  private static void assertReads(
      PageReader pages, NavigableMap<Bytes, Bytes> expected, RandomGenerator random) {
    var from = key(random);
    var to = key(random);
    int limit = random.nextInt(1, 8);
    assertThat(pages.get(from)).isEqualTo(expected.get(from));

    var rest = new ArrayList<Map.Entry<Bytes, Bytes>>();
    pages.scanFrom(from, (key, value) -> rest.add(Map.entry(key, value)));
    assertThat(rest).isEqualTo(List.copyOf(expected.tailMap(from).entrySet()));

    var some = new ArrayList<Map.Entry<Bytes, Bytes>>();
    pages.scan(from, to, (key, value) -> some.add(Map.entry(key, value)) && some.size() < limit);
    assertThat(some)
        .isEqualTo(
            rest.stream().filter(page -> page.getKey().compareTo(to) < 0).limit(limit).toList());
  }

  /** Few enough that they collide, and with the lowest and highest bytes. */
  private static Bytes key(RandomGenerator random) {
    var key = new byte[random.nextInt(3)];
    for (int i = 0; i < key.length; i++) key[i] = (byte) random.nextInt(-2, 2);
    return Bytes.wrap(key);
  }
}
