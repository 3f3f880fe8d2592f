package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.wide.WideCalls;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Clients whose invocation IDs prove nothing: forked workers that share them, and those with none.
 */
final class Repeaters {
  private static final String FORKS = "page-views";
  private static final String PURGED = "drafts";
  private static final int RETENTION_SECONDS = 20;

  /** Within this, neither retention nor the end of a lock-out can take a message. */
  private static final long SAFE_NANOS = 15_000_000_000L;

  private final Client client;
  private final Dice dice;
  private long requests;

  Repeaters(Client client, Tenant tenant) {
    this.client = client;
    dice = client.dice();
    for (var name : List.of(FORKS, PURGED))
      tenant.create(name, new Rules(false, RETENTION_SECONDS, 1, null));
  }

  void act() {
    if (dice.oneIn(3)) purgeAndRepeat();
    else if (dice.oneIn(2)) sendFromForks();
    else sendAndRepeat(1, 2);
    if (dice.oneIn(6)) sendAndRepeat(2, 1);
  }

  /** Each is a call of its own, and the first attempts of some have been lost. */
  private void sendFromForks() {
    var shared = Letter.newDedupKey(dice);
    var stored = new HashSet<Long>();
    for (int i = dice.between(2, 7); i > 0; i--) {
      client.within(
          500,
          () ->
              send(
                  FORKS,
                  attempt(shared, dice.oneIn(4) ? 2 : 1),
                  sequence -> {
                    require(
                        stored.add(sequence),
                        "the acknowledged sends of forked workers are all stored");
                    client.world().trace.count("sends under a shared ID", 1);
                  }));
    }
  }

  /** Attempts at one call, in any order. */
  private void sendAndRepeat(int first, int second) {
    var id = Letter.newDedupKey(dice);
    send(FORKS, attempt(id, first), _ -> repeat(id, second, () -> repeat(id, 3, () -> {})));
  }

  private void repeat(DedupKey id, int number, Runnable then) {
    attemptSend(
        FORKS,
        attempt(id, number),
        answer -> {
          require(!answer.ok(), "what may be a stored call's other attempt is refused");
          if (answer.refusal() == Refusal.OVERTAKEN)
            client.world().trace.count("sends refused as overtaken", 1);
          then.run();
        });
  }

  private void purgeAndRepeat() {
    purge(first -> {
      if (!first.ok()) return;
      send(
          PURGED,
          Letter.newDedupKey(dice),
          sequence -> purge(_ -> lookFor(sequence, first.startNanos() + SAFE_NANOS)));
    });
  }

  private void lookFor(long sequence, long keptUntilNanos) {
    client
        .wire()
        .call(
            PURGED,
            new Call.Get(sequence),
            seen -> {
              if (!seen.ok() || seen.endNanos() > keptUntilNanos) return;
              require(!seen.get().messages().isEmpty(), "a retried purge spares newer messages");
              client.world().trace.count("purges repeated with no ID", 1);
            });
  }

  private void purge(Consumer<Answer<Reply.Done>> done) {
    var key = attempt(new DedupKey(0, 0, AttemptTag.ANY), AttemptTag.ANONYMOUS);
    client.wire().onRoute(PURGED, (via, route) -> WideCalls.purge(via, route, key), done);
  }

  private void send(String queue, DedupKey key, LongConsumer ifStored) {
    attemptSend(
        queue,
        key,
        sent -> {
          if (sent.ok()) ifStored.accept(sent.get().sequence(0));
        });
  }

  private void attemptSend(String queue, DedupKey key, Consumer<Answer<Reply.Sent>> done) {
    var message = new Call.Outgoing(key, 0, 0, Bytes.utf8("the same body"));
    client.wire().call(queue, new Call.Send(List.of(message)), done);
  }

  private DedupKey attempt(DedupKey call, int number) {
    return new DedupKey(call.high(), call.low(), AttemptTag.doubtful(number, ++requests));
  }

  private static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("retries: " + promise);
  }
}
