package com.tidewell.tideq.gateway.actions.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.federation.IdentityToken;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The actions of STS. */
final class Sessions {
  private static final Pattern ROLE_ARN =
      Pattern.compile("arn:([\\w-]{1,20}):iam::(\\d{12}):role/(?:.*/)?([^/]{1,64})");
  private static final Pattern SESSION_NAME = Pattern.compile("[\\w+=,.@-]{2,64}");
  private static final int LEAST_SECONDS = 900;
  private static final int USUAL_SECONDS = 3_600;
  private static final int MOST_SECONDS = 43_200;

  private Sessions() {}

  /** The ARN is the whole account's, so that a policy can name it. */
  static CompletableFuture<Result> getIdentity(Exchange exchange) {
    String account = QueueName.accountId(exchange.account());
    String arn = Policy.principal(exchange.region(), account);
    String keyId = exchange.caller().keyId();
    return completedFuture(out -> {
      out.text("Arn", arn);
      out.text("UserId", keyId);
      out.text("Account", account);
    });
  }

  /**
   * It goes by this node's copy, so that sessions are renewed while the catalog has no majority.
   */
  static CompletableFuture<Result> assumeRole(Exchange exchange) {
    var params = exchange.params();
    var arn = ROLE_ARN.matcher(params.text("RoleArn"));
    if (!arn.matches())
      throw Params.invalid("RoleArn", "It must look like arn:aws:iam::123456789012:role/NAME.");
    String name = params.text("RoleSessionName");
    if (!SESSION_NAME.matcher(name).matches())
      throw Params.invalid(
          "RoleSessionName", "It has from 2 to 64 letters, digits and marks of _+=,.@-");
    if (params.has("Policy") || params.has("PolicyArns"))
      throw Params.invalid(
          "Policy",
          "A session has just its role's rights. Ask the operator for a role with fewer.");
    int seconds = params.integer("DurationSeconds", LEAST_SECONDS, MOST_SECONDS, USUAL_SECONDS);
    var token = IdentityToken.parse(params.text("WebIdentityToken"));
    var loop = exchange.backend().loop();
    long account = Long.parseLong(arn.group(2));
    String assumed =
        "arn:%s:sts::%s:assumed-role/%s/%s"
            .formatted(arn.group(1), arn.group(2), arn.group(3), name);
    return findRole(exchange, account, arn.group(3))
        .thenCompose(key -> {
          var role = key == null ? null : key.traits().role();
          if (key == null || role == null || !token.claims(role))
            throw SqsError.STS_REJECTED_CLAIM.because(
                "There is no such role, or it does not trust the token's issuer, subject and audience.");
          return exchange
              .context()
              .issuers()
              .verify(token, role, account, exchange.wallMillis(), loop.nowMillis(), loop)
              .thenApply(_ -> {
                var session = begin(exchange, key, seconds);
                return out -> {
                  out.structure("Credentials", session);
                  out.structure(
                      "AssumedRoleUser",
                      user -> {
                        user.text("AssumedRoleId", key.id() + ":" + name);
                        user.text("Arn", assumed);
                      });
                  out.text("SubjectFromWebIdentityToken", token.subject());
                  out.text("Provider", role.issuer());
                  out.text("Audience", role.audience());
                };
              });
        });
  }

  /** Only a quorum can say that there is none. */
  private static CompletableFuture<@Nullable TenantKey> findRole(
      Exchange exchange, long account, String name) {
    var tenants = exchange.backend().tenants();
    var known = TenantKey.ofRole(name, tenants.keysOf(account));
    return known != null
        ? completedFuture(known)
        : tenants
            .awaitCurrent(exchange.pinnedBytes())
            .thenApply(_ -> TenantKey.ofRole(name, tenants.keysOf(account)));
  }

  private static Result begin(Exchange exchange, TenantKey key, int seconds) {
    var access = exchange.backend().tenants().known(key.id());
    if (access == null
        || !access.key().worksAt(exchange.wallMillis())
        || access.tenant().state() != Tenant.State.ACTIVE)
      throw SqsError.ACCESS_DENIED.because("The role has ended, or its tenant is suspended.");
    String roleSecret = exchange.context().vault().open(key);
    var session = Session.begin(key.id(), roleSecret, exchange.wallSeconds() + seconds);
    return out -> {
      out.text("AccessKeyId", session.accessKey());
      out.text("SecretAccessKey", session.secret(roleSecret));
      out.text("SessionToken", session.token(roleSecret));
      out.text("Expiration", Instant.ofEpochSecond(session.endSeconds()).toString());
    };
  }
}
