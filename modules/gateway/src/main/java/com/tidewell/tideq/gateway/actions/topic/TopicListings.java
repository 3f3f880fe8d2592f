package com.tidewell.tideq.gateway.actions.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.actions.Turns;
import com.tidewell.tideq.gateway.actions.queue.QueueListings;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.Subscriptions;
import com.tidewell.tideq.gateway.topic.TopicName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Paged listings of topics and subscriptions. */
final class TopicListings {
  private static final int PAGE_SIZE = 100;
  private static final QueueName FIRST = new QueueName(0, "");

  /**
   * Where a page starts. It needs no MAC, since each listing shows only what its caller may see.
   */
  private record Place(QueueName topic, QueueName queue) {
    String toToken() {
      String text =
          String.join(
              ":",
              QueueName.accountId(topic.account()),
              topic.name(),
              QueueName.accountId(queue.account()),
              queue.name());
      return Base64.getUrlEncoder().encodeToString(text.getBytes(UTF_8));
    }

    static Place in(Exchange exchange) {
      String token = exchange.params().optionalText("NextToken");
      if (token == null || token.isEmpty()) return new Place(FIRST, FIRST);
      try {
        String[] fields = new String(Base64.getUrlDecoder().decode(token), UTF_8).split(":", 4);
        if (fields.length < 4) throw QueueListings.invalidToken();
        return new Place(
            new QueueName(Long.parseLong(fields[0]), fields[1]),
            new QueueName(Long.parseLong(fields[2]), fields[3]));
      } catch (IllegalArgumentException _) {
        throw QueueListings.invalidToken();
      }
    }
  }

  private record Item(Place place, Map<String, String> members) {}

  private TopicListings() {}

  /** Its token names the last topic shown, as the directory lists after a name. */
  static CompletableFuture<Result> topics(Exchange exchange) {
    String prefix = Topics.entryName(exchange.caller().scope().prefix());
    String region = exchange.region();
    return exchange
        .directory()
        .list(exchange.account(), prefix, Place.in(exchange).topic.name(), PAGE_SIZE + 1)
        .thenApply(topics -> {
          var items =
              topics.stream()
                  .limit(PAGE_SIZE)
                  .map(topic ->
                      new Item(
                          new Place(QueueName.of(topic), FIRST),
                          Map.of("TopicArn", TopicName.of(topic).arn(region))))
                  .toList();
          return page("Topics", items, topics.size() > PAGE_SIZE ? items.getLast().place : null);
        });
  }

  /** Those of the caller's queues, to any tenant's topics. */
  static CompletableFuture<Result> subscriptions(Exchange exchange) {
    var from = Place.in(exchange);
    return exchange
        .directory()
        .topicsDeliveringTo(
            exchange.account(), from.topic.account(), from.topic.name(), PAGE_SIZE + 1)
        .thenApply(topics ->
            pageOfSubscriptions(
                topics.stream().limit(PAGE_SIZE).flatMap(topic -> ofCaller(exchange, topic, from)),
                topics.size() > PAGE_SIZE
                    ? new Place(QueueName.of(topics.getLast()), FIRST)
                    : null));
  }

  static CompletableFuture<Result> subscriptionsOfTopic(Exchange exchange) {
    var from = Place.in(exchange);
    return Routes.permitted(
        exchange,
        TopicActions.named(exchange, "TopicArn").entry(),
        topic ->
            TopicBacklogs.of(exchange, topic)
                .thenCompose(backlogs ->
                    Turns.map(
                        exchange,
                        inScope(exchange, Subscriptions.from(topic.settings(), from.queue))
                            .limit(PAGE_SIZE + 1)
                            .toList(),
                        each -> item(exchange, topic, each, backlogs.of(each))))
                .thenApply(items -> pageOfSubscriptions(items.stream(), null)));
  }

  private static Stream<Item> ofCaller(Exchange exchange, Queue topic, Place from) {
    if (!exchange.caller().scope().covers(TopicName.of(topic).name())) return Stream.empty();
    String first = QueueName.of(topic).equals(from.topic) ? from.queue.name() : "";
    var own =
        Subscriptions.from(topic.settings(), new QueueName(exchange.account(), first))
            .takeWhile(each -> each.queue().account() == exchange.account());
    return inScope(exchange, own).map(each -> item(exchange, topic, each, Map.of()));
  }

  private static Stream<Subscription> inScope(Exchange exchange, Stream<Subscription> all) {
    return all.filter(each -> exchange.caller().scope().covers(each.queue().name()));
  }

  private static Item item(
      Exchange exchange, Queue topic, Subscription subscription, Map<String, String> more) {
    var members = new TreeMap<>(subscription.summary(TopicName.of(topic), exchange.region()));
    members.putAll(more);
    return new Item(new Place(QueueName.of(topic), subscription.queue()), members);
  }

  private static Result pageOfSubscriptions(Stream<Item> all, @Nullable Place afterAll) {
    var items = all.limit(PAGE_SIZE + 1).toList();
    return items.size() > PAGE_SIZE
        ? page("Subscriptions", items.subList(0, PAGE_SIZE), items.getLast().place)
        : page("Subscriptions", items, afterAll);
  }

  private static Result page(String name, List<Item> items, @Nullable Place next) {
    var shown = items.stream().<Result>map(item -> out -> item.members.forEach(out::text)).toList();
    return out -> {
      out.structures(name, Output.MEMBER, shown);
      if (next != null) out.text("NextToken", next.toToken());
    };
  }
}
