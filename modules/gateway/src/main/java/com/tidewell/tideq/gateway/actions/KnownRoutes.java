package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Slice;
import org.jspecify.annotations.Nullable;

/** What this node's copy of the catalog says of a request's queue, with no wait. */
public final class KnownRoutes {
  private KnownRoutes() {}

  /** The route, if this node's copy gives it at once. */
  public static @Nullable Queue queue(Exchange exchange, QueueName name) {
    return exchange.backend().directory().known(name.account(), name.name());
  }

  /** The same for the queue that the request names, from its URL's bytes. */
  public static @Nullable QueueRoute route(Exchange exchange, Params parsed) {
    if (exchange.publishes()) {
      var topic = exchange.queueName(parsed);
      var entry = Slice.utf8(topic.name());
      return exchange
          .backend()
          .directory()
          .route(topic.account(), entry.array(), entry.start(), entry.end());
    }
    var name = exchange.context().workspace().otherText;
    long owner = QueueName.split(exchange.queueUrl(parsed), exchange.account(), name);
    // A topic has a route too, and no URL may lead to it.
    return owner < 0 || name.hasAt(0, Topics.MARK)
        ? null
        : exchange.backend().directory().route(owner, name.array(), name.start(), name.end());
  }

  /** Whether the call has been held up, and may have arrived when the name had another queue. */
  public static boolean mayBeOlderThan(Exchange exchange, QueueRoute route) {
    return isHeldUp(exchange) && mayBeOlderThan(exchange, route.queue());
  }

  public static boolean mayBeOlderThan(Exchange exchange, Queue queue) {
    var directory = exchange.backend().directory();
    return !exchange.onlyLooks()
        && (isHeldUp(exchange)
            ? directory.lastDeletion(queue.account(), queue.name()) != null
            : directory.wasReplacedAtOnceSince(queue, exchange.attempts().sinceRevision()));
  }

  private static boolean isHeldUp(Exchange exchange) {
    return exchange
        .backend()
        .loop()
        .clusterClock()
        .isOlderThan(exchange.arrivedMillis(), CallLimits.PROMPT_MILLIS);
  }
}
