package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Ends an upgrade by raising this node's version, which the others then take from its greetings.
 *
 * <p>That is safe at any moment. The checks here only keep it from locking a member out.
 */
final class Finalizer {
  private final Catalog catalog;
  private final Control control;

  Finalizer(Catalog catalog, Control control) {
    this.catalog = catalog;
    this.control = control;
  }

  /** The job's result is the members that have yet to hear of it. */
  void run(Job<List<Integer>> job, Set<Integer> gone) {
    if (catalog.version().atLeast(ClusterVersion.CURRENT)) {
      spread(job);
      return;
    }
    var asked = members();
    control.surveyAroundCuts(
        job,
        asked,
        survey -> {
          Runnable decide =
              () -> {
                if (asked.containsAll(members())) decide(job, gone, survey);
                else run(job, gone);
              };
          // This node may have missed a join. But a lost catalog is mended only after this.
          if (survey.isLed(Groups.CATALOG_SHARD)) catalog.sync(job, decide);
          else decide.run();
        });
  }

  private void decide(Job<List<Integer>> job, Set<Integer> gone, Survey survey) {
    var old =
        membersThat(survey, node -> node.up() && node.buildVersion() < ClusterVersion.CURRENT);
    var silent = membersThat(survey, node -> !node.up() && !gone.contains(node.id()));
    if (!old.isEmpty()) {
      job.reject("Nodes %s still run the last release. Upgrade them first.", old);
    } else if (!silent.isEmpty()) {
      job.reject(
          "Nodes %s do not answer. Start them on this release, or name them as gone: they can then return only on this release.",
          silent);
    } else {
      control.raiseVersion(() -> job.resume(() -> spread(job)));
    }
  }

  /** To ask a node is to greet it. The first question may be lost with the link that it ends. */
  private void spread(Job<List<Integer>> job) {
    control.surveyAroundCuts(
        job,
        members(),
        _ ->
            control.surveyAroundCuts(
                job,
                members(),
                survey ->
                    job.succeed(
                        membersThat(survey, node -> node.version() < ClusterVersion.CURRENT))));
  }

  private List<Integer> members() {
    return catalog.topology().members().stream().map(Member::id).toList();
  }

  private List<Integer> membersThat(Survey survey, Predicate<NodeStatus> test) {
    return survey.nodes(catalog.topology()).stream().filter(test).map(NodeStatus::id).toList();
  }
}
