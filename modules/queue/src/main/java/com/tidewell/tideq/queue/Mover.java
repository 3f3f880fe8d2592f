package com.tidewell.tideq.queue;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages to other queues, exactly once: for dead letters and for redrives.
 *
 * <p>A move begins with a swap to <i>moving</i>, whose revision numbers it. Moves are sent to each
 * target strictly in that order, and the target keeps the highest number that it has taken from us.
 * So a batch may be sent again after any failure, by any leader, however much later.
 *
 * <p>A move that cannot be made is given up only once no earlier attempt can still arrive.
 */
final class Mover {
  private static final int BATCH_MESSAGES = 256;
  private static final long RETRY_MILLIS = 1000;

  /** A batch leaves within this of a quorum's word that its sender leads, or not at all. */
  private static final long CONFIRMED_MILLIS = 1_000;

  /** No attempt arrives later than this after its batch was read, whichever leader made it. */
  private static final long QUIET_MILLIS = CONFIRMED_MILLIS + Engine.Courier.LIFE_MILLIS + 500;

  private record Way(long subject, Part target) {}

  /** The work on one queue's moves to one target. It takes one step at a time. */
  private static final class Lane {
    final long subject;
    final Part target;
    final MoveMemory.Hold memory;

    /** When an attempt last left, or may have left another leader before {@link #term}. */
    long triedMillis;

    long term;
    boolean failing;

    /** The most messages in its next batch. */
    int batchLimit = BATCH_MESSAGES;

    long purgedThrough;

    /** The target's first answer since this leader last sent anything, or null. */
    @Nullable Asked asked;

    Lane(Way way, MoveMemory.Hold memory) {
      this.memory = memory;
      subject = way.subject;
      target = way.target;
    }
  }

  private record Asked(long term, long targetMillis) {}

  private record Move(Stores.Entry entry, MessageRecord record) {}

  private final int shard;
  private final Stores stores;
  private final Views views;
  private final Engine.Courier courier;
  private final Engine.Names names;
  private final MoveMemory memory;
  private final Map<Way, Lane> lanes = new HashMap<>();

  Mover(
      int shard,
      Stores stores,
      Views views,
      Engine.Courier courier,
      Engine.Names names,
      MoveMemory memory) {
    this.names = names;
    this.memory = memory;
    this.shard = shard;
    this.stores = stores;
    this.views = views;
    this.courier = courier;
  }

  void notice(QueueView view) {
    var departures = view.departures();
    if (departures != null) departures.targets().forEach(target -> laneTo(view, target));
  }

  /** Those moves are still made if their target answers, and else are given up. */
  void purged(QueueView view, long last) {
    var departures = view.departures();
    if (departures == null) return;
    for (var target : departures.targets()) {
      var lane = laneTo(view, target);
      lane.purgedThrough = Math.max(lane.purgedThrough, last);
    }
  }

  @CanIgnoreReturnValue
  private Lane laneTo(QueueView view, Part target) {
    var way = new Way(view.subject(), target);
    var known = lanes.get(way);
    if (known != null) return known;
    var lane = new Lane(way, memory.newHold());
    lanes.put(way, lane);
    stores.loop().execute(() -> step(lane));
    return lane;
  }

  private void step(Lane lane) {
    lane.memory.set(0);
    var waiting = waiting(lane);
    if (waiting.isEmpty()) {
      lanes.remove(new Way(lane.subject, lane.target));
      return;
    }
    if (lane.term != term()) {
      lane.term = term();
      lane.triedMillis = stores.loop().nowMillis();
    }
    var purged =
        lane.failing && lane.purgedThrough > 0
            ? batch(lane, Iterables.filter(waiting, sequence -> sequence <= lane.purgedThrough))
            : List.<Move>of();
    long untilQuietMillis = lane.triedMillis + QUIET_MILLIS - stores.loop().nowMillis();
    if (purged.isEmpty()) seekMemory(lane, nextBatch(lane));
    else if (untilQuietMillis > 0) stores.loop().schedule(untilQuietMillis, () -> step(lane));
    else replace(lane, purged, 0, null, (record, _) -> record.finish(stores.stateMillis()));
  }

  private Collection<Long> waiting(Lane lane) {
    var view = stores.isLeader() ? views.get(lane.subject) : null;
    var departures = view == null ? null : view.departures();
    return departures == null ? List.of() : departures.to(lane.target);
  }

  private List<Move> nextBatch(Lane lane) {
    return batch(lane, Iterables.limit(waiting(lane), lane.batchLimit));
  }

