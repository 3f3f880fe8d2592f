package com.tidewell.tideq.gateway.actions.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.actions.QueueAccess;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueAttributes;
import com.tidewell.tideq.gateway.settings.QueueEncryption;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.settings.RedrivePolicy;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reading and changing a queue's attributes, tags and permissions. */
public final class SettingsActions {

  private SettingsActions() {}

  static OnRoute<Result> getAttributes(Exchange exchange) {
    var names = exchange.params().texts("AttributeNames");
    return queue -> {
      var counts =
          QueueAttributes.needCounts(names)
              ? WideCalls.count(exchange.shards(), queue)
              : exchange.shards().confirmed(queue, Reply.Counts.NONE);
      var inForce =
          QueueAttributes.concernTopics(names)
              ? exchange.directory().whenTopicsFollow(queue)
              : completedFuture(queue);
      return counts.thenCombine(
          inForce.thenCompose(exchange.directory()::whenPartsFollow),
          (total, _) -> {
            var attributes =
                QueueAttributes.select(
                    names, queue, exchange.region(), total, exchange.backend().admin());
            return out -> out.textMap(MapShape.ATTRIBUTES, attributes);
          });
    };
  }

  static boolean getsOnlyThePolicy(Exchange exchange) {
    return exchange.params().texts("AttributeNames").equals(List.of(Policy.ATTRIBUTE));
  }

  static boolean setsOnlyThePolicy(Exchange exchange) {
    return exchange.params().textMap("Attributes").keySet().equals(Set.of(Policy.ATTRIBUTE));
  }

  static CompletableFuture<Result> setAttributes(Exchange exchange) {
    var name = exchange.ownQueueName();
    var attributes = exchange.params().textMap("Attributes");
    if (attributes.isEmpty()) throw Params.missing("Attributes");
    exchange.expectChange(name.name(), attributes.toString());
    return deadLetterRule(exchange, name, attributes)
        .thenCompose(rule -> checkAlias(exchange, attributes).thenApply(_ -> rule))
        .thenCompose(rule ->
            edit(
                exchange,
                attributes.toString(),
                (editor, current) ->
                    editor.set(attributes).replacing(current).deadLetter(rule.orElse(null))));
  }

  static CompletableFuture<Result> tag(Exchange exchange) {
    var tags = exchange.params().textMap("Tags");
    if (tags.isEmpty()) throw Params.missing("Tags");
    return edit(exchange, exchange.unlessUnique(tags), (editor, _) -> editor.tag(tags));
  }

  static CompletableFuture<Result> untag(Exchange exchange) {
    var keys = exchange.params().texts("TagKeys");
    if (keys.isEmpty()) throw Params.missing("TagKeys");
    return edit(exchange, exchange.unlessUnique(keys), (editor, _) -> editor.untag(keys));
  }

  static CompletableFuture<Result> listTags(Exchange exchange) {
    return Routes.owned(
        exchange,
        exchange.queueName(),
        queue ->
            exchange
                .shards()
                .confirmed(queue, out -> out.textMap(MapShape.TAGS, queue.settings().tags())));
  }

  static CompletableFuture<Result> addPermission(Exchange exchange) {
    String label = label(exchange);
    var accountIds = exchange.params().texts("AWSAccountIds");
    var actions = exchange.params().texts("Actions");
    if (accountIds.isEmpty()) throw Params.missing("AWSAccountIds");
    if (actions.isEmpty()) throw Params.missing("Actions");
    if (accountIds.stream().anyMatch(id -> QueueName.parseAccount(id) < 0))
      throw Params.invalid("AWSAccountIds", "Each must be twelve digits.");
    for (String action : actions) {
      if (Permission.named(action).isEmpty())
        throw Params.invalid("Actions", action + " cannot be granted to another account.");
    }
    var queue = exchange.queueName();
    String region = exchange.region();
    return edit(
        exchange,
        exchange.unlessUnique(List.of(label, accountIds, actions)),
        (editor, current) ->
            editor.set(Policy.adding(current, queue, region, label, accountIds, actions)));
  }

  static CompletableFuture<Result> removePermission(Exchange exchange) {
    String label = label(exchange);
    return edit(
        exchange,
        exchange.unlessUnique(label),
        (editor, current) -> editor.set(Policy.removing(current, label)));
  }

  /** Looks up the target of the RedrivePolicy that these attributes set, if they set one. */
  static CompletableFuture<Optional<Rules.DeadLetter>> deadLetterRule(
      Exchange exchange, QueueName source, Map<String, String> attributes) {
    var policy = RedrivePolicy.in(attributes, source);
    if (policy == null) return completedFuture(Optional.empty());
    exchange.checkPrefix(policy.target());
    // Its shard may be down, and that is no concern of this queue's.
    return exchange
        .directory()
        .entry(source.account(), policy.target().name())
        .thenApply(target -> target.orElseThrow(RedrivePolicy::noSuchTarget))
        .thenCompose(exchange.directory()::whenAllowPolicyHolds)
        .thenApply(target -> Optional.of(policy.rule(source, target)));
  }

  /** The details keep a change that has no ID from locking out different ones. */
  private static CompletableFuture<Result> edit(
      Exchange exchange,
      String details,
      BiFunction<SettingsEditor, QueueSettings, SettingsEditor> change) {
    var name = exchange.ownQueueName();
    return exchange
        .directory()
        .update(
            name.account(),
            name.name(),
            current -> {
              QueueAccess.checkOwner(exchange, current);
              return change.apply(new SettingsEditor(name, current), current).settings();
            },
            exchange.stamp(name.name(), details))
        .thenApply(_ -> Result.NONE);
  }

  public static String label(Exchange exchange) {
    String label = exchange.params().text("Label");
    if (!QueueName.isWord(label))
      throw Params.invalid(
          "Label", "It has from 1 to 80 letters, digits, hyphens and underscores.");
    return label;
  }

  /** Fails if the attributes name an alias that does not exist, which only a quorum can say. */
  public static CompletableFuture<?> checkAlias(Exchange exchange, Map<String, String> attributes) {
    var backend = exchange.context().backend();
    var tenants = backend.tenants();
    String alias = QueueEncryption.operatorsAliasIn(attributes);
    if (alias == null || tenants.masterKeyInUse(alias) != null)
      return CompletableFuture.completedFuture(true);
    return tenants
        .awaitCurrent(exchange.pinnedBytes())
        .thenRun(() -> {
          if (tenants.masterKeyInUse(alias) == null) throw QueueEncryption.noSuchAlias();
        });
  }
}
