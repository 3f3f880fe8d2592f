package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Sends messages round between a queue and its dead-letter queue. A redrive gives a message a new
 * ID, which a history cannot follow, so this keeps its own account: each is deleted exactly once.
 */
final class Redrives {
  private static final String SOURCE = "invoices";
  private static final String DEAD = "dead-invoices";

  private record Place(String queue, long sequence) {}

  private final Client client;
  private final Dice dice;
  private final Set<Long> owed = new TreeSet<>();
  private final Map<Long, Place> deleted = new HashMap<>();
  private long lastKey;

  Redrives(Client client, Tenant tenant) {
    this.client = client;
    dice = client.dice();
    var dead = tenant.create(DEAD, Tenant.rules(false, null));
    tenant.create(SOURCE, Tenant.rules(false, new Rules.DeadLetter(dead, 1)));
  }

  void act() {
    switch (dice.between(0, 9)) {
      case 0, 1, 2 -> send();
      case 3 -> redrive();
      case 4 -> receive(DEAD, 4);
      default -> receive(SOURCE, 4);
    }
  }

  void drain() {
    var world = client.world();
    world.demand(
        "redrives lose no message",
        Workload.PATIENCE_MILLIS,
        () -> {
          receive(SOURCE, 1);
          receive(DEAD, 1);
          return deleted.keySet().containsAll(owed) && isEmpty(SOURCE) && isEmpty(DEAD);
        });
  }

  private boolean isEmpty(String queue) {
    Answer<Reply.Counts> answer =
        client.world().simulation.await(done -> client.wire().call(queue, new Call.Count(), done));
    return answer.ok() && answer.get().visible() + answer.get().inFlight() == 0;
  }

  private void send() {
    var letter = Letter.plain(++lastKey, dice);
    client
        .wire()
        .call(
            SOURCE,
            letter.alone(),
            answer -> {
              if (answer.ok()) owed.add(letter.key());
            });
  }

  private void redrive() {
    long id = dice.random().nextLong();
    client
        .wire()
        .call(
            DEAD,
            new Call.StartRedrive(id, null, dice.anyScale(100), 0),
            _ -> {
              if (dice.oneIn(3))
                client.within(
                    500, () -> client.wire().call(DEAD, new Call.CancelRedrive(id), _ -> {}));
            });
  }

  private void receive(String queue, int deleteOneIn) {
    var call = new Call.Receive(10, dice.between(0, 1), 0, dice.random().nextLong() | 1, false);
    client
        .wire()
        .call(
            queue,
            call,
            answer -> {
              for (var message : History.messages(answer)) {
                if (message.redrivenWallMillis() != 0)
                  client.world().trace.count("redriven deliveries", 1);
                if (dice.oneIn(deleteOneIn)) delete(queue, message);
              }
            });
  }

  private void delete(String queue, Message message) {
    var call = new Call.Delete(List.of(new Receipt(message.sequence(), message.claim())));
    client
        .wire()
        .call(
            queue,
            call,
            answer -> {
              if (!answer.ok()) {
                client.within(1_000, () -> delete(queue, message));
              } else if (answer.get().verdicts().getFirst() == Reply.Verdict.OK) {
                var place = new Place(queue, message.sequence());
                var first = deleted.computeIfAbsent(Letter.keyIn(message.payload()), _ -> place);
                if (!first.equals(place))
                  throw new AssertionError(
                      "redrives: one message was deleted as %s and as %s".formatted(first, place));
              }
            });
  }
}
