package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.concurrent.CompletableFuture;

/** The one action of STS that is served. Tools call it to learn their account's ID. */
final class Identity {
  static final Row ROW =
      new Row(
          Operation.ofAws(
              Api.STS,
              "GetCallerIdentity",
              Needs.ANY,
              Effect.READS_NODE,
              Audited.NEVER,
              Memory.NONE),
          Identity::get);

  private Identity() {}

  /** The ARN is the whole account's, so that a policy can name it. */
  private static CompletableFuture<Result> get(Exchange exchange) {
    String account = QueueName.accountId(exchange.account());
    String arn = Policy.principal(exchange.region(), account);
    String keyId = exchange.caller().keyId();
    return CompletableFuture.completedFuture(out -> {
      out.text("Arn", arn);
      out.text("UserId", keyId);
      out.text("Account", account);
    });
  }
}
