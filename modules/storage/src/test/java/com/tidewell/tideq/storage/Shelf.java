package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * A small store that uses a group as the real ones do: bodies stay in the log, an index of them is
 * saved in pages, and survivors are copied on request. Its {@link History} outlives it.
 */
final class Shelf {
  enum Verb {
    ADD,
    REMOVE
  }

  record Step(Verb verb, int item) {}

  /** What a client knows: the steps that it asked for, and how many were acknowledged. */
  static final class History {
    final List<Step> steps = new ArrayList<>();
    int acknowledged;

    SortedSet<Integer> items() {
      var items = new TreeSet<Integer>();
      for (var step : steps) {
        if (step.verb == Verb.ADD) items.add(step.item);
        if (step.verb == Verb.REMOVE) items.remove(step.item);
      }
      return items;
    }
  }

  private final GroupStorage group;
  private final History history;
  private final TreeMap<Integer, Location> index = new TreeMap<>();
  private int applied;

  Shelf(GroupStorage group, History history) {
    this.group = group;
    this.history = history;
    load();
    group.replay((location, record) -> {
      if (record.head().length() > 0) apply(new Decoder(record.head()), location);
    });
    group.beforeCheckpoint(this::save);
    group.evacuateWith((segments, _, _, done) -> evacuate(segments, done));
  }

  /**
   * After a start: the shelf is as it was after some step, and none that was acknowledged is lost.
   */
  void verifyRecovered() {
    assertThat(applied).isBetween(history.acknowledged, history.steps.size());
    history.steps.subList(applied, history.steps.size()).clear();
    history.acknowledged = applied; // What a start has shown must survive the next crash.
    assertThat(index.keySet()).isEqualTo(history.items());
  }

  /** Every body is read, and the count is of those that have yet to be. */
  AtomicInteger verifyBodies() {
    var unread = new AtomicInteger(index.size());
    index.forEach((item, location) -> read(item, location, unread::decrementAndGet));
    return unread;
  }

  int size() {
    return index.size();
  }

  void add() {
    take(new Step(Verb.ADD, history.steps.size()));
  }

  /** Prefers recent items, so that a few old ones are left behind in mostly dead segments. */
  void remove(RandomGenerator random) {
    if (index.isEmpty()) return;
    var item = index.ceilingKey(history.steps.size() - random.nextInt(1, 12));
    take(new Step(Verb.REMOVE, item == null ? index.firstKey() : item));
  }

  void removeOneIn(int every) {
    for (int item : List.copyOf(index.keySet())) {
      if (item % every == 0) take(new Step(Verb.REMOVE, item));
    }
  }

  private void take(Step step) {
    var head =
        new Encoder(16).number(history.steps.size()).choice(step.verb).number(step.item).toBytes();
    history.steps.add(step);
    apply(
        new Decoder(head),
        group.append(head, step.verb == Verb.REMOVE ? Bytes.EMPTY : body(step.item)));
    int count = applied;
    group.whenSynced(() -> history.acknowledged = count);
  }

  private void apply(Decoder head, Location location) {
    assertThat(head.smallNumber()).as("no step is skipped or repeated").isEqualTo(applied++);
    boolean removes = head.choice(Verb.values()) == Verb.REMOVE;
    int item = head.smallNumber();
    if (removes) {
      group.release(index.remove(item));
      group.pages(16).delete(key(item));
    } else {
      place(item, location);
    }
  }

  private void place(int item, Location location) {
    var old = index.put(item, location);
    group.retain(location);
    if (old != null) group.release(old);
    var row = new Encoder(16).number(location.address()).number(location.length());
    group.pages(16).put(key(item), row.toBytes());
  }

  private void save() {
    group.pages(0).put(Bytes.EMPTY, new Encoder(8).number(applied).toBytes());
  }

  private void load() {
    var saved = group.pages(0).get(Bytes.EMPTY);
    applied = saved == null ? 0 : new Decoder(saved).smallNumber();
    group
        .pages(16)
        .scanFrom(
            Bytes.EMPTY,
            (key, value) -> {
              var in = new Decoder(value);
              index.put(new Decoder(key).fixed32(), new Location(in.number(), in.smallNumber()));
              return true;
            });
  }

  /**
   * A copy that is not in the log is not replayed: a crash takes the shelf back to the original.
   */
  private void evacuate(List<Long> segments, Runnable done) {
    var survivors = new TreeMap<>(index);
    survivors.values().removeIf(at -> !segments.contains(at.address() / group.segmentBytes()));
    Gather.<Integer, Boolean>all(
        survivors.keySet(),
        (item, moved) ->
            group.copy(
                List.of(body(item)),
                places -> {
                  if (survivors.get(item).equals(index.get(item))) place(item, places.getFirst());
                  moved.accept(true);
                }),
        _ -> done.run());
  }

  private void read(int item, Location location, Runnable done) {
    group.read(
        location,
        record -> {
          if (location.equals(index.get(item))) {
            assertThat(record).as("item %d", item).isNotNull().returns(body(item), LogRecord::body);
          }
          done.run();
        });
  }

  private static Bytes key(int item) {
    return new Encoder(4).fixed32(item).toBytes();
  }

  private static Bytes body(int item) {
    return TestNode.body("item " + item, item % 97 == 50 ? 40_000 : item * 7919 % 6000);
  }
}
