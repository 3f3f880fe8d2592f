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
import com.tidewell.tideq.queue.move.Debts;
import com.tidewell.tideq.queue.move.MoveMemory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;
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
  private static final int LANE_BYTES = 512;

  /** Four times a topic's subscriptions. The rest can only be stuck queues that have left. */
  private static final int MOST_LANES = 8_000;

  private static final int MOST_COUNTED = 16_384;

  private final Topic topic;
  private final Runnable ended;
  private final MoveMemory.Hold memory;
  private final Map<Way, Lane> lanes = new LinkedHashMap<>();
  private final LaneOrder order;
  private final Lane.Junction junction = new Junction();

  /** The topic's last message as each loss was heard of. Any up to it may have been delivered. */
  private final Map<Debts.Loss, Long> lastBefore = new HashMap<>();

  private long sorted;
  private boolean sorting;

  /** Whether the body after {@code sorted} could not be read. */
  private boolean isStuck;

  private boolean saving;
  private boolean stopped;

  /** The task runs once the topic is empty. Its owner then stops this, and forgets it. */
  public Fanout(Topic topic, Runnable ended) {
    this.topic = topic;
    this.ended = ended;
    memory = topic.memory().newHold();
    order = new LaneOrder(topic);
    var saved = new Decoder(topic.progress());
    if (saved.remaining() > 0) {
      sorted = saved.number();
      for (var cursor : saved.list(Cursor::decode)) open(Way.to(cursor.queue), cursor);
      while (saved.remaining() > 0) {
        var way = new Way(Part.decode(saved), Part.decode(saved), saved.fixed64());
        var lane = open(way, Cursor.decode(saved));
        saved.list(Decoder::fixed64).forEach(name -> order.noteFallback(lane, name));
      }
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
    if (isStuck && sorted < last()) byQueue.put(topic.part(), unsorted());
    return List.copyOf(byQueue.values());
  }

  /** Their addressees are not known yet, so each counts once, for the topic itself. */
  private Backlog unsorted() {
    long nowMillis = topic.stream().replica().timeMillis();
    var times = new LongSummaryStatistics();
    topic.stream()
        .scan(
            topic.part().subject(),
            sorted,
            (_, timeMillis, _, _) -> {
              times.accept(timeMillis);
              return times.getCount() < MOST_COUNTED;
            });
    long ageMillis = nowMillis - Math.min(times.getMin(), nowMillis);
    return new Backlog(topic.part(), times.getCount(), ageMillis, Backlog.Obstacle.UNAVAILABLE);
  }

  boolean hasSortedThrough(long sequence) {
    return sorted >= Math.min(sequence, last());
  }

  /** The queues that may yet be sent a copy of a sorted message up to that one. */
  Stream<Part> unsettledThrough(long sequence) {
    return lanes.values().stream()
        .filter(lane -> lane.cursor.settled() < Math.min(sequence, lane.cursor.last()))
        .map(lane -> lane.cursor.queue);
  }

  void hearOf(Debts.Loss loss) {
    lastBefore.putIfAbsent(loss, last());
  }

  /** Adds the queues that have yet to get the copies which the loss may have taken. */
  void hurry(Debts debts) {
    long last = lastBefore.getOrDefault(debts.loss(), 0L);
    if (sorted < last) debts.addUnknown();
    for (var lane : lanes.values()) {
      if (!debts.concern(lane.cursor.queue)) continue;
      lane.hearOf(debts.loss().count());
      if (lane.owesAnyThrough(last)) debts.add(lane.cursor.queue);
    }
  }

  /**
   * The bytes of its messages that count in its owner's quota: those from the oldest that waits,
   * unless for a suspended tenant. A full one's count, or two tenants could store without limit.
   */
  long chargedBytes() {
    long freeThrough = sorted;
    for (var lane : lanes.values()) {
      if (lane.cursor.hasWaiting() && topic.holdOn(lane.cursor.queue) != Hold.SUSPENDED)
        freeThrough = Math.min(freeThrough, lane.cursor.sent());
    }
    return HeldBytes.after(topic, freeThrough);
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
    isStuck = read.items().size() < bodies.size();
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
    var way = new Way(addressee, taker.part(), taker.nameHash());
    var lane = lanes.get(way);
    if (lane == null) lane = open(way, new Cursor(taker.part(), taker.account()));
    if (way.isDetour() && sequence <= lane.cursor.last()) return;
    var fallback = way.isDetour() ? taker : taker.fallback();
    if (fallback != null) order.noteFallback(lane, fallback.nameHash());
    lane.cursor.add(sequence);
    lane.wake();
  }

  @CanIgnoreReturnValue
  private Lane open(Way way, Cursor cursor) {
    var lane = new Lane(topic, way, cursor, junction);
    lanes.put(way, lane);
    return lane;
  }

  private final class Junction implements Lane.Junction {
    @Override
    public long limitOf(Lane lane) {
      return order.limitOf(lane, lane.way.isDetour() ? lanes.get(Way.to(lane.cursor.queue)) : lane);
    }

    @Override
    public void divert(Lane lane, Addressee fallback, long sequence) {
      add(lane.way.addressee(), fallback, sequence);
    }

    @Override
    public void redirect(Lane detour, Part successor) {
      detour.stop();
      order.forget(detour);
      var next = open(detour.way, detour.cursor.handedTo(successor));
      order.noteFallback(next, detour.way.targetName());
      next.wake();
    }
  }

  private boolean closeIfDone(Lane lane) {
    boolean isDone = lane.stopIfDone();
    if (isDone) order.forget(lane);
    return isDone;
  }

  private void tick() {
    if (stopped) return;
    lanes.values().forEach(Lane::settle);
    lanes.values().removeIf(this::closeIfDone);
    topic.charge((long) lanes.size() * LANE_BYTES);
    if (lanes.isEmpty() && topic.floor() >= last()) {
      ended.run();
      return;
    }
    save();
    wake();
    topic.loop().schedule(TICK_MILLIS, this::tick);
  }

  /** Detours and lanes with a fallback follow the list. Only version 8 makes any. */
  private Bytes progress() {
    var direct = lanes.values().stream().filter(lane -> order.fallbacksOf(lane).isEmpty());
    var out = new Encoder(64).number(sorted).list(direct.map(lane -> lane.cursor).toList());
    for (var lane : lanes.values()) {
      var names = order.fallbacksOf(lane);
      if (names.isEmpty()) continue;
      out.value(lane.way.addressee()).value(lane.way.target()).fixed64(lane.way.targetName());
      out.value(lane.cursor).list(names, Encoder::fixed64);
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
