package com.tidewell.tideq.gateway.actions.admin;

import com.google.common.primitives.Longs;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.gateway.policy.Glob;
import com.tidewell.tideq.gateway.settings.QueueEncryption;
import com.tidewell.tideq.gateway.settings.QueueName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
    Predicate<String> hasKey, @Nullable Map<String, String> formerHolders, boolean barsActive)
    implements Backups.Screen {

  @Override
  public boolean favours(QueueSettings settings, long account) {
    return Sharing.favours(settings, account);
  }

  @Override
  public Backups.Screened admit(Queue saved, Map<Long, Tenant> holders) {
    return screen(saved, Sharing.partnersOf(saved.account(), saved.settings()), holders);
  }

  @Override
  public Optional<Backups.Screened> readmit(
      Queue saved, QueueSettings restored, Map<Long, Tenant> holders) {
    // The queue may be in use by now, and a suspension is no word to share it.
    if (barsActive) return Optional.empty();
    var leftOut = Sharing.partnersOf(saved.account(), saved.settings());
    leftOut.removeAll(Sharing.partnersOf(saved.account(), restored));
    return leftOut.stream().anyMatch(partner -> keeps(partner, saved, holders))
            && Sharing.without(leftOut, saved.settings()).equals(restored)
        ? Optional.of(screen(saved, leftOut, holders))
        : Optional.empty();
  }

  private Backups.Screened screen(Queue saved, Set<String> inQuestion, Map<Long, Tenant> holders) {
    var barred = new TreeSet<>(inQuestion);
    barred.removeIf(partner -> keeps(partner, saved, holders));
    var remarks = new ArrayList<String>();
    if (!barred.isEmpty()) {
      remarks.add(
          "Its grants and subscriptions for %s are left out: %s."
              .formatted(
                  String.join(", ", barred),
                  formerHolders == null || barsActive
                      ? "they may have been withdrawn"
                      : "the backup has no tenant with the ID, or another has taken it"));
    }
    var settings = Sharing.without(barred, saved.settings());
    var kept = Sharing.partnersOf(saved.account(), settings);
    if (!kept.isEmpty())
      remarks.add(
          "It is shared with %s. Have later withdrawals repeated%s."
              .formatted(String.join(", ", kept), barsActive ? " before you resume them" : ""));
    String alias = QueueEncryption.operatorsAliasIn(saved.settings().documents());
    if (alias != null && !hasKey.test(alias))
      remarks.add(
          "It refuses sends until a restore or 'tideq encryption use' gives " + alias + " a key.");
    return new Backups.Screened(settings, String.join(" ", remarks), formerHoldersOf(kept));
  }

  private List<Tenant> formerHoldersOf(Set<String> partners) {
    var tenants = new ArrayList<Tenant>();
    for (String partner : partners) {
      String name = formerHolders == null ? null : formerHolders.get(partner);
      Long account = Longs.tryParse(partner);
      if (name != null && account != null) tenants.add(new Tenant(name, account));
    }
    return tenants;
  }

  private boolean keeps(String partner, Queue saved, Map<Long, Tenant> holders) {
    if (formerHolders == null) return false;
    Long account = Longs.tryParse(partner);
    // A pattern is no one tenant's, but may match one that is active.
    if (account == null) {
      return holders.values().stream()
          .filter(holder -> isTooLateFor(holder) && holder.account() != saved.account())
          .noneMatch(holder -> Glob.matches(partner, QueueName.accountId(holder.account())));
    }
    String former = formerHolders.get(partner);
    var holder = holders.get(account);
    return former != null
        && (holder == null || (holder.name().equals(former) && !isTooLateFor(holder)));
  }

  private boolean isTooLateFor(Tenant partner) {
    return barsActive && partner.state() == Tenant.State.ACTIVE;
  }
}
