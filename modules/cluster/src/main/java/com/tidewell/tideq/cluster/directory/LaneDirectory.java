package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Lobby;

/** Puts together one loop's access to the catalog, and its calls under the catalog's routes. */
public final class LaneDirectory {
  private final Loop loop;
  private final Catalog catalog;
  private final QueueIndex index;
  private final TenantIndex tenantIndex;
  private final Router router;
  private final LaneTenants tenants;
  private final Routes routes;
  private final QueueChanges changes;
  private final Queues queues;

  public LaneDirectory(
      Loop loop,
      Catalog catalog,
      QueueIndex index,
      TenantIndex tenantIndex,
      Router router,
      long maxStalledBytes) {
    this.tenantIndex = tenantIndex;
    this.router = router;
    tenants = new LaneTenants(loop, catalog, tenantIndex);
    this.loop = loop;
    this.catalog = catalog;
    this.index = index;
    routes = new Routes(catalog, router, new Lobby(loop, maxStalledBytes));
    changes =
        new QueueChanges(
            loop,
            catalog,
            tenantIndex,
            index.deadLetterLinks(),
            routes,
            new ShardPicker(loop, router, index, catalog.topology()));
    queues = new RoutedQueues(loop, router, routes, catalog.revocations());
  }

  public Directory directory() {
    return new QueueDirectory(loop, catalog, index, routes, changes, 0);
  }

  public Queues queues() {
    return queues;
  }

  public Backups backups() {
    return new LaneBackups(loop, catalog, tenantIndex, changes);
  }

  public Tenants tenants() {
    return tenants;
  }

  /** Call it once a node, on the home loop. */
  public void startChores() {
    new Housekeeping(catalog, index, tenantIndex, changes).start(loop);
    new StorageMeter(loop, catalog, tenantIndex, tenants, router).round();
  }
}
