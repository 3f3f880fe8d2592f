package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.ImmutableSortedMap;
import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Cuts this node's copy of the catalog into the pages of a backup. */
final class BackupReader {
  /** A page is restored in one call, all at once. */
  private static final int PAGE_ENTRIES = 128;

  /** Tags and policies can make a queue's entry large, and a page must fit in a request. */
  private static final int PAGE_BYTES = 256 << 10;

  private final Catalog catalog;
  private final Tables tables;

  BackupReader(Catalog catalog) {
    this.catalog = catalog;
    tables = catalog.tables();
  }

  Backups.Saved read(Backups.Cursor after, boolean stale) {
    long revision = catalog.copyRevision();
    var queue = after.queue();
    return queue == null
        ? tenants(revision, after.account(), stale)
        : queues(revision, new QueueName(after.account(), queue));
  }

  private Backups.Saved tenants(long revision, long afterAccount, boolean stale) {
    var keys =
        tables.keys.sorted().values().stream().collect(Collectors.groupingBy(TenantKey::account));
    var tenants =
        tables.accounts.sorted().tailMap(afterAccount, false).values().stream()
            .filter(tenant -> tenant.state() != Tenant.State.REMOVED)
            .limit(PAGE_ENTRIES)
            .map(tenant ->
                new BackupPage.SavedTenant(tenant, keys.getOrDefault(tenant.account(), List.of())))
            .toList();
    var next =
        tenants.size() < PAGE_ENTRIES
            ? new Backups.Cursor(revision, -1, "")
            : new Backups.Cursor(revision, tenants.getLast().tenant().account(), null);
    var page = new BackupPage(catalog.copyRevision(), tenants, List.of());
    if (afterAccount == Backups.Cursor.START.account())
      page = page.withMasterKeys(ImmutableSortedMap.copyOfSorted(tables.masterKeys.sorted()));
    return new Backups.Saved(page, next, stale);
  }

  private Backups.Saved queues(long revision, QueueName after) {
    var queues = new ArrayList<BackupPage.SavedQueue>();
    Backups.Cursor next = null;
    long bytes = 0;
    for (var entry : tables.queues.sorted().tailMap(after, false).values()) {
      var queue = entry.queue();
      var owner = tables.accounts.get(queue.account());
      if (entry.phase() == QueueEntry.Phase.DELETING
          || owner == null
          || owner.state() == Tenant.State.REMOVED) continue;
      queues.add(new BackupPage.SavedQueue(owner.name(), queue));
      bytes += queue.toBytes().length();
      if (queues.size() == PAGE_ENTRIES || bytes >= PAGE_BYTES) {
        next = new Backups.Cursor(revision, queue.account(), queue.name());
        break;
      }
    }
    return new Backups.Saved(
        new BackupPage(catalog.copyRevision(), List.of(), queues), next, false);
  }
}
