package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Arrival;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.recovery.StrandedLease;
import com.tidewell.tideq.queue.store.Envelope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Answers a batch of moves. A deleted queue first passes on the messages that had left it before a
 * loss undid both moves. It stores nothing: their source keeps the bodies, and {@link Standings}
 * follows each to its next queue until it has settled there.
 */
final class MoveRelay {
  /** The batch may hold the very credit that the next call waits for, so it is refused by then. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** Its place in the batch, its lost sequence number here, and its next move. */
  private record Passed(int index, long sequence, Call.Moved next) {}

  private final Shard shard;
  private final ShardExchange exchange;
  private final List<Arrival> arrivals;

  MoveRelay(Shard shard, ShardExchange exchange, List<Arrival> arrivals) {
    this.shard = shard;
    this.exchange = exchange;
    this.arrivals = new ArrayList<>(arrivals);
  }

  void answer(List<Call.Moved> messages) {
    var stores = shard.stores();
    var reply = Arrivals.reply(stores.stream(), arrivals);
    if (reply.losses() == 0 || arrivals.stream().noneMatch(Arrival::isAbsent)) {
      exchange.answer(reply);
      return;
    }
    if (!shard.leads() || shard.views().areSuspended()) {
      exchange.retry();
      return;
    }
    var patience = stores.loop().schedule(PATIENCE_MILLIS, this::putOff);
    Gather.<Map.Entry<Part, List<Passed>>, Boolean>all(
        byNextQueue(messages).entrySet(),
        (each, heard) -> pass(each.getKey(), each.getValue(), heard),
        heard -> {
          patience.cancel();
          if (heard.contains(false)) putOff();
          else exchange.answer(reply);
        });
  }

  private Map<Part, List<Passed>> byNextQueue(List<Call.Moved> messages) {
    var stores = shard.stores();
    long subject = exchange.subject();
    var passed = new LinkedHashMap<Part, List<Passed>>();
    for (int i = 0; i < messages.size(); i++) {
      var message = messages.get(i);
      var move = Envelope.open(message.tag(), message.body()).move();
      if (move == null || !arrivals.get(i).isAbsent()) continue;
      var note = StrandedLease.awaiting(stores, subject, move);
      if (note == null || !note.lease().isPinned()) continue;
      var next =
          calls().pack(subject, note.sequence(), message.tag(), note.lease(), message.body());
      passed
          .computeIfAbsent(note.lease().target(), _ -> new ArrayList<>())
          .add(new Passed(i, note.sequence(), next));
    }
    return passed;
  }

  private void pass(Part target, List<Passed> batch, Consumer<Boolean> heard) {
    calls()
        .passOn(
            exchange.subject(),
            target,
            batch.stream().map(Passed::next).toList(),
            reply -> {
              if (reply instanceof Reply.Moves taken) {
                for (int i = 0; i < batch.size(); i++) {
                  var passed = batch.get(i);
                  arrivals.set(
                      passed.index, Standings.asItsNext(taken.arrivals().get(i), passed.sequence));
                }
              }
              heard.accept(reply instanceof Reply.Moves);
            });
  }

  private void putOff() {
    if (exchange.isOpen()) exchange.refuse(Refusal.OVERLOADED);
  }

  private MoveCalls calls() {
    return shard.mover().calls();
  }
}
