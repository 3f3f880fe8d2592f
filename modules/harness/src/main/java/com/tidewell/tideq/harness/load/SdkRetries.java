package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A stock SDK behind a load balancer: three attempts in under half a second, each through another
 * node than the last. A call that its application would see fail, fails the run.
 */
final class SdkRetries implements Exchange.Courier {
  private static final int ATTEMPTS = 3;
  private static final int FIRST_BACKOFF_MILLIS = 100;

  private final Wire wire;
  private final Report report;

  SdkRetries(Wire wire, Report report) {
    this.wire = wire;
    this.report = report;
  }

  @Override
  public Outcome carry(
      int node, Credentials key, String action, Object request, @Nullable Invocation given) {
    var invocation = given == null ? Invocation.first() : given;
    IntSupplier nodes = wire.retryNodesAfter(node);
    Outcome outcome = wire.callSqs(node, key, action, request, invocation);
    for (int retry = 0; retry < ATTEMPTS - 1 && outcome.isRetryable(); retry++) {
      Wait.millis(ThreadLocalRandom.current().nextInt(FIRST_BACKOFF_MILLIS << retry));
      invocation = invocation.next();
      outcome = wire.callSqs(nodes.getAsInt(), key, action, request, invocation);
    }
    report.expect(
        outcome instanceof Outcome.Answered answer
            && answer.isSuccess()
            && answer.json().path("Failed").isEmpty(),
        action + " failed, for all its SDK's retries: " + outcome);
    return outcome;
  }
}
