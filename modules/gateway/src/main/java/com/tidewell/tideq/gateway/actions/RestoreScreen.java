package com.tidewell.tideq.gateway.actions;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueEncryption;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a backup's queues to the version gate, and to their owners' will. No backup knows of a
 * later withdrawal, so a queue comes back shared only on the operator's word, and never with a
 * stranger. In a new cluster, resuming the partner is that word.
 *
 * @param formerHolders null unless the operator keeps grants: by account ID, the backup's tenants
 * @param barsActive whether a partner whose keys already work loses its grants all the same
 */
record RestoreScreen(
    ClusterVersion version,
    Predicate<String> hasKey,
    @Nullable Map<String, String> formerHolders,
    boolean barsActive)
    implements Backups.Screen {
  private static final int MOST_NAMED = 20;

  @Override
  public boolean favours(QueueSettings settings, long account) {
    return Sharing.favours(settings, account);
  }

  @Override
  public Backups.Screened admit(Queue saved, LongFunction<Optional<Tenant>> holders) {
    checkVersion(saved);
    var barred = Sharing.partnersOf(saved.account(), saved.settings());
    barred.removeIf(partner -> keeps(partner, holders));
    var remarks = new ArrayList<String>();
    if (!barred.isEmpty()) {
      remarks.add(
          "Its grants and subscriptions for %s are left out: %s."
              .formatted(
                  named(barred),
                  formerHolders == null || barsActive
                      ? "they may have been withdrawn"
                      : "the backup has no tenant with the ID, or another has taken it"));
    }
    var settings = Sharing.without(barred, saved.settings());
    var kept = Sharing.partnersOf(saved.account(), settings);
    if (barsActive && !kept.isEmpty())
      remarks.add(
          "It is shared with "
              + named(kept)
              + ". Have later withdrawals repeated before you resume them.");
    String alias = QueueEncryption.operatorsAliasIn(saved.settings().documents());
    if (alias != null && !hasKey.test(alias))
      remarks.add("It refuses sends until 'tideq encryption use' gives " + alias + " a key.");
    return new Backups.Screened(settings, String.join(" ", remarks));
  }

  private static String named(Set<String> partners) {
    return String.join(", ", Iterables.limit(partners, MOST_NAMED))
        + (partners.size() > MOST_NAMED ? " and others" : "");
  }

  private boolean keeps(String partner, LongFunction<Optional<Tenant>> holders) {
    if (formerHolders == null) return false;
    Long account = Longs.tryParse(partner);
    // A pattern is no one tenant's, but may match one that is active.
    if (account == null) return !barsActive;
    String former = formerHolders.get(partner);
    return former != null
        && holders.apply(account).stream()
            .allMatch(holder ->
                holder.name().equals(former)
                    && !(barsActive && holder.state() == Tenant.State.ACTIVE));
  }

  private void checkVersion(Queue saved) {
    if (!version.atLeast(ClusterVersion.V7)) {
      if (Topics.isTopic(saved.name()))
        throw new RejectedException("There are no topics yet. " + ClusterVersion.REMEDY);
      if (QueueEncryption.isAskedFor(saved.settings()))
        throw new RejectedException("Nothing is encrypted yet. " + ClusterVersion.REMEDY);
    }
    String policy = saved.settings().documents().get(Policy.ATTRIBUTE);
    if (policy == null) return;
    try {
      Policy.checkVersion(policy, QueueName.of(saved), version);
    } catch (SqsException _) {
      throw new RejectedException(
          "Not every node could enforce its policy. " + ClusterVersion.REMEDY);
    }
  }
}
