package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.cluster.catalog.Tables;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What is worked out from the copy's tenants, once for the whole node. Any thread may read it. */
public final class TenantIndex {
  private final AtomicLong version = new AtomicLong();
  private final Map<Long, Integer> queueCounts = new ConcurrentHashMap<>();
  private final NavigableSet<Long> removed = new ConcurrentSkipListSet<>();
  private final NavigableSet<Long> metered = new ConcurrentSkipListSet<>();

  /** Make it before the catalog starts. */
  public TenantIndex(Tables tables) {
    tables.keys.listen((_, _, _) -> version.incrementAndGet());
    tables.adminKeys.listen((_, _, _) -> version.incrementAndGet());
    tables.accounts.listen((account, _, after) -> changed(account, after));
    tables.queues.listen((name, before, after) -> {
      if ((before == null) != (after == null)) count(name.account(), after == null ? -1 : 1);
    });
  }

  long version() {
    return version.get();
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

  private void count(long account, int change) {
    queueCounts.merge(account, change, (a, b) -> a + b == 0 ? null : a + b);
  }
}
