package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a line of JSON before and after each action that changes the cluster or its tenants, or
 * that destroys messages. The first is there in case the node stops between them.
 */
final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger("audit");
  private static final int MAX_TEXT_CHARACTERS = 300;

  /** Only these are ever written, so a secret that a later action takes cannot end up in a log. */
  private static final List<String> PARAMETERS =
      List.of(
          "QueueUrl",
          "name",
          "tenant",
          "accountId",
          "accessKey",
          "rights",
          "prefix",
          "graceSeconds",
          "requestsPerSecond",
          "connections",
          "queues",
          "storedMb",
          "id",
          "peer",
          "endpoint",
          "shard",
          "goneNodes");

  private Audit() {}

  static Action of(Action action) {
    return exchange -> {
      String facts = facts(exchange);
      write(facts, "started");
      try {
        return action.run(exchange).whenComplete((_, failure) -> write(facts, outcome(failure)));
      } catch (RuntimeException failure) {
        write(facts, outcome(failure));
        throw failure;
      }
    };
  }

  /** For what only an answer shows. */
  static void keyIssued(TenantKey key) {
    write(
        "\"action\":\"KeyIssued\",\"accessKey\":"
            + quote(key.id())
            + ",\"accountId\":"
            + quote(QueueName.accountId(key.account())),
        "ok");
  }

  /** A JSON string in printable ASCII, so that no text can start a line or drive a terminal. */
  static String quote(String text) {
    var quoted = new StringBuilder("\"");
    text.chars()
        .limit(MAX_TEXT_CHARACTERS)
        .forEach(c -> {
          if (c < ' ' || c > '~' || c == '"' || c == '\\') {
            quoted.append("\\u").append(HexFormat.of().toHexDigits((char) c));
          } else {
            quoted.append((char) c);
          }
        });
    return quoted.append('"').toString();
  }

  private static void write(String facts, String outcome) {
    LOG.info("{}", "{" + facts + ",\"outcome\":" + quote(outcome) + "}");
  }

  private static String facts(Exchange exchange) {
    var caller = exchange.caller();
    var facts = new StringBuilder("\"action\":").append(quote(exchange.action()));
    facts.append(",\"requestId\":").append(quote(exchange.requestId()));
    facts.append(",\"byKey\":").append(quote(caller.keyId()));
    if (!caller.isAdmin()) {
      facts.append(",\"byTenant\":").append(quote(caller.tenantName()));
      facts.append(",\"path\":").append(quote(exchange.path()));
    }
    for (String name : PARAMETERS) {
      if (exchange.params().has(name))
        facts
            .append(',')
            .append(quote(name))
            .append(':')
            .append(quote(text(exchange.params(), name)));
    }
    return facts.toString();
  }

  private static String text(Params params, String name) {
    try {
      return name.equals("rights") || name.equals("goneNodes")
          ? String.join(",", params.texts(name))
          : params.bytesOrEmpty(name).toString();
    } catch (SqsException _) {
      return "(invalid)";
    }
  }

  private static String outcome(@Nullable Throwable failure) {
    if (failure == null) return "ok";
    return switch (Refusals.unwrap(failure)) {
      case SqsException known -> known.error().code();
      case RefusedException refused -> Refusals.explain(refused.refusal()).error().code();
      case RejectedException _ -> SqsError.REJECTED.code();
      default -> SqsError.INTERNAL_FAILURE.code();
    };
  }
}
