package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.catalog.Addition;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.FirstPlacement;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.raft.recovery.Doubts;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Appends empty shards, in one write to the catalog. Their nodes found them as the founders did the
 * first ones, and a shard gets queues once it answers.
 */
final class ShardAdder {
  /** A node's caches are sized for the founders' replicas, with slack for half as many again. */
  private static final double MOST_REPLICAS_OVER_FOUNDERS = 1.5;

  private static final double NOTABLE_LACK = 0.25;
  private static final long ANSWER_MILLIS = 2_000;

  private final Catalog catalog;
  private final Topology topology;
  private final Control control;

  ShardAdder(Catalog catalog, Control control) {
    this.catalog = catalog;
    this.topology = catalog.topology();
    this.control = control;
  }

  /** As {@link Admin#shardsToAdd}. It asks for no more on a node than the founders had. */
  int advised() {
    int perNode =
        Math.min(Admin.SHARDS_PER_NODE * Placement.REPLICAS, topology.replicasPerFounder());
    int lacked = perNode * hosts().size() / Placement.REPLICAS - topology.shards();
    return lacked > NOTABLE_LACK * topology.shards() ? lacked : 0;
  }

  private List<Member> hosts() {
    return topology.members().stream()
        .filter(member -> member.role() == Member.Role.ACTIVE)
        .toList();
  }

  /** As {@link Admin#addShards}. */
  void raiseTo(Job<Integer> job, int total) {
    catalog.sync(job, () -> control.surveyAll(job, survey -> decide(job, total, survey)));
  }

  private void decide(Job<Integer> job, int total, Survey survey) {
    long asOf = catalog.revision();
    int shards = topology.shards();
    var hosts = hosts();
    var silent = hosts.stream().map(Member::id).filter(node -> !survey.isUp(node)).toList();
    int replicas = topology.placement(Groups.CATALOG_SHARD).replicas().size();
    int mostPerNode = (int) (MOST_REPLICAS_OVER_FOUNDERS * topology.replicasPerFounder());
    int most = mostPerNode * hosts.size() / replicas;
    if (total <= shards) {
      job.succeed(shards);
    } else if (!silent.isEmpty()) {
      job.reject("Nodes %s do not answer. Start them, or drain them, first.", silent);
    } else if (replicas != Math.min(Placement.REPLICAS, hosts.size())) {
      job.reject("The shards are still being copied to new nodes. Wait until they have joined.");
    } else if (total > most) {
      job.reject(
          "These %d nodes have memory for %d shards, and the cluster has %d. Add nodes first.",
          hosts.size(), most, shards);
    } else if (survey.usage().stream().anyMatch(usage -> usage.shard() >= shards)) {
      job.reject("A node runs a shard that the catalog lacks. Is another command adding shards?");
    } else {
      append(
          job,
          asOf,
          FirstPlacement.of(hosts, total, topology.cellSize()).subList(shards, total),
          total);
    }
  }

  private void append(Job<Integer> job, long asOf, List<Placement> more, int total) {
    var doubts = new TreeMap<Integer, Doubts>();
    Gather.<Integer, Boolean>all(
        more.stream().flatMap(placement -> placement.replicas().stream()).distinct().toList(),
        (node, heard) ->
            control.order(
                job,
                node,
                Orders.DOUBTS_SO_FAR,
                Orders.NOTHING,
                ANSWER_MILLIS,
                answer -> {
                  if (answer != null) doubts.put(node, answer);
                  heard.accept(answer != null);
                }),
        heard -> {
          if (heard.contains(false)) raiseTo(job, total);
          else write(job, asOf, new Addition(more, doubts), total);
        });
  }

  private void write(Job<Integer> job, long asOf, Addition addition, int total) {
    var all = new ArrayList<>(topology.additions());
    all.add(addition);
    var edit = catalog.tables().addedShards.put(Tables.ALL_ADDED, all);
    catalog.write(job, asOf, List.of(edit), _ -> raiseTo(job, total));
  }
}
