package com.tidewell.tideq.gateway.actions;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.settings.Documents;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import com.tidewell.tideq.wide.WideCalls;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a line of JSON before and after each action that changes the cluster or its tenants, or
 * that can destroy messages or share them. The first is there in case the node stops between them.
 * An action is run only once that line has been written, and if its tenant has the budget for both.
 */
public final class Audit {
  private static final String POLICY = "Policy";

  /** The queue attributes that decide how long messages last, and who can reach them. */
  private static final List<String> ATTRIBUTES =
      List.of(
          "MessageRetentionPeriod",
          POLICY,
          "RedrivePolicy",
          "RedriveAllowPolicy",
          "SqsManagedSseEnabled",
          "KmsMasterKeyId");

  private static final Logger LOG = LoggerFactory.getLogger("audit");
  private static final int MAX_TEXT_CHARACTERS = 300;

  /** As much as a policy can hold, so that no grant can hide behind the cut. */
  private static final int MAX_GRANT_CHARACTERS = 8_192;

  /** What a line has beside its facts: the time, the thread and the outcome. */
  private static final int LINE_BYTES = 128;

  private static final long COUNT_PATIENCE_MILLIS = 1_000;
  private static final long LOG_PATIENCE_MILLIS = 2_000;

  /** Only these are ever written, so a secret that a later action takes cannot end up in a log. */
  private static final List<String> PARAMETERS =
      List.of(
          "QueueUrl",
          "QueueName",
          "SourceArn",
          "DestinationArn",
          "MessageId",
          "Label",
          "Name",
          "TopicArn",
          "SubscriptionArn",
          "Endpoint",
          "AttributeName",
          "name",
          "AccessKeyId",
          "Status",
          "Prefix",
          "issuer",
          "subject",
          "audience",
          "keysUrl",
          "role",
          "tenant",
          "accountId",
          "accessKey",
          "keyId",
          "prefix",
          "graceSeconds",
          "requestsPerSecond",
          "bytesPerSecond",
          "connections",
          "queues",
          "storedMb",
          "id",
          "peer",
          "endpoint",
          "rehearse",
          "keepGrantsOf",
          "barActive",
          "shard");

  private static final List<String> LISTS =
      List.of(
          "rights",
          "Rights",
          "goneNodes",
          "AWSAccountIds",
          "Actions",
          "AWSAccountId",
          "ActionName");

  /** An answer, and how many messages its queue held just before. */
  private record Counted(Result answer, long messages) implements Result {
    @Override
    public void write(Output out) {
      answer.write(out);
    }

    @Override
    public boolean isNone() {
      return answer.isNone();
    }
  }

  private Audit() {}

  static Action of(Operation.Audited which, Action action) {
    return switch (which) {
      case NEVER -> action;
      case ALWAYS -> of(action);
      case IF_IT_SETS_A_POLICY -> ifItSets(List.of(POLICY), action);
      case IF_IT_SETS_A_SAFEGUARD -> ifItSets(ATTRIBUTES, action);
    };
  }

  private static Action of(Action action) {
    return exchange -> {
      String facts = facts(exchange);
      exchange.chargeAudit(2L * (facts.length() + LINE_BYTES));
      return open(exchange, facts)
          .thenCompose(_ -> action.run(exchange))
          .whenComplete((answer, failure) ->
              write(
                  answer instanceof Counted counted
                      ? facts + ",\"messages\":" + counted.messages()
                      : facts,
                  outcome(failure)));
    };
  }

