package com.tidewell.tideq.queue.topic;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.move.BatchLimit;
import com.tidewell.tideq.queue.move.MoveMemory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one topic's messages, for as long as this replica leads and the topic holds any.
 *
 * <pre>
 * published ──▶ sorted ──▶ sent to a queue ──▶ settled there ──▶ under the floor
 *                  ▲              │
 *                  └──────────────┘ the queue's shard has accepted a loss
 * </pre>
 *
 * <p>It reads each new message once, and tells the {@link Lane} of each addressee. Once a second it
 * saves how far it has sorted, with all cursors, and raises the floor to the lowest of them.
 *
 * <p>Invariant: <b>each copy of a message up to {@code sorted} is settled or expired, or lies ahead
 * of its queue's cursor.</b> That holds for every saved record too, so any leader can go on from
 * any of them, or from the floor alone. A queue keeps the highest number that it has taken, so what
 * is sent again is not stored again. A deleted queue keeps that number too, so every leader finds
 * the same copies refused, and hands those to a {@linkplain Way detour}.
 */
public final class Fanout {
  private static final long TICK_MILLIS = 1_000;

  /** A lane with its cursor, and its part of the saved record. */
  private static final int LANE_BYTES = 384;

  /** Four times a topic's subscriptions. The rest can only be stuck queues that have left. */
  private static final int MOST_LANES = 8_000;

  private final Topic topic;
  private final Runnable ended;
  private final MoveMemory.Hold memory;
  private final Map<Way, Lane> lanes = new LinkedHashMap<>();
  private long sorted;
  private boolean sorting;
  private boolean saving;
  private boolean stopped;

  /** The task runs once the topic is empty. Its owner then stops this, and forgets it. */
  public Fanout(Topic topic, Runnable ended) {
    this.topic = topic;
    this.ended = ended;
    memory = topic.memory().newHold();
    var saved = new Decoder(topic.progress());
    if (saved.remaining() > 0) {
      sorted = saved.number();
      for (var cursor : saved.list(Cursor::decode)) open(cursor.queue, cursor);
      while (saved.remaining() > 0) open(Part.decode(saved), Cursor.decode(saved));
    }
    lanes.values().forEach(Lane::wake);
    topic.loop().schedule(TICK_MILLIS, this::tick);
  }

  /** The topic may have new messages. Safe while a store is applying. */
  public void wake() {
    if (sorting) return;
    sorting = true;
    topic.loop().execute(this::sort);
  }

  public void stop() {
    stopped = true;
    lanes.values().forEach(Lane::stop);
    topic.charge(0);
  }

  public List<Backlog> backlogs() {
    var byQueue = new LinkedHashMap<Part, Backlog>();
    for (var lane : lanes.values()) {
      if (lane.cursor.hasWaiting()) byQueue.merge(lane.cursor.queue, lane.backlog(), Backlog::plus);
    }
    return List.copyOf(byQueue.values());
  }

  private long last() {
    return topic.stream().last(topic.part().subject());
  }

  private void sort() {
    if (stopped || sorted >= last()) {
      sorting = false;
      return;
    }
    sorted = Math.max(sorted, topic.floor());
    var stretch = new Stretch(topic, sorted, Long.MAX_VALUE, 0, BatchLimit.MOST);
    Runnable read =
        () -> {
          if (stopped) memory.set(0);
          else stretch.read(bodies -> address(stretch, bodies));
        };
    if (memory.takeSpare(stretch.bytes())) read.run();
    else memory.awaitTurn(topic.loop(), read);
  }

  /** If it gets no further, the next tick tries again. */
  private void address(Stretch stretch, List<@Nullable Bytes> bodies) {
    memory.set(0);
    sorting = false;
    if (stopped) return;
    long before = sorted;
    var read = stretch.open(bodies);
    for (var item : read.items()) {
      if (lanes.size() >= MOST_LANES) return;
      var publication = item.publication();
      for (int i = 0, count = publication.count(); i < count; i++) {
        var addressee = publication.addressee(i);
        add(addressee.part(), addressee, item.sequence());
      }
      sorted = item.sequence();
    }
    sorted = read.through();
    if (sorted > before && sorted < last()) wake();
  }

  /** A lane that has gone back to an older cursor diverts the same copies again. */
  private void add(Part addressee, Addressee taker, long sequence) {
    var lane = lanes.get(new Way(addressee, taker.part()));
    if (lane == null) lane = open(addressee, new Cursor(taker.part(), taker.account()));
    if (lane.way.isDetour() && sequence <= lane.cursor.last()) return;
    lane.cursor.add(sequence);
    lane.wake();
  }

  @CanIgnoreReturnValue
  private Lane open(Part addressee, Cursor cursor) {
    var way = new Way(addressee, cursor.queue);
    var lane =
        new Lane(topic, way, cursor, (fallback, sequence) -> add(addressee, fallback, sequence));
    lanes.put(way, lane);
    return lane;
  }

  private void tick() {
    if (stopped) return;
    lanes.values().forEach(Lane::settle);
    lanes.values().removeIf(Lane::stopIfDone);
    topic.charge((long) lanes.size() * LANE_BYTES);
    if (lanes.isEmpty() && topic.floor() >= last()) {
      ended.run();
      return;
    }
    save();
    wake();
    topic.loop().schedule(TICK_MILLIS, this::tick);
  }

  /** The detours follow the list, each after its addressee. Only version 8 makes any. */
  private Bytes progress() {
    var direct = lanes.values().stream().filter(lane -> !lane.way.isDetour());
    var out = new Encoder(64).number(sorted).list(direct.map(lane -> lane.cursor).toList());
    for (var lane : lanes.values()) {
      if (lane.way.isDetour()) out.value(lane.way.addressee()).value(lane.cursor);
    }
    return out.toBytes();
  }

  /** Where there is no cursor, the floor says it all. */
  private void save() {
    if (saving) return;
    saving = true;
    var cursors = lanes.values().stream().map(lane -> lane.cursor).toList();
    var both = new Gather<Boolean>(2, _ -> saving = false);
    var saved = both.slot(0);
    var raised = both.slot(1);
    var progress = progress();
    if (cursors.isEmpty() || progress.equals(topic.progress())) saved.accept(true);
    else topic.saveProgress(progress, () -> saved.accept(true));
    long floor = cursors.stream().mapToLong(Cursor::settled).min().orElse(sorted);
    topic.raiseFloor(floor, () -> raised.accept(true));
  }
}
