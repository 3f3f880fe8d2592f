package com.tidewell.tideq.gateway.actions.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.actions.QueueAccess;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.Subscriptions;
import com.tidewell.tideq.gateway.topic.TopicName;
import com.tidewell.tideq.gateway.topic.TopicName.SubscriptionArn;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Making, changing and ending a subscription. Each is a change of its topic's entry. */
final class SubscriptionActions {
  private static final String ARN = "SubscriptionArn";

  private SubscriptionActions() {}

  /** It needs no confirmation: the queue is the caller's, or its policy has allowed the topic. */
  static CompletableFuture<Result> subscribe(Exchange exchange) {
    var params = exchange.params();
    var topic = TopicActions.named(exchange, "TopicArn");
    if (!params.text("Protocol").equals("sqs"))
      throw SnsErrors.invalid("Protocol", SnsErrors.QUEUES_ONLY);
    var name = QueueName.fromArn(params.text("Endpoint"));
    if (name == null) throw SnsErrors.invalid("Endpoint", "It must be the ARN of a queue.");
    var attributes = params.textMap("Attributes");
    var wanted = Subscription.of(exchange.account(), name).with(attributes);
    String region = exchange.region();
    var details = List.of(name, attributes);
    exchange.expectChange(topic.arn(""), details.toString());
    return findQueue(exchange, topic, name)
        .thenCompose(queue ->
            findDeadLetterQueue(exchange, topic, attributes)
                .thenApply(other -> Stream.concat(Stream.of(queue), other.stream()).toList()))
        .thenCompose(queues ->
            TopicActions.edit(
                exchange,
                topic,
                details,
                current -> {
                  var existing = Subscriptions.ofQueue(current, name);
                  if (existing.isEmpty())
                    return Subscriptions.put(current, wanted.replacing(null), queues);
                  if (existing.get().has(attributes)) return current;
                  throw SnsErrors.invalid(
                      "Attributes", "Subscription already exists with different attributes");
                }))
        .thenApply(changed -> {
          // A retry may come after its subscription has ended, and must not make it again.
          var made =
              Subscriptions.ofQueue(changed.settings(), name)
                  .filter(found -> found.has(attributes))
                  .orElseThrow(() ->
                      SqsError.UNAVAILABLE.because(
                          "An earlier attempt subscribed the queue, but that subscription has been ended or changed since. List the topic's subscriptions."));
          return out -> out.text(ARN, made.arn(topic, region));
        });
  }

  /** As in SNS, it succeeds if there is no such subscription. No later one can have that ID. */
  static CompletableFuture<Result> unsubscribe(Exchange exchange) {
    var arn = arnIn(exchange);
    var ended =
        Routes.unchecked(
                exchange,
                arn.topic().entry(),
                route ->
                    exchange
                        .shards()
                        .confirmed(route, findToEnd(exchange, arn, route.settings()).isPresent()))
            .thenCompose(exists -> exists ? remove(exchange, arn) : completedFuture(Result.NONE));
    return TopicActions.orElseIfGone(ended, Result.NONE);
  }

  private static CompletableFuture<Result> remove(Exchange exchange, SubscriptionArn arn) {
    return TopicActions.update(
            exchange,
            arn.topic(),
            arn.id(),
            current ->
                findToEnd(exchange, arn, current)
                    .map(found -> Subscriptions.remove(current, found))
                    .orElse(current))
        .thenApply(_ -> Result.NONE);
  }

  static CompletableFuture<Result> getAttributes(Exchange exchange) {
    var arn = arnIn(exchange);
    return onSubscription(
        exchange,
        arn,
        route -> {
          var found =
              find(exchange, arn, route.settings()).orElseThrow(SubscriptionActions::notFound);
          return TopicBacklogs.of(exchange, route)
              .thenApply(backlogs -> {
                var attributes = found.report(arn.topic(), exchange.region());
                attributes.putAll(backlogs.of(found));
                return out -> out.textMap(MapShape.ATTRIBUTES, attributes);
              });
        });
  }

