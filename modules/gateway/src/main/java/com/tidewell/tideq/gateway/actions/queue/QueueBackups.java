package com.tidewell.tideq.gateway.actions.queue;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.QueueAccess;
import com.tidewell.tideq.gateway.search.PayloadOpener;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/**
 * {@code ReadQueueBackup}: what one of the caller's queues held at an earlier time, for a client to
 * send again. The messages have no IDs or receipts. The first page only begins the reading.
 */
final class QueueBackups {
  private static final int MOST_TOKEN_CHARS = 100;

  private QueueBackups() {}

  static CompletableFuture<Result> read(Exchange exchange) {
    var params = exchange.params();
    var name = exchange.queueName();
    exchange.checkPrefix(name);
    if (name.account() != exchange.account()) throw QueueName.notFound();
    // It shows deleted messages too, which a worker's key must not.
    if (!exchange.caller().scope().rights().contains(Scope.Right.RECEIVE))
      throw SqsError.ACCESS_DENIED.because(
          "This action needs a key that may both manage and receive.");
    String time = params.optionalText("Time");
    boolean isBeforePurge = isBeforePurge(params);
    var queue =
        new SavedQueue(
            exchange.caller().tenantName(),
            name.account(),
            name.name(),
            isBeforePurge,
            time == null ? Long.MAX_VALUE : millisOf(time));
    String next = params.optionalText("NextToken");
    var token = next == null ? null : tokenOf(next);
    var backend = exchange.backend();
    return exchange
        .directory()
        .entry(name.account(), name.name())
        .thenCompose(now -> {
          now.ifPresent(live -> QueueAccess.check(exchange, live, Permission.RECEIVE.action()));
          return token == null
              ? CompletableFuture.completedFuture(
                  SavedQueue.Page.empty(SavedQueue.firstToken(backend.loop().wallMillis())))
              : backend.admin().readBackup(queue, token);
        })
        .thenApply(page -> answer(exchange, page));
  }

  private static Result answer(Exchange exchange, SavedQueue.Page page) {
    exchange.checkStanding();
    var found = page.found();
    var settings = found == null ? null : found.settings();

    var opener = new PayloadOpener(exchange.context().keyring(), exchange.context().ids());
    var messages = new ArrayList<Result>();
    for (var payload : page.payloads()) {
      try {
        messages.add(message(opener.open(payload)));
      } catch (SqsException _) {
        // It cannot be decrypted, and counts as lost. The others must not wait for it.
      }
    }
    long lost = page.lost() + page.payloads().size() - messages.size();
    return out -> {
      if (found != null) out.text("Time", Instant.ofEpochMilli(found.timeMillis()).toString());
      if (settings != null) out.structure("Attributes", attributes(settings));
      out.structures("Messages", "Message", messages);
      out.number("LostCount", lost);
      if (page.next().length() > 0)
        out.text("NextToken", Base64.getUrlEncoder().encodeToString(page.next().toArray()));
    };
  }

  /** Those that a queue needs to hold the messages as it did. */
  private static Result attributes(QueueSettings settings) {
    return out -> {
      out.text("VisibilityTimeout", Integer.toString(settings.visibilitySeconds()));
      out.text("MessageRetentionPeriod", Integer.toString(settings.rules().retentionSeconds()));
      out.optionalText("KmsMasterKeyId", settings.documents().get("KmsMasterKeyId"));
    };
  }

  private static Result message(PayloadOpener.Shown message) {
    return out -> {
      out.text("Body", message.body());
      if (!message.group().isEmpty()) out.text("MessageGroupId", message.group());
      if (!message.traceHeader().isEmpty()) out.text("AWSTraceHeader", message.traceHeader());
      out.structures(
          "MessageAttributes",
          "MessageAttribute",
          message.attributes().stream().map(QueueBackups::attribute).toList());
    };
  }

  private static Result attribute(PayloadOpener.Attribute attribute) {
    return out -> {
      out.text("Name", attribute.name());
      out.text("DataType", attribute.type());
      out.text(attribute.isBinary() ? "BinaryValue" : "StringValue", attribute.value());
    };
  }

  private static boolean isBeforePurge(Params params) {
    return switch (params.text("From")) {
      case "Cut" -> false;
      case "Purge" -> true;
      default -> throw Params.invalid("From", "It must be Cut or Purge.");
    };
  }

  private static long millisOf(String time) {
    try {
      return OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw Params.invalid("Time", "It must be like 2027-01-31T09:30:00Z.");
    }
  }

  private static Bytes tokenOf(String text) {
    try {
      if (text.length() <= MOST_TOKEN_CHARS) return Bytes.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      // It is refused below.
    }
    throw Params.invalid("NextToken", "It is not one of this action's.");
  }
}
