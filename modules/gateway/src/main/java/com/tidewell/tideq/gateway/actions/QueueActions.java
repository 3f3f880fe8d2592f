package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.concurrent.CompletableFuture;

/** Creating, finding, purging and deleting a queue. */
final class QueueActions {
  private QueueActions() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    var params = exchange.params();
    var name = new QueueName(exchange.account(), params.text("QueueName"));
    var attributes = params.textMap("Attributes");
    boolean fifo = Boolean.parseBoolean(attributes.get("FifoQueue"));
    if (!QueueName.isValid(name.name()) || QueueName.isFifo(name.name()) != fifo) {
      throw Params.invalid(
          "QueueName",
          "A name has from 1 to 80 letters, digits, hyphens and underscores, and ends with .fifo exactly if FifoQueue is true.");
    }
    exchange.checkPrefix(name);
    var tags = params.textMap(params.has("tags") ? "tags" : "Tags");
    var editor = new SettingsEditor(name, SettingsEditor.defaults(fifo)).set(attributes).tag(tags);
    var result = urlOf(exchange, name);
    return SettingsActions.deadLetterRule(exchange, name, attributes)
        .thenCompose(rule ->
            exchange
                .directory()
                .create(
                    name.account(), name.name(), editor.deadLetter(rule.orElse(null)).settings()))
        .thenApply(queue -> {
          if (!new SettingsEditor(name, queue.settings())
              .set(attributes)
              .settings()
              .equals(queue.settings())) {
            throw SqsError.QUEUE_NAME_EXISTS.because(
                "A queue with this name exists already, and has different attributes.");
          }
          return result;
        });
  }

  static CompletableFuture<Result> getUrl(Exchange exchange) {
    String owner = exchange.params().optionalText("QueueOwnerAWSAccountId");
    long account =
        owner == null || owner.isEmpty() ? exchange.account() : QueueName.parseAccount(owner);
    if (account < 0) throw Params.invalid("QueueOwnerAWSAccountId", "It must be twelve digits.");
    var name = QueueName.existing(account, exchange.params().text("QueueName"));
    return Routes.shared(
        exchange,
        name,
        Permission.GET_URL,
        queue -> exchange.confirmed(queue, urlOf(exchange, name)));
  }

  /** A purge has a dedup key, so that a late retry of it cannot take newer sends. */
  static OnRoute<Result> purge(Exchange exchange) {
    return queue -> {
      var key = exchange.context().keys().purge(queue, exchange.invocation());
      return WideCalls.purge(exchange, queue, key).thenApply(_ -> Result.NONE);
    };
  }

  static CompletableFuture<Result> delete(Exchange exchange) {
    var name = exchange.ownQueueName();
    return exchange.directory().delete(name.account(), name.name()).thenApply(_ -> Result.NONE);
  }

  private static Result urlOf(Exchange exchange, QueueName name) {
    String url = name.url(exchange.baseUrl());
    return out -> out.text("QueueUrl", url);
  }
}