  static CompletableFuture<Result> setAttribute(Exchange exchange) {
    var arn = arnIn(exchange);
    var attribute = TopicActions.attributeIn(exchange.params());
    var details = List.of(arn.id(), attribute);
    exchange.expectChange(arn.topic().arn(""), details.toString());
    return onSubscription(
            exchange, arn, route -> completedFuture(findOwn(exchange, arn, route.settings())))
        .thenCompose(_ -> findDeadLetterQueue(exchange, arn.topic(), attribute))
        .thenCompose(queues ->
            TopicActions.update(
                exchange,
                arn.topic(),
                details,
                current -> {
                  var old = findOwn(exchange, arn, current);
                  var changed = old.with(attribute).replacing(old);
                  return Subscriptions.put(current, changed, queues);
                }))
        .thenApply(_ -> Result.NONE);
  }

  private static SubscriptionArn arnIn(Exchange exchange) {
    var arn = SubscriptionArn.parse(exchange.params().text(ARN));
    exchange.checkPrefix(arn.topic().entry());
    return arn;
  }

  /** Its answer must not tell a stranger whether the topic exists. */
  private static <T> CompletableFuture<T> onSubscription(
      Exchange exchange, SubscriptionArn arn, OnRoute<T> step) {
    return Refusals.replacingNotFound(
        Routes.unchecked(exchange, arn.topic().entry(), step), notFound());
  }

  /** The tenants at its two ends may see it and end it, even once their grant is withdrawn. */
  private static Optional<Subscription> find(
      Exchange exchange, SubscriptionArn arn, QueueSettings topic) {
    var found = Subscriptions.withId(topic, arn.id());
    if (found.isPresent()) {
      checkParty(exchange, arn.topic(), found.get().queue());
      QueueAccess.checkParty(exchange, topic, arn.topic().account());
    }
    return found;
  }

  /** Leaving is always allowed, so that no tenant can tie another's queue to its topic. */
  private static Optional<Subscription> findToEnd(
      Exchange exchange, SubscriptionArn arn, QueueSettings topic) {
    if (arn.topic().account() == exchange.account()) return find(exchange, arn, topic);
    var found = Subscriptions.withId(topic, arn.id());
    found.ifPresent(each -> checkParty(exchange, arn.topic(), each.queue()));
    return found;
  }

  private static Subscription findOwn(Exchange exchange, SubscriptionArn arn, QueueSettings topic) {
    var found = find(exchange, arn, topic).orElseThrow(SubscriptionActions::notFound);
    if (found.owner() == exchange.account()) return found;
    throw SqsError.SNS_AUTHORIZATION.because(
        "Only the account that made a subscription can change it.");
  }

  private static void checkParty(Exchange exchange, TopicName topic, QueueName queue) {
    if (queue.account() != exchange.account() && topic.account() != exchange.account())
      throw SqsError.SNS_AUTHORIZATION.because("Either the topic or the queue must be your own.");
    exchange.checkPrefix(queue);
  }

  private static CompletableFuture<List<Queue>> findDeadLetterQueue(
      Exchange exchange, TopicName topic, Map<String, String> attributes) {
    var name = Subscription.deadLetterQueueIn(attributes);
    return name == null
        ? completedFuture(List.of())
        : findQueue(exchange, topic, name).thenApply(List::of);
  }

  private static CompletableFuture<Queue> findQueue(
      Exchange exchange, TopicName topic, QueueName name) {
    checkParty(exchange, topic, name);
    if (QueueName.isFifo(name.name()) && !topic.isFifo())
      throw SnsErrors.invalid("Endpoint", "A FIFO queue can subscribe only to a FIFO topic.");
    boolean isOwn = name.account() == exchange.account();
    var refusal =
        isOwn
            ? SnsErrors.invalid("Endpoint", "There is no queue " + name.name() + ".")
            : SqsError.SNS_AUTHORIZATION.because(
                "There is no such queue, or its policy does not allow this topic.");
    return Refusals.replacingNotFound(
        Routes.unchecked(
            exchange,
            name,
            queue -> {
              if (!isOwn && !Audience.isAdmitted(topic, queue)) throw refusal;
              QueueAccess.checkStandingOf(exchange, queue.account());
              return exchange.shards().confirmed(queue, queue);
            }),
        refusal);
  }

  private static SqsException notFound() {
    return SqsError.SNS_NOT_FOUND.because("Subscription does not exist");
  }
}
