package com.tidewell.tideq.gateway.actions.admin;

import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.concurrent.CompletableFuture;

/** The admin actions on queues that a loss of the catalog has set aside. */
final class OrphanActions {
  private OrphanActions() {}

  static CompletableFuture<Result> list(Exchange exchange) {
    return exchange
        .admin()
        .orphans()
        .list()
        .thenApply(listing ->
            out -> {
              out.structures(
                  "orphans",
                  "orphan",
                  listing.orphans().stream().map(OrphanActions::orphan).toList());
              out.number("total", listing.total());
              out.numbers("silentShards", "shard", listing.silentShards());
            });
  }

  static CompletableFuture<Result> restore(Exchange exchange) {
    var params = exchange.params();
    String name = params.optionalText("name");
    if (name != null && !QueueName.isValid(name))
      throw Params.invalid("name", "It must be a name that CreateQueue takes.");
    String tenant = params.optionalText("tenant");
    if (tenant != null
        && exchange.invocation().isRetry()
        && exchange.backend().tenants().changedHandsLately(tenant))
      throw SqsError.REJECTED.because(
          "The name may have had another tenant when the call began. Make a new call.");
    return exchange
        .admin()
        .orphans()
        .restore(
            params.text("id"),
            tenant,
            name,
            chosen -> SettingsEditor.forOrphan(QueueName.isFifo(chosen)))
        .thenApply(queue ->
            out -> {
              out.text("accountId", QueueName.accountId(queue.account()));
              out.text("name", queue.name());
            });
  }

  static CompletableFuture<Result> delete(Exchange exchange) {
    String id = exchange.params().text("id");
    return exchange.admin().orphans().delete(id).thenApply(_ -> out -> out.text("id", id));
  }

  private static Result orphan(Orphans.Counted counted) {
    var orphan = counted.orphan();
    var owner = orphan.owner();
    var messages = counted.messages();
    return out -> {
      out.text("id", orphan.id());
      if (!orphan.tenant().isEmpty()) out.text("tenant", orphan.tenant());
      if (owner != null) {
        out.text("accountId", QueueName.accountId(owner.account()));
        out.text("name", owner.name());
      }
      out.bool("fifo", orphan.rules().fifo());
      out.number("retentionSeconds", orphan.rules().retentionSeconds());
      out.numbers("shards", "shard", orphan.parts().stream().map(Part::shard).toList());
      if (messages != null) out.number("messages", messages);
    };
  }
}
