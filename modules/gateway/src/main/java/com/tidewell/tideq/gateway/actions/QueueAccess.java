package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.gateway.policy.AccessPolicy;
import com.tidewell.tideq.gateway.policy.AccessRequest;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;

/** Holds calls to their queue's policy. Each check throws if the call may not go on. */
public final class QueueAccess {
  private QueueAccess() {}

  /** For the data path. The route remembers what its owner may do, so few calls read the policy. */
  @SuppressWarnings("EnumOrdinal") // It is never stored.
  public static void check(Exchange exchange, QueueRoute route, Permission needed) {
    if (route.account() != exchange.account()) {
      check(exchange, route.queue(), needed.action());
    } else if (route.hasDocuments()) {
      int kindOfCall = 2 * needed.ordinal() + (exchange.isSecure() ? 1 : 0);
      if (route.isOwnerCleared(kindOfCall)) return;
      check(exchange, route.queue(), needed.action());
      route.clearOwner(kindOfCall);
    }
  }

  /** Another tenant's call also needs the owner to be in good standing. */
  public static void check(Exchange exchange, Queue queue, String action) {
    boolean isGuest = queue.account() != exchange.account();
    if (isGuest && !Policy.of(queue.settings()).grantsTo(exchange.account()))
      throw QueueName.notFound();
    check(exchange, queue.settings(), queue.account(), action);
    checkStandingOf(exchange, queue.account());
  }

  public static void check(Exchange exchange, QueueSettings settings, long owner, String action) {
    var request = AccessRequest.byAccount(exchange.account(), action, exchange.isSecure());
    if (Policy.of(settings).permits(request, owner)) return;
    if (owner == exchange.account() && managesOnlyThePolicy(exchange)) return;
    throw denied(action);
  }

  /** For a call on a subscription. Its parties need no grant, but are bound by all the rest. */
  public static void checkParty(Exchange exchange, QueueSettings topic, long owner) {

    var request =
        AccessRequest.byAccount(exchange.account(), exchange.action(), exchange.isSecure());
    if (Policy.of(topic).decide(request) == AccessPolicy.Decision.DENY)
      throw denied(exchange.action());
    checkStandingOf(exchange, owner);
  }

  /** For every use of a queue or topic, whatever allows it. */
  public static void checkStandingOf(Exchange exchange, long owner) {
    if (owner != exchange.account()) exchange.useGrantOf(owner);
  }

  private static SqsException denied(String action) {
    return SqsError.ACCESS_DENIED.because("The queue's policy does not allow " + action + ".");
  }

  /** For an action that only an owner can call. */
  public static void checkOwner(Exchange exchange, QueueSettings settings) {
    check(exchange, settings, exchange.account(), exchange.action());
  }

  private static boolean managesOnlyThePolicy(Exchange exchange) {
    return exchange.caller().scope().rights().contains(Scope.Right.MANAGE)
        && exchange.operation().onlyManagesPolicy().test(exchange);
  }
}
