package com.tidewell.tideq.simulator.http;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.simulator.world.World;
import org.jspecify.annotations.Nullable;

/**
 * A tenant that is removed with a grace period, and may be resumed about when that ends. It is
 * destroyed only after the period, and never once a resumption was acknowledged.
 */
final class Leaver {
  private final World world;
  private final Sdk sdk;
  private final String tenant;
  private final AccessKey key;
  private final int graceSeconds;
  private @Nullable Call removal;
  private @Nullable Call resumption;

  /** The cluster must be sound. */
  Leaver(World world, Sdk sdk, String tenant, AccessKey key) {
    this.world = world;
    this.sdk = sdk;
    this.tenant = tenant;
    this.key = key;
    graceSeconds = world.dice.between(1, 12);
    sdk.demand(Request.sqs(key, "CreateQueue", "QueueName", "kept"));
    sdk.demand(Request.sqs(key, "SendMessage", "QueueUrl", "kept", "MessageBody", "last"));
  }

  void open() {
    removal =
        sdk.call(
            on("RemoveTenant", ",\"graceSeconds\":" + graceSeconds),
            Call.Id.UNIQUE,
            removed -> {
              if (!removed.isSuccess() || world.dice.oneIn(3)) return;
              sdk.after(
                  world.dice.between(1, 1_500 * graceSeconds),
                  () -> resumption = sdk.call(on("ResumeTenant", ""), Call.Id.UNIQUE, _ -> {}));
            });
  }

  /** For a mended cluster. */
  void judge() {
    if (removal == null || !removal.result.isSuccess()) return;
    world.simulation.runFor(1000L * graceSeconds + 5_000);
    if (resumption == null) {
      var found = sdk.demand(on("DescribeTenant", ""), Leaver::isGone).result;
      if (found.isSuccess())
        throw new AssertionError("removal: the tenant outlasts its grace period");
      world.trace.count("removal: destroyed", 1);
    } else if (resumption.successes().findAny().isPresent()) {
      var receive = Request.sqs(key, "ReceiveMessage", "QueueUrl", "kept", "WaitTimeSeconds", "1");
      if (!sdk.demand(receive).result.first("Body").equals("last"))
        throw new AssertionError("removal: a resumed tenant has lost its message");
      world.trace.count("removal: called off", 1);
    } else {
      long earliestMillis = removal.startMillis + 1000L * graceSeconds;
      if (resumption.attempts.stream()
          .anyMatch(each -> isGone(each.response) && each.endMillis < earliestMillis))
        throw new AssertionError("removal: the tenant was destroyed within its grace period");
    }
  }

  private static boolean isGone(Response response) {
    return response.text().contains("NoSuchTenant");
  }

  private Request on(String action, String more) {
    return Request.admin(action, "{\"name\":\"%s\"%s}".formatted(tenant, more));
  }
}
