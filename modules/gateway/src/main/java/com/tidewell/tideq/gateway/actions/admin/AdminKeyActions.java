package com.tidewell.tideq.gateway.actions.admin;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Duty;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.gateway.actions.Audit;
import com.tidewell.tideq.gateway.actions.Doubt;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Issuing;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Rotates the admin key in two steps. The new key signs the second, so an answer that is lost can
 * never leave the operator without a key that works.
 */
final class AdminKeyActions {
  private AdminKeyActions() {}

  static CompletableFuture<Result> create(Exchange exchange) {
    var clear = Credentials.forAdmin();
    var key =
        exchange
            .context()
            .vault()
            .seal(clear, Scope.ALL, exchange.wallSeconds())
            .with(new TenantKey.Traits("", TenantKey.NEVER, null, duty(exchange)));
    return keys(exchange)
        .add(key, exchange.caller().key(), Issuing.stamp(exchange, ""))
        .thenApply(_ -> {
          Audit.keyIssued(key);
          return out -> {
            out.text("accessKey", clear.id());
            out.text("secretKey", clear.secret());
          };
        });
  }

  private static Duty duty(Exchange exchange) {
    String word = exchange.params().optionalText("role");
    var duty =
        word == null
            ? Duty.ALL
            : Stream.of(Duty.values())
                .filter(each -> wordFor(each).equals(word))
                .findAny()
                .orElseThrow(
                    () -> Params.invalid("role", "It must be watch, backup, tenants or all."));

    return duty;
  }

  static CompletableFuture<Result> revoke(Exchange exchange) {
    String id = exchange.params().text("accessKey");
    if (keys(exchange).known().stream()
        .noneMatch(key -> key.id().equals(id) && key.traits().duty() != Duty.ALL))
      throw Doubt.reply(
          Trace.foundIf(
              exchange.backend().tenants().traceOf(exchange.stamp(id, "")) != Trace.ABSENT),
          SqsError.REJECTED.because(
              "No admin key with a lesser role has that ID. One with the role all ends by a rotation."));
    return keys(exchange)
        .remove(id, exchange.caller().key(), exchange.stamp(id, ""))
        .thenApply(keys -> show(exchange, keys));
  }

  static CompletableFuture<Result> expireOthers(Exchange exchange) {
    long expiresSeconds = TenantActions.expirySeconds(exchange);
    return keys(exchange)
        .expireOthers(
            exchange.caller().key(),
            expiresSeconds,
            exchange.stamp(exchange.caller().key().id(), ""))
        .thenApply(keys -> show(exchange, keys));
  }

  static CompletableFuture<Result> list(Exchange exchange) {
    return keys(exchange).list().thenApply(keys -> show(exchange, keys));
  }

  private static Result show(Exchange exchange, List<TenantKey> stored) {
    var admins = exchange.context().admins();
    return out -> {
      out.text("foundingKey", admins.foundingKeyId());
      out.structures(
          "keys", "key", admins.orFounding(stored).stream().map(AdminKeyActions::show).toList());
    };
  }

  private static Result show(TenantKey key) {
    return out -> {
      TenantActions.life(key).write(out);
      out.text("role", wordFor(key.traits().duty()));
    };
  }

  private static String wordFor(Duty duty) {
    return Ascii.toLowerCase(duty.name());
  }

  private static AdminKeys keys(Exchange exchange) {
    return exchange.context().backend().tenants().adminKeys();
  }
}
