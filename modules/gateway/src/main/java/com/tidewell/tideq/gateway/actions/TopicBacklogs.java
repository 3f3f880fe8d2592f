package com.tidewell.tideq.gateway.actions;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.api.topic.QueueLink;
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
record TopicBacklogs(Directory directory, Queue topic, Map<Part, Backlog> byQueue) {
  /** The shard's answer also confirms the route. */
  static CompletableFuture<TopicBacklogs> of(Exchange exchange, Queue topic) {
    return exchange
        .shards()
        .call(topic, topic.parts().getFirst(), new Call.ListBacklogs())
        .thenApply(reply ->
            new TopicBacklogs(
                exchange.context().backend().directory(),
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
    var queue = link == null ? null : directory.queueOf(link.part().subject());
    if (queue == null) shown.put("Obstacle", "deleted");
    else if (!Audience.isAdmitted(TopicName.of(topic), queue)) shown.put("Obstacle", "denied");
    else if (backlog != null && backlog.obstacle() != Backlog.Obstacle.NONE)
      shown.put("Obstacle", Ascii.toLowerCase(backlog.obstacle().name()));
    return shown;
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
