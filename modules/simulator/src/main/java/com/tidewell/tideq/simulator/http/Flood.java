package com.tidewell.tideq.simulator.http;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;

/**
 * A tenant that asks for three times one of its quotas, through the faults and after them. It must
 * then get its quota within a fifth, also while the catalog can commit nothing.
 */
final class Flood {
  private static final int CALLS_A_SECOND = 10;
  private static final int PADDING_BYTES = 4_000;
  private static final int POLL_SECONDS = 2;
  private static final long SETTLING_MILLIS = 8_000;
  private static final long MEASURED_SECONDS = 15;

  private final World world;
  private final Sdk sdk;
  private final Request request;
  private boolean isOpen;
  private int served;

  /** The cluster must be sound. */
  Flood(World world, Sdk sdk, String tenant, AccessKey key) {
    this.world = world;
    this.sdk = sdk;
    String limited =
        world.dice.anyOf(List.of("requestsPerSecond", "bytesPerSecond", "connections"));
    int ofACall = 1;
    if (limited.equals("connections")) {
      sdk.demand(Request.sqs(key, "CreateQueue", "QueueName", "empty"));
      request =
          Request.sqs(
              key, "ReceiveMessage", "QueueUrl", "empty", "WaitTimeSeconds", "" + POLL_SECONDS);
      ofACall = POLL_SECONDS;
    } else {
      request = Request.sts(key, "GetCallerIdentity", "Padding", "x".repeat(PADDING_BYTES));
      if (limited.equals("bytesPerSecond"))
        ofACall = request.body().length() + sdk.demand(request).result.body().length();
    }
    String quota = "\"%s\":%s".formatted(limited, CALLS_A_SECOND * ofACall);
    world.trace.count("rates: limited by " + limited, 1);
    sdk.demand(Request.admin("SetQuotas", "{\"name\":\"%s\",%s}".formatted(tenant, quota)));
  }

  void open() {
    isOpen = true;
    ask();
  }

  /** For a mended cluster, whose catalog it may stall for a while. */
  void judge() {
    if (world.dice.oneIn(2)) {
      for (var machine : world.machines())
        world.network.starve(machine.id(), Ports.raft(Groups.CATALOG));
      world.trace.count("rates: measured with a stalled catalog", 1);
    }
    world.simulation.runFor(SETTLING_MILLIS);
    served = 0;
    world.simulation.runFor(1000 * MEASURED_SECONDS);
    isOpen = false;
    world.network.heal();
    long due = CALLS_A_SECOND * MEASURED_SECONDS;
    if (Math.abs(served - due) > due / 5)
      throw new AssertionError(
          "rates: %d calls were served, and %d were due".formatted(served, due));
    world.trace.count("rates: quotas held", 1);
  }

  private void ask() {
    if (!isOpen) return;
    sdk.once(
        request,
        response -> {
          if (response.isSuccess()) served++;
        });
    world.simulation.afterMillis(world.dice.between(1, 2000 / (3 * CALLS_A_SECOND)), this::ask);
  }
}
