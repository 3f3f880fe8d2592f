package com.tidewell.tideq.gateway.actions.admin;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.federation.Issuer;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Operators make and delete roles. A role is a key whose secret nobody is given. */
final class RoleActions {
  private static final int MOST_OF_A_TENANT = 50;
  private static final Pattern NAME = Pattern.compile("[\\w+=,.@-]{1,64}");
  private static final Pattern CLAIM = Pattern.compile("[ -~]{1,512}");
  private static final int MOST_AUTHORITY_CHARACTERS = 8_192;

  private RoleActions() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    var role = role(exchange.params());
    var scope = TenantActions.scope(exchange.params());
    var traits = new TenantKey.Traits("", TenantKey.NEVER, role);
    return change(
            exchange,
            role.name(),
            traits + " " + scope,
            (tenant, keys) -> {
              var known = TenantKey.ofRole(role.name(), keys);
              if (known != null && known.traits().equals(traits) && known.scope().equals(scope))
                return keys;
              if (known != null)
                throw new RejectedException(
                    "The tenant has another role of that name. Delete it first.");
              if (keys.stream().filter(key -> key.traits().role() != null).count()
                  >= MOST_OF_A_TENANT)
                throw new RejectedException(
                    "A tenant can have " + MOST_OF_A_TENANT + " roles. Delete one first.");
              var key =
                  exchange
                      .context()
                      .vault()
                      .seal(Credentials.forRole(tenant.account()), scope, exchange.wallSeconds());
              return Stream.concat(keys.stream(), Stream.of(key.with(traits))).toList();
            })
        .thenApply(account -> {
          var made = TenantKey.ofRole(role.name(), exchange.backend().tenants().keysOf(account));
          if (made == null)
            throw RefusedException.withholding(
                new RejectedException("The role has been deleted since."));
          return TenantActions.show(made);
        });
  }

  static CompletableFuture<Result> delete(Exchange exchange) {
    String name = exchange.params().text("name");
    return change(
            exchange,
            name,
            "",
            (_, keys) -> {
              var known = TenantKey.ofRole(name, keys);
              if (known == null)
                throw new RejectedException("The tenant has no role of that name.");
              return keys.stream().filter(key -> !key.equals(known)).toList();
            })
        .thenApply(_ -> out -> out.text("name", name));
  }

  /** Gives the tenant's account. */
  private static CompletableFuture<Long> change(
      Exchange exchange, String role, String details, Tenants.KeyChange change) {
    String name = exchange.params().text("tenant");
    var tenants = exchange.backend().tenants();
    var stamp = exchange.stamp(name + " " + role, details);
    var named = tenants.withName(name);
    if (named == null) throw new RefusedException(Refusal.NO_SUCH_TENANT);
    if (exchange.invocation().isRetry() && tenants.changedHandsLately(name))
      throw new RejectedException(
          "The name may have had another tenant when the call began. Make a new call.");
    Tenants.KeyChange ofNamed =
        (tenant, keys) -> {
          if (!tenant.name().equals(name)) throw new RefusedException(Refusal.NO_SUCH_TENANT);
          return change.apply(tenant, keys);
        };
    return tenants
        .changeKeys(named.account(), exchange.caller().key(), ofNamed, /* issues= */ false, stamp)
        .thenApply(_ -> named.account());
  }

  private static Role role(Params params) {
    String name = params.text("name");
    if (!NAME.matcher(name).matches())
      throw Params.invalid("name", "It has from 1 to 64 letters, digits and marks of _+=,.@-");
    String subject = claim(params, "subject");
    if (subject.equals("*"))
      throw Params.invalid("subject", "A star alone would admit everyone whom the issuer knows.");
    String authority = Strings.nullToEmpty(params.optionalText("authority"));
    try {
      Preconditions.checkArgument(authority.length() <= MOST_AUTHORITY_CHARACTERS);
      if (!authority.isEmpty()) {
        var _ = Issuer.trusting(authority);
      }
    } catch (IllegalArgumentException _) {
      throw Params.invalid(
          "authority",
          "It must hold certificates in PEM, in at most "
              + MOST_AUTHORITY_CHARACTERS
              + " characters.");
    }
    boolean hasKeysUrl = params.has("keysUrl");
    return new Role(
        name,
        hasKeysUrl ? claim(params, "issuer") : url(params, "issuer"),
        subject,
        claim(params, "audience"),
        hasKeysUrl ? url(params, "keysUrl") : "",
        authority);
  }

  private static String claim(Params params, String member) {
    String text = params.text(member);
    if (!CLAIM.matcher(text).matches())
      throw Params.invalid(member, "It has from 1 to 512 printable ASCII characters.");
    return text;
  }

  private static String url(Params params, String member) {
    String url = claim(params, member);
    if (!Issuer.isSecure(url))
      throw Params.invalid(member, "It must be a URL with https, or on localhost.");
    return url;
  }
}