  private List<Move> batch(Lane lane, Iterable<Long> sequences) {
    var moves = new ArrayList<Move>();
    long bytes = 0;
    for (long sequence : sequences) {
      var entry = stores.entry(lane.subject, sequence);
      if (entry == null || moves.size() == BATCH_MESSAGES || bytes >= memory.batchBytes()) break;
      moves.add(moveOf(lane, entry));
      bytes += entry.bodyBytes();
    }
    return moves;
  }

  private Move moveOf(Lane lane, Stores.Entry entry) {
    var record = new MessageRecord();
    stores.read(lane.subject, entry.sequence(), record);
    Invariant.check(record.isMoving(), "a departure has no move's record");
    return new Move(entry, record);
  }

  /** Bodies that waited for a target that is down would hold up the moves to all others. */
  private void seekMemory(Lane lane, List<Move> moves) {
    boolean doubtful = lane.failing || memory.isSilent(lane.target.shard());
    if (!doubtful && lane.memory.takeSpare(bodyBytes(moves))) {
      read(lane, moves);
      return;
    }
    call(
        lane,
        new Call.FindArrivals(lane.subject),
        reply -> {
          if (reply instanceof Reply.Arrivals)
            lane.memory.awaitTurn(stores.loop(), () -> takeTurn(lane));
          else retryLater(lane);
        });
  }

  private void takeTurn(Lane lane) {
    if (memory.isSilent(lane.target.shard())) retryLater(lane);
    else read(lane, nextBatch(lane));
  }

  private void read(Lane lane, List<Move> moves) {
    if (moves.isEmpty()) {
      retryLater(lane);
      return;
    }
    lane.memory.set(bodyBytes(moves));
    var entries = moves.stream().map(Move::entry).toList();
    stores.readBodies(
        lane.subject,
        entries,
        bodies -> {
          // The replica may have been dropped meanwhile, and its index with it.
          if (stores.isLeader()) send(lane, moves, bodies);
          else retryLater(lane);
        });
  }

  private static long bodyBytes(List<Move> moves) {
    return moves.stream().mapToLong(move -> move.entry.bodyBytes()).sum();
  }

  private void call(Lane lane, Call<?> call, Consumer<Reply> done) {
    courier.call(
        lane.target,
        call,
        reply -> {
          memory.noteCall(
              lane.target.shard(), !reply.equals(new Reply.Refused(Refusal.UNAVAILABLE)));
          done.accept(reply);
        });
  }

  /** Stops at a body that is not to be had: a later number would shut it out for good. */
  private void send(Lane lane, List<Move> moves, List<@Nullable Bytes> bodies) {
    var messages = new ArrayList<Call.Moved>();
    for (int i = 0; i < moves.size(); i++) {
      var body = bodies.get(i);
      if (body == null) break;
      messages.add(pack(lane, moves.get(i), body));
    }
    if (messages.isEmpty()) {
      askTarget(lane, moves, () -> undo(lane, moves, bodies));
      return;
    }
    lane.asked = null;
    whileLeading(
        lane,
        moves,
        () ->
            call(
                lane,
                new Call.Admit(stores.profile(lane.subject).owner(), lane.subject, messages),
                reply -> {
                  // The write that ends the moves takes as long as this shard is stalled.
                  lane.memory.set(0);
                  lane.batchLimit = nextLimit(lane.batchLimit, messages.size(), reply);
                  if (reply instanceof Reply.Admitted(int count))
                    end(lane, moves.subList(0, messages.size()), count);
                  else retryLater(lane);
                }));
  }

  /**
   * A batch can be too large for the target's log however long it waits. With a full disk, one
   * message is enough to find out when there is room.
   */
  private static int nextLimit(int limit, int sent, Reply reply) {
    if (!(reply instanceof Reply.Refused(var why)))
      return Math.min(BATCH_MESSAGES, limit + 1 + limit / 8);
    return switch (why) {
      case DISK_FULL -> 1;
      case OVERLOADED -> Math.max(1, sent / 2);
      default -> limit;
    };
  }

  /**
   * The first move cannot be sent, but an earlier attempt may have been. If the target has taken
   * it, it is over. If not, it is given up once every such attempt is past its deadline.
   */
  private void askTarget(Lane lane, List<Move> moves, Runnable giveUp) {
    long term = term();
    call(
        lane,
        new Call.FindArrivals(lane.subject),
        reply -> {
          if (!(reply instanceof Reply.Arrivals(long lastNumber, long targetMillis))
              || term != term()) {
            retryLater(lane);
            return;
          }
          if (lane.asked == null || lane.asked.term != term)
            lane.asked = new Asked(term, targetMillis);
          var taken = moves.stream().filter(move -> move.record.revision() <= lastNumber).toList();
          if (!taken.isEmpty()) end(lane, taken, taken.size());
          else if (targetMillis - lane.asked.targetMillis > CallLimits.UNDER_WAY_MILLIS)
            giveUp.run();
          else retryLater(lane);
        });
  }

