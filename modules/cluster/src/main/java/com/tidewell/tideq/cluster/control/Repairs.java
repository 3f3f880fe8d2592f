package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * What an operator can do about a shard that may be damaged. Each starts from a survey of its
 * replicas.
 */
final class Repairs {
  private static final long ACCEPT_MILLIS = 5_000;

  /** An intact replica holds all that it ever acknowledged, whatever it has applied so far. */
  private static final Comparator<Report.Seen> BY_WORTH =
      Comparator.<Report.Seen, Boolean>comparing(
              seen -> !seen.status().suspect() && seen.status().term() > 0)
          .thenComparingLong(seen -> seen.status().commitIndex());

  private final Catalog catalog;
  private final Control control;

  Repairs(Catalog catalog, Control control) {
    this.catalog = catalog;
    this.control = control;
  }

  void verify(Job<List<Admin.Comparison>> job, int shard, Survey survey) {
    if (!survey.isLed(shard)) {
      job.refuse(Refusal.UNAVAILABLE);
      return;
    }
    Gather.<Integer, Admin.Comparison>all(
        Groups.of(shard),
        (group, done) ->
            control.order(
                job,
                Invariant.present(survey.leader(group), "the leader").node(),
                Orders.VERIFY,
                new Orders.ForGroup(group),
                Admin.VERIFY_MILLIS,
                answer -> {
                  var verdict = (answer == null ? Orders.Compared.NOT_AT_ALL : answer).verdict();
                  done.accept(
                      new Admin.Comparison(
                          Groups.kind(group),
                          verdict.index(),
                          verdict.equal(),
                          verdict.different(),
                          verdict.unchecked()));
                }),
        comparisons ->
            job.succeed(
                comparisons.stream()
                    .sorted(Comparator.comparing(Admin.Comparison::group))
                    .toList()));
  }

  void acceptLoss(Job<List<Integer>> job, int shard, Set<Integer> goneNodes, Survey survey) {
    var name = Groups.describe(shard);
    var hosts = catalog.topology().placement(shard).hosts();
    var silent =
        hosts.stream().filter(node -> !survey.isUp(node) && !goneNodes.contains(node)).toList();
    var lost =
        Groups.of(shard).stream()
            .filter(group -> survey.leader(group) == null && !canElect(survey, group))
            .toList();
    if (!catalog.hasCopy()) {
      job.reject(
          "This node has lost its copy of the catalog. Ask another node, or wait until it has one.");
    } else if (lost.isEmpty()) {
      job.reject("There is no loss to accept: %s has a majority of sound replicas.", name);
    } else if (!silent.isEmpty()) {
      job.reject(
          "Nodes %s do not answer, and may still have the data of %s. Start them, or name them as gone.",
          silent, name);
    } else if (lost.stream().anyMatch(group -> survey.replicas(group).isEmpty())) {
      job.reject(
          "No replica of %s is running. Start one of nodes %s, with an empty directory if need be.",
          name, hosts);
    } else if (shard == Groups.CATALOG_SHARD) {
      crownSurvivors(job, lost, survey);
    } else {
      catalog.sync(job, () -> closeSubjects(job, shard, () -> crownSurvivors(job, lost, survey)));
    }
  }

  /** A group that is merely between two leaders must not be made to lose anything. */
  private static boolean canElect(Survey survey, int group) {
    var sound = survey.replicas(group).stream().filter(seen -> !seen.status().suspect()).toList();
    return sound.stream()
        .anyMatch(seen -> {
          var voters =
              seen.status().members().stream()
                  .filter(member -> member.voter())
                  .map(member -> member.node())
                  .toList();
          return 2 * sound.stream().filter(other -> voters.contains(other.node())).count()
                  > voters.size()
              && !voters.isEmpty();
        });
  }

  private void closeSubjects(Job<?> job, int shard, Runnable next) {
    catalog.write(
        job,
        catalog.revision(),
        List.of(catalog.tables().losses.put(shard, QueueEntry.THIS_REVISION)),
        revision -> {
          if (revision == 0) {
            closeSubjects(job, shard, next);
          } else {
            next.run();
          }
        });
  }

  private void crownSurvivors(Job<List<Integer>> job, List<Integer> groups, Survey survey) {
    Gather.<Integer, Integer>all(
        groups,
        (group, done) -> {
          int node =
              Collections.max(survey.replicas(group), BY_WORTH.thenComparingInt(Report.Seen::node))
                  .node();
          control.order(
              job,
              node,
              Orders.ACCEPT_LOSS,
              new Orders.ForGroup(group),
              ACCEPT_MILLIS,
              answer -> done.accept(answer != null && answer.set() ? node : 0));
        },
        nodes -> {
          if (nodes.contains(0)) {
            job.refuse(Refusal.UNAVAILABLE);
          } else {
            job.succeed(nodes.stream().distinct().sorted().toList());
          }
        });
  }
}
