package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * An operator who gives one name, and its account, to one tenant after another, while calls that
 * ask for keys of it are retried. No retry may be the first of its call to reach a later tenant.
 */
final class Operator {
  private static final String NAME = "passing";
  private static final long ACCOUNT = 77;
  private static final int ATTEMPTS = 4;

  private final Client client;

  /** Each tenant has its number as its quota of connections. This one may exist already. */
  private int newest;

  private boolean isReplacing;
  private int keys;

  Operator(Client client) {
    this.client = client;
  }

  void act() {
    if (!isReplacing && client.dice().oneIn(3)) replaceTenant();
    else if (newest > 1) askForKey(client.dice().random().nextLong(), 1, new AtomicInteger(newest));
  }

  /** The first tenant follows no removal, so no key is asked of it. */
  private void replaceTenant() {
    isReplacing = true;
    client
        .wire()
        .ask(
            backend -> backend.tenants().remove(NAME),
            removal -> {
              if (removal.ok() || removal.refusal() == Refusal.NO_SUCH_TENANT) createTenant();
              else isReplacing = false;
            });
  }

  private void createTenant() {
    var tenant =
        new com.tidewell.tideq.api.Tenant(NAME, ACCOUNT).with(new Quotas(1, ++newest, 1, 0));
    var key = newKey();
    client.wire().ask(backend -> backend.tenants().create(tenant, key), _ -> isReplacing = false);
  }

  /** A first attempt may be held up, and then raises the latest tenant that its call may reach. */
  private void askForKey(long call, int number, AtomicInteger latest) {
    var stamp =
        new CallStamp(
            call, AttemptTag.doubtful(number, call), client.world().simulation.nowMillis() / 1000);
    var key = newKey();
    var reached = new AtomicInteger();
    Predicate<com.tidewell.tideq.api.Tenant> note =
        tenant -> {
          reached.set(tenant.quotas().connections());
          if (number == 1) latest.accumulateAndGet(reached.get(), Math::max);
          return true;
        };
    client
        .wire()
        .ask(
            backend -> backend.tenants().addKey(key, note, stamp),
            answer -> {
              if (answer.ok() && reached.get() > latest.get())
                throw new AssertionError(
                    "namesakes: a retry got a key of a later tenant: " + answer);
              if (number < ATTEMPTS)
                client.within(5_000, () -> askForKey(call, number + 1, latest));
            });
  }

  private TenantKey newKey() {
    return new TenantKey(
        "passing-" + keys++, Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
  }
}
