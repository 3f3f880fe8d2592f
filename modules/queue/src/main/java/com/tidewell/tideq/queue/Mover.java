package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.MessageState.Finished;
import com.tidewell.tideq.queue.MessageState.Moving;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.state.Revisioned;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages to other queues, exactly once: for dead letters and for redrives.
 *
 * <p>A move begins with a swap to {@link Moving}, whose revision numbers it. Moves are sent to each
 * target strictly in that order, and the target keeps the highest number that it has taken from us.
 * So a batch may be sent again after any failure, by any leader, however much later.
 */
final class Mover {
  private static final int BATCH_MESSAGES = 256;
  private static final int BATCH_BYTES = 2 << 20;
  private static final long RETRY_MILLIS = 1000;

  private record Lane(long subject, Part target) {}

  private record Move(Stores.Entry entry, Revisioned record, Moving state) {}

  private final int shard;
  private final Stores stores;
  private final Views views;
  private final Engine.Courier courier;
  private final Set<Lane> busy = new HashSet<>();

  Mover(int shard, Stores stores, Views views, Engine.Courier courier) {
    this.shard = shard;
    this.stores = stores;
    this.views = views;
    this.courier = courier;
  }

  /** The rest follows from the commit, through {@link #notice}. */
  void begin(
      QueueView view,
      Candidate candidate,
      Part target,
      boolean redrive,
      Consumer<WriteOutcome> done) {
    var moving = new Moving(candidate.history(), target, redrive);
    stores.put(
        view.subject(), candidate.sequence(), candidate.seen(), moving, Replica.NO_DEADLINE, done);
  }

  void notice(QueueView view) {
    var departures = view.departures();
    if (departures == null) return;
    for (var target : departures.targets()) {
      var lane = new Lane(view.subject(), target);
      if (busy.add(lane)) stores.loop().execute(() -> readBatch(lane));
    }
  }

  private void readBatch(Lane lane) {
    var view = stores.isLeader() ? views.get(lane.subject) : null;
    var departures = view == null ? null : view.departures();
    if (departures == null || departures.to(lane.target).isEmpty()) {
      busy.remove(lane);
      return;
    }
    var moves = new ArrayList<Move>();
    long bytes = 0;
    for (long sequence : departures.to(lane.target)) {
      var entry = stores.entry(lane.subject, sequence);
      if (entry == null || moves.size() == BATCH_MESSAGES || bytes >= BATCH_BYTES) break;
      var record = Invariant.present(stores.record(lane.subject, sequence), "a move's record");
      moves.add(new Move(entry, record, (Moving) MessageState.of(record)));
      bytes += entry.bodyBytes();
    }
    var entries = moves.stream().map(Move::entry).toList();
    stores.readBodies(lane.subject, entries, bodies -> send(lane, moves, bodies));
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
      retryLater(lane);
      return;
    }
    courier.call(
        lane.target,
        new Call.Admit(lane.subject, messages),
        reply -> {
          if (reply instanceof Reply.Admitted(int count))
            end(lane, moves.subList(0, messages.size()), count);
          else retryLater(lane);
        });
  }

  private Call.Moved pack(Lane lane, Move move, Bytes body) {
    var entry = move.entry;
    var history = move.state.history();
    var envelope = Envelope.open(entry.tag(), body);
    var next =
        move.state.redrive()
            ? envelope.redriven(stores.loop().wallMillis())
            : envelope.deadLettered(new Part(shard, lane.subject), entry.sequence(), history);
    var origin = next.origin();
    long tag =
        origin == null
            ? Tag.ofRedriven(entry.tag())
            : Tag.ofDeadLetter(entry.tag(), origin, history.allReceives());
    return new Call.Moved(move.record.revision(), tag, next.toBody());
  }

  /** Finishes the messages that the target has taken, and sends back those that it never will. */
  private void end(Lane lane, List<Move> moves, int admitted) {
    long nowMillis = stores.stateMillis();
    var outcomes =
        new Gather<WriteOutcome>(
            moves.size(),
            all -> {
              if (all.stream().anyMatch(WriteOutcome.Failed.class::isInstance)) retryLater(lane);
              else readBatch(lane);
            });
    long refusedRedrives =
        moves.stream().skip(admitted).filter(move -> move.state.redrive()).count();
    if (refusedRedrives > 0) failRedrive(lane, refusedRedrives);
    for (int i = 0; i < moves.size(); i++) {
      var move = moves.get(i);
      MessageState next =
          i < admitted ? new Finished(0, nowMillis) : move.state.sentBack(nowMillis);
      stores.put(
          lane.subject,
          move.entry.sequence(),
          move.record,
          next,
          Replica.NO_DEADLINE,
          outcomes.slot(i));
    }
  }

  private void failRedrive(Lane lane, long refused) {
    stores.updateProfile(
        lane.subject,
        profile -> {
          var task = profile.activeRedrive();
          if (task == null) return profile;
          return profile.withRedriveChanged(
              task.id(), Redrive.Status.FAILED_DESTINATION_GONE, -refused);
        },
        _ -> {});
  }

  private void retryLater(Lane lane) {
    stores.loop().schedule(RETRY_MILLIS, () -> readBatch(lane));
  }
}
