package com.tidewell.tideq.gateway.actions.admin;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.Subscriptions;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The two ways in which a queue or topic is open to other accounts: grants and subscriptions. */
final class Sharing {
  private Sharing() {}

  /** Whether whoever gets that account's ID might inherit access. */
  static boolean favours(QueueSettings settings, long account) {
    return Policy.of(settings).favours(account)
        || QueueLink.in(settings).stream().anyMatch(link -> link.account() == account);
  }

  /** Their IDs. A grant to topics may have a pattern in place of one. */
  static SortedSet<String> partnersOf(long owner, QueueSettings settings) {
    var partners = new TreeSet<>(Policy.of(settings).grantees());
    Subscriptions.in(settings).flatMap(Sharing::parties).forEach(partners::add);
    partners.remove(QueueName.accountId(owner));
    return partners;
  }

  /** The owner and its topics lose nothing by it, as they need no grant. */
  static QueueSettings without(Set<String> partners, QueueSettings settings) {
    var ended =
        Subscriptions.in(settings)
            .filter(each -> parties(each).anyMatch(partners::contains))
            .toList();
    return Policy.withoutGrantsTo(
        partners, ended.isEmpty() ? settings : Subscriptions.removeAll(settings, ended));
  }

  private static Stream<String> parties(Subscription subscription) {
    return Stream.of(subscription.owner(), subscription.queue().account())
        .map(QueueName::accountId);
  }
}
