package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The access that later catalogs leave to the tenants of an earlier one.
 *
 * <p>Invariant: <b>what any of them has ended stays ended.</b> The newest alone will not do, since
 * it need not descend from the others: a restore or a cold copy may have undone their revocations.
 */
public final class LaterAccess {
  private final Tables earlier;
  private final SortedMap<String, TenantKey> keys;
  private final Set<String> renewed = new HashSet<>();
  private final Set<String> ended = new HashSet<>();
  private final Set<Long> suspended = new TreeSet<>();
  private SortedMap<String, TenantKey> adminKeys;

  public LaterAccess(CatalogImage image) {
    earlier = image.tables();
    keys = new TreeMap<>(earlier.keys.sorted());
    adminKeys = earlier.adminKeys.sorted();
  }

  /** Give the catalogs in the order in which they were saved. */
  public void add(CatalogImage image) {
    var later = image.tables();
    // The operator holds those of the newest, and without one the cluster could not be run.
    adminKeys = later.adminKeys.sorted();
    for (var key : List.copyOf(keys.values())) {
      // An account's row is never removed, so a catalog with none has never had that tenant.
      if (later.accounts.get(key.account()) == null) continue;
      if (!hasSameTenant(later, key.account()) || later.keys.get(key.id()) == null) {
        keys.remove(key.id());
        ended.add(key.id());
      }
    }
    for (var key : later.keys.sorted().values()) {
      if (ended.contains(key.id()) || !hasSameTenant(later, key.account())) continue;
      if (renewed.add(key.id())) keys.put(key.id(), key);
      else keys.merge(key.id(), key, LaterAccess::endingFirst);
    }
    for (long account : earlier.accounts.sorted().keySet()) {
      var tenant = later.accounts.get(account);
      if (tenant != null
          && (tenant.state() != Tenant.State.ACTIVE || !hasSameTenant(later, account)))
        suspended.add(account);
    }
  }

  /** They give every key, and are for tables that have none. */
  List<Edit> edits() {
    var edits = new ArrayList<>(earlier.adminKeys.putAll(adminKeys));
    edits.addAll(earlier.keys.putAll(keys));
    for (long account : suspended) {
      var tenant = earlier.accounts.get(account);
      if (tenant != null && tenant.state() == Tenant.State.ACTIVE)
        edits.add(earlier.accounts.put(account, tenant.with(Tenant.State.SUSPENDED)));
    }
    return edits;
  }

  private static TenantKey endingFirst(TenantKey known, TenantKey newer) {
    return known.endSeconds() < newer.endSeconds() ? known : newer;
  }

  /** A destroyed tenant's name and account may both have gone to another. */
  private boolean hasSameTenant(Tables later, long account) {
    var tenant = earlier.accounts.get(account);
    if (tenant == null || tenant.state() == Tenant.State.REMOVED) return false;
    String name = tenant.name();
    return Long.valueOf(account).equals(later.tenants.get(name))
        && later.tenants.revisionOf(name) == earlier.tenants.revisionOf(name);
  }
}
