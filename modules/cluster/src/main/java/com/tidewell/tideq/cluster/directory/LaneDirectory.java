package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The catalog's queues, and calls under their routes, for one loop. */
public final class LaneDirectory implements Directory {
  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final QueueIndex index;
  private final TenantIndex tenantIndex;
  private final Router router;
  private final LaneTenants tenants;
  private final Routes routes;
  private final QueueChanges changes;
  private final Queues queues;

  public LaneDirectory(
      Loop loop, Catalog catalog, QueueIndex index, TenantIndex tenantIndex, Router router) {
    this.tenantIndex = tenantIndex;
    this.router = router;
    tenants = new LaneTenants(loop, catalog, tenantIndex);
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.index = index;
    routes = new Routes(catalog, router);
    changes =
        new QueueChanges(
            loop,
            catalog,
            tenantIndex,
            index.deadLetterLinks(),
            routes,
            new ShardPicker(loop, router, index, catalog.topology()));
    queues = new RoutedQueues(loop, router, routes);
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

  @Override
  public CompletableFuture<Queue> queue(long account, String name) {
    var key = new QueueName(account, name);
    var known = routes.known(key);
    if (known != null) return CompletableFuture.completedFuture(known);
    return Job.start(loop, job -> routes.find(job, key, false));
  }

  @Override
  public @Nullable Queue queueOf(long subject) {
    return index.withSubject(subject);
  }

  @Override
  public CompletableFuture<Queue> create(long account, String name, QueueSettings settings) {
    return Job.start(
        loop, job -> changes.create(job, new QueueName(account, name), settings, false));
  }

  @Override
  public CompletableFuture<Queue> update(
      long account, String name, UnaryOperator<QueueSettings> change) {
    return Job.start(
        loop,
        job -> catalog.sync(job, () -> changes.update(job, new QueueName(account, name), change)));
  }

  @Override
  public CompletableFuture<Queue> delete(long account, String name) {
    return Job.start(
        loop, job -> catalog.sync(job, () -> changes.delete(job, new QueueName(account, name))));
  }

  @Override
  public CompletableFuture<List<Queue>> list(
      long account, String prefix, String afterName, int max) {
    boolean fromPrefix = prefix.compareTo(afterName) > 0;
    var from = new QueueName(account, fromPrefix ? prefix : afterName);
    return Job.start(
        loop,
        job ->
            catalog.sync(
                job,
                () ->
                    job.succeed(
                        tables.queues.sorted().tailMap(from, fromPrefix).values().stream()
                            .takeWhile(entry ->
                                entry.queue().account() == account
                                    && entry.queue().name().startsWith(prefix))
                            .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
                            .map(QueueEntry::queue)
                            .limit(max)
                            .toList())));
  }
}
