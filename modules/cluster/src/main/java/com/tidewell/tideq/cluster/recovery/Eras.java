package com.tidewell.tideq.cluster.recovery;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.raft.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps each accepted loss in the catalog, so that any node can tell the replicas that were given
 * up. Two of them would otherwise elect each other while the survivor is away. It belongs to the
 * replicas' loop.
 */
public final class Eras {
  private final Loop loop;
  private final Catalog catalog;
  private final Set<Integer> noting = new HashSet<>();

  public Eras(Loop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
  }

  public void heed(int group, Replica<?> replica) {
    replica.learnOfEra(noted(group));
  }

  /** The order to accept a loss can fail, so only a leader knows that an era has begun. */
  public void note(int group, Replica<?> replica) {
    if (!replica.isLeader()) return;
    long era = replica.era();
    long asOf = catalog.revision();
    if (era == 0 || era <= noted(group) || !noting.add(group)) return;
    Job<Boolean> job = Job.detached(loop);
    job.whenOver(() -> noting.remove(group));
    catalog.write(
        job, asOf, List.of(catalog.tables().eras.put(group, era)), _ -> job.succeed(true));
  }

  private long noted(int group) {
    return catalog.topology().era(group);
  }
}
