package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What is worked out from the copy's tenants, once for the whole node. Any thread may read it. */
public final class TenantIndex {
  final Countdown graces;

  private final AtomicLong version = new AtomicLong();
  private final Map<Long, Integer> queueCounts = new ConcurrentHashMap<>();
  private final NavigableSet<Long> removed = new ConcurrentSkipListSet<>();
  private final NavigableSet<Long> metered = new ConcurrentSkipListSet<>();
  private final NavigableSet<String> usedAndGone = new ConcurrentSkipListSet<>();
  private final Map<String, TenantKey> expiring = new ConcurrentSkipListMap<>();
  private final Map<Long, ImmutableSortedSet<String>> keyIds = new ConcurrentHashMap<>();

  /** Make it before the catalog starts. */
  public TenantIndex(Loop home, Catalog catalog) {
    var tables = catalog.tables();
    graces = new Countdown(home, catalog, tables.graces);
    tables.keys.listen(this::changedKey);
    for (var table : List.of(tables.keys, tables.lastUses))
      table.listen((id, _, _) -> {
        if (tables.keys.get(id) == null && tables.lastUses.get(id) != null) usedAndGone.add(id);
        else usedAndGone.remove(id);
      });
    for (var table : List.of(tables.keys, tables.adminKeys))
      table.listen((id, _, key) -> {
        if (key == null || key.expiresSeconds() == TenantKey.NEVER) expiring.remove(id);
        else expiring.put(id, key);
      });
    tables.adminKeys.listen((_, _, _) -> version.incrementAndGet());
    tables.accounts.listen((account, _, after) -> changed(account, after));
    tables.queues.listen((name, before, after) -> {
      if ((before == null) != (after == null)) count(name.account(), after == null ? -1 : 1);
    });
  }

  long version() {
    return version.get();
  }

  Set<String> keyIdsOf(long account) {
    return keyIds.getOrDefault(account, ImmutableSortedSet.of());
  }

  /** The IDs of the keys that have left a row of their last use behind. */
  NavigableSet<String> usedAndGone() {
    return usedAndGone;
  }

  /** Those that have an expiry, past or to come, admin keys too. */
  Collection<TenantKey> expiringKeys() {
    return expiring.values();
  }

  int queuesOf(long account) {
    return queueCounts.getOrDefault(account, 0);
  }

  /** The accounts of removed tenants that still have queues. */
  List<Long> leftBehind() {
    return removed.stream().filter(queueCounts::containsKey).toList();
  }

  /** The accounts that have a limit on stored bytes. */
  NavigableSet<Long> metered() {
    return metered;
  }

  private void changed(long account, @Nullable Tenant tenant) {
    removed.remove(account);
    metered.remove(account);
    if (tenant != null && tenant.state() == Tenant.State.REMOVED) {
      removed.add(account);
    } else if (tenant != null && tenant.quotas().storedMb() > 0) {
      metered.add(account);
    }
    version.incrementAndGet();
  }

  private void changedKey(String id, @Nullable TenantKey before, @Nullable TenantKey after) {
    if (before != null && (after == null || after.account() != before.account()))
      keepKeyIds(before.account(), Sets.difference(keyIdsOf(before.account()), Set.of(id)));
    if (after != null)
      keepKeyIds(after.account(), Sets.union(keyIdsOf(after.account()), Set.of(id)));
    version.incrementAndGet();
  }

  private void keepKeyIds(long account, Set<String> ids) {
    if (ids.isEmpty()) keyIds.remove(account);
    else keyIds.put(account, ImmutableSortedSet.copyOf(ids));
  }

  private void count(long account, int change) {
    queueCounts.merge(account, change, (a, b) -> a + b == 0 ? null : a + b);
  }
}
