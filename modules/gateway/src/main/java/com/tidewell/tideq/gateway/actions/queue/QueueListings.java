package com.tidewell.tideq.gateway.actions.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.message.Handles;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Paged listings of a tenant's queues. */
public final class QueueListings {
  private QueueListings() {}

  static CompletableFuture<Result> queues(Exchange exchange) {
    String prefix = Strings.nullToEmpty(exchange.params().optionalText("QueueNamePrefix"));
    if (prefix.length() > QueueName.MAX_LENGTH)
      throw Params.invalid("QueueNamePrefix", "It is longer than any queue's name.");
    var page = Page.read(exchange, exchange.account());
    var scope = exchange.caller().scope();
    if (Topics.isTopic(prefix) || (!scope.covers(prefix) && !scope.prefix().startsWith(prefix)))
      return completedFuture(_ -> {});
    return exchange
        .directory()
        .list(
            exchange.account(),
            scope.covers(prefix) ? prefix : scope.prefix(),
            page.afterName(),
            page.size() + 1)
        .thenApply(queues ->
            out -> {
              if (!queues.isEmpty()) page.write(out, "QueueUrls", queues);
            });
  }

  static OnRoute<Result> deadLetterSources(Exchange exchange) {
    var page = Page.read(exchange, exchange.queueName().account());
    return queue ->
        exchange
            .shards()
            .confirmed(queue, queue)
            .thenCompose(_ -> sourcesOf(exchange, queue, page.afterName(), page.size() + 1))
            .thenApply(sources -> out -> page.write(out, "queueUrls", sources));
  }

  /**
   * The queues within the key's prefix that send their dead letters to the target: all, or at least
   * {@code enough}. A change that adds or removes one is put in force first.
   */
  static CompletableFuture<List<Queue>> sourcesOf(
      Exchange exchange, Queue target, String afterName, int enough) {
    return listSources(exchange, target, afterName, enough)
        .thenCompose(found -> exchange.directory().whenSourcesFollow(target).thenApply(_ -> found));
  }

  private static CompletableFuture<List<Queue>> listSources(
      Exchange exchange, Queue target, String afterName, int enough) {
    return exchange
        .directory()
        .list(target.account(), exchange.caller().scope().prefix(), afterName, Limits.MAX_PAGE_SIZE)
        .thenCompose(queues -> {
          var found = queues.stream().filter(queue -> isSource(queue, target)).toList();
          if (found.size() >= enough || queues.size() < Limits.MAX_PAGE_SIZE)
            return completedFuture(found);
          return listSources(exchange, target, queues.getLast().name(), enough - found.size())
              .thenApply(more -> Stream.concat(found.stream(), more.stream()).toList());
        });
  }

  /** The fields of the request's page token, if it has one. */
  public static @Nullable Decoder token(Exchange exchange, Handles.Kind kind) {
    String token = exchange.params().optionalText("NextToken");
    if (token == null || token.isEmpty()) return null;
    var fields = exchange.context().handles().open(kind, token);
    if (fields == null) throw invalidToken();
    return fields;
  }

  public static SqsException invalidToken() {
    return Params.invalid("NextToken", "It does not come from this listing.");
  }

  /** By name, since a rule learns of its target's new subject only a little later. */
  private static boolean isSource(Queue queue, Queue target) {
    return queue.settings().deadLetterQueue().equals(target.name());
  }

  private record Page(Exchange exchange, long account, String baseUrl, String afterName, int size) {
    static Page read(Exchange exchange, long account) {
      int size =
          exchange.params().integer("MaxResults", 1, Limits.MAX_PAGE_SIZE, Limits.MAX_PAGE_SIZE);
      var token = token(exchange, Handles.Kind.QUEUE_PAGE);
      if (token != null && token.number() != account) throw invalidToken();
      return new Page(
          exchange, account, exchange.baseUrl(), token == null ? "" : token.text(), size);
    }

    /** A queue beyond the page's size shows that there is another page. */
    void write(Output out, String member, List<Queue> queues) {
      out.texts(
          member,
          "QueueUrl",
          queues.stream().limit(size).map(queue -> QueueName.of(queue).url(baseUrl)).toList());
      if (queues.size() <= size || !exchange.params().has("MaxResults")) return;
      String last = queues.get(size - 1).name();
      out.text(
          "NextToken",
          exchange
              .context()
              .handles()
              .seal(Handles.Kind.QUEUE_PAGE, token -> token.number(account).text(last)));
    }
  }
}