  /** Ends once the call's first line has been written. Throws if that was not even taken. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer covers every other end.
  private static CompletableFuture<Boolean> open(Exchange exchange, String facts) {
    var line = new AuditLine(line(facts, "started"), /* opensCall= */ true);
    LOG.info("{}", line);
    var written = line.written();
    if (written.isDone()) {
      requireWritten(written.join());
      return written;
    }
    var loop = exchange.backend().loop();
    var inTime = new CompletableFuture<Boolean>();
    var timer = loop.schedule(LOG_PATIENCE_MILLIS, () -> inTime.complete(false));
    written.thenAcceptAsync(inTime::complete, loop);
    return inTime.whenComplete((isWritten, _) -> {
      timer.cancel();
      requireWritten(isWritten);
      exchange.checkAge();
    });
  }

  private static void requireWritten(boolean isWritten) {
    if (!isWritten)
      throw SqsError.UNAVAILABLE.because(
          "The call must be audited, and this node cannot write its log. Nothing was done.");
  }

  /** Audits only the calls that set one of these queue attributes. */
  private static Action ifItSets(List<String> attributes, Action action) {
    var audited = of(action);
    return exchange ->
        (Collections.disjoint(attributes(exchange.params()).keySet(), attributes)
                ? action
                : audited)
            .run(exchange);
  }

  /**
   * Counts the messages that are about to be destroyed. A count that is slow or fails is left out.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  public static CompletableFuture<Result> withCount(
      Exchange exchange, Queue queue, Supplier<CompletableFuture<Result>> destroy) {
    var counted = new CompletableFuture<Optional<Reply.Counts>>();
    WideCalls.count(exchange.shards(), queue)
        .whenComplete((counts, _) -> counted.complete(Optional.ofNullable(counts)));
    exchange
        .context()
        .backend()
        .loop()
        .schedule(COUNT_PATIENCE_MILLIS, () -> counted.complete(Optional.empty()));
    return counted.thenCompose(counts ->
        destroy
            .get()
            .thenApply(answer ->
                counts
                    .<Result>map(held ->
                        new Counted(answer, held.visible() + held.inFlight() + held.delayed()))
                    .orElse(answer)));
  }

  /** For what only an answer shows. */
  public static void keyIssued(TenantKey key) {
    write(
        "\"action\":\"KeyIssued\",\"accessKey\":"
            + quote(key.id())
            + ",\"accountId\":"
            + quote(QueueName.accountId(key.account())),
        "ok");
  }

  /** A JSON string in printable ASCII, so that no text can start a line or drive a terminal. */
  static String quote(String text) {
    return quote(text, MAX_TEXT_CHARACTERS);
  }

  private static String quote(String text, int maxCharacters) {
    var quoted = new StringBuilder("\"");
    shorten(text, maxCharacters)
        .chars()
        .forEach(c -> {
          if (c < ' ' || c > '~' || c == '"' || c == '\\') {
            quoted.append("\\u").append(HexFormat.of().toHexDigits((char) c));
          } else {
            quoted.append((char) c);
          }
        });
    return quoted.append('"').toString();
  }

  /** The end is kept, since a URL or an ARN names its queue there. */
  private static String shorten(String text, int maxCharacters) {
    if (text.length() <= maxCharacters) return text;
    int half = maxCharacters / 2;
    return Ascii.truncate(text, half, "...") + text.substring(text.length() - half);
  }

  private static void write(String facts, String outcome) {
    LOG.info("{}", new AuditLine(line(facts, outcome), /* opensCall= */ false));
  }

  private static String line(String facts, String outcome) {
    return "{" + facts + ",\"outcome\":" + quote(outcome) + "}";
  }

  private static String facts(Exchange exchange) {
    var caller = exchange.caller();
    var facts = new StringBuilder("\"action\":").append(quote(exchange.action()));
    facts.append(",\"requestId\":").append(quote(exchange.requestId()));
    facts.append(",\"byKey\":").append(quote(caller.keyId()));
    facts.append(",\"from\":").append(quote(exchange.clientAddress()));
    exchange
        .context()
        .proxies()
        .clientBehind(exchange.clientAddress(), exchange.headers().getAll(Header.X_FORWARDED_FOR))
        .ifPresent(client -> add(facts, "forwardedFor", quote(client)));
    if (!caller.isAdmin()) {
      facts.append(",\"byTenant\":").append(quote(caller.tenantName()));
      facts.append(",\"path\":").append(quote(exchange.path()));
    }
    var params = exchange.params();
    for (String name : PARAMETERS) {
      if (params.has(name)) add(facts, name, quote(text(params, name)));
    }
    for (String name : LISTS) {
      if (params.has(name)) add(facts, name, quote(text(params, name), MAX_GRANT_CHARACTERS));
    }
    if (params.has("AttributeValue"))
      add(facts, "AttributeValue", quoteAttribute(text(params, "AttributeValue")));
    attributes(params)
        .forEach((name, value) -> {
          if (ATTRIBUTES.contains(name)) add(facts, name, quoteAttribute(value));
        });
    return facts.toString();
  }

  /** Only a document can grant anything. */
  private static String quoteAttribute(String value) {
    return Documents.isWellFormed(value) ? quote(value, MAX_GRANT_CHARACTERS) : quote(value);
  }

  private static void add(StringBuilder facts, String name, String quoted) {
    facts.append(',').append(quote(name)).append(':').append(quoted);
  }

  /** None if they cannot be read. The action then fails for the same reason. */
  private static Map<String, String> attributes(Params params) {
    try {
      return params.textMap("Attributes");
    } catch (SqsException _) {
      return Map.of();
    }
  }

  private static String text(Params params, String name) {
    try {
      return LISTS.contains(name)
          ? String.join(",", params.texts(name))
          : params.bytesOrEmpty(name).abridged(MAX_GRANT_CHARACTERS);
    } catch (SqsException _) {
      return "(invalid)";
    }
  }

  private static String outcome(@Nullable Throwable failure) {
    return failure == null ? "ok" : Refusals.errorOf(failure).code();
  }
}
