package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import java.util.function.UnaryOperator;

/**
 * Sends to a queue that nobody reads, and sees that retention takes each message, but never early.
 */
final class Expiry {
  private static final String QUEUE = "pings";
  private static final long SLACK_NANOS = 20_000_000;
  private static final int LONGER_RETENTION_SECONDS = 6;

  private final Client client;
  private final int retentionSeconds;
  private int expired;

  Expiry(Client client, Tenant tenant) {
    this.client = client;
    retentionSeconds = client.dice().between(1, 4);
    tenant.create(QUEUE, new Rules(false, retentionSeconds, 1, null));
  }

  void act() {
    var dice = client.dice();
    var letter = Letter.plain(0, dice);
    int delaySeconds = Workload.hasGroups(client.world()) && dice.oneIn(3) ? dice.between(1, 8) : 0;
    int lifeSeconds = delaySeconds + retentionSeconds;
    client
        .wire()
        .call(
            QUEUE,
            (delaySeconds == 0 ? letter : letter.asleepFor(delaySeconds)).alone(),
            sent -> {
              if (!sent.ok()) return;
              long keptUntilNanos = sent.startNanos() + lifeSeconds * 1_000_000_000L - SLACK_NANOS;
              var get = new Call.Get(sent.get().sequences().getFirst());
              client
                  .world()
                  .simulation
                  .afterMillis(
                      client.dice().between(0, 1_000 * lifeSeconds + 2_000),
                      () -> look(get, keptUntilNanos));
            });
  }

  private void look(Call.Get get, long keptUntilNanos) {
    client
        .wire()
        .call(
            QUEUE,
            get,
            first -> {
              if (!first.ok() || !first.get().messages().isEmpty()) return;
              if (first.endNanos() < keptUntilNanos)
                throw new AssertionError("retention: a message expired early: " + first);
              client.world().trace.count("messages seen to expire", 1);
              if (++expired % 3 == 0) lookUnderLongerRetention(get, first.startNanos());
              else client.within(1_000, () -> lookAgain(get, first.startNanos(), () -> {}));
            });
  }

  /** Otherwise only a clock that went back could bring a message back. */
  private void lookUnderLongerRetention(Call.Get get, long goneNanos) {
    retainFor(
        LONGER_RETENTION_SECONDS,
        () -> lookAgain(get, goneNanos, () -> retainFor(retentionSeconds, () -> {})));
  }

  private void retainFor(int seconds, Runnable next) {
    UnaryOperator<QueueSettings> change =
        old -> old.with(draft -> draft.retentionSeconds = seconds);
    client
        .wire()
        .ask(backend -> backend.directory().update(Wire.ACCOUNT, QUEUE, change), _ -> next.run());
  }

  /** An expiry that a backup holds must outlast a restore. A later one is undone with all else. */
  private void lookAgain(Call.Get get, long goneNanos, Runnable next) {
    client
        .wire()
        .call(
            QUEUE,
            get,
            second -> {
              if (!History.messages(second).isEmpty() && !client.world().isUndone(goneNanos))
                throw new AssertionError("retention: a message came back: " + second);
              next.run();
            });
  }
}
