package com.tidewell.tideq.gateway.actions.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.tidewell.tideq.api.Lineage;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.gateway.actions.Audit;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Issuing;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a tenant can do to its own keys. It is IAM's only user.
 *
 * <p>Invariant: <b>no key gains by these actions.</b> It sees and changes only keys that allow no
 * more than it does, and those that it makes end no later than it was due to.
 */
final class OwnKeys {
  /** Keys are paid for by the operator's share of the catalog, which no tenant may fill. */
  private static final int MOST_SELF_MADE = 10;

  private static final String ID = "AccessKeyId";
  private static final String ACTIVE = "Active";
  private static final String INACTIVE = "Inactive";

  private OwnKeys() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    return create(exchange, exchange.caller().scope());
  }

  static CompletableFuture<Result> createLimited(Exchange exchange) {
    var scope = Issuing.scope(exchange.params(), "Rights", "Prefix", exchange.caller().scope());
    if (!exchange.caller().scope().includes(scope))
      throw SqsError.ACCESS_DENIED.because(
          "A new key can have no right and no queue that its maker lacks.");
    return create(exchange, scope);
  }

  private static CompletableFuture<Result> create(Exchange exchange, Scope scope) {
    checkCaller(exchange);
    var clear = Credentials.forTenant(exchange.account());
    var key =
        exchange
            .context()
            .vault()
            .seal(clear, scope, exchange.wallSeconds())
            .with(new TenantKey.Traits(exchange.caller().keyId(), TenantKey.NEVER, null));
    Tenants.KeyChange add =
        (_, keys) -> {
          if (keys.stream().anyMatch(each -> each.id().equals(key.id()))) return keys;
          var maker = asker(exchange, keys);
          if (keys.stream().filter(each -> !each.traits().madeBy().isEmpty()).count()
              >= MOST_SELF_MADE)
            throw SqsError.IAM_LIMIT_EXCEEDED.because(
                "A tenant can have "
                    + MOST_SELF_MADE
                    + " keys of its own making. Delete one first.");
          var made = Lineage.traced(key.expiringBy(maker.expiresSeconds()), keys);
          return Stream.concat(keys.stream(), Stream.of(made)).toList();
        };
    return tenants(exchange)
        .changeKeys(
            exchange.account(),
            exchange.caller().key(),
            add,
            /* issues= */ true,
            Issuing.stamp(exchange, ""))
        .thenApply(_ -> {
          Audit.keyIssued(key);
          return out ->
              out.structure(
                  "AccessKey",
                  members -> {
                    describe(exchange, key).write(members);
                    members.text("SecretAccessKey", clear.secret());
                  });
        });
  }

  static CompletableFuture<Result> update(Exchange exchange) {
    String status = exchange.params().text("Status");
    if (!status.equals(ACTIVE) && !status.equals(INACTIVE))
      throw Params.invalid("Status", "It must be Active or Inactive.");
    return change(
        exchange,
        status,
        key -> Stream.of(key.switched(status.equals(ACTIVE), exchange.wallSeconds())));
  }

  static CompletableFuture<Result> delete(Exchange exchange) {
    return change(exchange, "", _ -> Stream.empty());
  }

  private static CompletableFuture<Result> change(
      Exchange exchange, String details, Function<TenantKey, Stream<TenantKey>> replacement) {
    checkCaller(exchange);
    String id = exchange.params().text(ID);
    Tenants.KeyChange change =
        (_, keys) -> {
          var target = find(asker(exchange, keys), keys, id);
          return keys.stream()
              .flatMap(key -> key.equals(target) ? replacement.apply(key) : Stream.of(key))
              .map(key -> Lineage.traced(key, keys))
              .toList();
        };
    return tenants(exchange)
        .changeKeys(
            exchange.account(),
            exchange.caller().key(),
            change,
            /* issues= */ false,
            exchange.stamp(id, details))
        .thenApply(_ -> Result.NONE);
  }

  static CompletableFuture<Result> list(Exchange exchange) {
    checkCaller(exchange);
    int max = exchange.params().integer("MaxItems", 1, 1_000, 100);
    String after = Strings.nullToEmpty(exchange.params().optionalText("Marker"));
    var rest =
        tenants(exchange).keysOf(exchange.account()).stream()
            .filter(key -> isShownTo(exchange.caller().key(), key) && key.id().compareTo(after) > 0)
            .toList();
    var page = rest.stream().limit(max).map(key -> describe(exchange, key)).toList();
    return completedFuture(out -> {
      out.structures("AccessKeyMetadata", Output.MEMBER, page);
      out.bool("IsTruncated", rest.size() > max);
      if (rest.size() > max) out.text("Marker", rest.get(max - 1).id());
    });
  }

  static CompletableFuture<Result> getLastUse(Exchange exchange) {
    checkCaller(exchange);
    var key =
        find(
            exchange.caller().key(),
            tenants(exchange).keysOf(exchange.account()),
            exchange.params().text(ID));
    var use = tenants(exchange).lastUse(key.id());
    return completedFuture(out -> {
      out.text("UserName", exchange.caller().tenantName());
      out.structure(
          "AccessKeyLastUsed",
          members -> {
            if (use != null) members.text("LastUsedDate", date(use.seconds()));
            members.text("ServiceName", use == null ? "N/A" : use.service());
            members.text("Region", use == null ? "N/A" : use.region());
          });
    });
  }

  /** A key would outlast a session that could make one. */
  private static void checkCaller(Exchange exchange) {
    if (exchange.caller().key().traits().role() != null)
      throw SqsError.ACCESS_DENIED.because("A role's session cannot manage keys.").conclusively();
    String user = exchange.params().optionalText("UserName");
    if (user != null && !user.equals(exchange.caller().tenantName()))
      throw SqsError.IAM_NO_SUCH_ENTITY.because(
          "The only user is " + exchange.caller().tenantName() + ", the tenant itself.");
  }

  /** The caller's key as the catalog has it now. */
  private static TenantKey asker(Exchange exchange, List<TenantKey> keys) {
    return keys.stream()
        .filter(
            key -> key.id().equals(exchange.caller().keyId()) && key.worksAt(exchange.wallMillis()))
        .findAny()
        .orElseThrow(() -> new RefusedException(Refusal.NO_SUCH_KEY));
  }

  private static TenantKey find(TenantKey asker, List<TenantKey> keys, String id) {
    return keys.stream()
        .filter(key -> key.id().equals(id) && isShownTo(asker, key))
        .findAny()
        .orElseThrow(() ->
            SqsError.IAM_NO_SUCH_ENTITY.because(
                "The tenant has no such key, or it allows more than the caller's."));
  }

  /** A key that is being rotated away must not lock out its successor. */
  private static boolean isShownTo(TenantKey asker, TenantKey key) {
    return key.traits().role() == null
        && asker.scope().includes(key.scope())
        && key.expiresSeconds() <= asker.expiresSeconds();
  }

  /** IAM has the first four members, and SDKs skip the others. */
  private static Result describe(Exchange exchange, TenantKey key) {
    return out -> {
      out.text("UserName", exchange.caller().tenantName());
      out.text(ID, key.id());
      out.text("Status", key.isActive() ? ACTIVE : INACTIVE);
      out.text("CreateDate", date(key.createdSeconds()));
      out.text("Rights", String.join(",", Issuing.rightsOf(key.scope())));
      out.text("Prefix", key.scope().prefix());
      if (key.expiresSeconds() != TenantKey.NEVER)
        out.text("Expiration", date(key.expiresSeconds()));
    };
  }

  private static String date(long seconds) {
    return Instant.ofEpochSecond(seconds).toString();
  }

  private static Tenants tenants(Exchange exchange) {
    return exchange.backend().tenants();
  }
}
