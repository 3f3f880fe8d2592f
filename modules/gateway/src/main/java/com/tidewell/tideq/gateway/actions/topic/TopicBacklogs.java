package com.tidewell.tideq.gateway.actions.topic;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.TopicName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** What waits in a topic, in the attributes that Tideq adds to those of SNS. */
record TopicBacklogs(Backend backend, Queue topic, Map<Part, Backlog> byQueue) {
  /** The shard's answer also confirms the route. */
  static CompletableFuture<TopicBacklogs> of(Exchange exchange, Queue topic) {
    return exchange
        .shards()
        .call(topic, topic.parts().getFirst(), new Call.ListBacklogs())
        .thenApply(reply ->
            new TopicBacklogs(
                exchange.backend(),
                topic,
                reply.backlogs().stream().collect(Collectors.toMap(Backlog::queue, each -> each))));
  }

  SortedMap<String, String> inAll() {
    return describe(byQueue.values());
  }

  SortedMap<String, String> of(Subscription subscription) {
    var link =
        QueueLink.find(
            topic.settings(), subscription.queue().account(), subscription.queue().name());
    var backlog = link == null ? null : byQueue.get(link.part());
    var shown = describe(backlog == null ? List.of() : List.of(backlog));
    var queue = link == null ? null : backend.directory().queueOf(link);
    if (queue == null) shown.put("Obstacle", "deleted");
    else if (!Audience.isAdmitted(TopicName.of(topic), queue)) shown.put("Obstacle", "denied");
    else if (isSuspended(queue.account())) shown.put("Obstacle", "suspended");
    else if (backlog != null && backlog.obstacle() != Backlog.Obstacle.NONE)
      shown.put("Obstacle", Ascii.toLowerCase(backlog.obstacle().name()));
    return shown;
  }

  private boolean isSuspended(long account) {
    var tenant = backend.tenants().withAccount(account);
    return tenant != null && tenant.state() == Tenant.State.SUSPENDED;
  }

  private static SortedMap<String, String> describe(Collection<Backlog> backlogs) {
    long messages = backlogs.stream().mapToLong(Backlog::messages).sum();
    long oldestMillis = backlogs.stream().mapToLong(Backlog::oldestAgeMillis).max().orElse(0);
    return new TreeMap<>(
        Map.of(
            "MessagesWaiting",
            Long.toString(messages),
            "OldestWaitingSeconds",
            Long.toString(oldestMillis / 1000)));
  }
}
