package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Tells a node that cannot read its disk whether the cluster can do without that disk. */
final class Petitions {
  private Petitions() {}

  /** It gives no answer unless a majority has confirmed which shards the node has. */
  static void judge(Catalog catalog, Control control, int node, Consumer<Orders.Obstacles> answer) {
    Job<Boolean> job = Job.detached(control.home());
    Consumer<List<String>> finish =
        obstacles -> {
          job.succeed(true);
          answer.accept(new Orders.Obstacles(obstacles));
        };
    var topology = catalog.topology();
    catalog.sync(
        job,
        () -> {
          if (topology.member(node) == null) {
            finish.accept(List.of("The catalog has forgotten it, so it may have the only copies."));
            return;
          }
          control.survey(
              job,
              topology.shardsOn(node).stream()
                  .flatMap(shard -> topology.placement(shard).hosts().stream())
                  .filter(host -> host != node)
                  .distinct()
                  .toList(),
              survey -> finish.accept(survey.obstaclesToStop(node, topology, Set.of())));
        });
  }
}
