package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.placement.LeadPlan;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's {@link LeadPlan} current. In a large cluster most changes concern other cells,
 * and cost it nothing. It belongs to the home loop.
 */
final class Replanner {
  private final int self;
  private final Loop home;
  private final Catalog catalog;
  private final Consumer<LeadPlan> user;
  private LeadPlan plan = LeadPlan.NONE;
  private boolean isDue;

  Replanner(int self, Loop home, Catalog catalog, Consumer<LeadPlan> user) {
    this.self = self;
    this.home = home;
    this.catalog = catalog;
    this.user = user;
  }

  void start() {
    var tables = catalog.tables();
    tables.placements.listen(
        (shard, _, after) -> replanSoonIf(plan.coversShard(shard) || isNear(after)));
    tables.weights.listen((shard, _, _) -> replanSoonIf(plan.coversShard(shard)));
    tables.capacities.listen((node, _, _) -> replanSoonIf(plan.coversNode(node)));
    tables.addedShards.listen((_, _, _) -> replanSoonIf(true));
    tables.members.listen((_, _, _) -> replanSoonIf(true));
    replan();
  }

  /** A restored catalog may lack a placement, and the shard's first may be anywhere. */
  private boolean isNear(@Nullable Placement placement) {
    return placement == null || placement.hosts().stream().anyMatch(plan::coversNode);
  }

  private void replanSoonIf(boolean concernsIt) {
    if (!concernsIt || isDue) return;
    isDue = true;
    home.execute(this::replan);
  }

  private void replan() {
    isDue = false;
    var topology = catalog.topology();
    var weights = catalog.tables().weights.sorted();
    plan =
        LeadPlan.around(
            self, topology.members(), topology.placements(), weights, topology.capacities());
    user.accept(plan);
  }
}