  private void undo(Lane lane, List<Move> moves, List<@Nullable Bytes> bodies) {
    var unreadable =
        IntStream.range(0, moves.size())
            .filter(i -> bodies.get(i) == null)
            .mapToObj(moves::get)
            .toList();
    if (unreadable.isEmpty()) retryLater(lane);
    else replace(lane, unreadable, 0, null, (record, _) -> record.undoMove(stores.stateMillis()));
  }

  private long term() {
    return stores.state().replica().status().term();
  }

  /** A deposed leader would send what its successor has given up. */
  private void whileLeading(Lane lane, List<Move> moves, Runnable send) {
    long askedMillis = stores.loop().nowMillis();
    var clock = stores.loop().clusterClock();
    long momentMillis = clock.nowMillis();
    stores
        .state()
        .replica()
        .barrier(passed -> {
          if (passed
              && !clock.isOlderThan(momentMillis, CONFIRMED_MILLIS)
              && isUnchanged(lane, moves.getFirst())) {
            lane.triedMillis = askedMillis;
            send.run();
          } else {
            retryLater(lane);
          }
        });
  }

  /** Another leader may have come and gone while the bodies were read. */
  private boolean isUnchanged(Lane lane, Move move) {
    var record = new MessageRecord();
    return stores.isLeader()
        && stores.read(lane.subject, move.entry.sequence(), record)
        && record.revision() == move.record.revision();
  }

  private Call.Moved pack(Lane lane, Move move, Bytes body) {
    var entry = move.entry;
    var envelope = Envelope.open(entry.tag(), body);
    var next =
        move.record.isRedrive()
            ? envelope.redriven(stores.loop().wallMillis())
            : envelope.deadLettered(
                new Part(shard, lane.subject),
                sourceName(lane.subject),
                stores.stream().serial(lane.subject, entry.sequence()),
                move.record);
    var origin = next.origin();
    long tag =
        origin == null
            ? Tag.ofRedriven(entry.tag())
            : Tag.ofDeadLetter(entry.tag(), origin, move.record.allReceives());
    return new Call.Moved(move.record.revision(), tag, next.toBody());
  }

  /** The profile outlives the queue's deletion. It has no owner until the upgrade is finalized. */
  private String sourceName(long subject) {
    var owner = stores.profile(subject).owner();
    return owner == null ? names.nameOf(subject) : owner.name();
  }

  /** Finishes the messages that the target has taken, and sends back those that it never will. */
  private void end(Lane lane, List<Move> moves, int admitted) {
    lane.failing = false;
    long nowMillis = stores.stateMillis();
    replace(
        lane,
        moves,
        admitted,
        Redrive.Status.FAILED_DESTINATION_GONE,
        (record, i) -> {
          if (i < admitted) record.finish(nowMillis);
          else record.sendBack(nowMillis);
        });
  }

  /**
   * Changes each move's record, given its index, and goes on with the lane. Redriven messages that
   * did not arrive leave their task's count in the same write, and end it with that status, if any.
   *
   * @param admitted how many of the first moves the target has taken
   */
  private void replace(
      Lane lane,
      List<Move> moves,
      int admitted,
      Redrive.@Nullable Status ifReturned,
      ObjIntConsumer<MessageRecord> change) {
    if (!stores.isLeader()) {
      retryLater(lane);
      return;
    }
    var outcomes =
        new Gather<WriteOutcome>(
            moves.size(),
            all -> {
              if (all.stream().anyMatch(WriteOutcome.Failed.class::isInstance)) retryLater(lane);
              else step(lane);
            });
    for (int i = 0; i < moves.size(); i++) change.accept(moves.get(i).record, i);
    long returned =
        moves.stream()
            .skip(admitted)
            .filter(move -> move.record.isRedrive() && !move.record.isMoving())
            .count();

    stores.state().beginTogether();
    if (returned > 0)
      stores.putProfile(
          lane.subject,
          profile -> profile.withRedrivenReturned(returned, ifReturned),
          WriteListener.of(_ -> {}));
    for (int i = 0; i < moves.size(); i++) {
      var move = moves.get(i);
      stores.put(
          lane.subject,
          move.entry.sequence(),
          move.record,
          Replica.NO_DEADLINE,
          WriteListener.of(outcomes.slot(i)));
    }
    stores.state().endTogether();
  }

  private void retryLater(Lane lane) {
    lane.memory.set(0);
    lane.failing = true;
    stores.loop().schedule(RETRY_MILLIS, () -> step(lane));
  }
}
