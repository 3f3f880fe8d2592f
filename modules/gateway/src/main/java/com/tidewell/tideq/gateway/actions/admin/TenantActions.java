package com.tidewell.tideq.gateway.actions.admin;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.tidewell.tideq.api.Lineage;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.gateway.actions.Audit;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Issuing;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What operators can do to tenants, their keys and their quotas. */
final class TenantActions {
  private static final int DEFAULT_GRACE_SECONDS = 3_600;
  private static final int USUAL_REMOVAL_SECONDS = 7 * 86_400;
  private static final int MOST_REMOVAL_SECONDS = 90 * 86_400;
  private static final int MAX_REQUESTS_PER_SECOND = 100_000_000;

  private TenantActions() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    String name = exchange.params().text("name");
    if (!QueueName.isWord(name))
      throw Params.invalid("name", "It has from 1 to 80 letters, digits, hyphens and underscores.");
    String accountId = exchange.params().optionalText("accountId");
    long account = accountId == null ? Credentials.newAccount() : QueueName.parseAccount(accountId);
    if (account <= 0)
      throw Params.invalid("accountId", "It must be twelve digits, not all of them zero.");
    var stamp = Issuing.stamp(exchange, name);
    var made = tenants(exchange).withName(name);
    if (made != null
        && (accountId == null || made.account() == account)
        && repeatsASuccess(exchange, stamp)) return addKey(exchange, made, Scope.ALL);
    return issue(
        exchange,
        account,
        Scope.ALL,
        key ->
            tenants(exchange)
                .create(
                    new Tenant(name, account),
                    key,
                    settings -> Sharing.favours(settings, account),
                    stamp));
  }

  /** Under an ID that may be a copy, the tenant could be that of another process. */
  private static boolean repeatsASuccess(Exchange exchange, @Nullable CallStamp stamp) {
    var call = exchange.invocation();
    return stamp != null
        && call.unique()
        && call.isRetry()
        && tenants(exchange).traceOf(stamp) != Trace.ABSENT;
  }

  static CompletableFuture<Result> list(Exchange exchange) {
    int max = exchange.params().integer("max", 1, Limits.MAX_PAGE_SIZE, Limits.MAX_PAGE_SIZE);
    return tenants(exchange)
        .list(Strings.nullToEmpty(exchange.params().optionalText("after")), max)
        .thenApply(page -> {
          var stored = exchange.backend().usage().storedBytes();
          var shown = page.stream().map(tenant -> withBytes(exchange, tenant, stored)).toList();
          return out -> out.structures("tenants", "tenant", shown);
        });
  }

  private static Result withBytes(Exchange exchange, Tenant tenant, Map<Long, Long> stored) {
    return out -> {
      show(exchange, tenant).write(out);

      out.number("storedBytes", stored.getOrDefault(tenant.account(), 0L));
    };
  }

  static CompletableFuture<Result> describe(Exchange exchange) {
    return tenants(exchange)
        .describe(exchange.params().text("name"))
        .thenApply(details ->
            out -> {
              withBytes(exchange, details.tenant(), exchange.backend().usage().storedBytes())
                  .write(out);
              out.number("queueCount", details.queues());
              out.structures(
                  "keys",
                  "key",
                  details.keys().stream()
                      .filter(key -> key.traits().role() == null)
                      .map(key -> withLastUse(exchange, key))
                      .toList());
              out.structures(
                  "roles",
                  "role",
                  details.keys().stream()
                      .filter(key -> key.traits().role() != null)
                      .map(key -> withLastUse(exchange, key))
                      .toList());
            });
  }

  static CompletableFuture<Result> suspend(Exchange exchange) {
    return update(exchange, "", tenant -> tenant.with(Tenant.State.SUSPENDED));
  }

  static CompletableFuture<Result> resume(Exchange exchange) {
    return update(exchange, "", tenant -> tenant.with(Tenant.State.ACTIVE));
  }

  static CompletableFuture<Result> remove(Exchange exchange) {
    String name = exchange.params().text("name");
    int grace =
        exchange.params().integer("graceSeconds", 0, MOST_REMOVAL_SECONDS, USUAL_REMOVAL_SECONDS);
    var removal =
        grace == 0
            ? tenants(exchange).remove(name, exchange.stamp(name, ""))
            : tenants(exchange).removeLater(name, grace, exchange.stamp(name, "in " + grace));
    return removal.thenApply(tenant -> show(exchange, tenant));
  }

  static CompletableFuture<Result> setQuotas(Exchange exchange) {
    var params = exchange.params();
    UnaryOperator<Quotas> change =
        old ->
            new Quotas(
                params.integer(
                    "requestsPerSecond", 1, MAX_REQUESTS_PER_SECOND, old.requestsPerSecond()),
                params.integer("connections", 1, Integer.MAX_VALUE, old.connections()),
                params.integer("queues", 0, Integer.MAX_VALUE, old.queues()),
                params.integer("storedMb", 0, Integer.MAX_VALUE, old.storedMb()),
                params.integer("bytesPerSecond", 0, Integer.MAX_VALUE, old.bytesPerSecond()));
    // A bad value is refused here, since the change itself must not throw.
    var asked = change.apply(Quotas.DEFAULT);
    String details = asked.toString();
    return update(exchange, details, tenant -> tenant.with(change.apply(tenant.quotas())));
  }

  static CompletableFuture<Result> createKey(Exchange exchange) {
    var scope = scope(exchange.params());
    return tenants(exchange)
        .describe(exchange.params().text("tenant"))
        .thenCompose(details -> addKey(exchange, details.tenant(), scope));
  }

  private static CompletableFuture<Result> addKey(Exchange exchange, Tenant tenant, Scope scope) {
    String name = tenant.name();
    return issue(
        exchange,
        tenant.account(),
        scope,
        key ->
            tenants(exchange)
                .addKey(key, owner -> owner.name().equals(name), Issuing.stamp(exchange, name)));
  }

  /** With no grace it is the remedy for a leak, and can end all that the old key has made. */
  static CompletableFuture<Result> rotateKey(Exchange exchange) {
    String oldId = exchange.params().text("accessKey");
    long expirySeconds = expirySeconds(exchange);
    var ending =
        new Tenants.Ending(
            oldId, expirySeconds, endsMadeKeys(exchange) && expirySeconds == TenantKey.AT_ONCE);
    // Another copy of the call may have removed the key.
    exchange.expectChange(oldId, "");
    var ended = new ArrayList<String>();
    return tenants(exchange)
        .find(oldId)
        .exceptionallyCompose(failure ->
            failedFuture(
                Refusals.is(failure, Refusal.NO_SUCH_KEY)
                    ? new RejectedException(
                        "There is no key "
                            + oldId
                            + ". If it has leaked, revoke it all the same, to end the keys that it made.")
                    : failure))
        .thenCompose(old ->
            issue(
                exchange,
                old.key().account(),
                old.key().scope(),
                key ->
                    tenants(exchange)
                        .rotateKey(key, ending, Issuing.stamp(exchange, oldId))
                        .thenAccept(ended::addAll)))
        .thenApply(issued -> withEndedKeys(issued, ended));
  }

  /**
   * With {@code orConfirm}, a key that this node saw revoked is no error, so every node is asked
   * again.
   */
  static CompletableFuture<Result> revokeKey(Exchange exchange) {
    String id = exchange.params().text("accessKey");
    boolean orConfirm = exchange.params().integer("orConfirm", 0, 1, 0) == 1;
    boolean endsMadeKeys = endsMadeKeys(exchange);
    return tenants(exchange)
        .revokeKey(id, endsMadeKeys, exchange.stamp(id, endsMadeKeys ? "made" : ""))
        .exceptionallyCompose(failure ->
            orConfirm
                    && Refusals.unwrap(failure) instanceof RejectedException
                    && tenants(exchange).known(id) == null
                    && tenants(exchange).revokedSeconds(id) != 0
                ? CompletableFuture.completedFuture(new Tenants.Revoked(null, List.of()))
                : CompletableFuture.failedFuture(failure))
        .thenApply(revoked -> {
          var key = revoked.key();
          if (key != null) return withEndedKeys(show(key), revoked.madeKeyIds());
          boolean mayHaveLeftKeys = endsMadeKeys && tenants(exchange).mayHaveForgottenMakers();
          return withEndedKeys(
              out -> {
                out.text("accessKey", id);
                if (mayHaveLeftKeys) out.bool("mayHaveLeftKeys", true);
              },
              revoked.madeKeyIds());
        });
  }

  private static boolean endsMadeKeys(Exchange exchange) {
    return exchange.params().integer("endMadeKeys", 0, 1, 0) == 1;
  }

  private static Result withEndedKeys(Result result, List<String> ids) {
    return out -> {
      result.write(out);
      out.texts("endedKeys", "key", ids);
    };
  }

  /** Of a key that the call rotates away. */
  static long expirySeconds(Exchange exchange) {
    int grace =
        exchange.params().integer("graceSeconds", 0, Integer.MAX_VALUE, DEFAULT_GRACE_SECONDS);
    return grace == 0 ? TenantKey.AT_ONCE : exchange.wallSeconds() + grace;
  }

  /** The one answer that holds a tenant's secret. */
  private static CompletableFuture<Result> issue(
      Exchange exchange,
      long account,
      Scope scope,
      Function<TenantKey, CompletableFuture<?>> store) {
    var clear = Credentials.forTenant(account);
    var key = exchange.context().vault().seal(clear, scope, exchange.wallSeconds());
    return store
        .apply(key)
        .thenApply(_ -> {
          Audit.keyIssued(key);
          return out -> {
            out.text("accessKey", clear.id());
            out.text("secretKey", clear.secret());
            out.text("accountId", QueueName.accountId(account));
          };
        });
  }

  static Scope scope(Params params) {
    return Issuing.scope(params, "rights", "prefix", Scope.ALL);
  }

  private static CompletableFuture<Result> update(
      Exchange exchange, String details, UnaryOperator<Tenant> change) {
    String name = exchange.params().text("name");
    return tenants(exchange)
        .update(name, change, exchange.stamp(name, details))
        .thenApply(tenant -> show(exchange, tenant));
  }

  private static Result show(Exchange exchange, Tenant tenant) {
    var grace = tenants(exchange).graceSecondsOf(tenant.account());
    return out -> {
      out.text("name", tenant.name());
      out.text("accountId", QueueName.accountId(tenant.account()));
      out.text("state", word(tenant.state()));
      grace.ifPresent(seconds -> out.number("destroyedInSeconds", seconds));
      out.bool("full", tenant.full());
      out.structure(
          "quotas",
          quotas -> {
            quotas.number("requestsPerSecond", tenant.quotas().requestsPerSecond());
            quotas.number("bytesPerSecond", tenant.quotas().bytesPerSecond());
            quotas.number("connections", tenant.quotas().connections());
            quotas.number("queues", tenant.quotas().queues());
            quotas.number("storedMb", tenant.quotas().storedMb());
          });
    };
  }

  private static Result withLastUse(Exchange exchange, TenantKey key) {
    var use = tenants(exchange).lastUse(key.id());
    return out -> {
      show(key).write(out);
      if (use != null) out.number("lastUsedSeconds", use.seconds());
    };
  }

  static Result show(TenantKey key) {
    return out -> {
      life(key).write(out);
      out.texts("rights", "right", Issuing.rightsOf(key.scope()));
      out.text("prefix", key.scope().prefix());
      out.bool("active", key.isActive());
      Lineage.makersOf(key).stream().findFirst().ifPresent(id -> out.text("madeBy", id));
      var role = key.traits().role();
      if (role != null) {
        out.text("name", role.name());
        out.text(
            "arn", "arn:aws:iam::" + QueueName.accountId(key.account()) + ":role/" + role.name());
        out.text("issuer", role.issuer());
        out.text("subject", role.subject());
        out.text("audience", role.audience());
      }
    };
  }

  static Result life(TenantKey key) {
    return out -> {
      out.text("accessKey", key.id());
      out.number("createdSeconds", key.createdSeconds());
      if (key.expiresSeconds() != TenantKey.NEVER)
        out.number("expiresSeconds", key.expiresSeconds());
    };
  }

  private static String word(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }

  private static Tenants tenants(Exchange exchange) {
    return exchange.context().backend().tenants();
  }
}
