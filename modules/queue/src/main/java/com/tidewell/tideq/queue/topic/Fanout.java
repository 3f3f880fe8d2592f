package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.move.BatchLimit;
import com.tidewell.tideq.queue.move.MoveMemory;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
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
 * is sent again is not stored again.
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
  private final Long2ObjectMap<Lane> lanes = new Long2ObjectLinkedOpenHashMap<>();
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
      for (var cursor : saved.list(Cursor::decode))
        lanes.put(cursor.queue.subject(), new Lane(topic, cursor));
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
    return lanes.values().stream()
        .filter(lane -> lane.cursor.hasWaiting())
        .map(Lane::backlog)
        .toList();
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
        var lane = laneTo(publication.addressee(i));
        lane.cursor.add(item.sequence());
        lane.wake();
      }
      sorted = item.sequence();
    }
    sorted = read.through();
    if (sorted > before && sorted < last()) wake();
  }

  private Lane laneTo(Addressee addressee) {
    var lane = lanes.get(addressee.part().subject());
    if (lane == null) {
      lane = new Lane(topic, new Cursor(addressee.part(), addressee.account()));
      lanes.put(addressee.part().subject(), lane);
    }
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

  /** Where there is no cursor, the floor says it all. */
  private void save() {
    if (saving) return;
    saving = true;
    var cursors = lanes.values().stream().map(lane -> lane.cursor).toList();
    var both = new Gather<Boolean>(2, _ -> saving = false);
    var saved = both.slot(0);
    var raised = both.slot(1);
    var progress = new Encoder(64).number(sorted).list(cursors).toBytes();
    if (cursors.isEmpty() || progress.equals(topic.progress())) saved.accept(true);
    else topic.saveProgress(progress, () -> saved.accept(true));
    long floor = cursors.stream().mapToLong(Cursor::settled).min().orElse(sorted);
    topic.raiseFloor(floor, () -> raised.accept(true));
  }
}
