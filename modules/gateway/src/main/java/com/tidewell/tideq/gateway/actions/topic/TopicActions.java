package com.tidewell.tideq.gateway.actions.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.QueueAccess;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.actions.queue.SettingsActions;
import com.tidewell.tideq.gateway.settings.Documents;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.topic.TopicName;
import com.tidewell.tideq.gateway.topic.TopicSettings;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Creating, changing and deleting a topic. Its policy can let others do all but the first. */
final class TopicActions {
  /** An action whose result has no members. */
  private static final Result EMPTY = _ -> {};

  private TopicActions() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    var params = exchange.params();
    var topic = new TopicName(exchange.account(), params.text("Name"));
    var attributes = params.textMap("Attributes");
    if (!TopicName.isValid(topic.name())
        || topic.isFifo() != Boolean.parseBoolean(attributes.get(TopicSettings.FIFO)))
      throw SnsErrors.invalid(
          "Name",
          "It has from 1 to 256 letters, digits, hyphens and underscores, and ends with .fifo exactly if FifoTopic is true.");
    if (!params.bytesOrEmpty("DataProtectionPolicy").isEmpty())
      throw SnsErrors.invalid("DataProtectionPolicy", "Tideq does not enforce one.");
    var entry = topic.entry();
    exchange.checkPrefix(entry);
    var editing = new TopicSettings(topic);
    var tags = tagsIn(params);
    var settings = editing.editor(editing.set(editing.defaults(), attributes)).tag(tags).settings();
    var lacksTags = SqsError.UNAVAILABLE.because("The topic was deleted meanwhile. Try again.");
    Consumer<QueueSettings> checkSame =
        existing -> {
          if (!editing.has(existing, attributes))
            throw SnsErrors.invalid("Attributes", "Topic already exists with different attributes");
          // This leaves no note of a success, so a retry still adds them.
          if (!existing.tags().entrySet().containsAll(tags.entrySet())) throw lacksTags;
        };
    var stamp = exchange.stamp(entry.name(), exchange.unlessUnique(List.of(attributes, tags)));
    String arn = topic.arn(exchange.region());
    return SettingsActions.checkAlias(exchange, TopicSettings.keyIn(attributes))
        .thenCompose(_ ->
            exchange.directory().create(entry.account(), entry.name(), settings, checkSame, stamp))
        .exceptionallyCompose(failure ->
            lacksTags.equals(Refusals.unwrap(failure))
                ? Refusals.replacingNotFound(addTags(exchange, topic, tags), lacksTags)
                : failedFuture(failure))
        .exceptionallyCompose(failure ->
            failedFuture(
                Refusals.is(failure, Refusal.TOO_MANY_QUEUES)
                    ? SqsError.SNS_TOPIC_LIMIT.because(
                        "The tenant has reached its quota of queues, in which topics count.")
                    : failure))
        .thenApply(_ -> out -> out.text("TopicArn", arn));
  }

  private static CompletableFuture<Queue> addTags(
      Exchange exchange, TopicName topic, Map<String, String> tags) {
    var editing = new TopicSettings(topic);
    return update(
        exchange,
        topic,
        tags,
        current -> {
          QueueAccess.check(exchange, current, topic.account(), "TagResource");
          return editing.editor(current).tag(tags).settings();
        });
  }

  /** As in SNS, it succeeds if the caller has no such topic. */
  static CompletableFuture<Result> delete(Exchange exchange) {
    var topic = named(exchange, "TopicArn");
    var entry = topic.entry();
    exchange.expectChange(topic.arn(""), "");
    var allowed =
        Routes.permitted(exchange, entry, route -> exchange.shards().confirmed(route, true));
    return (topic.account() == exchange.account() ? orElseIfGone(allowed, false) : allowed)
        .thenCompose(_ ->
            orElseIfGone(
                exchange
                    .directory()
                    .delete(entry.account(), entry.name(), exchange.stamp(topic.arn(""), "")),
                false))
        .thenApply(_ -> Result.NONE);
  }

  static CompletableFuture<Result> getAttributes(Exchange exchange) {
    var topic = named(exchange, "TopicArn");
    return Routes.permitted(
        exchange,
        topic.entry(),
        route ->
            TopicBacklogs.of(exchange, route)
                .thenApply(backlogs -> {
                  var attributes =
                      new TopicSettings(topic).report(route.settings(), exchange.region());
                  attributes.putAll(backlogs.inAll());
                  return out -> out.textMap(MapShape.ATTRIBUTES, attributes);
                }));
  }

  static CompletableFuture<Result> setAttribute(Exchange exchange) {
    var topic = named(exchange, "TopicArn");
    var attribute = attributeIn(exchange.params());
    var editing = new TopicSettings(topic);
    return SettingsActions.checkAlias(exchange, TopicSettings.keyIn(attribute))
        .thenCompose(_ ->
            edit(
                exchange,
                topic,
                attribute,
                current ->
                    editing.editor(editing.set(current, attribute)).replacing(current).settings()))
        .thenApply(_ -> Result.NONE);
  }

  static boolean setsThePolicy(Exchange exchange) {
    return exchange.params().text("AttributeName").equals(Policy.ATTRIBUTE);
  }

  static CompletableFuture<Result> addPermission(Exchange exchange) {
    var topic = named(exchange, "TopicArn");
    String label = SettingsActions.label(exchange);
    var accounts = exchange.params().texts("AWSAccountId");
    var actions =
        exchange.params().texts("ActionName").stream().map(name -> "SNS:" + name).toList();
    String region = exchange.region();
    var editing = new TopicSettings(topic);
    return edit(
            exchange,
            topic,
            List.of(label, accounts, actions),
            current -> {
              var policy = Documents.parse(Policy.ATTRIBUTE, editing.policyOf(current, region));
              return editing.set(
                  current,
                  Policy.adding(policy, topic.arn(region), region, label, accounts, actions));
            })
        .thenApply(_ -> Result.NONE);
  }

  static CompletableFuture<Result> removePermission(Exchange exchange) {
    var topic = named(exchange, "TopicArn");
    String label = SettingsActions.label(exchange);
    var editing = new TopicSettings(topic);
    return edit(
            exchange,
            topic,
            label,
            current -> editing.set(current, Policy.removing(current, label)))
        .thenApply(_ -> Result.NONE);
  }

  static CompletableFuture<Result> tag(Exchange exchange) {
    var tags = tagsIn(exchange.params());
    if (tags.size() < exchange.params().structures("Tags").size())
      throw SnsErrors.invalid("Tags", "Duplicated keys are not allowed.");
    return retag(exchange, tags, editor -> editor.tag(tags));
  }

  static CompletableFuture<Result> untag(Exchange exchange) {
    var keys = exchange.params().texts("TagKeys");
    return retag(exchange, keys, editor -> editor.untag(keys));
  }

  static CompletableFuture<Result> listTags(Exchange exchange) {
    return onResource(
        Routes.permitted(
            exchange,
            named(exchange, "ResourceArn").entry(),
            route -> {
              var tags =
                  route.settings().tags().entrySet().stream()
                      .<Result>map(tag ->
                          out -> {
                            out.text("Key", tag.getKey());
                            out.text("Value", tag.getValue());
                          })
                      .toList();
              return exchange
                  .shards()
                  .confirmed(route, out -> out.structures("Tags", Output.MEMBER, tags));
            }));
  }

  /** A stranger is turned away before the call takes a turn among the owner's changes. */
  static CompletableFuture<Queue> edit(
      Exchange exchange, TopicName topic, Object details, UnaryOperator<QueueSettings> change) {
    exchange.expectChange(topic.arn(""), details.toString());
    var admitted =
        topic.account() == exchange.account()
            ? completedFuture(true)
            : Routes.permitted(exchange, topic.entry(), _ -> completedFuture(true));
    return admitted.thenCompose(_ ->
        update(
            exchange,
            topic,
            details,
            current -> {
              QueueAccess.check(exchange, current, topic.account(), exchange.action());
              return change.apply(current);
            }));
  }

  static CompletableFuture<Queue> update(
      Exchange exchange, TopicName topic, Object details, UnaryOperator<QueueSettings> change) {
    var stamp = exchange.stamp(topic.arn(""), details.toString());
    return exchange.directory().update(topic.account(), topic.entry().name(), change, stamp);
  }

  static TopicName named(Exchange exchange, String parameter) {
    var topic = TopicName.fromArn(parameter, exchange.params().text(parameter));
    exchange.checkPrefix(topic.entry());
    return topic;
  }

  static Map<String, String> attributeIn(Params params) {
    return Map.of(
        params.text("AttributeName"),
        Objects.requireNonNullElse(params.optionalText("AttributeValue"), ""));
  }

  static <T> CompletableFuture<T> orElseIfGone(CompletableFuture<T> step, T ifGone) {
    return step.exceptionallyCompose(
        failure -> Refusals.isNotFound(failure) ? completedFuture(ifGone) : failedFuture(failure));
  }

  private static CompletableFuture<Result> retag(
      Exchange exchange, Object details, UnaryOperator<SettingsEditor> change) {
    var topic = named(exchange, "ResourceArn");
    var editing = new TopicSettings(topic);
    return onResource(
        edit(exchange, topic, details, current -> change.apply(editing.editor(current)).settings())
            .thenApply(_ -> EMPTY));
  }

  private static CompletableFuture<Result> onResource(CompletableFuture<Result> action) {
    return Refusals.replacingNotFound(
        action, SqsError.SNS_RESOURCE_NOT_FOUND.because("Resource does not exist"));
  }

  private static SortedMap<String, String> tagsIn(Params params) {
    var tags = new TreeMap<String, String>();
    for (var tag : params.structures("Tags"))
      tags.put(tag.text("Key"), Objects.requireNonNullElse(tag.optionalText("Value"), ""));
    return tags;
  }
}
