package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.Tables;
import java.util.Optional;
import java.util.function.Predicate;

/** What a tenant, created or restored, would inherit from the last one with its account. */
final class Legacies {
  private Legacies() {}

  /** Why it cannot have the account yet. A tenant of the same name may keep its grants. */
  static Optional<String> of(Tenant tenant, Tables tables, Predicate<QueueSettings> grantsIt) {
    if (!tables.queuesOf(tenant.account(), "").isEmpty())
      return Optional.of(
          "The queues of the account's last tenant are still being deleted. Try again later.");
    var last = tables.accounts.get(tenant.account());
    if (last == null || last.name().equals(tenant.name())) return Optional.empty();
    if (tables.deletedParts.sorted().values().stream()
        .anyMatch(part -> part.account() == tenant.account()))
      return Optional.of(
          "The queues of the account's last tenant are still being deleted and billed. Try again later.");
    return tables.queues.sorted().values().stream()
        .map(QueueEntry::queue)
        .filter(queue -> grantsIt.test(queue.settings()))
        .findFirst()
        .map(queue ->
            "The queue %s of account %012d still grants access to this account's last tenant. Have that withdrawn, or use another account ID."
                .formatted(queue.name(), queue.account()));
  }
}
