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
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a backup's queues to the version gate, and to their owners' will. No backup knows of a
 * later withdrawal, so a queue comes back shared only on the operator's word, and never with a
 * stranger.
 *
 * @param formerHolders null unless the operator keeps grants: by account ID, the backup's tenants
 */
record RestoreScreen(
    ClusterVersion version, Predicate<String> hasKey, @Nullable Map<String, String> formerHolders)
    implements Backups.Screen {
  private static final int MOST_NAMED = 20;

  @Override
  public boolean favours(QueueSettings settings, long account) {
    return Sharing.favours(settings, account);
  }

  @Override
  public Backups.Screened admit(Queue saved, LongFunction<Optional<Tenant>> holders) {
    checkVersion(saved);
    var barred = Sharing.partnersOf(saved);
    barred.removeIf(partner -> keeps(partner, holders));
    var remarks = new ArrayList<String>();
    if (!barred.isEmpty()) {
      remarks.add(
          "Its grants and subscriptions for %s%s are left out: %s."
              .formatted(
                  String.join(", ", Iterables.limit(barred, MOST_NAMED)),
                  barred.size() > MOST_NAMED ? " and others" : "",
                  formerHolders == null
                      ? "they may have been withdrawn"
                      : "another tenant has taken the ID"));
    }
    String alias = QueueEncryption.operatorsAliasIn(saved.settings().documents());
    if (alias != null && !hasKey.test(alias))
      remarks.add("It refuses sends until 'tideq encryption use' gives " + alias + " a key.");
    return new Backups.Screened(
        Sharing.without(barred, saved.settings()), String.join(" ", remarks));
  }

  private boolean keeps(String partner, LongFunction<Optional<Tenant>> holders) {
    if (formerHolders == null) return false;
    var holder = Optional.ofNullable(Longs.tryParse(partner)).flatMap(holders::apply);
    return holder.isEmpty() || holder.get().name().equals(formerHolders.get(partner));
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
