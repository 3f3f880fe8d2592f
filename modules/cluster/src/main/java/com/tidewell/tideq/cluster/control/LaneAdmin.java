package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Member;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What operators can ask, for one loop. */
public final class LaneAdmin implements Admin {
  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final Topology topology;
  private final Control control;

  public LaneAdmin(Loop loop, Catalog catalog, Control control) {
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.topology = catalog.topology();
    this.control = control;
  }

  @Override
  public CompletableFuture<AccessKey> createTenant(String name, AccessKey firstKey) {
    return Job.start(loop, job -> createTenant(job, name, firstKey));
  }

  /** Tenants are never renamed, so what even an old copy shows of them is true. */
  private void createTenant(Job<AccessKey> job, String name, AccessKey key) {
    long asOf = catalog.revision();
    var account = tables.tenants.get(name);
    if (account != null
        || tables.accounts.get(key.account()) != null
        || tables.keys.get(key.id()) != null) {
      // This very key is there if an earlier attempt's answer was lost.
      catalog.sync(
          job,
          () -> {
            if (key.equals(tables.keys.get(key.id()))
                && name.equals(tables.accounts.get(key.account()))) {
              job.succeed(key);
            } else {
              job.refuse(Refusal.TENANT_EXISTS);
            }
          });
      return;
    }
    var edits =
        List.of(
            tables.tenants.put(name, key.account()),
            tables.accounts.put(key.account(), name),
            tables.keys.put(key.id(), key));
    catalog.write(
        job,
        asOf,
        edits,
        revision -> {
          if (revision == 0) {
            createTenant(job, name, key);
          } else {
            job.succeed(key);
          }
        });
  }

  @Override
  public CompletableFuture<Queue> queue(String tenant, String name) {
    return Job.start(
        loop,
        job ->
            catalog.sync(
                job,
                () -> {
                  var account = tables.tenants.get(tenant);
                  var entry =
                      account == null ? null : tables.queues.get(new QueueName(account, name));
                  if (entry == null) {
                    job.refuse(account == null ? Refusal.NO_SUCH_TENANT : Refusal.NO_SUCH_QUEUE);
                  } else {
                    job.succeed(entry.queue());
                  }
                }));
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return Job.start(loop, job -> survey(job, survey -> job.succeed(survey.status(topology))));
  }

  @Override
  public ClusterStatus.NodeStatus self() {
    var member = topology.member(control.self());
    return new ClusterStatus.NodeStatus(
        control.self(), member == null ? "" : member.endpoint(), true, control.cpuMillis());
  }

  @Override
  public boolean isReady() {
    return control.isReady();
  }

  private void survey(Job<?> job, Consumer<Survey> next) {
    var nodes = topology.members().stream().map(Member::id).toList();
    control
        .home()
        .execute(() -> control.survey(nodes, survey -> job.resume(() -> next.accept(survey))));
  }
}
