package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A topic's subscriptions, which are documents of its entry. So they change as a queue's settings
 * do, and its shard refuses a publish that was addressed under an older set.
 */
public final class Subscriptions {
  private static final int MAX_PER_TOPIC = 2_000;
  private static final int MAX_FILTER_CHARACTERS = 256 << 10;

  private Subscriptions() {}

  public static int count(QueueSettings topic) {
    return Topics.subscriptions(topic).size();
  }

  public static Stream<Subscription> in(QueueSettings topic) {
    return from(topic, new QueueName(0, ""));
  }

  /** In the order of their queues, from that one on. */
  public static Stream<Subscription> from(QueueSettings topic, QueueName first) {
    return Topics.subscriptions(topic).tailMap(key(first)).entrySet().stream()
        .map(Subscriptions::parse);
  }

  public static Optional<Subscription> ofQueue(QueueSettings topic, QueueName queue) {
    return Optional.ofNullable(topic.documents().get(key(queue)))
        .map(document -> Subscription.fromDocument(queue, document));
  }

  public static Optional<Subscription> withId(QueueSettings topic, String id) {
    return Topics.subscriptions(topic).entrySet().stream()
        .filter(document -> document.getValue().startsWith(id))
        .findFirst()
        .map(Subscriptions::parse)
        .filter(found -> found.id().equals(id));
  }

  /** Adds or replaces one. The queues are those that it names and the topic may not know yet. */
  public static QueueSettings put(
      QueueSettings topic, Subscription subscription, List<Queue> queues) {
    var changed =
        topic.with(draft -> {
          draft.documents.put(key(subscription.queue()), subscription.toDocument());
          for (var queue : queues) {
            if (QueueLink.find(topic, queue.account(), queue.name()) == null)
              QueueLink.to(queue).putInto(draft);
          }
        });
    var all = in(changed).toList();
    if (all.size() > MAX_PER_TOPIC)
      throw SqsError.SNS_SUBSCRIPTION_LIMIT.because(
          "A topic may have at most " + MAX_PER_TOPIC + " subscriptions.");
    if (all.stream().mapToInt(Subscription::filterLength).sum() > MAX_FILTER_CHARACTERS)
      throw SqsError.SNS_FILTER_LIMIT.because(
          "A topic's filters may have " + MAX_FILTER_CHARACTERS + " characters in all.");
    return withoutUnusedLinks(changed, all);
  }

  public static QueueSettings remove(QueueSettings topic, Subscription subscription) {
    return removeAll(topic, List.of(subscription));
  }

  public static QueueSettings removeAll(QueueSettings topic, List<Subscription> ended) {
    var changed =
        topic.with(draft -> ended.forEach(each -> draft.documents.remove(key(each.queue()))));
    return withoutUnusedLinks(changed, in(changed).toList());
  }

  private static QueueSettings withoutUnusedLinks(QueueSettings topic, List<Subscription> all) {
    var used =
        all.stream()
            .flatMap(each ->
                Stream.concat(Stream.of(each.queue()), Stream.ofNullable(each.deadLetterQueue())))
            .collect(Collectors.toSet());
    var unused =
        QueueLink.in(topic).stream()
            .filter(link -> !used.contains(new QueueName(link.account(), link.name())))
            .toList();
    return unused.isEmpty()
        ? topic
        : topic.with(draft -> unused.forEach(link -> link.removeFrom(draft)));
  }

  private static String key(QueueName queue) {
    return Topics.SUBSCRIPTION_KEY + QueueName.accountId(queue.account()) + ":" + queue.name();
  }

  private static Subscription parse(Map.Entry<String, String> document) {
    String[] key = document.getKey().split(":", 3);
    return Subscription.fromDocument(
        new QueueName(Long.parseLong(key[1]), key[2]), document.getValue());
  }
}
