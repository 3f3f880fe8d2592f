package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Set;

/**
 * Carries out {@link Admin#awaitEveryNode}. In a cluster too large for this node to call them all,
 * a {@link Census} first finds those that have the change already.
 */
final class Confirmation {
  private final Catalog catalog;
  private final Control control;
  private final Job<List<Integer>> job;
  private final long revision;

  Confirmation(Catalog catalog, Control control, Job<List<Integer>> job) {
    this.catalog = catalog;
    this.control = control;
    this.job = job;
    revision = catalog.revocations().newestShown();
  }

  void run(Set<Integer> gone) {
    var nodes =
        catalog.topology().members().stream()
            .map(Member::id)
            .filter(node -> !gone.contains(node))
            .toList();
    if (nodes.size() <= Census.SAMPLE) {
      callAllBut(gone);
      return;
    }
    Runnable count =
        () ->
            control.surveyAroundCuts(
                job,
                nodes,
                survey -> callAllBut(Sets.union(gone, Set.copyOf(survey.withCopyOf(revision)))));
    var home = control.home();
    home.execute(() -> home.schedule(2 * catalog.restMillis(), () -> job.resume(count)));
  }

  private void callAllBut(Set<Integer> excused) {
    catalog
        .revocations()
        .confirm(revision, excused, silent -> job.resume(() -> job.succeed(silent)));
  }
}
