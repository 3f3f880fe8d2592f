package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Clients that give up on attempts which are still on their way. Such an attempt races its retry,
 * or arrives seconds after it. Half of the senders have doubtful invocation IDs.
 */
public final class Impatience implements Exchange.Courier {
  private static final int GIVES_UP_ONE_IN = 4;
  private static final int MOST_HELD_MILLIS = 4000;

  /** About the time that a client takes to retry. */
  private static final int MOST_RACING_MILLIS = 120;

  private final Wire wire;
  private final Executor network;
  private final Report report;
  private volatile boolean hasEnded;

  Impatience(Wire wire, Executor network, Report report) {
    this.wire = wire;
    this.network = network;
    this.report = report;
  }

  /** No further attempt is given up. Senders keep their SDKs, as a retry must to be recognised. */
  public void end() {
    hasEnded = true;
  }

  @Override
  public Outcome carry(
      int node, Credentials key, String action, Object request, @Nullable Invocation invocation) {
    Sdk sdk = sdkOf(action, invocation);
    boolean givesUp = !hasEnded && ThreadLocalRandom.current().nextInt(GIVES_UP_ONE_IN) == 0;
    if (!givesUp) {
      return sdk == Sdk.DOUBTFUL_ID
          ? new Attempt(wire.endpoint(node), sdk, key, action, request, invocation)
              .deliver()
              .outcome()
          : wire.callSqs(node, key, action, request, invocation);
    }
    var attempt = new Attempt(wire.endpoint(node), sdk, key, action, request, invocation);
    network.execute(() -> deliverLate(action, attempt));
    return new Outcome.Unknown("given up");
  }

  @Override
  public boolean isDoubtful(String action, @Nullable Invocation invocation) {
    return sdkOf(action, invocation) == Sdk.DOUBTFUL_ID;
  }

  private static Sdk sdkOf(String action, @Nullable Invocation invocation) {
    if (invocation == null) {
      return Sdk.NO_ID;
    }
    boolean doubtful = action.startsWith("SendMessage") && invocation.id().hashCode() % 2 == 0;
    return doubtful ? Sdk.DOUBTFUL_ID : Sdk.UNIQUE_ID;
  }

  private void deliverLate(String action, Attempt attempt) {
    var random = ThreadLocalRandom.current();
    try (attempt) {
      Wait.millis(random.nextInt(random.nextBoolean() ? MOST_RACING_MILLIS : MOST_HELD_MILLIS));
      attempt.deliver();
      boolean closeIsLost = random.nextInt(4) > 0;
      if (closeIsLost && attempt.outcome() instanceof Outcome.Answered answer) {
        report.expect(answer.status() != 500, "a late " + action + " got " + answer);
      }
    }
  }
}
